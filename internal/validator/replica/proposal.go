package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxBlockBytes bounds a consensus block, which every validator copies several times and logs. Bodies
	// are not in it, so it needs about 1 kB per batch and 40 bytes per bundle.
	maxBlockBytes = 16 << 20
	// maxItemBytes leaves room for the header and the last commit.
	maxItemBytes = maxBlockBytes - 1<<20
	// maxCachedExecutions bounds the memory of a height with many rounds.
	maxCachedExecutions = 3
)

// execution is a proposal on top of the replica's state. result is nil until it is executed.
type execution struct {
	items      [][]byte
	block      *ledger.Block
	trailer    protocol.Trailer
	result     *ledger.Result
	acceptedAt time.Time
	// waitForBodySync is set for a local proposal, whose bodies are synced while it is signed.
	waitForBodySync func() error
}

// BuildProposal implements consensus.Application.
func (r *Replica) BuildProposal(_ context.Context, proposal consensus.Proposal) ([][]byte, error) {
	defer r.metrics.proposal.ObserveSince(time.Now())
	if err := r.state.CheckVersion(); err != nil {
		return nil, err
	}
	candidates := r.options.Mempool.ListCandidates()
	started := r.drafts.takeDraft(r.state, r.options.Mempool)
	startTime := time.Now()
	built := started.builder.Complete(&ledger.Block{
		Proposer: proposal.Proposer,
		Relays:   r.options.RelayPool.ListCandidates(r.state),
		Bundles:  started.selectForSlot(candidates),
	})
	r.drafts.timer.recordExecution(built.Result.Counts, time.Since(startTime))
	// No peer has these bodies, so each will ask for them as soon as it has the proposal.
	for _, repacked := range built.RepackedBundles {
		r.options.Bodies.AddBundle(repacked)
	}
	items := built.Block.EncodeItems(built.Result.Trailer)
	r.cacheExecution(&execution{
		items: items, block: built.Block, trailer: built.Result.Trailer, result: built.Result,
		waitForBodySync: r.startBodySync(built.Block),
	})
	return items, nil
}

// GetMaxBlockBytes returns a size limit of the next and all later blocks. It is safe for concurrent use.
func (r *Replica) GetMaxBlockBytes() int {
	return GetMaxBlockBytes(r.options.Tip.Latest().State.Version())
}

// GetMaxBlockBytes returns the size limit of a block of version.
func GetMaxBlockBytes(version protocol.Version) int {
	if version == protocol.Version1 {
		return consensus.MaxBlockBytes // Release 0.1.0 may propose its bodies inline.
	}
	return maxBlockBytes
}

// CheckProposal implements consensus.Application.
func (r *Replica) CheckProposal(ctx context.Context, proposal consensus.Proposal) (bool, error) {
	if err := r.state.CheckVersion(); err != nil {
		return false, err
	}
	checked, rejection := r.resolveProposal(ctx, proposal)
	if rejection == nil {
		waitForSync := checked.waitForBodySync
		if waitForSync == nil {
			waitForSync = r.startBodySync(checked.block)
		}
		if checked.result == nil {
			rejection = r.executeBlock(checked)
		}
		if err := waitForSync(); err != nil {
			return false, err
		}
	}
	if rejection == nil {
		rejection = r.checkOmissions(checked)
	}
	r.failures.checkedCount++
	if rejection != nil {
		if prefix := r.prefix.Load(); prefix != nil {
			prefix.cancel() // The next round needs the CPU.
		}
		r.metrics.rejectedProposals.Inc()
		r.options.Logger.Warn("rejected proposal", "height", proposal.Height,
			"proposer", fmt.Sprintf("%X", proposal.Proposer[:]), "reason", rejection)
		return false, nil
	}
	checked.acceptedAt = time.Now()
	return true, nil
}

// startBodySync makes the bodies of block durable in the background.
func (r *Replica) startBodySync(block *ledger.Block) (waitForSync func() error) {
	var group errgroup.Group
	group.Go(func() error {
		_, err := r.options.Bodies.MakeDurable(block)
		return err
	})
	return group.Wait
}

func (r *Replica) resolveProposal(ctx context.Context, proposal consensus.Proposal) (*execution, error) {
	if cached := r.findExecution(proposal); cached != nil {
		return cached, nil
	}
	resolved, err := resolveItems(ctx, r.state, proposal, r.newProposalResolver(r.state, r.failures))
	if errors.Is(err, bodies.ErrUnavailable) {
		r.failures.fetchTimeoutCount++
	}
	return resolved, err
}

type bodyResolver func(context.Context, *ledger.BlockItems, protocol.Address) (*ledger.Block, error)

func (r *Replica) newProposalResolver(parent *ledger.State, failures proposalFailures) bodyResolver {
	return func(ctx context.Context, items *ledger.BlockItems, proposer protocol.Address) (*ledger.Block, error) {
		if err := parent.CheckDeliveries(items); err != nil {
			return nil, err
		}
		if failures.limitsUnexpectedBundles(parent) {
			if err := r.checkUnexpectedBundles(parent, items.Bundles, proposer); err != nil {
				return nil, err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, failures.computeFetchTimeout(items))
		defer cancel()
		return r.options.Bodies.ResolveProposal(ctx, items, proposer, parent.Limits().MaxSignatures)
	}
}

func resolveItems(
	ctx context.Context, parent *ledger.State, proposal consensus.Proposal, resolveBodies bodyResolver,
) (*execution, error) {
	items, err := ledger.DecodeItems(proposal.Items)
	if err == nil {
		err = parent.Limits().CheckItems(items)
	}
	if err != nil {
		return nil, err
	}
	block, err := resolveBodies(ctx, items, proposal.Proposer)
	if err != nil {
		return nil, err
	}
	return &execution{items: proposal.Items, block: block, trailer: items.Trailer}, nil
}

// executeBlock sets resolved.result and caches it. An error means that the block is invalid.
func (r *Replica) executeBlock(resolved *execution) error {
	result, err := r.computeResult(r.state, resolved.block)
	if err != nil {
		return err
	}
	if result.Trailer != resolved.trailer {
		return fmt.Errorf("trailer is %+v, but execution gives %+v", resolved.trailer, result.Trailer)
	}
	resolved.result = result
	r.cacheExecution(resolved)
	return nil
}

func (r *Replica) computeResult(parent *ledger.State, block *ledger.Block) (result *ledger.Result, err error) {
	defer func(startTime time.Time) {
		r.metrics.execution.ObserveSince(startTime)
		if err == nil {
			r.drafts.timer.recordExecution(result.Counts, time.Since(startTime))
		}
	}(time.Now())
	started, bundleCount := r.prefix.Load().takeExecution(parent, block)
	if started == nil {
		return parent.Execute(block)
	}
	r.metrics.adoptedBundles.Add(float64(bundleCount))
	if err := started.AddBundles(block.Bundles[bundleCount:]); err != nil {
		return nil, err
	}
	return started.Finish(block.Proposer, block.Relays)
}

func (r *Replica) cacheExecution(executed *execution) {
	if len(r.executions) == maxCachedExecutions {
		r.executions = slices.Delete(r.executions, 0, 1)
	}
	r.executions = append(r.executions, executed)
}

// findExecution compares contents, because a block has no hash yet when its proposer executes it.
func (r *Replica) findExecution(proposal consensus.Proposal) *execution {
	for _, cached := range r.executions {
		if cached.block.Proposer == proposal.Proposer && slices.EqualFunc(cached.items, proposal.Items, bytes.Equal) {
			return cached
		}
	}
	return r.adoptPreview(proposal)
}
