package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peersync"
)

// buildResumedSyncer returns a validator whose last contact with a quorum has contactAge. Four of its twelve peers
// report its height, and are a quorum of its set with it. others are the answers of further peers.
func buildResumedSyncer(t *testing.T, contactAge time.Duration, others ...peersync.Status) (*Syncer, *VoteGate, QuorumStatus) {
	lease, gate := openTestLease(t, t.TempDir()), new(VoteGate)
	require.NoError(t, lease.renewAt(localHeight, time.Now().Add(-contactAge)))
	gate.renewAt(time.Now().Add(-contactAge))
	syncer := NewSyncer(Options{Lease: lease})
	syncer.confirmer = new(confirmer)
	quorum := buildQuorumStatus(append([]peersync.Status{idle, idle, idle, idle}, others...)...)
	quorum.ObservedAt = time.Now()
	for index := range 12 {
		quorum.Peers = append(quorum.Peers, getKey(index+1).PublicKey())
	}
	return syncer, gate, quorum
}

func TestPeersOverruleTheLocalSetOnceTheLeaseHasExpired(t *testing.T) {
	ahead := []peersync.Status{farAhead, farAhead, farAhead, farAhead, farAhead}
	syncer, _, quorum := buildResumedSyncer(t, leaseDuration, ahead...)
	require.True(t, syncer.MustCatchUp(quorum))
	syncer, _, quorum = buildResumedSyncer(t, leaseDuration, ahead[1:]...)
	require.False(t, syncer.MustCatchUp(quorum), "a third of the peers")
	syncer, _, quorum = buildResumedSyncer(t, 0, ahead...)
	require.False(t, syncer.MustCatchUp(quorum), "unexpired lease")
}

func TestVotingPowerAloneDoesNotReopenTheVoteGate(t *testing.T) {
	syncer, gate, quorum := buildResumedSyncer(t, leaseDuration)
	syncer.UpdateGate(gate, quorum, true)
	require.False(t, gate.IsOpen())

	syncer, gate, quorum = buildResumedSyncer(t, leaseDuration, idle)
	syncer.UpdateGate(gate, quorum, false)
	require.True(t, gate.IsOpen(), "more than a third of the peers")
}

func TestClosedVoteGateDelaysVotesOnceForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := new(VoteGate)
		ctx, cancel := context.WithTimeout(t.Context(), reconfirmationTimeout/2)
		defer cancel()
		require.ErrorIs(t, gate.WaitUntilOpen(ctx), context.DeadlineExceeded)

		startedAt := time.Now()
		for range 2 {
			require.NoError(t, gate.WaitUntilOpen(t.Context()))
			require.Equal(t, reconfirmationTimeout, time.Since(startedAt))
		}
	})
}
