package index

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// directory describes a stored block without its event bodies. It is immutable.
type directory struct {
	header []byte
	events []eventlog.EventInfo
	// hasEntryTree is false for a version 1 block. entryTree leads to Trailer.EntriesRoot.
	hasEntryTree bool
	entryTree    protocol.MerkleTree
}

func newDirectory(header *lightclient.Header, encodedHeader []byte, events []eventlog.EventInfo, entryHashes []protocol.Hash) *directory {
	block := &directory{header: encodedHeader, events: events, hasEntryTree: len(events) > 0 && header.Trailer.Version() > protocol.Version1}
	if block.hasEntryTree {
		block.entryTree = protocol.NewMerkleTree(entryHashes)
	}
	return block
}

// findBatchSent returns the index of the BatchSent event of the batch id, or -1.
func (d *directory) findBatchSent(id protocol.BatchID) int {
	return slices.IndexFunc(d.events, func(event eventlog.EventInfo) bool {
		return event.Kind == protocol.EventBatchSent && event.BatchID == id
	})
}

// readBlockKey reads a key that exists if the block at height is stored.
func (x *Index) readBlockKey(height uint64, key []byte) ([]byte, error) {
	value, err := x.disk.Get(key)
	if errors.Is(err, disk.ErrNotFound) {
		return nil, x.describeMissingHeight(height)
	}
	return value, err
}

func (x *Index) describeMissingHeight(height uint64) error {
	return fmt.Errorf(
		"height %d of ledger %s is %w: the indexed heights are %s",
		height,
		x.ledgerID,
		eventlog.ErrPruned,
		x.GetRanges(),
	)
}

func (x *Index) loadDirectory(height uint64) (*directory, error) {
	if block := x.tail.Load().findBlock(height); block != nil {
		return block.directory, nil
	}
	if height < x.firstHeight.Load() && !x.GetRanges().Contains(height) {
		return nil, x.describeMissingHeight(height)
	}
	return x.directories.GetOrLoad(height, func() (*directory, int, error) {
		head, err := x.Archive.GetHead(height)
		if err != nil {
			return nil, 0, x.convertArchiveError(height, err)
		}
		header, encodedHeader, err := x.readArchivedHeader(height)
		if err != nil {
			return nil, 0, x.convertArchiveError(height, err)
		}
		return newDirectory(header, encodedHeader, head.Events, head.EntriesHashes), len(head.Events), nil
	})
}

// ErrDamaged is the retryable error of a read that found a damaged block. The follower then copies that block again.
var ErrDamaged = errors.New("damaged, and is being repaired")

// convertArchiveError also hides the paths in err from clients.
func (x *Index) convertArchiveError(height uint64, err error) error {
	switch {
	case errors.Is(err, archivestore.ErrNotStored) && x.GetRanges().Contains(height), errors.Is(err, archivestore.ErrDamaged):
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the gateway's copy of height %d of ledger %s is %w", height, x.ledgerID, ErrDamaged))
	case errors.Is(err, archivestore.ErrNotStored):
		return x.describeMissingHeight(height)
	default:
		return err
	}
}

func (x *Index) readEvent(position eventlog.EventPosition, kind protocol.EventKind) (protocol.Event, error) {
	if block := x.tail.Load().findBlock(position.Height); block != nil && block.Events[position.EventIndex] != nil {
		return block.Events[position.EventIndex], nil
	}
	body, err := x.readBody(position)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeEvent(kind, body)
}

func (x *Index) readBody(position eventlog.EventPosition) ([]byte, error) {
	block := x.tail.Load().findBlock(position.Height)
	if block == nil {
		bodies, err := x.Archive.ReadEventBodies(position.Height, []int{position.EventIndex})
		if err != nil {
			return nil, x.convertArchiveError(position.Height, err)
		}
		return bodies[0], nil
	}
	if body := block.encodedEvents[position.EventIndex].Body; body != nil {
		return body, nil
	}
	return nil, errBodyMissing
}

func readTypedEvent[E protocol.Event](x *Index, position eventlog.EventPosition) (typed E, err error) {
	event, err := x.readEvent(position, typed.Kind())
	if err != nil {
		return typed, err
	}
	return event.(E), nil
}

// GetSignedHeader returns the encoded header at height. Like the other methods that take a height, it
// returns eventlog.ErrPruned if that block is not stored.
func (x *Index) GetSignedHeader(height uint64) ([]byte, error) {
	block, err := x.loadDirectory(height)
	if err != nil {
		return nil, err
	}
	return block.header, nil
}

// ListEvents describes the events at height. The caller must not modify the result.
func (x *Index) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	block, err := x.loadDirectory(height)
	if err != nil {
		return nil, err
	}
	return block.events, nil
}

// ReadEventBodies returns the bodies of the given events, whose indexes are in the range of ListEvents.
func (x *Index) ReadEventBodies(height uint64, eventIndexes []int) (bodies [][]byte, err error) {
	bodies = make([][]byte, len(eventIndexes))
	for index, eventIndex := range eventIndexes {
		if bodies[index], err = x.readBody(eventlog.EventPosition{Height: height, EventIndex: eventIndex}); err != nil {
			return nil, err
		}
	}
	return bodies, nil
}

// ReadEvents returns the header at height and its decoded events of the given kinds, in order.
func (x *Index) ReadEvents(height uint64, kinds ...protocol.EventKind) (*lightclient.Header, []protocol.Event, error) {
	block, err := x.loadDirectory(height)
	if err != nil {
		return nil, nil, err
	}
	var events []protocol.Event
	for eventIndex, info := range block.events {
		if slices.Contains(kinds, info.Kind) {
			event, err := x.readEvent(eventlog.EventPosition{Height: height, EventIndex: eventIndex}, info.Kind)
			if err != nil {
				return nil, nil, err
			}
			events = append(events, event)
		}
	}
	header, err := lightclient.DecodeHeader(block.header)
	return header, events, err
}

// blockStamp is a value of tableTime.
type blockStamp struct {
	time, headerTime time.Time
	version          protocol.Version
}

func (x *Index) readStamp(height uint64) (blockStamp, error) {
	var commitMilliseconds, version, headerMilliseconds uint64
	var err error
	if block := x.tail.Load().findBlock(height); block != nil {
		commitMilliseconds, headerMilliseconds = uint64(block.Header.CommitTime().UnixMilli()), uint64(block.Header.Time().UnixMilli())
		version = uint64(block.Header.Trailer.Version())
	} else {
		var encoded []byte
		if encoded, err = x.readBlockKey(height, tableTime.EncodeKey(height)); err == nil {
			err = disk.DecodeIntegers(encoded, &commitMilliseconds, &version, &headerMilliseconds)
		}
	}
	return blockStamp{
		time: time.UnixMilli(int64(commitMilliseconds)).UTC(), headerTime: time.UnixMilli(int64(headerMilliseconds)).UTC(),
		version: protocol.Version(version),
	}, err
}

// FindHeightByTime returns the first of heights, which must be indexed, whose commit time is not before
// instant, or heights.Last + 1.
func (x *Index) FindHeightByTime(heights eventlog.HeightRange, instant time.Time) (uint64, error) {
	return searchTimes(heights, instant, x.GetBlockTime)
}

// FindHeightByConsensusTime is FindHeightByTime for the time that the next header records. A commit time depends on the
// votes that an endpoint chose to serve, most of which can be those of a minority of the voting power.
func (x *Index) FindHeightByConsensusTime(heights eventlog.HeightRange, instant time.Time) (uint64, error) {
	return searchTimes(heights, instant, x.readStatementTime)
}

// readStatementTime returns the time that statement.Range defines for the block at height. Without the next header,
// it estimates one that is not before the time of the previous block.
func (x *Index) readStatementTime(height uint64) (time.Time, error) {
	stamp, err := x.readStamp(height + 1)
	if !errors.Is(err, eventlog.ErrPruned) {
		return stamp.headerTime, err
	}
	if stamp, err = x.readStamp(height); stamp.time.After(stamp.headerTime) {
		return stamp.time, err
	}
	return stamp.headerTime, err
}

// searchTimes returns the first of heights whose result of readTime is not before instant, or heights.Last + 1.
func searchTimes(heights eventlog.HeightRange, instant time.Time, readTime func(uint64) (time.Time, error)) (uint64, error) {
	return searchHeights(heights, func(height uint64) (bool, error) {
		blockTime, err := readTime(height)
		return blockTime.Before(instant), err
	})
}

// searchHeights returns the first of heights for which isBefore is false, or heights.Last + 1.
func searchHeights(heights eventlog.HeightRange, isBefore func(height uint64) (bool, error)) (uint64, error) {
	for !heights.IsEmpty() {
		middle := heights.First + (heights.Last-heights.First)/2
		isMiddleBefore, err := isBefore(middle)
		if err != nil {
			return 0, err
		}
		if isMiddleBefore {
			heights.First = middle + 1
		} else {
			heights.Last = middle - 1
		}
	}
	return heights.First, nil
}

type outcomeQuery struct {
	kind       protocol.EventKind
	batchID    protocol.BatchID
	generation uint64
}

// findOutcomes returns the events of kind about the batch id, in ascending order. If sourceHeight, the height that sent
// the batch or 0, is recent, it reads only memory.
func (x *Index) findOutcomes(kind protocol.EventKind, id protocol.BatchID, sourceHeight uint64) ([]eventlog.EventPosition, error) {
	recent, isExhaustive := x.tail.Load().findOutcomes(outcomeKey{kind: kind, batchID: id}, sourceHeight)
	if isExhaustive {
		return recent, nil
	}
	written, err := x.findWrittenOutcomes(kind, id)
	positions := slices.Concat(written, recent)
	slices.SortFunc(positions, func(left, right eventlog.EventPosition) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.EventIndex, right.EventIndex))
	})
	return slices.Compact(positions), err
}

// findWrittenOutcomes caches its result, because all the wallets of a batch ask at the same moment.
func (x *Index) findWrittenOutcomes(kind protocol.EventKind, id protocol.BatchID) ([]eventlog.EventPosition, error) {
	query := outcomeQuery{kind: kind, batchID: id, generation: x.outcomeGeneration.Load()}
	positions, isCached := x.outcomes.Peek(query)
	if isCached {
		return positions, nil
	}
	start := tableOutcome.EncodeKey(uint64(kind), id.StreamID, id.BatchIndex)
	end := tableOutcome.EncodeKey(uint64(kind), id.StreamID, id.BatchIndex, math.MaxUint64)
	err := x.disk.Scan(start, end, func(key, _ []byte) (bool, error) {
		var height, eventIndex uint64
		err := disk.DecodeIntegers(key[len(start):], &height, &eventIndex)
		positions = append(positions, eventlog.EventPosition{Height: height, EventIndex: int(eventIndex)})
		return true, err
	})
	if err == nil {
		x.outcomes.Add(query, positions)
	}
	return positions, err
}

// FindBatchEvents returns the events of kind about the batch id, and the heights that it searched.
func (x *Index) FindBatchEvents(
	kind protocol.EventKind,
	id protocol.BatchID,
) ([]eventlog.EventPosition, eventlog.Ranges, error) {
	searched := x.GetRanges()
	positions, err := x.findOutcomes(kind, id, 0)
	searched = x.excludeRemoved(searched)
	isUnsearched := func(position eventlog.EventPosition) bool { return !searched.Contains(position.Height) }
	return slices.DeleteFunc(slices.Clone(positions), isUnsearched), searched, err
}
