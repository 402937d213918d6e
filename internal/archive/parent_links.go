package archive

import (
	"context"
	"fmt"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// cachedLinkCount covers the segments that the workers of several scans read at once.
const cachedLinkCount = 32 * layout.SegmentBlocks

// parentLinks holds the block hashes that a reader has learned from the parent hashes of verified headers.
type parentLinks struct {
	// walking admits one descent at a time, so that concurrent readers share its result.
	walking chan struct{}
	recent  *lru.Cache[uint64, protocol.Hash]

	mutex sync.Mutex
	// segmentEnds has the hash of the last height of each segment that a descent has reached. A later one starts there.
	segmentEnds map[uint64]protocol.Hash
}

func newParentLinks() *parentLinks {
	recent, _ := lru.New[uint64, protocol.Hash](cachedLinkCount) // It fails only for a size that is not positive.
	return &parentLinks{walking: make(chan struct{}, 1), recent: recent, segmentEnds: make(map[uint64]protocol.Hash)}
}

func (l *parentLinks) findHash(anchor *Anchor, height uint64) (hash protocol.Hash, isKnown bool) {
	if height == anchor.Header.Height() {
		return anchor.Header.Hash(), true
	}
	if hash, isKnown = l.recent.Get(height); isKnown {
		return hash, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hash, isKnown = l.segmentEnds[height]
	return hash, isKnown
}

func (l *parentLinks) hasSegmentEnd(height uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isKnown := l.segmentEnds[height]
	return isKnown
}

func (l *parentLinks) addParent(header *lightclient.Header) {
	height := header.Height() - 1
	l.recent.Add(height, header.ParentHash())
	if height%layout.SegmentBlocks == 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.segmentEnds[height] = header.ParentHash()
	}
}

// findStart returns the nearest height at or above height from which a descent can start: one whose hash is known, or
// the first of the accumulator.
func (l *parentLinks) findStart(anchor *Anchor, height uint64) uint64 {
	l.addParent(anchor.Header)
	limit := anchor.Header.Height() - 1
	if height < anchor.Accumulator.FirstHeight {
		limit = anchor.Accumulator.FirstHeight
	}
	// Within the first segment any height may be known. Above it, only the ends matter.
	for segmentEnd := layout.GetSegmentHeights(height).Last; height < limit; {
		if _, isKnown := l.findHash(anchor, height); isKnown {
			return height
		}
		if height < segmentEnd {
			height++
		} else {
			height += layout.SegmentBlocks
		}
	}
	return limit
}

// followParentHashes returns the hash of the block at height, which is below the anchor, from the headers above it.
func (r *Reader) followParentHashes(ctx context.Context, anchor *Anchor, height uint64) (protocol.Hash, error) {
	select {
	case r.links.walking <- struct{}{}:
		defer func() { <-r.links.walking }()
	case <-ctx.Done():
		return protocol.Hash{}, context.Cause(ctx)
	}
	return r.descend(ctx, anchor, height)
}

func (r *Reader) descend(ctx context.Context, anchor *Anchor, height uint64) (protocol.Hash, error) {
	for start := r.links.findStart(anchor, height); start > height; {
		heights := eventlog.HeightRange{First: max(layout.GetSegmentHeights(start).First, height+1), Last: start}
		wasLinked := r.links.hasSegmentEnd(heights.First - 1)
		if err := r.descendSegment(ctx, anchor, heights); err != nil {
			return protocol.Hash{}, err
		}
		if r.options.OnSegmentLinked != nil && !wasLinked && r.links.hasSegmentEnd(heights.First-1) {
			r.options.OnSegmentLinked()
		}
		start = heights.First - 1
	}
	hash, _ := r.links.findHash(anchor, height)
	return hash, nil
}

// descendSegment learns the parent hashes of heights, which are in one segment, from the hash of the last one.
func (r *Reader) descendSegment(ctx context.Context, anchor *Anchor, heights eventlog.HeightRange) error {
	verifyHeader := func(header *lightclient.Header) (err error) {
		expectedHash, isKnown := r.links.findHash(anchor, header.Height())
		if !isKnown { // Only the first block of the accumulator can be unknown.
			leaf := protocol.BlockLeaf{Height: header.Height(), BlockHash: header.Hash()}
			if _, err = r.locateLeaf(ctx, anchor, leaf); !isUnavailable(err) {
				return err
			}
			if expectedHash, err = r.descend(ctx, anchor, leaf.Height); err != nil {
				return finalError{err}
			}
		}
		return compareHash(header, expectedHash)
	}
	for !heights.IsEmpty() {
		lastHeight := heights.Last
		err := r.proofSources.try(ctx, fmt.Sprintf("height %d of ledger %s", lastHeight, r.options.Identity.LedgerID), func(source *timedSource) error {
			segment, err := openSegment(ctx, source, layout.Blocks, heights.Last)
			if err == nil && segment.table.GetExtent(heights.First).IsPresent() {
				err = segment.describeError(segment.prefetch(ctx, heights.First))
			}
			for err == nil && !heights.IsEmpty() {
				var header *lightclient.Header
				segment.lastHeight = heights.Last
				if _, header, err = segment.readHead(ctx, heights.Last, r.options.Identity); err == nil {
					err = verifyHeader(header)
				}
				if err = segment.describeError(err); err == nil {
					r.links.addParent(header)
					heights.Last--
				}
			}
			return err
		})
		if err != nil && (!isUnavailable(err) || heights.Last == lastHeight) {
			return err
		}
	}
	return nil
}
