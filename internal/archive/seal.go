package archive

import (
	"context"
	"fmt"
	"math/bits"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// SealBuilder computes a protocol.HistorySeal from its leaves, in ascending order of height.
type SealBuilder struct {
	// Index describes the leaves so far.
	Index     layout.SealIndex
	leafCount uint64
}

// AddLeaf appends leaf.
func (b *SealBuilder) AddLeaf(leaf protocol.BlockLeaf) {
	// An accumulator hashes the leaf at FirstHeight + LeafCount, so this FirstHeight skips the gaps.
	tree := protocol.BlockAccumulator{FirstHeight: leaf.Height - b.leafCount, LeafCount: b.leafCount, Peaks: b.Index.Peaks}
	b.Index.Peaks = tree.AppendBlock(leaf.BlockHash).Peaks
	b.Index.Blocks = layout.Heights(eventlog.Ranges(b.Index.Blocks).Union(eventlog.HeightRange{First: leaf.Height, Last: leaf.Height}))
	b.leafCount++
}

// GetSeal returns the seal of the leaves so far.
func (b *SealBuilder) GetSeal() protocol.HistorySeal {
	return protocol.HistorySeal{LeafCount: b.leafCount, Root: protocol.BlockAccumulator{Peaks: b.Index.Peaks}.Root()}
}

func readSealIndex(ctx context.Context, source *timedSource, seal protocol.HistorySeal) (*layout.SealIndex, error) {
	index := new(layout.SealIndex)
	name := layout.FormatSealIndexName(seal)
	if err := readJSON(ctx, source, name, index); err != nil {
		return nil, err
	}
	if len(index.Peaks) != bits.OnesCount64(seal.LeafCount) || (protocol.BlockAccumulator{Peaks: index.Peaks}).Root() != seal.Root {
		return nil, &FileError{Name: name, Err: fmt.Errorf("the peaks do not have root %s", seal.Root)}
	}
	if heightCount := eventlog.Ranges(index.Blocks).Count(); heightCount != seal.LeafCount {
		return nil, &FileError{Name: name, Err: fmt.Errorf("the index has %d heights, expected %d", heightCount, seal.LeafCount)}
	}
	return index, nil
}

// ListSealedHeights returns the heights of seal according to each source that has its index. They are hints: only a
// leaf's path shows that its height is sealed.
func (r *Reader) ListSealedHeights(ctx context.Context, seal protocol.HistorySeal) (claims []eventlog.Ranges) {
	if seal.LeafCount == 0 {
		return nil
	}
	for _, source := range r.proofSources.listSources() {
		if index, err := readSealIndex(ctx, &timedSource{source: source, timeout: shortTimeout}, seal); err == nil {
			claims = append(claims, eventlog.Ranges(index.Blocks))
		}
	}
	return claims
}
