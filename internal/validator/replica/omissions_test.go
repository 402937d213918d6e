package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/store"
)

func newOmissionFixture(t *testing.T) *draftFixture {
	f := newDraftFixture(t)
	for range duePerOmitted {
		f.addBundle(1)
	}
	f.follower.recordDueWork(f.State())
	return f
}

func TestProposalMayOmitAnEighthOfTheDueTransactions(t *testing.T) {
	f := newOmissionFixture(t)
	require.True(t, f.isAccepted(f.pooled[1:]))
	require.False(t, f.isAccepted(f.pooled[2:]))
}

func TestProposalMayOmitWhatArrivedJustBeforeItsSlot(t *testing.T) {
	f := newOmissionFixture(t)
	f.addBundle(1, 2, 3, 4)
	require.True(t, f.isAccepted(f.pooled[1:]))
}

func TestOmissionsCostEachHeightAtMostTwoRounds(t *testing.T) {
	f := newOmissionFixture(t)
	for range 2 {
		require.False(t, f.isAccepted(nil))
		require.False(t, f.isAccepted(nil))
		require.True(t, f.isAccepted(nil))
		f.CommitEmptyBlocks(1)
		f.follower.publishState(&store.LoggedBlock{Height: f.Height()}, f.State())
		f.follower.recordDueWork(f.State())
	}
}

func TestProposalMustDeliverTheDuePackets(t *testing.T) {
	f := newDraftFixture(t)
	f.Counterparty.CommitTransactions(f.Counterparty.SignOperation(0, f.Counterparty.BuildTransfer(1)))
	f.relayPool.relays = f.BuildRelayBlock(f.ListPendingRelays()...).Relays
	f.follower.recordDueWork(f.State())
	require.False(t, f.isAccepted(nil))
	f.follower.options.Bodies.AddBatchBody(f.relayPool.relays[1].Body)
	f.requireAcceptedProposal(0, 0)
}
