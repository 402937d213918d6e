package consensus

import (
	"context"
	"fmt"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// pruneInterval is the number of heights between prunings, each of which costs two syncs.
	pruneInterval = 16
	// maxPrunedBlocks bounds the time that one pruning takes from the consensus goroutine.
	maxPrunedBlocks = 512
)

// abciAdapter presents an Application to CometBFT's block executor.
type abciAdapter struct {
	abci.BaseApplication
	// ctx replaces the context.TODO() that CometBFT passes to every call.
	ctx          context.Context
	chain        *Chain
	application  Application
	retainHeight int64
}

func (c *Chain) newExecutor(ctx context.Context, application Application) *sm.BlockExecutor {
	client := abcicli.NewLocalClient(nil, &abciAdapter{ctx: ctx, chain: c, application: application})
	return sm.NewBlockExecutor(c.states, c.logger, proxy.NewAppConnConsensus(client, proxy.NopMetrics()),
		&mempool.NopMempool{}, c.conflicts, c.blocks.Load())
}

func newProposal(height int64, blockTime time.Time, proposerAddress []byte, items [][]byte) Proposal {
	return Proposal{Height: uint64(height), Time: blockTime, Proposer: protocol.Address(proposerAddress), Items: items}
}

func (a *abciAdapter) PrepareProposal(
	_ context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	proposal := newProposal(request.Height, request.Time, request.ProposerAddress, nil)
	items, err := a.application.BuildProposal(a.ctx, proposal)
	return &abci.ResponsePrepareProposal{Txs: items}, err
}

func (a *abciAdapter) ProcessProposal(
	_ context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	proposal := newProposal(request.Height, request.Time, request.ProposerAddress, request.Txs)
	if isValid, err := a.application.CheckProposal(a.ctx, proposal); !isValid || err != nil {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, err
	}
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
}

// FinalizeBlock relies on the block and its seen commit being stored before the call.
func (a *abciAdapter) FinalizeBlock(
	_ context.Context, request *abci.RequestFinalizeBlock,
) (*abci.ResponseFinalizeBlock, error) {
	state, err := a.chain.loadState()
	if err != nil {
		return nil, err
	}
	blocks := a.chain.blocks.Load()
	meta := blocks.LoadBlockMeta(request.Height)
	commit := blocks.LoadSeenCommit(request.Height)
	if meta == nil || commit == nil {
		return nil, fmt.Errorf("block store has no header or commit at height %d", request.Height)
	}
	a.chain.votes.addCommit(commit)
	outcome, err := a.application.FinalizeBlock(a.ctx, Decision{
		Proposal:       newProposal(request.Height, request.Time, request.ProposerAddress, request.Txs),
		signedHeader:   types.SignedHeader{Header: &meta.Header, Commit: commit},
		nextValidators: state.NextValidators,
	})
	if err != nil {
		return nil, err
	}
	scheduled, changes, err := advanceValidatorSet(state.NextValidators, outcome.Validators)
	if err != nil {
		return nil, err
	}
	a.retainHeight = 0
	if request.Height%pruneInterval == 0 {
		a.retainHeight = min(int64(outcome.RetainHeight), request.Height, blocks.Base()+maxPrunedBlocks)
	}
	return &abci.ResponseFinalizeBlock{
		TxResults:        newEmptyResults(len(request.Txs)),
		ValidatorUpdates: types.TM2PB.ValidatorUpdates(&types.ValidatorSet{Validators: changes}),
		AppHash:          a.chain.computeAppHash(scheduled),
	}, nil
}

// Commit only prunes: the application has made the height durable in FinalizeBlock.
func (a *abciAdapter) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{RetainHeight: a.retainHeight}, nil
}

// newEmptyResults returns a block's ABCI results. They carry no information, because the trailer
// commits to the outcome of the block.
func newEmptyResults(count int) []*abci.ExecTxResult {
	results := make([]*abci.ExecTxResult, count)
	for index := range results {
		results[index] = new(abci.ExecTxResult)
	}
	return results
}
