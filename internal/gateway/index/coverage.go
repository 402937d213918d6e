package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// coverage says what the index has. It is immutable.
type coverage struct {
	ranges eventlog.Ranges
	// unresolved holds the settlements in ranges whose balance changes are not yet written, because the
	// block that sent their batch is not in ranges.
	unresolved []settlement
}

// settlement is a BatchSettled event and the height of its BatchSent.
type settlement struct {
	eventlog.EventPosition
	sourceHeight uint64
}

func (c *coverage) encode() []byte {
	buffer := protocol.AppendUvarint(nil, uint64(len(c.ranges)))
	for _, heights := range c.ranges {
		buffer = protocol.AppendUvarint(protocol.AppendUvarint(buffer, heights.First), heights.Last)
	}
	buffer = protocol.AppendUvarint(buffer, uint64(len(c.unresolved)))
	for _, entry := range c.unresolved {
		buffer = protocol.AppendUvarint(protocol.AppendUvarint(buffer, entry.Height), uint64(entry.EventIndex))
		buffer = protocol.AppendUvarint(buffer, entry.sourceHeight)
	}
	return buffer
}

func decodeCoverage(encoded []byte) (*coverage, error) {
	reader := protocol.NewReader(encoded)
	decoded := &coverage{ranges: make(eventlog.Ranges, reader.ReadListCount("ranges", len(encoded), 2))}
	for index := range decoded.ranges {
		decoded.ranges[index] = eventlog.HeightRange{First: reader.ReadUvarint("first"), Last: reader.ReadUvarint("last")}
	}
	decoded.unresolved = make([]settlement, reader.ReadListCount("unresolved", len(encoded), 3))
	for index := range decoded.unresolved {
		entry := &decoded.unresolved[index]
		entry.Height = reader.ReadUvarint("height")
		entry.EventIndex = readIndex(reader)
		entry.sourceHeight = reader.ReadUvarint("source_height")
	}
	return decoded, reader.Finish()
}

func (x *Index) loadCoverage() error {
	loaded := new(coverage)
	encoded, err := x.disk.Get(tableCoverage.EncodeKey())
	if err == nil {
		loaded, err = decodeCoverage(encoded)
	}
	if err != nil && !errors.Is(err, disk.ErrNotFound) {
		return fmt.Errorf("read the coverage record: %w", err)
	}
	x.coverage.Store(loaded)
	return nil
}

// storeCoverage writes and publishes next. The caller holds x.coverageMutex.
func (x *Index) storeCoverage(next *coverage) error {
	batch := x.disk.NewBatch()
	batch.Set(tableCoverage.EncodeKey(), next.encode())
	if err := x.disk.CommitUnsynced(batch); err != nil {
		return err
	}
	x.coverage.Store(next)
	return nil
}

// Sync makes all added blocks durable. Nothing waits for that, because a lost block is downloaded again.
func (x *Index) Sync() error {
	batch := x.disk.NewBatch()
	// Pebble does not sync for an empty batch. No table has this key.
	batch.Delete([]byte{0})
	return x.disk.Commit(batch)
}

// GetRanges returns exactly the indexed heights.
func (x *Index) GetRanges() eventlog.Ranges { return x.coverage.Load().ranges }

// GetLatestRange returns the newest indexed heights that have no gap. It is empty before the first block.
func (x *Index) GetLatestRange() eventlog.HeightRange {
	ranges := x.GetRanges()
	if len(ranges) == 0 {
		return eventlog.HeightRange{First: 1}
	}
	return ranges[len(ranges)-1]
}

// extendCoverage adds heights, whose other keys are written, and resolves every settlement that it can.
func (x *Index) extendCoverage(heights eventlog.HeightRange, settlements []settlement) error {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	previous := x.coverage.Load()
	next := &coverage{ranges: previous.ranges.Union(heights)}
	settlements = slices.DeleteFunc(settlements, func(entry settlement) bool { return previous.ranges.Contains(entry.Height) })
	var resolvable []settlement
	for _, entry := range slices.Concat(previous.unresolved, settlements) {
		if next.ranges.Contains(entry.sourceHeight) {
			resolvable = append(resolvable, entry)
		} else {
			next.unresolved = append(next.unresolved, entry)
		}
	}
	err := x.writeInParallel(len(resolvable), func(index int, batch disk.Batch) error {
		return x.writeSettlement(batch, resolvable[index])
	})
	if err != nil {
		return err
	}
	return x.storeCoverage(next)
}

func (x *Index) writeSettlement(batch disk.Batch, entry settlement) error {
	settled, err := readTypedEvent[*protocol.BatchSettled](x, entry.EventPosition)
	if err != nil {
		return err
	}
	sent, err := x.ReadSentBatch(entry.sourceHeight, settled.Batch.BatchID)
	if err != nil {
		return err
	}
	transactionIDs, err := x.disk.Get(encodeBatchKey(entry.sourceHeight, statement.ComputeBatchDigest(&sent.Batch)))
	if err != nil {
		return err
	}
	return statement.VisitSettled(settled, sent, transactionIDs, newChangeWriter(batch, entry.EventPosition))
}
