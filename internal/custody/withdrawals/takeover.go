package withdrawals

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// A replica loses its rows to another if it has not written during takeoverHeartbeatCount heartbeats of that one, or if only that
// one reaches the ledgers. This needs no lock and no certainty: if it still pays, both pay the same content under the same payment ID.

const (
	// takeoverHeartbeatCount counts heartbeats and not time, so that a pause of all replicas causes no takeover.
	takeoverHeartbeatCount = 12
	// rowsPerTakeover bounds the work of one heartbeat for one owner, so that a takeover of any size keeps its progress.
	rowsPerTakeover = 8192

	probeInterval = time.Second
	// probeTimeout bounds the lookup of one ID.
	probeTimeout = 10 * time.Second
	// disconnectedProbeCount is the number of consecutive failed probes after which other replicas take the rows over.
	disconnectedProbeCount = 2
)

const takeOverRows = `UPDATE withdrawals SET owner = $1 WHERE key IN (SELECT key FROM withdrawals WHERE owner = $2 LIMIT $3)
	AND COALESCE(owner, $1) = $2 RETURNING ` + withdrawalColumns

// addTakeovers adds the statements that append rows of other owners to adopted, and list in formerOwners the deleted replicas that have more.
func (n *session) addTakeovers(batch *database.Batch, settlesByExpiry bool, adopted *[]*Withdrawal, formerOwners map[string]bool) {
	s := n.service
	owners := append(slices.Collect(maps.Keys(n.formerOwners)), "")
	for id, p := range n.peers {
		isIdle := p.idleCount >= takeoverHeartbeatCount || (settlesByExpiry && p.changeCount == 0)
		// An unsettled replica leaves the row, which tells the others that its transactions may lack theirs.
		if isIdle && (n.isSettled.Load() || settlesByExpiry) {
			batch.Exec(`DELETE FROM replicas WHERE id = $1`, id)
		}
		if isIdle || (!p.isConnected && *s.lookupFailure.Load() == nil) {
			owners = append(owners, id)
		}
	}
	slices.Sort(owners) // A fixed order keeps concurrent takeovers from deadlocking.
	for _, id := range owners {
		batch.Query(collectRows(adopted), takeOverRows, s.replicaID, id, rowsPerTakeover)
	}
	addFormerOwner := func(row database.Row) error {
		var id string
		err := row.Scan(&id)
		formerOwners[id] = true
		return err
	}
	if n.formerOwners == nil { // The replica that began a takeover may have died.
		batch.Query(addFormerOwner, `SELECT DISTINCT owner FROM withdrawals WHERE owner IS NOT NULL AND owner <> '' AND owner NOT IN (SELECT id FROM replicas)`)
	}
	for id := range n.formerOwners {
		batch.Query(addFormerOwner, `SELECT owner FROM withdrawals WHERE owner = $1 LIMIT 1`, id)
	}
}

var errNotProbed = errors.New("the ledgers have not answered yet")

// probeLedgers repeats the kind of lookup that each new withdrawal needs, and records its result.
func (s *Service) probeLedgers(ctx context.Context) error {
	failureCount := 0
	return poll.RepeatStep(ctx, probeInterval, func() (bool, error) {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		var failure error
		for _, ledger := range s.Client.Ledgers() {
			if _, err := ledger.FindPayments(probeCtx, s.hotAddress, []protocol.PaymentID{protocol.DerivePaymentID("custody\x00probe")}); err != nil {
				failure = fmt.Errorf("a new withdrawal needs an answer of ledger %s: %w", ledger.ID(), err)
				break
			}
		}
		if failureCount++; failure == nil {
			failureCount = 0
		}
		s.lookupFailure.Store(&failure)
		s.isDisconnected.Store(failureCount >= disconnectedProbeCount)
		return false, nil
	})
}
