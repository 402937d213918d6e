package index

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
)

const (
	// A group of archived blocks ends at one of these limits.
	rebuildGroupBytes  = 2 * groupBytes
	rebuildGroupBlocks = 4096
)

// ListUnindexedHeights returns the heights of bounds that the archive has and the index lacks.
func (x *Index) ListUnindexedHeights(bounds eventlog.HeightRange) eventlog.Ranges {
	// The archive can have regained or lost a block whose keys are still written.
	x.refreshRanges()
	return x.GetRanges().Complement(bounds).Overlap(x.Archive.GetSignedRanges())
}

// IndexArchivedBlocks indexes one group of the newest of heights, which the archive has, and returns those blocks. It
// returns none if one is damaged, and leaves the repair to archivestore.Store.RemoveDamaged.
func (x *Index) IndexArchivedBlocks(heights eventlog.HeightRange) ([]*VerifiedBlock, error) {
	// The other half of the processors belongs to the other ledger, or to the wallets.
	workerCount := max(1, getAllWorkers()/2)
	blocks, err := x.readArchivedGroup(heights, workerCount)
	if errors.Is(err, archivestore.ErrDamaged) || errors.Is(err, archivestore.ErrNotStored) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return blocks, x.writeKeys(blocks, workerCount)
}

func (x *Index) readArchivedGroup(heights eventlog.HeightRange, workerCount int) ([]*VerifiedBlock, error) {
	var blockCount, byteCount uint64
	for ; blockCount <= heights.Last-heights.First && blockCount < rebuildGroupBlocks && byteCount < rebuildGroupBytes; blockCount++ {
		events, err := x.Archive.ListEvents(heights.Last - blockCount)
		if err != nil {
			return nil, err
		}
		for index := range events {
			byteCount += events[index].BodySize
		}
	}
	blocks := make([]*VerifiedBlock, blockCount)
	return blocks, runOnWorkers(workerCount, len(blocks), func(index int) (err error) {
		height := heights.Last + 1 - blockCount + uint64(index)
		if blocks[index], err = x.readArchivedBlock(height); err != nil {
			return fmt.Errorf("read height %d of the archive of ledger %s: %w", height, x.ledgerID, err)
		}
		return nil
	})
}

func (x *Index) readArchivedHeader(height uint64) (_ *lightclient.Header, encoded []byte, err error) {
	if encoded, err = x.Archive.GetSignedHeader(height); err != nil {
		return nil, nil, err
	}
	header, err := lightclient.DecodeHeader(encoded)
	return header, encoded, err
}

func (x *Index) readArchivedBlock(height uint64) (*VerifiedBlock, error) {
	header, _, err := x.readArchivedHeader(height)
	if err != nil {
		return nil, err
	}
	head, err := x.Archive.GetHead(height)
	if err != nil {
		return nil, err
	}
	events, err := x.Archive.ReadEvents(height)
	if err != nil {
		return nil, err
	}
	block := newEmptyBlock(header, len(events))
	copy(block.entryHashes, head.EntriesHashes)
	return block.AddBodies(events)
}
