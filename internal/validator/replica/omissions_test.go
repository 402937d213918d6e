package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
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

func TestWorkIsDueOnlyIfItWasPooledBeforeTheFirstSlotOfItsHeight(t *testing.T) {
	f := newDraftFixture(t)
	synctest.Test(t, func(t *testing.T) {
		const blockInterval = 2 * time.Second
		r := &Replica{options: Options{Tip: chain.NewTip(), Now: time.Now, Mempool: f, RelayPool: &f.relayPool}}
		r.options.Genesis.Schedule = protocol.Schedule{GenesisTime: time.Now(), BlockInterval: blockInterval}
		trackFor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			require.ErrorIs(t, r.trackDueWork(ctx), context.DeadlineExceeded)
		}
		r.options.Tip.Publish(&chain.PublishedBlock{Time: time.Now(), State: f.State()})
		f.addBundle(1)
		trackFor(blockInterval)
		require.Equal(t, 1, r.due.Load().transactionCount)

		// The proposal is built by now, but the height is still undecided at the next slot.
		f.addBundle(2)
		trackFor(blockInterval)
		require.Equal(t, 1, r.due.Load().transactionCount)
	})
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

func TestWorkBecomesDueAfterAStartWithTheClockBeforeGenesis(t *testing.T) {
	f := newDraftFixture(t)
	synctest.Test(t, func(t *testing.T) {
		const blockInterval = 2 * time.Second
		clock := ledgerclock.New(func() time.Time { return time.Now().Add(-time.Hour) })
		r := &Replica{options: Options{Tip: chain.NewTip(), Now: clock.Now, Mempool: f, RelayPool: &f.relayPool}}
		r.options.Genesis.Schedule = protocol.Schedule{GenesisTime: time.Now(), BlockInterval: blockInterval}
		r.options.Tip.Publish(&chain.PublishedBlock{Time: time.Now().Add(blockInterval), State: f.State()})
		time.AfterFunc(time.Second, func() { clock.ApplySamples([]ledgerclock.Sample{{Offset: time.Hour, VotingPower: 1}}) })
		ctx, cancel := context.WithTimeout(t.Context(), 2*blockInterval)
		defer cancel()
		require.ErrorIs(t, r.trackDueWork(ctx), context.DeadlineExceeded)
		require.NotNil(t, r.due.Load())
	})
}
