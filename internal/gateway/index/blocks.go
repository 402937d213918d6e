package index

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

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

func newDirectoryCache() *eventlog.BlockCache[*directory] {
	return eventlog.NewBlockCache[*directory]()
}

func encodeDirectory(header []byte, events []eventlog.EventInfo, entryHashes []protocol.Hash) []byte {
	buffer := protocol.AppendUvarint(protocol.AppendBytes(nil, header), uint64(len(events)))
	for index, event := range events {
		buffer = append(append(append(buffer, byte(event.Kind)), event.BodyHash[:]...), entryHashes[index][:]...)
		buffer = protocol.AppendBatchID(protocol.AppendUvarint(buffer, event.BodySize), event.BatchID)
	}
	return buffer
}

func decodeDirectory(encoded []byte) (*directory, error) {
	reader := protocol.NewReader(encoded)
	header := reader.ReadBytes("header", protocol.MaxHeaderSize)
	events := make([]eventlog.EventInfo, reader.ReadListCount("events", len(encoded), 2*protocol.HashSize))
	entryHashes := make([]protocol.Hash, len(events))
	for index := range events {
		event := &events[index]
		event.Kind = protocol.EventKind(reader.ReadUint8("kind"))
		event.BodyHash = reader.ReadHash("body_hash")
		entryHashes[index] = reader.ReadHash("entry_hash")
		event.BodySize = reader.ReadUvarint("body_size")
		event.BatchID = reader.ReadBatchID()
	}
	return newDirectory(header, events, entryHashes), reader.Finish()
}

func newDirectory(header []byte, events []eventlog.EventInfo, entryHashes []protocol.Hash) *directory {
	block := &directory{header: header, events: events, hasEntryTree: len(entryHashes) > 0 && !entryHashes[0].IsZero()}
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
	return x.directories.GetOrLoad(height, func() (*directory, int, error) {
		encoded, err := x.readBlockKey(height, tableDirectory.EncodeKey(height))
		if err != nil {
			return nil, 0, err
		}
		decoded, err := decodeDirectory(encoded)
		return decoded, len(decoded.events), err
	})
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
		return x.readBlockKey(position.Height, encodeBodyKey(position))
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
	time    time.Time
	version protocol.Version
}

func (x *Index) readStamp(height uint64) (blockStamp, error) {
	if block := x.tail.Load().findBlock(height); block != nil {
		return blockStamp{time: time.UnixMilli(block.Header.CommitTime().UnixMilli()).UTC(), version: block.Header.Trailer.Version()}, nil
	}
	var milliseconds, version uint64
	encoded, err := x.readBlockKey(height, tableTime.EncodeKey(height))
	if err == nil {
		err = disk.DecodeIntegers(encoded, &milliseconds, &version)
	}
	return blockStamp{time: time.UnixMilli(int64(milliseconds)).UTC(), version: protocol.Version(version)}, err
}

// FindHeightByTime returns the first of heights, which must be indexed, whose commit time is not before
// instant, or heights.Last + 1.
func (x *Index) FindHeightByTime(heights eventlog.HeightRange, instant time.Time) (uint64, error) {
	return searchHeights(heights, instant, x.readCommitTime)
}

// FindHeightByConsensusTime is FindHeightByTime for the time that the next header records. A commit time depends on the
// votes that an endpoint chose to serve, most of which can be those of a minority of the voting power.
func (x *Index) FindHeightByConsensusTime(heights eventlog.HeightRange, instant time.Time) (uint64, error) {
	return searchHeights(heights, instant, x.readStatementTime)
}

func (x *Index) readCommitTime(height uint64) (time.Time, error) {
	stamp, err := x.readStamp(height)
	return stamp.time, err
}

// readStatementTime returns the time that statement.Range defines for the block at height. Without the next header,
// it estimates one that is not before the time of the previous block.
func (x *Index) readStatementTime(height uint64) (time.Time, error) {
	header, err := x.readUncachedHeader(height + 1)
	if err == nil {
		return header.Time().Truncate(time.Millisecond).UTC(), nil
	}
	if errors.Is(err, eventlog.ErrPruned) {
		header, err = x.readUncachedHeader(height)
	}
	if err != nil {
		return time.Time{}, err
	}
	return time.UnixMilli(max(header.Time().UnixMilli(), header.CommitTime().UnixMilli())).UTC(), nil
}

// readUncachedHeader decodes only the start of a directory, so a statement builds no entry tree and evicts none.
func (x *Index) readUncachedHeader(height uint64) (*lightclient.Header, error) {
	if block := x.tail.Load().findBlock(height); block != nil {
		return block.Header, nil
	}
	encoded, err := x.readBlockKey(height, tableDirectory.EncodeKey(height))
	if err != nil {
		return nil, err
	}
	return lightclient.DecodeHeader(protocol.NewReader(encoded).ReadBytes("header", protocol.MaxHeaderSize))
}

// searchHeights returns the first of heights whose result of readTime is not before instant, or heights.Last + 1.
func searchHeights(heights eventlog.HeightRange, instant time.Time, readTime func(uint64) (time.Time, error)) (uint64, error) {
	for !heights.IsEmpty() {
		middle := heights.First + (heights.Last-heights.First)/2
		blockTime, err := readTime(middle)
		if err != nil {
			return 0, err
		}
		if blockTime.Before(instant) {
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
	searched = x.excludePruned(searched)
	isUnsearched := func(position eventlog.EventPosition) bool { return !searched.Contains(position.Height) }
	return slices.DeleteFunc(slices.Clone(positions), isUnsearched), searched, err
}
