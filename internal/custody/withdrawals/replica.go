package withdrawals

import (
	"context"
	"crypto/rand"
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
// in the replica's row, and fails if that is lower than the replica remembers. It also fails on a database with another
// identity, because a failover may have lost writes of another replica only. A heartbeat writes four times a second. Any
// failure of the database ends the session.
//
// A new session first restores the rows that the replica still has in memory. It may then sign for them again, but it
// admits no new withdrawal until it is settled, which means that no withdrawal without a row can still be paid. Either of
// these shows that:
//
//   - Every other replica has written during the session, and so has restored its rows and learned of this one. The list of
//     replicas must be complete, so this needs a settled one among them, or an earlier settled session of this one. A replica
//     remembers the others, because their rows may be lost too.
//   - Both ledgers have passed the last height at which a transaction from before the session is valid, and the rows of the
//     replicas that have not written are deleted. A replica confirms its session between signing and submitting. One whose
//     row is missing restores nothing: it forgets its withdrawals and takes a new ID, like a new process.
//
// takeover.go moves the rows of a replica that has stopped writing.

const (
	heartbeatInterval = 250 * time.Millisecond
	// minPeerChangeCount writes of a peer include one that began after this session, and whose result the peer has received.
	minPeerChangeCount = 3
)

// lockReplica makes the next statement see a concurrent deletion of the replica's row.
const lockReplica = `UPDATE replicas SET sequence = sequence WHERE id = $1`

type session struct {
	service *Service
	// ctx ends with the session, and its cause says why.
	ctx       context.Context
	end       context.CancelCauseFunc
	isSettled atomic.Bool
	// hasExpired means that no transaction from before the session is valid.
	hasExpired atomic.Bool
	// failureCount and identity are those of the database at the start.
	failureCount uint64
	identity     database.Identity
	// holders has the database's name in a term, by ledger ID.
	holders map[string]string
	// baseline is the latest one. It is nil until the session is ready for admissions.
	baseline atomic.Pointer[baseline]
	// isBaselineCurrent means that the latest attempt to compute one has succeeded. baselineSignal starts the next attempt.
	isBaselineCurrent atomic.Bool
	baselineSignal    chan struct{}
	// failure is the latest reason that baseline is nil or not current.
	failure atomic.Pointer[error]
	// peers and formerOwners belong to the heartbeat. Both are nil before the first.
	peers map[string]*peer
	// formerOwners has the IDs of deleted replicas that may still own rows.
	formerOwners map[string]bool
}

// peer is what a session has observed of another replica.
type peer struct {
	sequence               int64
	isSettled, isConnected bool
	// changeCount is how often sequence has changed, and idleCount the number of heartbeats since then.
	changeCount, idleCount int
}

func (p *peer) hasWritten() bool { return p.changeCount >= minPeerChangeCount }

// CheckReady returns nil if the replica accepts new withdrawals, and otherwise why it does not.
func (s *Service) CheckReady() error {
	if _, err := s.getReadySession(); err != nil {
		return err
	}
	return *s.lookupFailure.Load()
}

func (s *Service) getSession() (*session, error) {
	if current := s.session.Load(); current != nil && current.ctx.Err() == nil {
		return current, nil
	}
	return nil, database.ErrUnavailable
}

func (s *Service) getReadySession() (*session, error) {
	current, err := s.getSession()
	if err == nil && current.baseline.Load() == nil {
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
	batch := database.Batch{Identity: n.identity}
	batch.Exec(lockReplica, s.replicaID)
	// If the row is missing or behind, the subquery gives NULL, which the column refuses.
	batch.Exec(`INSERT INTO replicas VALUES ($1, (SELECT sequence + 1 FROM replicas WHERE id = $1 AND sequence = $2), $3, $4)
		ON CONFLICT (id) DO UPDATE SET sequence = excluded.sequence, is_settled = excluded.is_settled, is_connected = excluded.is_connected`,
		s.replicaID, s.sequence, n.isSettled.Load(), !s.isDisconnected.Load())
	s.rememberPeers(&batch)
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

// rememberPeers adds the statement that extends knownPeers.
func (s *Service) rememberPeers(batch *database.Batch) {
	batch.Query(func(row database.Row) error {
		var id string
		err := row.Scan(&id)
		s.knownPeers[id] = true
		return err
	}, `SELECT id FROM replicas WHERE id <> $1`, s.replicaID)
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
	n := &session{service: s, failureCount: s.DB.CountFailures(), holders: make(map[string]string), baselineSignal: make(chan struct{}, 1)}
	n.ctx, n.end = context.WithCancelCause(ctx)
	defer n.end(nil)
	n.setFailure(errors.New("the replica is waiting until earlier transactions have expired, which takes up to a minute after a start"))
	if err := n.restoreRows(); err != nil {
		return err
	}
	for ledgerID, p := range s.payers {
		n.holders[ledgerID] = p.buildHolder(n.identity)
	}
	s.session.Store(n)
	var group errgroup.Group
	for _, run := range []func() error{n.sendHeartbeats, n.awaitExpiry, n.updateBaseline} {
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
func (n *session) restoreRows() error {
	s, ctx := n.service, n.ctx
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
	s.DB.QueryIdentity(&read, &n.identity)
	totals := s.readAcceptedTotals(&read)
	read.Query(database.ScanInto(&rowCount), `SELECT count(*) FROM replicas WHERE id = $1`, s.replicaID)
	read.Query(collectRows(&owned), `SELECT `+withdrawalColumns+` FROM withdrawals WHERE owner = $1`, s.replicaID)
	stored, err := s.loadRows(ctx, &read, keys)
	if err != nil {
		return err
	}
	if rowCount == 0 {
		s.forgetItems(items, stored)
		items, owned = nil, nil
	}
	// The new sequence number exceeds that of any write whose result is unknown. It is NULL if the row was deleted since the read.
	s.sequence += 2
	write.Identity = n.identity
	write.Exec(lockReplica, s.replicaID)
	write.Exec(`INSERT INTO replicas VALUES ($1, CASE WHEN (SELECT count(*) FROM replicas WHERE id = $1) = $3 THEN CAST($2 AS BIGINT) END, FALSE, TRUE)
		ON CONFLICT (id) DO UPDATE SET sequence = $2, is_settled = FALSE`, s.replicaID, s.sequence, rowCount)
	s.rememberPeers(&write)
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

// forgetItems makes the replica a new one. The others may have admitted withdrawals without counting its lost rows, so only
// another request can admit those again. They keep waiting for the old ID, whose transactions may still be valid.
func (s *Service) forgetItems(items []*item, stored map[string]*Withdrawal) {
	for _, item := range items {
		s.tracker.removeItem(item)
	}
	if lostCount := len(items) - len(stored); lostCount > 0 {
		s.metrics.restoredCount.Add(float64(lostCount))
		s.Logger.Warn("the database has lost withdrawals, whose requests the backend must repeat", "count", lostCount)
	}
	s.replicaID = rand.Text()
	s.hasSettled.Store(false)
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
	observed, formerOwners := make(map[string]*peer), make(map[string]bool)
	settlesByExpiry := n.hasExpired.Load() && n.peers != nil && !n.isSettled.Load()
	return n.write(func(batch *database.Batch) {
		n.addTakeovers(batch, settlesByExpiry, &adopted, formerOwners)
		batch.Query(func(row database.Row) error {
			cancelledKeys = append(cancelledKeys, "")
			return row.Scan(&cancelledKeys[len(cancelledKeys)-1])
		}, `SELECT key FROM withdrawals WHERE is_cancel_requested AND owner IS NOT NULL AND owner = $1`, s.replicaID)
		batch.Query(func(row database.Row) error {
			var id string
			p := new(peer)
			err := row.Scan(&id, &p.sequence, &p.isSettled, &p.isConnected)
			observed[id] = p
			return err
		}, `SELECT id, sequence, is_settled, is_connected FROM replicas WHERE id <> $1`, s.replicaID)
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
		if settlesByExpiry {
			n.markSettled()
		}
		for id := range n.peers {
			if observed[id] == nil {
				formerOwners[id] = true
			}
		}
		n.formerOwners = formerOwners
		n.recordPeers(observed)
	})
}

// recordPeers takes the current rows of the other replicas, and settles the session if they show that it may.
func (n *session) recordPeers(observed map[string]*peer) {
	s := n.service
	haveAllWritten, hasSettledPeer := true, false
	for id, p := range observed {
		if previous := n.peers[id]; previous != nil && previous.sequence == p.sequence {
			p.changeCount, p.idleCount = previous.changeCount, previous.idleCount+1
		} else if previous != nil {
			p.changeCount = previous.changeCount + 1
		}
		haveAllWritten = haveAllWritten && p.hasWritten()
		hasSettledPeer = hasSettledPeer || (p.hasWritten() && p.isSettled)
	}
	n.peers = observed
	isListComplete := s.hasSettled.Load()
	for id := range s.knownPeers {
		if observed[id] != nil {
			continue
		}
		if isListComplete = false; n.isSettled.Load() {
			delete(s.knownPeers, id)
		}
	}
	if haveAllWritten && (hasSettledPeer || isListComplete) {
		n.markSettled()
	}
}

func (n *session) markSettled() {
	n.isSettled.Store(true)
	n.service.hasSettled.Store(true)
}

// awaitExpiry sets hasExpired, unless the session settles without that.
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
		n.hasExpired.Store(hasExpired)
		return hasExpired, nil
	})
}
