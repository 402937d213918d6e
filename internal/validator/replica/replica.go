// Package replica is a validator's copy of the ledger: the consensus application that builds,
// checks and finalizes blocks, and keeps their state recoverable.
//
// A block passes these steps:
//
//	resolve bodies -> execute, and sync bodies -> prevote -> append to the block log -> publish
//
// Most of the execution precedes the proposal. During the slot the next proposer fixes and announces its
// bundles (draft.go), and the others execute them (prefix.go). At the slot it announces the whole block
// before it executes the rest (preview.go). Both are hints: a result is used only for the same items.
//
// Invariants:
//   - A validator prevotes only for a block whose bodies are on its disk and whose trailer equals
//     the result of its own execution.
//   - A height is published only after its synced write to the block log.
//   - The published state equals the newest checkpoint plus the log after it.
//   - A state is published only with a payment log that matches its head and is indexed (payment_log.go).
package replica

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// BlockSyncWindow is how far back a validator serves block sync, history retention permitting.
const BlockSyncWindow = 10 * time.Minute

// Mempool supplies the bundles of a proposal.
type Mempool interface {
	ListCandidates() []*ledger.Bundle
	// ListReplacements returns the argument of ledger.ProposalBuilder.SetReplacements.
	ListReplacements() []*ledger.Transaction
	// IsDraftOvertaken reports whether the bundles in isDrafted, which has digests, leave no room for a higher fee.
	IsDraftOvertaken(isDrafted map[protocol.Hash]bool) bool
	RemoveFinalized(block *ledger.Block, result *ledger.Result)
}

// RelayPool supplies the relay messages of a proposal.
type RelayPool interface {
	ListCandidates(parent *ledger.State) []*ledger.Relay
}

// Options holds the parameters of New.
type Options struct {
	Genesis    genesis.View
	Parameters *ledger.Parameters
	Store      *store.Store
	Tip        *chain.Tip
	Bodies     *bodies.Cache
	Mempool    Mempool
	RelayPool  RelayPool
	Mesh       *peer.Mesh
	// IsExpectedProposer reports whether the next proposal is due from a validator.
	IsExpectedProposer func(protocol.PublicKey) bool
	// HasDiskShortage, unless nil, reports whether honest pools admit no payments because the ledger's disks are nearly full.
	HasDiskShortage func() bool
	// Now is the ledger's clock.
	Now func() time.Time
	// Retention is the store's history retention.
	Retention  time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Replica implements consensus.Application. Only Run, GetMaxBlockBytes and GetEarlyExecutionTime may be
// concurrent with its other methods, and RecoverState must precede those.
type Replica struct {
	options      Options
	metrics      *metrics
	checkpoints  *checkpointer
	paymentPeers *peersync.PaymentDownloader
	previews     previewSlot
	drafts       draftSlot
	// prefix is the latest accepted bundle order, or nil. prefixUpdates wakes executeBundleOrders.
	prefix        atomic.Pointer[prefixExecution]
	prefixUpdates chan struct{}
	due           atomic.Pointer[dueWork]
	headerSearch  atomic.Pointer[headerSearch]
	// unreplayedHeights passes the served heights up to the loaded checkpoint from RecoverState to refetchLostBodies.
	unreplayedHeights chan eventlog.HeightRange
	// earlyExecution times the execution of bundle orders and previews, without the wait for their bodies.
	earlyExecution stopwatch
	// maxUnexpectedBytes is the limit of budget.go for a proposal without pooled bundles.
	maxUnexpectedBytes int

	state *ledger.State
	// executions holds the latest valid proposals for the next height, oldest first.
	executions []*execution
	failures   proposalFailures
}

// New returns a replica without a state, and registers its handlers on options.Mesh.
func New(options Options) *Replica {
	r := &Replica{options: options, metrics: newMetrics(options), checkpoints: newCheckpointer(options)}
	r.maxUnexpectedBytes = bodies.UnexpectedBytesPerCore * runtime.GOMAXPROCS(0)
	r.paymentPeers = peersync.NewPaymentDownloader(options.Mesh, options.Logger)
	r.previews.requests = make(chan *preview)
	r.drafts.options = ledger.ProposalOptions{MaxBytes: maxItemBytes, OnPlan: r.broadcastPreview}
	r.prefixUpdates = make(chan struct{}, 1)
	r.unreplayedHeights = make(chan eventlog.HeightRange, 1)
	options.Mesh.HandleMessage(peer.TypeBundleOrder, r.receiveBundleOrder)
	options.Mesh.HandleMessage(peer.TypeProposalPreview, r.receivePreview)
	return r
}

// Run writes checkpoints and executes blocks ahead of their proposals, until ctx ends or an I/O error.
func (r *Replica) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, runTask := range []func(context.Context) error{
		r.writeCheckpoints, r.executePreviews, r.draftProposals, r.executeBundleOrders, r.trackDueWork,
		r.repeatHeaderSearches, r.refetchLostBodies, r.maintainPaymentLog,
	} {
		group.Go(func() error { return runTask(ctx) })
	}
	return group.Wait()
}

// Height returns the latest finalized height.
func (r *Replica) Height() uint64 { return r.state.Height() }

// State returns the latest finalized state.
func (r *Replica) State() *ledger.State { return r.state }

// GetEarlyExecutionTime returns the total time spent on executing other validators' blocks before their proposals.
func (r *Replica) GetEarlyExecutionTime() time.Duration { return r.earlyExecution.getTotal() }

// Parameters returns the ledger's constants.
func (r *Replica) Parameters() *ledger.Parameters { return r.options.Parameters }

// FinalizeBlock implements consensus.Application. An error that wraps bodies.ErrUnavailable leaves
// the replica unchanged, and the call may be repeated.
func (r *Replica) FinalizeBlock(ctx context.Context, decision consensus.Decision) (consensus.Outcome, error) {
	if decision.Height != r.Height() {
		executed, err := r.executeDecision(ctx, decision.Proposal)
		if err == nil {
			err = r.commitBlock(decision, executed)
		}
		if err != nil {
			return consensus.Outcome{}, fmt.Errorf("finalize block %d: %w", decision.Height, err)
		}
	}
	return consensus.Outcome{Validators: r.state.Validators(), RetainHeight: r.computeRetainHeight(r.Height())}, nil
}

// executeDecision returns the cached execution of a committed block, or executes it.
func (r *Replica) executeDecision(ctx context.Context, proposal consensus.Proposal) (*execution, error) {
	if cached := r.findExecution(proposal); cached != nil {
		return cached, nil
	}
	resolved, err := resolveItems(ctx, r.state, proposal, r.options.Bodies.ResolveFinalized)
	if err != nil {
		return nil, err
	}
	return resolved, r.executeBlock(resolved)
}

func (r *Replica) commitBlock(decision consensus.Decision, executed *execution) error {
	if !executed.acceptedAt.IsZero() {
		r.metrics.votes.ObserveSince(executed.acceptedAt)
	}
	defer r.metrics.commit.ObserveSince(time.Now())
	header, err := decision.BuildHeader()
	if err != nil {
		return err
	}
	digests, err := r.options.Bodies.MakeDurable(executed.block)
	if err != nil {
		return err
	}
	logged := &store.LoggedBlock{
		Height:              decision.Height,
		Time:                header.CommitTime(),
		Proposer:            decision.Proposer[:],
		Items:               executed.block.EncodeItems(executed.trailer),
		BodyDigests:         digests,
		SignedHeader:        header.Encode(),
		ChangesValidatorSet: header.ChangesValidators(),
	}
	if err := r.options.Store.AppendBlock(logged); err != nil {
		return err
	}
	r.options.Logger.Debug("published block", "height", decision.Height, "relays", len(executed.block.Relays),
		"counts", executed.result.Counts)
	return r.publishBlock(logged, header, executed)
}

// publishBlock advances to a block that is durable in the log.
func (r *Replica) publishBlock(logged *store.LoggedBlock, header *lightclient.Header, executed *execution) error {
	executed.result.State = executed.result.State.WithBlockHash(header.Hash())
	r.options.Store.SetAccumulatorFirstHeight(executed.result.State.GetAccumulatorFirstHeight())
	if err := r.options.Store.AppendEvents(logged.Height, executed.result.Events, executed.result.EntriesHashes...); err != nil {
		return err
	}
	r.options.Store.GetPaymentLog().Append(executed.result.PaymentRecords, executed.result.State.GetPaymentLogHead())
	r.options.Mempool.RemoveFinalized(executed.block, executed.result)
	r.publishState(logged, executed.result.State)
	r.metrics.recordBlock(executed.block, executed.result, logged.Time)
	r.checkpoints.recordBlock(executed.result)
	return nil
}

func (r *Replica) publishState(logged *store.LoggedBlock, state *ledger.State) {
	r.state = state
	r.executions = nil
	r.failures = proposalFailures{}
	r.due.Store(nil)
	r.previews.clearPreview()
	r.drafts.discardThrough(state.Height())
	if obsolete := r.prefix.Swap(nil); obsolete != nil {
		obsolete.cancel()
	}
	r.metrics.state.latestCommit.Store(observeCommit(logged.Time))
	r.options.Tip.Publish(&chain.PublishedBlock{
		Height: logged.Height, Time: logged.Time, SignedHeader: logged.SignedHeader, State: state,
	})
}

// computeRetainHeight keeps the consensus blocks that a peer needs for block sync, from its own
// state or from any stored checkpoint. They are useless once the store has pruned their bodies.
func (r *Replica) computeRetainHeight(latestHeight uint64) uint64 {
	checkpoints := r.options.Store.ListCheckpoints()
	if len(checkpoints) == 0 {
		return 0
	}
	windowStart := latestHeight - min(latestHeight, r.options.Genesis.Schedule.CountBlocks(BlockSyncWindow))
	return max(r.options.Store.EarliestHeight(), min(windowStart, checkpoints[len(checkpoints)-1]))
}
