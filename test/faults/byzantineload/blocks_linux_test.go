package byzantineload

import (
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// stopFileName, in the devnet's directory, ends the altered proposals, so that the harness can drain.
const stopFileName = "stop-byzantine-proposals"

type byzantineProposer struct {
	logger     *slog.Logger
	blockKinds []string
	kindIndex  int
	startOnce  sync.Once
	prepared   atomic.Pointer[preparedBlock]
	// isFillerUsed is set once peers have seen the filler, and may have cached its signatures.
	isFillerUsed atomic.Bool
}

// preparedBlock has executed filler on top of parent.
type preparedBlock struct {
	parent    *ledger.State
	filler    []*ledger.Bundle
	execution *ledger.Execution
}

func (p *byzantineProposer) startPreparing(getState func() *ledger.State, addBundle func(*ledger.Bundle), mesh *peer.Mesh) {
	p.startOnce.Do(func() { go p.prepareBlocks(getState, addBundle, mesh) })
}

func isStopped() bool {
	_, err := os.Stat(stopFileName)
	return err == nil
}

// prepareBlocks works before each slot, because the others would not wait for a proposer that started in it.
func (p *byzantineProposer) prepareBlocks(getState func() *ledger.State, addBundle func(*ledger.Bundle), mesh *peer.Mesh) {
	var filler, proposedFiller []*ledger.Bundle
	var previous *ledger.State
	for ; !isStopped(); time.Sleep(20 * time.Millisecond) {
		if p.isFillerUsed.Swap(false) || filler == nil {
			proposedFiller = filler
			filler = p.selectFiller(signFiller(getState()))
		}
		parent := getState()
		if parent == previous {
			continue
		}
		previous = parent
		if proposedFiller != nil {
			if first := proposedFiller[0].Transactions[0]; parent.HasExecuted(first.ID, first.ValidUntilHeight) {
				p.logger.Info(fillerCommitted, "height", parent.Height())
				proposedFiller = nil
			}
		}
		for _, bundle := range filler {
			addBundle(bundle)
		}
		if kind := p.blockKinds[0]; kind == announcedValidBlock || kind == announcedInvalidBlock {
			go announceBundles(mesh, parent.Height()+1, filler)
		}
		execution := parent.StartExecution()
		if err := execution.AddBundles(filler); err != nil {
			panic(err)
		}
		execution.HashChanges()
		p.prepared.Store(&preparedBlock{parent: parent, filler: filler, execution: execution})
	}
}

func (p *byzantineProposer) selectFiller(filler []*ledger.Bundle) []*ledger.Bundle {
	if p.blockKinds[0] != tolerableInvalidBlock {
		return filler
	}
	slices.SortStableFunc(filler, func(left, right *ledger.Bundle) int {
		return len(left.Body)/left.SignatureCount() - len(right.Body)/right.SignatureCount()
	})
	remainingBytes := tolerableBytes
	return slices.DeleteFunc(filler, func(bundle *ledger.Bundle) bool {
		remainingBytes -= len(bundle.Body)
		return remainingBytes < 0
	})
}

// announceBundles repeats its order, because a peer ignores it until it has finalized the previous height.
func announceBundles(mesh *peer.Mesh, height uint64, bundles []*ledger.Bundle) {
	order := protocol.AppendBool(protocol.AppendUvarint(protocol.AppendUvarint(nil, height), 0), false)
	order = protocol.AppendUvarint(order, uint64(len(bundles)))
	for _, bundle := range bundles {
		order = protocol.AppendUvarint(append(order, bundle.Reference.Digest[:]...), uint64(bundle.Reference.Size))
	}
	for range 10 {
		mesh.Broadcast(peer.TypeBundleOrder, order)
		time.Sleep(50 * time.Millisecond)
	}
}

func (p *byzantineProposer) alterProposal(parent *ledger.State, honest *ledger.Block, items [][]byte) [][]byte {
	if isStopped() {
		return items
	}
	kind := p.blockKinds[p.kindIndex%len(p.blockKinds)]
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
	if kind == emptyBlock {
		block := &ledger.Block{Proposer: honest.Proposer}
		return block.EncodeItems(mustSucceed(parent.Execute(block)).Trailer)
	}
	if kind == withheldBodyBlock {
		block := &ledger.Block{Relays: honest.Relays, Bundles: honest.Bundles}
		for index := range byte(tolerableBytes >> 20) {
			reference := protocol.BodyReference{Digest: protocol.Hash{index}, Size: 1 << 20}
			block.Bundles = append(block.Bundles, &ledger.Bundle{Reference: reference})
		}
		return block.EncodeItems(protocol.Trailer{})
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
	if kind != fullValidBlock && kind != announcedValidBlock {
		trailer.EntriesRoot[0] ^= 1
	}
	block := &ledger.Block{Relays: honest.Relays, Bundles: slices.Concat(prepared.filler, honest.Bundles)}
	return block.EncodeItems(trailer)
}
