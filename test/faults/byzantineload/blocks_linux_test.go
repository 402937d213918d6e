package byzantineload

import (
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
)

// The kinds of proposals. Each is also the message of its log line.
const (
	// fullValidBlock has everything that an honest block would, and fills the rest of every limit.
	fullValidBlock = "full_valid_block"
	// fullInvalidBlock is a fullValidBlock with a wrong root, which shows only after all verification and execution.
	fullInvalidBlock = "full_invalid_block"
	// largestBlock has nearly the largest consensus encoding, and far more items than a block may have.
	largestBlock = "largest_block"
)

var blockKinds = []string{fullValidBlock, fullInvalidBlock, largestBlock}

// stopFileName, in the devnet's directory, ends the altered proposals, so that the harness can drain.
const stopFileName = "stop-byzantine-proposals"

type byzantineProposer struct {
	logger    *slog.Logger
	kindIndex int
	startOnce sync.Once
	prepared  atomic.Pointer[preparedBlock]
	// isFillerUsed is set once peers have seen the filler, and may have cached its signatures.
	isFillerUsed atomic.Bool
}

// preparedBlock has executed filler on top of parent.
type preparedBlock struct {
	parent    *ledger.State
	filler    []*ledger.Bundle
	execution *ledger.Execution
}

func (p *byzantineProposer) startPreparing(getState func() *ledger.State, addBundle func(*ledger.Bundle)) {
	p.startOnce.Do(func() { go p.prepareBlocks(getState, addBundle) })
}

func isStopped() bool {
	_, err := os.Stat(stopFileName)
	return err == nil
}

// prepareBlocks works before each slot, because the others would not wait for a proposer that started in it.
func (p *byzantineProposer) prepareBlocks(getState func() *ledger.State, addBundle func(*ledger.Bundle)) {
	var filler []*ledger.Bundle
	var previous *ledger.State
	for ; !isStopped(); time.Sleep(20 * time.Millisecond) {
		if p.isFillerUsed.Swap(false) || filler == nil {
			filler = signFiller(getState())
		}
		parent := getState()
		if parent == previous {
			continue
		}
		previous = parent
		execution := parent.StartExecution()
		if err := execution.AddBundles(filler); err != nil {
			panic(err)
		}
		execution.HashChanges()
		for _, bundle := range filler {
			addBundle(bundle)
		}
		p.prepared.Store(&preparedBlock{parent: parent, filler: filler, execution: execution})
	}
}

func (p *byzantineProposer) alterProposal(parent *ledger.State, honest *ledger.Block, items [][]byte) [][]byte {
	if isStopped() {
		return items
	}
	kind := blockKinds[p.kindIndex%len(blockKinds)]
	altered := p.buildItems(kind, parent, honest)
	if altered == nil {
		return items
	}
	p.kindIndex++
	p.logger.Info(kind, "height", parent.Height()+1)
	return altered
}

// buildItems returns nil if no filler is prepared, or the honest transactions do not fit beside it.
func (p *byzantineProposer) buildItems(kind string, parent *ledger.State, honest *ledger.Block) [][]byte {
	if kind == largestBlock {
		return append(make([][]byte, 4*ledger.MaxBlockItems), make([]byte, 14<<20))
	}
	prepared := p.prepared.Swap(nil)
	if prepared == nil || prepared.parent != parent || prepared.execution.AddBundles(honest.Bundles) != nil {
		return nil
	}
	result, err := prepared.execution.Finish(honest.Proposer, honest.Relays)
	if err != nil {
		return nil
	}
	p.isFillerUsed.Store(true)
	trailer := result.Trailer
	if kind == fullInvalidBlock {
		trailer.EntriesRoot[0] ^= 1
	}
	block := &ledger.Block{Relays: honest.Relays, Bundles: slices.Concat(prepared.filler, honest.Bundles)}
	return block.EncodeItems(trailer, false)
}
