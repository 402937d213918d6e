package withdrawals

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
)

// startSession registers a replica without a ledger, and sends no heartbeat.
func startSession(t *testing.T, location string) *session {
	s := &Service{policy: new(policy), tracker: newTracker(), knownPeers: make(map[string]bool)}
	s.DB = custodytest.OpenDatabase(t, location, Schemas...)
	n := &session{service: s}
	n.ctx, n.end = context.WithCancelCause(t.Context())
	require.NoError(t, n.restoreRows())
	require.NoError(t, n.write(nil, nil))
	return n
}

// The new server has every write of the idle replica, and no query of that replica fails.
func TestSessionEndsOnAnotherServer(t *testing.T) {
	t.Run("failover", func(t *testing.T) {
		t.Parallel()
		primary := custodytest.StartPostgres(t)
		standby := primary.StartStandby()
		n := startSession(t, primary.GetFailoverURL(standby))
		standby.AwaitReplication(primary)
		primary.Kill()
		standby.Promote()
		time.Sleep(1100 * time.Millisecond) // The pool tests a connection that was idle for a second, and replaces it.
		require.ErrorIs(t, n.write(nil, nil), database.ErrUnavailable)
		require.Error(t, n.ctx.Err())
	})
	t.Run("restart behind PgBouncer", func(t *testing.T) {
		t.Parallel()
		server := custodytest.StartPostgres(t)
		n := startSession(t, server.StartConnectionPool())
		server.Restart()
		require.ErrorIs(t, n.write(nil, nil), database.ErrUnavailable)
		require.Error(t, n.ctx.Err())
	})
}

func TestSessionSettlesOnlyWithACompleteListOfWritingReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		hasSettled, isPeerSettled, hasIdlePeer, hasLostPeer, expected bool
	}{
		"after a failover":                    {hasSettled: true, expected: true},
		"a replica's row was lost":            {hasSettled: true, hasLostPeer: true},
		"a replica has not restored its rows": {hasSettled: true, hasIdlePeer: true},
		"two replicas start together":         {},
		"a start beside a settled replica":    {isPeerSettled: true, expected: true},
		"a replica has not seen the new one":  {isPeerSettled: true, hasIdlePeer: true},
	} {
		n := &session{service: &Service{knownPeers: map[string]bool{"writing": true}}}
		n.service.hasSettled.Store(test.hasSettled)
		if test.hasLostPeer {
			n.service.knownPeers["lost"] = true
		}
		for sequence := range int64(minPeerChangeCount + 1) {
			require.False(t, n.isSettled.Load(), name)
			observed := map[string]*peer{"writing": {sequence: sequence, isSettled: test.isPeerSettled}}
			if test.hasIdlePeer {
				observed["idle"] = new(peer)
			}
			n.recordPeers(observed)
		}
		require.Equal(t, test.expected, n.isSettled.Load(), name)
	}
}

// The replica that began the takeover has deleted the owner's row, and died.
func TestTakeoverContinuesInBoundedSteps(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		n := startSession(t, location)
		rows := make([]*Withdrawal, rowsPerTakeover+1)
		for index := range rows {
			rows[index] = &Withdrawal{ID: fmt.Sprint(index), owner: new("deleted")}
		}
		require.NoError(t, n.write(func(batch *database.Batch) { batch.QueryList(nil, insertRows, listValues(rows)) }, nil))
		for _, expectedCount := range []int{0, rowsPerTakeover, 1} {
			var adopted []*Withdrawal
			formerOwners := make(map[string]bool)
			require.NoError(t, n.write(func(batch *database.Batch) { n.addTakeovers(batch, false, &adopted, formerOwners) }, nil))
			require.Equal(t, expectedCount, len(adopted))
			n.formerOwners = formerOwners
		}
		require.Empty(t, n.formerOwners)
	})
}

func TestEachRequestWaitsEquallyLongForAReadySession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Service)
		s.admissions = newBatcher(ledgerBatchInterval, s.admitRequests)
		go func() { _ = s.admissions.run(t.Context()) }()
		var requests sync.WaitGroup
		for range 3 * maxConcurrentBatches {
			requests.Go(func() {
				startTime := time.Now()
				_, err := s.admitRequest(t.Context(), request{id: "1"})
				assert.ErrorIs(t, err, database.ErrUnavailable)
				assert.InDelta(t, readyTimeout, time.Since(startTime), float64(time.Second))
			})
			time.Sleep(time.Second)
		}
		requests.Wait()
	})
}
