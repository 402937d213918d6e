package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// newBudgetFixture pools bundleCount bundles of equal size at the proposer. The follower's limit is two of them.
func newBudgetFixture(t *testing.T, bundleCount int) *draftFixture {
	f := newDraftFixture(t)
	for range bundleCount {
		f.addBundle(1)
	}
	f.follower.maxUnexpectedBytes = 2 * f.pooled[0].Reference.Size
	return f
}

// buildUnannouncedProposal returns a valid proposal of bundles, and sends no hint.
func (f *draftFixture) buildUnannouncedProposal(bundles []*ledger.Bundle) consensus.Proposal {
	block := &ledger.Block{Proposer: protocol.PublicKey(f.proposer.options.Mesh.LocalID()).Address(), Bundles: bundles}
	result, err := f.State().Execute(block)
	require.NoError(f.t, err)
	return consensus.Proposal{
		Height: f.Height() + 1, Proposer: block.Proposer, Items: block.EncodeItems(result.Trailer),
	}
}

func (f *draftFixture) isAccepted(bundles []*ledger.Bundle) bool {
	isValid, err := f.follower.CheckProposal(f.t.Context(), f.buildUnannouncedProposal(bundles))
	require.NoError(f.t, err)
	return isValid
}

func TestUnexpectedBundlesAreAcceptedUpToTheLimit(t *testing.T) {
	f := newBudgetFixture(t, 2)
	require.True(t, f.isAccepted(f.pooled))
	require.EqualValues(t, 2, f.verifier.VerifiedCount())
}

func TestUnexpectedBundlesAreNotVerifiedUntilEveryByzantineProposerHadARound(t *testing.T) {
	f := newBudgetFixture(t, 3)
	require.Len(t, f.State().Validators(), 7)
	require.False(t, f.isAccepted(f.pooled))
	require.False(t, f.isAccepted(f.pooled))
	require.Zero(t, f.verifier.VerifiedCount())
	require.True(t, f.isAccepted(f.pooled))
}

func TestRejectedBlockIsExecutedIfTheOthersCommitIt(t *testing.T) {
	f := newBudgetFixture(t, 3)
	require.False(t, f.isAccepted(f.pooled))
	executed, err := f.follower.executeDecision(t.Context(), f.buildUnannouncedProposal(f.pooled))
	require.NoError(t, err)
	require.Equal(t, 3, executed.result.Counts.Transactions)
}

func TestInlineBundlesAreUnexpected(t *testing.T) {
	f := newBudgetFixture(t, 3)
	items := ledgertest.EncodeInlineItems(&ledger.Block{Bundles: f.pooled}, protocol.Trailer{})
	_, err := f.follower.resolveProposal(t.Context(), consensus.Proposal{Height: f.Height() + 1, Items: items})
	require.ErrorIs(t, err, errUnexpectedBundles)
}

func TestPreviewHasTheLimitOfAProposal(t *testing.T) {
	f := newBudgetFixture(t, 3)
	received := &preview{proposal: f.buildUnannouncedProposal(f.pooled), parent: f.State(), finished: make(chan struct{})}
	require.NoError(t, f.follower.executePreview(t.Context(), received))
	require.Nil(t, received.result)
	require.Zero(t, f.verifier.VerifiedCount())
}

// Honest pools then admit only governance operations, so any other bundle is a Byzantine proposer's own.
func TestProposerCannotFillItsBlockDuringADiskShortage(t *testing.T) {
	newShortageFixture := func(t *testing.T) *draftFixture {
		f := newDraftFixture(t)
		f.follower.options.HasDiskShortage = func() bool { return true }
		f.addBundle(slices.Repeat([]uint64{1}, 120)...)
		f.addBundle(1)
		require.Greater(t, f.pooled[1].Reference.Size, maxShortageUnexpectedBytes)
		return f
	}
	t.Run("one transaction in transit", func(t *testing.T) {
		f := newShortageFixture(t)
		require.True(t, f.isAccepted(f.pooled[:1]))
	})
	t.Run("pooled before the shortage", func(t *testing.T) {
		f := newShortageFixture(t)
		f.follower.options.Bodies.AddBundle(f.pooled[1])
		require.True(t, f.isAccepted(f.pooled))
	})
	t.Run("unannounced", func(t *testing.T) {
		f := newShortageFixture(t)
		require.False(t, f.isAccepted(f.pooled))
		require.False(t, f.isAccepted(f.pooled))
		require.Zero(t, f.verifier.VerifiedCount())
		require.True(t, f.isAccepted(f.pooled), "validators that disagree about the shortage must still decide")
	})
	t.Run("announced", func(t *testing.T) {
		f := newShortageFixture(t)
		f.proposer.extendDraft(f.State(), true)
		require.ErrorIs(t, f.executeNextOrder(), errUnexpectedBundles)
		require.False(t, f.isAccepted(f.pooled))
		require.Zero(t, f.verifier.VerifiedCount())
	})
}

// A cancel of the last sequence of a bundle makes the proposer copy all the others in front of it.
func TestCopiesOfPooledReplacementsAreExpected(t *testing.T) {
	for name, test := range map[string]struct {
		// The follower has the proposer's cancel, another one of the same payment, or none.
		followerCancelIndex int
		// limitDivisor makes the follower's limit a fraction of the pooled bundle.
		limitDivisor          int
		isExpectedAccepted    bool
		expectedVerifiedCount uint64
	}{
		"same cancel":                      {0, 10, true, 0},
		"other cancel":                     {1, 2, true, 20},
		"other cancel, far over the limit": {1, 10, false, 0},
		"no cancel":                        {2, 2, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDraftFixture(t)
			copies := f.proposeCancelledChain(t, test.followerCancelIndex, test.limitDivisor)
			require.Equal(t, test.isExpectedAccepted, f.isAccepted(copies))
			require.EqualValues(t, test.expectedVerifiedCount, f.verifier.VerifiedCount())
		})
	}
}

func TestPooledBundlesRaiseTheLimitByAQuarter(t *testing.T) {
	for bundleCount, isExpectedAccepted := range map[int]bool{7: true, 8: false} {
		f := newBudgetFixture(t, bundleCount)
		for _, bundle := range f.pooled[:2] {
			f.follower.options.Bodies.AddBundle(bundle)
		}
		for _, bundle := range f.pooled[2:4] {
			f.follower.options.Bodies.VerifyBundle(bundle)
		}
		require.Equal(t, isExpectedAccepted, f.isAccepted(f.pooled), "%d bundles", bundleCount)
	}
}

func TestAnnouncedBundlesAreExpectedOnlyIfExecutedInThatOrder(t *testing.T) {
	t.Run("executed", func(t *testing.T) {
		f := newBudgetFixture(t, 8)
		f.runDraftStep(true)
		f.requireAcceptedProposal(8, 8)
	})
	t.Run("reordered", func(t *testing.T) {
		f := newBudgetFixture(t, 8)
		f.runDraftStep(true)
		slices.Reverse(f.pooled)
		require.False(t, f.isAccepted(f.pooled))
	})
	t.Run("announced too late", func(t *testing.T) {
		f := newBudgetFixture(t, 8)
		f.proposer.extendDraft(f.State(), true)
		<-f.follower.prefixUpdates
		require.False(t, f.isAccepted(f.pooled))
		_, err := f.follower.extendPrefix(f.follower.prefix.Load())
		require.Error(t, err)
		require.Zero(t, f.verifier.VerifiedCount())
	})
}

func TestFetchTimeoutGrowsWithTheBlockAndWithEachExpiry(t *testing.T) {
	bodies := []protocol.BlockItem{{Reference: protocol.BodyReference{Size: 100e6}}}
	items := &ledger.BlockItems{Relays: bodies, Bundles: bodies}
	require.Equal(t, time.Second, proposalFailures{}.computeFetchTimeout(&ledger.BlockItems{}))
	require.Equal(t, 3*time.Second, proposalFailures{}.computeFetchTimeout(items))
	require.Equal(t, 9*time.Second, proposalFailures{fetchTimeoutCount: 2}.computeFetchTimeout(items))
}

func TestRepeatedPooledBundleRaisesTheLimitOnce(t *testing.T) {
	f := newBudgetFixture(t, 4)
	f.follower.options.Bodies.AddBundle(f.pooled[0])
	block := &ledger.Block{Bundles: append(slices.Repeat(f.pooled[:1], 8), f.pooled[1:]...)}
	items := block.EncodeItems(protocol.Trailer{})
	_, err := f.follower.resolveProposal(t.Context(), consensus.Proposal{Height: f.Height() + 1, Items: items})
	require.ErrorIs(t, err, errUnexpectedBundles)
}

// If every vote is needed, validators that reject in different rounds would add up their limits.
func TestAcceptedProposalsOfFailedRoundsAlsoEndTheLimits(t *testing.T) {
	t.Run("unexpected bundles", func(t *testing.T) {
		f := newBudgetFixture(t, 3)
		require.True(t, f.isAccepted(nil))
		require.False(t, f.isAccepted(f.pooled))
		require.True(t, f.isAccepted(f.pooled))
	})
	t.Run("omissions", func(t *testing.T) {
		f := newOmissionFixture(t)
		require.True(t, f.isAccepted(f.pooled))
		require.False(t, f.isAccepted(nil))
		require.True(t, f.isAccepted(nil))
	})
}

func TestShutdownEndsTheFetchOfAWithheldAnnouncement(t *testing.T) {
	f := newDraftFixture(t)
	f.proposer.options.Mesh.Broadcast(peer.TypeBundleOrder, bundleOrder{
		height: f.Height() + 1, references: []protocol.BodyReference{{Size: 1}},
	}.encode())
	<-f.follower.prefixUpdates
	ctx, cancel := context.WithCancel(t.Context())
	results := make(chan error, 1)
	go func() { results <- f.follower.executeBundleOrders(ctx) }()
	// The second send returns once executeBundleOrders has received the first.
	f.follower.prefixUpdates <- struct{}{}
	f.follower.prefixUpdates <- struct{}{}
	cancel()
	select {
	case err := <-results:
		require.NoError(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "executeBundleOrders did not return after the end of its context")
	}
}

// proposeCancelledChain returns the bundles of a proposal that cancels the last of 20 pooled sequenced payments.
func (f *draftFixture) proposeCancelledChain(t *testing.T, followerCancelIndex, limitDivisor int) []*ledger.Bundle {
	signSequenced := func(operation protocol.Operation, number uint64) protocol.SignedTransaction {
		transaction := f.BuildTransaction(operation)
		transaction.PaymentID = protocol.DerivePaymentID(fmt.Sprint(number))
		transaction.Sequence = &protocol.AccountSequence{Number: number, ValidFromHeight: 1}
		return transaction.Sign(ledgertest.DeriveAccountKey(0))
	}
	var chain []protocol.SignedTransaction
	for number := range uint64(20) {
		chain = append(chain, signSequenced(f.BuildPayment(1), number))
	}
	f.pooled = []*ledger.Bundle{f.BuildBundle(chain...)}
	f.follower.options.Bodies.AddBundle(f.pooled[0])
	f.follower.maxUnexpectedBytes = f.pooled[0].Reference.Size / limitDivisor
	otherCancel := f.BuildCancel()
	otherCancel.Fee = protocol.NewAmount(ledgertest.PaymentFee + 1)
	cancels := f.BuildBundle(signSequenced(f.BuildCancel(), 19), signSequenced(otherCancel, 19)).Transactions
	replacements := [][]*ledger.Transaction{{&cancels[0]}, {&cancels[1]}, nil}

	f.replacements = replacements[0]
	builder := f.State().StartProposal(ledger.ProposalOptions{})
	builder.SetReplacements(f.replacements)
	copies, _ := builder.AddBundles(f.pooled)
	require.Len(t, copies, 1)
	f.proposer.options.Bodies.AddBundle(copies[0])
	f.replacements = replacements[followerCancelIndex]
	return copies
}
