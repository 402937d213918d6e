package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
)

// buildResumedSyncer returns a validator whose last contact with a quorum has contactAge. Four of its twelve peers
// report its height, and are a quorum of its set with it. others are the answers of further peers.
func buildResumedSyncer(t *testing.T, contactAge time.Duration, others ...peersync.Status) (*Syncer, *VoteGate, QuorumStatus) {
	lease, gate := openTestLease(t, t.TempDir()), new(VoteGate)
	require.NoError(t, lease.renewAt(localHeight, bootclock.Now().Add(-contactAge)))
	gate.renewAt(bootclock.Now().Add(-contactAge))
	syncer := NewSyncer(Options{Lease: lease})
	syncer.confirmer = new(confirmer)
	quorum := buildQuorumStatus(append([]peersync.Status{idle, idle, idle, idle}, others...)...)
	quorum.ObservedAt = bootclock.Now()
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

// Only the holders of a retired quorum's keys reach the validator.
func TestClosedVoteGateStaysClosedWithoutTheConfiguredPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncer, gate, quorum := buildResumedSyncer(t, leaseDuration)
		syncer.UpdateGate(gate, quorum, false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, gate.WaitUntilOpen(ctx), context.DeadlineExceeded)
	})
}
