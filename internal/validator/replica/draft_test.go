package replica

import (
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// draftFixture has two replicas, whose background steps the test runs by itself. It is their mempool.
type draftFixture struct {
	*ledgertest.Ledger
	t            *testing.T
	proposer     *Replica
	follower     *Replica
	pooled       []*ledger.Bundle
	replacements []*ledger.Transaction
	relayPool    fixedRelayPool
	verifier     *batchverify.Verifier
}

func (f *draftFixture) ListCandidates() []*ledger.Bundle            { return slices.Clone(f.pooled) }
func (*draftFixture) RemoveFinalized(*ledger.Block, *ledger.Result) {}

func (f *draftFixture) ListReplacements() []*ledger.Transaction    { return f.replacements }
func (*draftFixture) IsDraftOvertaken(map[protocol.Hash]bool) bool { return false }

type fixedRelayPool struct{ relays []*ledger.Relay }

func (p *fixedRelayPool) ListCandidates(*ledger.State) []*ledger.Relay { return p.relays }

func newDraftFixture(t *testing.T) *draftFixture {
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 100, ChannelDepositMultiplier: 1}
	pair := ledgertest.NewPair(t, ledgertest.Options{Limits: &limits, ValidatorCount: 7})
	f := &draftFixture{Ledger: pair.Kestrel, t: t, verifier: batchverify.New()}
	meshes := peertest.StartMeshes(t, 2)
	f.proposer = f.newReplica(meshes[0])
	f.follower = f.newReplica(meshes[1])
	return f
}

func (f *draftFixture) newReplica(mesh *peer.Mesh) *Replica {
	blockStore, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), BlockInterval: time.Second})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, blockStore.Close()) })
	created := New(Options{
		Parameters: f.Parameters, Store: blockStore, Tip: chain.NewTip(), Mesh: mesh, Mempool: f,
		RelayPool: &f.relayPool,
		Bodies: bodies.New(bodies.Options{
			Parameters: f.Parameters, Store: blockStore, Mesh: mesh, Verifier: f.verifier,
		}),
		IsExpectedProposer: func(protocol.PublicKey) bool { return true },
		Logger:             slog.New(slog.DiscardHandler),
		Registerer:         prometheus.NewRegistry(),
	})
	created.publishState(&store.LoggedBlock{Height: f.Height()}, f.State())
	return created
}

// addBundle pools a new bundle ahead of the others, with a transfer of each amount.
func (f *draftFixture) addBundle(amounts ...uint64) {
	var transactions []protocol.SignedTransaction
	for _, amount := range amounts {
		transactions = append(transactions, f.SignOperation(0, f.BuildTransfer(amount)))
	}
	f.pooled = slices.Insert(f.pooled, 0, f.BuildBundle(transactions...))
	f.proposer.options.Bodies.AddBundle(f.pooled[0])
}

func (f *draftFixture) runDraftStep(isLastStep bool) {
	f.proposer.extendDraft(f.State(), isLastStep)
	require.NoError(f.t, f.executeNextOrder())
}

func (f *draftFixture) executeNextOrder() error {
	<-f.follower.prefixUpdates
	_, err := f.follower.extendPrefix(f.follower.prefix.Load())
	return err
}

// requireAcceptedProposal also compares the proposal with an execution in one step.
func (f *draftFixture) requireAcceptedProposal(expectedTransactions, expectedAdoptedBundles int) {
	proposal := consensus.Proposal{
		Height: f.Height() + 1, Proposer: protocol.PublicKey(f.proposer.options.Mesh.LocalID()).Address(),
	}
	var err error
	proposal.Items, err = f.proposer.BuildProposal(f.t.Context(), proposal)
	require.NoError(f.t, err)
	isValid, err := f.follower.CheckProposal(f.t.Context(), proposal)
	require.NoError(f.t, err)
	require.True(f.t, isValid)
	require.EqualValues(f.t, expectedAdoptedBundles, testutil.ToFloat64(f.follower.metrics.adoptedBundles))
	accepted := f.follower.findExecution(proposal)
	expected, err := f.State().Execute(accepted.block)
	require.NoError(f.t, err)
	require.Equal(f.t, expected.Trailer, accepted.trailer)
	require.Equal(f.t, expectedTransactions, expected.Counts.Transactions)
}

func TestBundlesExecuteDuringTheSlot(t *testing.T) {
	f := newDraftFixture(t)
	f.addBundle(1, 2)
	f.runDraftStep(false)
	f.addBundle(3, math.MaxUint64-1, math.MaxUint64) // The proposer repacks this one.
	f.runDraftStep(true)
	f.addBundle(4)
	f.requireAcceptedProposal(4, 2)
}

func TestCancelOvertakesADraftedPayment(t *testing.T) {
	// The cancel arrives before the step with this index. Index 3 is the slot, which no announcement precedes.
	for arrivalStep, expectedAdoptedBundles := range map[int]int{1: 2, 2: 2, 3: 0} {
		f := newDraftFixture(t)
		cancel := f.SignPayment(0, "17", f.BuildCancel())
		arrivals := map[int]protocol.SignedTransaction{0: f.SignPayment(0, "17", f.BuildPayment(5)), arrivalStep: cancel}
		for step := range 4 {
			if arrival := arrivals[step]; arrival != nil {
				f.pooled = slices.Insert(f.pooled, 0, f.BuildBundle(arrival, f.SignOperation(1, f.BuildTransfer(1))))
				f.proposer.options.Bodies.AddBundle(f.pooled[0])
				if step > 0 {
					f.replacements = []*ledger.Transaction{&f.pooled[0].Transactions[0]}
				}
			}
			if step < 3 {
				f.runDraftStep(step == 2)
			}
		}
		f.requireAcceptedProposal(3, expectedAdoptedBundles)
		require.Equal(t, cancel.ID(), f.follower.executions[0].block.Bundles[0].Transactions[0].ID)
	}
}

func TestBacklogIsDraftedUpToThreeQuartersOfABlock(t *testing.T) {
	f := newDraftFixture(t)
	blockSize := f.State().Limits().MaxTransactions
	for range 6 {
		f.addBundle(slices.Repeat([]uint64{1}, blockSize/4)...)
	}
	f.runDraftStep(false)
	f.runDraftStep(true)
	f.requireAcceptedProposal(blockSize, 3)
}

func TestWorkAtTheSlotIsBoundedByTheDraft(t *testing.T) {
	bundle := &ledger.Bundle{Transactions: make([]ledger.Transaction, 1000)}
	pooled := slices.Repeat([]*ledger.Bundle{bundle}, 5000)
	parent := newDraftFixture(t).State()
	require.Len(t, (&draft{parent: parent}).selectForSlot(pooled), 500)
	require.Len(t, (&draft{parent: parent, transactionCount: 3_000_000}).selectForSlot(pooled), 1500)
}

func TestFalseBundleOrderChangesNoResult(t *testing.T) {
	f := newDraftFixture(t)
	f.addBundle(1)
	f.runDraftStep(false)
	f.proposer.drafts.discardThrough(f.Height())
	f.addBundle(2)
	f.requireAcceptedProposal(2, 0)
}

func TestBundleOrdersBeyondOneBlockAreNotFetched(t *testing.T) {
	f := newDraftFixture(t)
	bundleCount := f.State().Limits().MaxBundleBytes/protocol.MaxBundleSize + 1
	references := slices.Repeat([]protocol.BodyReference{{Size: protocol.MaxBundleSize}}, bundleCount)
	f.proposer.options.Mesh.Broadcast(peer.TypeBundleOrder, bundleOrder{
		height: f.Height() + 1, references: references,
	}.encode())
	err := f.executeNextOrder()
	require.Error(t, err)
	require.NotErrorIs(t, err, bodies.ErrUnavailable)
	f.addBundle(1)
	f.requireAcceptedProposal(1, 0)
}

func TestDraftStepsAdvanceOnAnExactClock(t *testing.T) {
	schedule := protocol.Schedule{GenesisTime: time.Unix(1000, 0), BlockInterval: 2 * time.Second}
	now := schedule.GenesisTime
	for _, expectedMilliseconds := range []int64{250, 750, 1250, 1750, 2250} {
		delay, isLastStep := planDraftStep(schedule, now)
		now = now.Add(delay)
		require.Equal(t, expectedMilliseconds, now.Sub(schedule.GenesisTime).Milliseconds())
		require.Equal(t, expectedMilliseconds == 1750, isLastStep)
	}
}
