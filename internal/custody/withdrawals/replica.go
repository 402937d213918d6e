package withdrawals

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// A session is a period in which the database has kept all writes of this replica. Each write increments a sequence number
// in the replica's row, and fails if that is lower than the replica remembers. A heartbeat writes four times a second. Any
// failure of the database ends the session, because a failover may have lost writes of this replica or of another.
//
// A new session first restores the rows that the replica still has in memory. It may then sign for them again, but it
// admits no new withdrawal until it is settled, which means that every transaction that can still execute has its row. Any of
// these shows that:
//
//   - Both ledgers have passed the last height at which a transaction from before the session is valid. A replica confirms
//     its session between signing and submitting, so no later transaction lacks a row.
//   - A settled replica has written during the session.
//   - This replica was settled before, and every other one in the table has written during the session, and so has restored
//     its rows.
//
// A replica that has not written during takeoverHeartbeatCount heartbeats of another loses its rows to that one. This needs no lock and no certainty: if it is
// alive, both pay the same content under the same payment ID.

const (
	heartbeatInterval = 250 * time.Millisecond
	// takeoverHeartbeatCount counts heartbeats and not time, so that a pause of all replicas causes no takeover.
	takeoverHeartbeatCount = 12
)

type session struct {
	service *Service
	// ctx ends with the session, and its cause says why.
	ctx       context.Context
	end       context.CancelCauseFunc
	isSettled atomic.Bool
	// failureCount is that of the database at the start.
	failureCount uint64
	// baselines is the latest result of computeBaselines. It is nil until the session is ready for admissions.
	baselines atomic.Pointer[amounts[token]]
	// failure is the latest reason that it is not.
	failure atomic.Pointer[error]
	// peers belongs to the heartbeat.
	peers map[string]*peer
}

// peer is what a session has observed of another replica.
type peer struct {
	sequence   int64
	isSettled  bool
	hasWritten bool
	// idleCount is the number of heartbeats since sequence changed.
	idleCount int
}

// CheckReady returns nil if the replica accepts new withdrawals, and otherwise why it does not.
func (s *Service) CheckReady() error {
	_, err := s.getReadySession()
	return err
}

func (s *Service) getSession() (*session, error) {
	if current := s.session.Load(); current != nil && current.ctx.Err() == nil {
		return current, nil
	}
	return nil, database.ErrUnavailable
}

func (s *Service) getReadySession() (*session, error) {
	current, err := s.getSession()
	if err == nil && current.baselines.Load() == nil {
		return nil, newUnavailableError(*current.failure.Load())
	}
	return current, err
}

// write runs the statements of addStatements, and then onCommit before any other write or session begins. Both may be nil. Every
// error but database.ErrConstraint ends the session.
func (n *session) write(addStatements func(*database.Batch), onCommit func()) error {
	s := n.service
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.DB.CountFailures() != n.failureCount {
		n.end(database.ErrUnavailable)
	}
	if n.ctx.Err() != nil {
		return database.ErrUnavailable
	}
	var batch database.Batch
	// If the row is missing or behind, the subquery gives NULL, which the column refuses.
	batch.Exec(`INSERT INTO replicas VALUES ($1, (SELECT sequence + 1 FROM replicas WHERE id = $1 AND sequence = $2), $3)
		ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence, is_settled = excluded.is_settled`, s.replicaID, s.sequence, n.isSettled.Load())
	if addStatements != nil {
		addStatements(&batch)
	}
	err := s.DB.Write(n.ctx, &batch)
	if errors.Is(err, database.ErrConstraint) {
		return err
	} else if err != nil {
		n.end(err)
		return database.ErrUnavailable
	}
	if s.sequence++; onCommit != nil {
		onCommit()
	}
	return nil
}

// confirmSession returns nil if the database has the row of every tracked withdrawal.
func (s *Service) confirmSession() error {
	current, err := s.getSession()
	if err == nil {
		err = current.write(nil, nil)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return nil
}

func (s *Service) runSession(ctx context.Context) error {
	n := &session{service: s, failureCount: s.DB.CountFailures(), peers: make(map[string]*peer)}
	n.ctx, n.end = context.WithCancelCause(ctx)
	defer n.end(nil)
	n.setFailure(errors.New("the replica is waiting until earlier transactions have expired, which takes up to a minute after a start"))
	if err := s.restoreRows(n.ctx); err != nil {
		return err
	}
	s.session.Store(n)
	var group errgroup.Group
	for _, run := range []func() error{n.sendHeartbeats, n.awaitExpiry, n.updateBaselines} {
		group.Go(func() error {
			if err := run(); err != nil {
				n.end(err)
			}
			return nil
		})
	}
	_ = group.Wait() // The heartbeat runs until the session ends.
	return context.Cause(n.ctx)
}

func (n *session) setFailure(err error) { n.failure.Store(&err) }

// restoreRows makes the database and the tracker agree, and registers the replica.
func (s *Service) restoreRows(ctx context.Context) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	items := s.tracker.listItems()
	keys := make([]any, len(items))
	for index, item := range items {
		keys[index] = item.key
	}
	var read, write database.Batch
	var owned, lost []*Withdrawal
	var rowCount int
	totals := s.readAcceptedTotals(&read)
	read.Query(database.ScanInto(&rowCount), `SELECT count(*) FROM replicas WHERE id = $1`, s.replicaID)
	read.Query(collectRows(&owned), `SELECT `+withdrawalColumns+` FROM withdrawals WHERE owner = $1`, s.replicaID)
	stored, err := s.loadRows(ctx, &read, keys)
	if err != nil {
		return err
	}
	if rowCount == 0 {
		s.hasSettled.Store(false)
	}
	for _, item := range items {
		row := stored[item.key]
		switch {
		case row == nil:
			restored := item.accepted
			restored.IsCancelRequested = item.isCancelRequested.Load()
			lost = append(lost, &restored)
			if s.policy.getDailyLimit(restored.Content) != nil {
				totals.added.addAmount(restored.getToken(), convertAmount(restored.Amount))
			}
		case row.owner == nil || *row.owner != s.replicaID:
			s.tracker.removeItem(item)
		case item.isCancelRequested.Load() && !row.IsCancelRequested:
			write.Exec(requestCancel, item.key)
		}
	}
	totals.writeAdditions(&write, nil)
	write.QueryList(nil, insertRows, listValues(lost))
	// The new sequence number exceeds that of any write whose result is unknown.
	s.sequence += 2
	write.Exec(`INSERT INTO replicas VALUES ($1, $2, FALSE) ON CONFLICT (id) DO UPDATE SET sequence = $2, is_settled = FALSE`, s.replicaID, s.sequence)
	if err := s.DB.Write(ctx, &write); err != nil {
		return err
	}
	if len(lost) > 0 {
		s.metrics.restoredCount.Add(float64(len(lost)))
		s.Logger.Warn("restored withdrawals that the database had lost", "count", len(lost))
	}
	s.tracker.markAllChanged()
	s.adoptRows(owned)
	return nil
}

// adoptRows tracks those of rows that are not tracked yet.
func (s *Service) adoptRows(rows []*Withdrawal) {
	for _, row := range rows {
		if added := s.tracker.addItem(row); added != nil {
			s.payers[row.Ledger].adoptItem(added)
		}
	}
}

func (n *session) sendHeartbeats() error {
	return poll.RepeatStep(n.ctx, heartbeatInterval, func() (bool, error) {
		err := n.sendHeartbeat()
		if errors.Is(err, database.ErrConstraint) {
			err = errors.New("the database lacks writes of this replica, or another replica has taken over its withdrawals")
		}
		return false, err
	})
}

// sendHeartbeat also takes over rows, reads the requests to cancel, and observes the other replicas.
func (n *session) sendHeartbeat() error {
	s := n.service
	var adopted []*Withdrawal
	var cancelledKeys []string
	observed := make(map[string]*peer)
	return n.write(func(batch *database.Batch) {
		const takeOver = `UPDATE withdrawals SET owner = $1 WHERE owner = $2 RETURNING ` + withdrawalColumns
		for id, p := range n.peers {
			if p.idleCount < takeoverHeartbeatCount {
				continue
			}
			// An unsettled replica leaves the row, which tells the others that its transactions may lack theirs.
			if n.isSettled.Load() {
				batch.Exec(`DELETE FROM replicas WHERE id = $1`, id)
			}
			batch.Query(collectRows(&adopted), takeOver, s.replicaID, id)
		}
		batch.Query(collectRows(&adopted), takeOver, s.replicaID, "")
		batch.Query(func(row database.Row) error {
			cancelledKeys = append(cancelledKeys, "")
			return row.Scan(&cancelledKeys[len(cancelledKeys)-1])
		}, `SELECT key FROM withdrawals WHERE is_cancel_requested AND owner IS NOT NULL AND owner = $1`, s.replicaID)
		batch.Query(func(row database.Row) error {
			var id string
			p := new(peer)
			err := row.Scan(&id, &p.sequence, &p.isSettled)
			observed[id] = p
			return err
		}, `SELECT id, sequence, is_settled FROM replicas WHERE id <> $1`, s.replicaID)
	}, func() {
		if len(adopted) > 0 {
			s.metrics.takeoverCount.Add(float64(len(adopted)))
			s.Logger.Info("took over withdrawals", "count", len(adopted))
			s.adoptRows(adopted)
		}
		for _, key := range cancelledKeys {
			if item := s.tracker.findItem(key); item != nil {
				s.payers[item.accepted.Ledger].cancelItem(item)
			}
		}
		n.recordPeers(observed)
	})
}

// recordPeers takes the current rows of the other replicas, and settles the session if they show that it may.
func (n *session) recordPeers(observed map[string]*peer) {
	haveAllWritten, hasSettledPeer := true, false
	for id, p := range observed {
		if previous := n.peers[id]; previous != nil && previous.sequence == p.sequence {
			p.idleCount, p.hasWritten = previous.idleCount+1, previous.hasWritten
		} else {
			p.hasWritten = previous != nil
		}
		haveAllWritten = haveAllWritten && p.hasWritten
		hasSettledPeer = hasSettledPeer || (p.hasWritten && p.isSettled)
	}
	if n.peers = observed; hasSettledPeer || (haveAllWritten && n.service.hasSettled.Load()) {
		n.markSettled()
	}
}

func (n *session) markSettled() {
	n.isSettled.Store(true)
	n.service.hasSettled.Store(true)
}

// awaitExpiry settles the session once no transaction from before its start is valid.
func (n *session) awaitExpiry() error {
	s := n.service
	if !s.policy.needsSettling() || (s.IsNewKey && !s.hasUsedNewKey.Swap(true)) {
		n.markSettled()
	}
	expiryHeights := make(map[string]uint64)
	return poll.RepeatStep(n.ctx, heartbeatInterval, func() (bool, error) {
		hasExpired := true
		for _, ledgerID := range s.policy.ledgerIDs {
			if n.isSettled.Load() {
				return true, nil
			}
			ledger := s.payers[ledgerID].ledger
			tip, err := ledger.GetTip(n.ctx)
			if err != nil {
				n.setFailure(fmt.Errorf("the replica is waiting until earlier transactions have expired: %w", err))
				return false, nil
			}
			if expiryHeights[ledgerID] == 0 {
				// The signer may have known the block that a quorum does not report yet.
				expiryHeights[ledgerID] = tip.Height() + 1 + ledger.Schedule().CountBlocks(s.Config.Validity.Duration)
			}
			hasExpired = hasExpired && tip.Height() >= expiryHeights[ledgerID]
		}
		if hasExpired {
			n.markSettled()
		}
		return hasExpired, nil
	})
}

// updateBaselines makes a settled session ready. After a failure it keeps the previous baselines, which remain upper bounds.
func (n *session) updateBaselines() error {
	s := n.service
	if err := poll.WaitUntil(n.ctx, readyPollInterval, n.isSettled.Load); err != nil {
		return err
	}
	for {
		delay := baselineInterval
		if baselines, err := s.computeBaselines(n.ctx); err != nil && n.ctx.Err() == nil {
			s.Logger.Warn("retrying the daily totals", "error", err)
			n.setFailure(err)
			delay = time.Second
		} else if err == nil && n.baselines.Swap(&baselines) == nil {
			s.Logger.Info("accepting withdrawals")
		}
		if err := poll.Sleep(n.ctx, delay); err != nil {
			return err
		}
	}
}
