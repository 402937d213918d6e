// Package eventfiles moves the history of a validator of releases 0.1.0 to 0.3.0 into its archive.
//
// Those releases kept event bodies in record files, and each block's list of events in the database. A validator starts at
// once, reads the heights that have not moved yet from here, and calls Export in the background, oldest heights first.
//
// Invariants:
//   - A height leaves this store only after its copy in the archive is durable and has been read back, unless it is unreadable
//     or the retention has passed it.
//   - The stored ranges shrink before a file is removed, so they never claim a removed file after a crash.
package eventfiles

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxExportBytes ends one Export, so that it does not delay other maintenance.
const maxExportBytes = 32 << 20

// Store is what remains of the old history. Its reads are safe for concurrent use, but not during Remove.
type Store struct {
	disk  *disk.Disk
	files []eventFile

	mutex  sync.Mutex
	ranges eventlog.Ranges
	// durableHeight is the height through which the old release had synced its history and its index.
	durableHeight uint64
}

// Open returns the old history of d, which is empty in a directory of a later release.
func Open(d *disk.Disk) (*Store, error) {
	s := &Store{disk: d}
	// The value is a list of pairs, the first of which ends at the durable height and may be empty.
	value, err := d.Get(disk.TableEventFileRanges.EncodeKey())
	if errors.Is(err, disk.ErrNotFound) {
		return s, nil
	} else if err != nil {
		return nil, err
	}
	const pairSize = 16
	for pair := range slices.Chunk(value, pairSize) {
		var heights eventlog.HeightRange
		if err := disk.DecodeIntegers(pair, &heights.First, &heights.Last); err != nil {
			return nil, err
		}
		s.ranges = s.ranges.Union(heights)
		s.durableHeight = max(s.durableHeight, heights.Last)
	}
	if s.files, err = listEventFiles(d, s.durableHeight); err != nil {
		return nil, err
	}
	return s, s.Remove(eventlog.HeightRange{First: 1}) // This finishes a removal that a crash interrupted.
}

// GetDurableHeight returns the height after which the validator must execute its log again, or 0 without an old history.
func (s *Store) GetDurableHeight() uint64 { return s.durableHeight }

// GetRanges returns the heights that have not moved yet.
func (s *Store) GetRanges() eventlog.Ranges {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.ranges
}

func (s *Store) readDirectory(height uint64) (eventDirectory, error) {
	encoded, err := s.disk.Get(disk.TableEventDirectory.EncodeKey(height))
	if err != nil {
		// A database that has lost this key may have lost any other, such as a validator set change.
		return eventDirectory{}, s.disk.RecordFailure(fmt.Errorf("read the event directory of height %d: %w", height, err))
	}
	return decodeEventDirectory(encoded)
}

// ListEvents describes the events at a height of GetRanges.
func (s *Store) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	directory, err := s.readDirectory(height)
	return directory.events, err
}

// ReadEventBodies returns the bodies of the given events, whose indexes are in the range of ListEvents(height).
func (s *Store) ReadEventBodies(height uint64, eventIndexes []int) ([][]byte, error) {
	directory, err := s.readDirectory(height)
	if err != nil || len(eventIndexes) == 0 {
		return nil, err
	}
	bodies := make([][]byte, len(eventIndexes))
	err = s.disk.ReadRecordFile(directory.file.formatFileName(), func(reader *disk.RecordReader) (err error) {
		for index := 0; index < len(bodies) && err == nil; index++ {
			event := directory.events[eventIndexes[index]]
			bodies[index], err = reader.ReadPayload(disk.Record{Key: event.BodyHash, Offset: directory.offsets[eventIndexes[index]], Length: event.BodySize})
		}
		return err
	})
	return bodies, err
}

func (s *Store) readEvents(height uint64) ([]protocol.EncodedEvent, error) {
	infos, err := s.ListEvents(height)
	if err != nil {
		return nil, err
	}
	events := make([]protocol.EncodedEvent, len(infos))
	eventIndexes := make([]int, len(infos))
	for index, info := range infos {
		events[index] = protocol.EncodedEvent{Kind: info.Kind, BodyHash: info.BodyHash}
		eventIndexes[index] = index
	}
	bodies, err := s.ReadEventBodies(height, eventIndexes)
	for index, body := range bodies {
		events[index].Body = body
	}
	return events, err
}

// Export copies some of the lowest heights to destination and verifies the copy. It returns the heights that the caller
// may then Remove, and those of them that were unreadable. readHeader returns a signed header from the block log.
func (s *Store) Export(destination *archivestore.Store, readHeader func(height uint64) ([]byte, error)) (exported eventlog.HeightRange, damaged eventlog.Ranges, err error) {
	remaining := s.GetRanges()
	if len(remaining) == 0 {
		return eventlog.HeightRange{First: 1}, nil, nil
	}
	exported = eventlog.HeightRange{First: remaining[0].First, Last: remaining[0].First - 1}
	type block struct {
		header []byte
		events []protocol.EncodedEvent
	}
	blocks := make(map[uint64]block)
	for byteCount := 0; exported.Last < min(remaining[0].Last, layout.GetSegmentHeights(exported.First).Last) && byteCount < maxExportBytes; {
		exported.Last++
		var read block
		if read.events, err = s.readEvents(exported.Last); err == nil {
			read.header, err = readHeader(exported.Last)
		}
		if errors.Is(err, disk.ErrCorrupt) {
			damaged = damaged.Union(eventlog.HeightRange{First: exported.Last, Last: exported.Last})
			continue
		} else if err != nil {
			return exported, nil, err
		}
		if err := destination.AppendEncoded(exported.Last, read.header, read.events); err != nil {
			return exported, nil, err
		}
		blocks[exported.Last] = read
		for _, event := range read.events {
			byteCount += len(event.Body)
		}
	}
	if err := destination.Sync(); err != nil {
		return exported, nil, err
	}
	for height, original := range blocks {
		if err := verifyCopy(destination, height, original.header, original.events); err != nil {
			return exported, nil, fmt.Errorf("verify the archive's copy of height %d: %w", height, err)
		}
	}
	return exported, damaged, nil
}

func verifyCopy(destination *archivestore.Store, height uint64, header []byte, events []protocol.EncodedEvent) error {
	copiedEvents, err := destination.ReadEvents(height)
	if err != nil {
		return err
	}
	copiedHeader, err := destination.GetSignedHeader(height)
	if err != nil {
		return err
	}
	// The archive has checked each body against its hash.
	if !bytes.Equal(copiedHeader, header) || protocol.ComputeEventsRoot(copiedEvents) != protocol.ComputeEventsRoot(events) {
		return errors.New("its header or its events differ")
	}
	return nil
}

// Remove deletes heights, and every file that has no other.
func (s *Store) Remove(heights eventlog.HeightRange) error {
	if s.durableHeight == 0 {
		return nil
	}
	remaining := s.GetRanges().Subtract(heights)
	if !slices.Equal(remaining, s.GetRanges()) {
		value := disk.AppendIntegers(nil, s.durableHeight+1, s.durableHeight)
		for _, kept := range remaining {
			value = disk.AppendIntegers(value, kept.First, kept.Last)
		}
		batch := s.disk.NewBatch()
		batch.Set(disk.TableEventFileRanges.EncodeKey(), value)
		end := disk.TableEventDirectory.EncodeUpperBound()
		if len(remaining) > 0 {
			end = disk.TableEventDirectory.EncodeKey(remaining[0].First)
		}
		batch.DeleteRange(disk.TableEventDirectory.EncodeKey(), end)
		if err := s.disk.Commit(batch); err != nil {
			return err
		}
		s.mutex.Lock()
		s.ranges = remaining
		s.mutex.Unlock()
	}
	s.files = slices.DeleteFunc(s.files, func(file eventFile) bool {
		isNeeded := len(remaining.Intersect(eventlog.HeightRange{First: file.id.firstHeight, Last: file.maxHeight})) > 0
		return !isNeeded && s.disk.RemoveFile(file.id.formatFileName()) == nil
	})
	return s.disk.Err()
}
