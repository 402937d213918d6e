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
	// unresolved holds the settlements in ranges for which the block that sent the batch was not stored.
	unresolved []settlement
	// unreadableSources has the sourceHeight of each settlement with isSourceUnreadable, and is not stored. Such a height counts
	// as unindexed, so that it is indexed again after its repair, which resolves the settlement.
	unreadableSources eventlog.Ranges
}

// settlement is a BatchSettled event and the height of its BatchSent.
type settlement struct {
	eventlog.EventPosition
	sourceHeight uint64

	// The other fields are not stored.
	statement.Settlement
	// hasChanges means that the balance changes are written. Only the sending block has their transaction IDs.
	hasChanges, hasTransactionIDs bool
	// isSourceUnreadable means that the sending block has its keys, and that the archive could not read it.
	isSourceUnreadable bool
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
	x.ranges.Store(new(eventlog.Ranges))
	loaded := new(coverage)
	encoded, err := x.disk.Get(tableCoverage.EncodeKey())
	if err == nil {
		loaded, err = decodeCoverage(encoded)
	}
	if err != nil && !errors.Is(err, disk.ErrNotFound) {
		return fmt.Errorf("read the coverage record: %w", err)
	}
	var joined map[int]statement.Settlement
	var joinedHeight uint64
	for index := range loaded.unresolved {
		entry := &loaded.unresolved[index]
		if entry.Height != joinedHeight {
			joinedHeight = entry.Height
			if joined, err = x.readSettlements(entry.Height); err != nil && !isUnreadable(err) {
				return err
			}
		}
		// Such a height is indexed again once the archive has its block.
		if entry.Settlement = joined[entry.EventIndex]; entry.Event == nil {
			loaded.ranges = loaded.ranges.Subtract(eventlog.HeightRange{First: entry.Height, Last: entry.Height})
		}
	}
	loaded.unresolved = slices.DeleteFunc(loaded.unresolved, func(entry settlement) bool { return !loaded.ranges.Contains(entry.Height) })
	oldGaps, err := x.readRanges(tableOldGaps)
	if err != nil {
		return err
	}
	x.oldGaps.Store(&oldGaps)
	x.coverage.Store(loaded)
	x.refreshRanges()
	x.recentIDs.state.Store(new(filterState))
	if lastIndex := len(loaded.ranges) - 1; lastIndex >= 0 {
		x.recentIDs.state.Load().lastUnfilteredHeight = loaded.ranges[lastIndex].Last
	}
	return x.RetrySettlements()
}

func isUnreadable(err error) bool {
	return errors.Is(err, eventlog.ErrPruned) || errors.Is(err, ErrDamaged)
}

// readSettlements returns the settlements of a stored block by event index.
func (x *Index) readSettlements(height uint64) (map[int]statement.Settlement, error) {
	block, err := x.loadDirectory(height)
	if err != nil {
		return nil, err
	}
	events := make([]protocol.Event, len(block.events))
	for eventIndex, info := range block.events {
		if info.Kind != protocol.EventBatchSettled && info.Kind != protocol.EventSettlementsPaid {
			continue
		}
		if events[eventIndex], err = x.readEvent(eventlog.EventPosition{Height: height, EventIndex: eventIndex}, info.Kind); err != nil {
			return nil, err
		}
	}
	joined := statement.JoinSettlements(events)
	settlements := make(map[int]statement.Settlement, len(joined))
	for eventIndex, event := range events {
		if settled, ok := event.(*protocol.BatchSettled); ok {
			settlements[eventIndex] = joined[settled]
		}
	}
	return settlements, nil
}

// storeCoverage writes and publishes next. The caller holds x.coverageMutex.
func (x *Index) storeCoverage(next *coverage) error {
	for _, entry := range next.unresolved {
		if entry.isSourceUnreadable && !next.unreadableSources.Contains(entry.sourceHeight) {
			next.unreadableSources = next.unreadableSources.Union(eventlog.HeightRange{First: entry.sourceHeight, Last: entry.sourceHeight})
		}
	}
	batch := x.disk.NewBatch()
	batch.Set(tableCoverage.EncodeKey(), next.encode())
	if err := x.disk.CommitUnsynced(batch); err != nil {
		return err
	}
	x.coverage.Store(next)
	return nil
}

// Sync makes all written blocks durable.
func (x *Index) Sync() error {
	if err := x.Archive.Sync(); err != nil {
		return err
	}
	batch := x.disk.NewBatch()
	// Pebble does not sync for an empty batch. No table has this key.
	batch.Delete([]byte{0})
	return x.disk.Commit(batch)
}

// GetRanges returns exactly the indexed heights.
func (x *Index) GetRanges() eventlog.Ranges { return *x.ranges.Load() }

// refreshRanges applies a change of the coverage or of the archive to GetRanges.
func (x *Index) refreshRanges() { x.updateTail(func(blocks tail) tail { return blocks }) }

// GetOldGaps returns the heights of AddOldGaps. Some may have been indexed since.
func (x *Index) GetOldGaps() eventlog.Ranges { return *x.oldGaps.Load() }

// AddOldGaps records heights from before protocol version 4 that every upstream has said that it lacks.
func (x *Index) AddOldGaps(heights eventlog.Ranges) error {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	merged := x.GetOldGaps().Merge(heights)
	if slices.Equal(merged, x.GetOldGaps()) {
		return nil
	}
	batch := x.disk.NewBatch()
	writeRanges(batch, tableOldGaps, merged)
	if err := x.disk.Commit(batch); err != nil {
		return err
	}
	x.oldGaps.Store(&merged)
	return nil
}

// readRanges returns the heights under the only key of table.
func (x *Index) readRanges(table disk.Table) (eventlog.Ranges, error) {
	encoded, err := x.disk.Get(table.EncodeKey())
	if errors.Is(err, disk.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	decoded, err := decodeCoverage(encoded)
	return decoded.ranges, err
}

func writeRanges(batch disk.Batch, table disk.Table, ranges eventlog.Ranges) {
	batch.Set(table.EncodeKey(), (&coverage{ranges: ranges}).encode())
}

// GetLatestRange returns the newest indexed heights that have no gap. It is empty before the first block.
func (x *Index) GetLatestRange() eventlog.HeightRange {
	ranges := x.GetRanges()
	if len(ranges) == 0 {
		return eventlog.HeightRange{First: 1}
	}
	return ranges[len(ranges)-1]
}

// extendCoverage adds heights, whose other keys are written, and resolves every settlement that it can.
func (x *Index) extendCoverage(heights eventlog.Ranges, settlements []settlement) error {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	previous := x.coverage.Load()
	settlements = slices.DeleteFunc(settlements, func(entry settlement) bool { return previous.ranges.Contains(entry.Height) })
	isAffected := func(entry *settlement) bool {
		return heights.Contains(entry.Height) || heights.Contains(entry.sourceHeight)
	}
	return x.resolveSettlements(previous.ranges.Merge(heights), slices.Concat(previous.unresolved, settlements), isAffected)
}

// RetrySettlements writes the balance changes of the unresolved settlements whose batches have been copied.
func (x *Index) RetrySettlements() error {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	previous := x.coverage.Load()
	if len(previous.unresolved) == 0 {
		return nil
	}
	return x.resolveSettlements(previous.ranges, slices.Clone(previous.unresolved), func(entry *settlement) bool { return !entry.hasChanges })
}

// resolveSettlements calls writeSettlement for the selected settlements, and stores the resulting coverage. The caller
// holds x.coverageMutex.
func (x *Index) resolveSettlements(ranges eventlog.Ranges, settlements []settlement, isSelected func(*settlement) bool) error {
	defer x.refreshRanges()
	var selected []*settlement
	for index := range settlements {
		if isSelected(&settlements[index]) {
			selected = append(selected, &settlements[index])
		}
	}
	err := x.writeInParallel(len(selected), func(index int, batch disk.Batch) error { return x.writeSettlement(batch, selected[index]) })
	if err != nil {
		return err
	}
	isResolved := func(entry settlement) bool { return entry.hasTransactionIDs }
	return x.storeCoverage(&coverage{ranges: ranges, unresolved: slices.DeleteFunc(settlements, isResolved)})
}

// writeSettlement writes the balance changes of entry if its block or its batch has them, and records that in entry.
func (x *Index) writeSettlement(batch disk.Batch, entry *settlement) error {
	writeChange := newChangeWriter(batch, entry.EventPosition)
	if entry.HasPayments && entry.Event.Refunded.Count() == 0 {
		entry.hasChanges = true
		entry.hasTransactionIDs = true // No change has one.
		return entry.VisitChanges(nil, nil, writeChange)
	}
	// These IDs are written after the block's events, so with them FindSentBatch returns no partial copy.
	transactionIDs, err := x.disk.Get(encodeBatchKey(entry.sourceHeight, statement.ComputeBatchDigest(&entry.Event.Batch)))
	if err != nil && !errors.Is(err, disk.ErrNotFound) {
		return err
	}
	hasBlock := err == nil
	sent, err := x.FindSentBatch(entry.sourceHeight, entry.Event.Batch.BatchID)
	if err != nil && !isUnreadable(err) {
		return err
	}
	entry.isSourceUnreadable = hasBlock && err != nil
	if err != nil || (!hasBlock && !statement.HasSettledPackets(entry.Event, sent)) {
		if !entry.HasPayments {
			return nil
		}
		sent = nil
	}
	entry.hasChanges = true
	entry.hasTransactionIDs = hasBlock && sent != nil
	return entry.VisitChanges(sent, transactionIDs, writeChange)
}
