package archivestore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// damagedSuffix marks a file in which no block was readable. Nothing reads or serves it.
const damagedSuffix = ".damaged"

// series is one directory of segments. Methods that change it need Store.writeMutex.
type series struct {
	files    *fileSet
	name     layout.Series
	identity protocol.LedgerIdentity

	// mutex guards the fields below, and is held for writing while a segment changes its name. Only a holder of
	// Store.writeMutex changes ranges, shadowed or partials, so it reads them without mutex.
	mutex  sync.RWMutex
	ranges eventlog.Ranges
	// unreadable has the heights whose reads give EIO. getRanges omits them.
	unreadable eventlog.Ranges
	// shadowed has the sealed segments whose table was unreadable when a replacement arrived. ranges has only the heights of
	// the partial segment beside such a file, which replaces the file once it is complete.
	shadowed eventlog.Ranges
	// partials has the partial segments by first height. Every other segment with a height in ranges is sealed.
	partials map[uint64]*partialSegment
	// suspects has the first heights of the segments in which a read has failed.
	suspects map[uint64]bool
}

type partialSegment struct {
	table layout.Table
	// size is the offset of the next record.
	size int64
	// isDirty means that the table in the file is older.
	isDirty bool
}

func openSeries(files *fileSet, name layout.Series, identity protocol.LedgerIdentity) (*series, error) {
	s := &series{files: files, name: name, identity: identity, partials: map[uint64]*partialSegment{}, suspects: map[uint64]bool{}}
	directories, err := files.list(string(name))
	if err != nil {
		return nil, err
	}
	var sealed eventlog.Ranges
	var partialHeights []uint64
	for _, directory := range directories {
		if _, err := strconv.ParseUint(directory, 10, 64); err != nil {
			continue
		}
		entries, err := files.list(path.Join(string(name), directory))
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			digits, _, _ := strings.Cut(entry, ".")
			height, _ := strconv.ParseUint(digits, 10, 63)
			switch fileName := path.Join(string(name), directory, entry); fileName {
			case name.FormatSegmentName(max(height, 1), layout.SealedSuffix):
				sealed = append(sealed, layout.GetSegmentHeights(height))
			case name.FormatSegmentName(max(height, 1), layout.PartialSuffix):
				partialHeights = append(partialHeights, height)
			case name.FormatSegmentName(max(height, 1), layout.SealedSuffix+temporarySuffix):
				if err := files.remove(fileName); err != nil {
					return nil, err
				}
			}
		}
	}
	s.ranges = sealed.Merge(nil)
	for _, height := range partialHeights {
		if err := s.recoverPartial(height); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *series) recoverPartial(firstHeight uint64) error {
	name := s.name.FormatSegmentName(firstHeight, layout.PartialSuffix)
	if s.ranges.Contains(firstHeight) { // A crash interrupted its sealing, or a mirror kept the file.
		return s.files.remove(name)
	}
	partial, err := s.loadPartial(name, firstHeight)
	if errors.Is(err, ErrDamaged) {
		return s.retireFile(name, firstHeight)
	} else if err != nil {
		return err
	}
	s.partials[firstHeight] = partial
	for index, extent := range partial.table.Extents {
		if height := firstHeight + uint64(index); extent.IsPresent() {
			s.ranges = s.ranges.Union(eventlog.HeightRange{First: height, Last: height})
		}
	}
	return s.sealIfComplete(partial)
}

// loadPartial returns the records that the table of the file name lists within the file's size, or ErrDamaged.
func (s *series) loadPartial(name string, firstHeight uint64) (*partialSegment, error) {
	partial := &partialSegment{table: layout.Table{FirstHeight: firstHeight}, size: layout.TableSize, isDirty: true}
	file, err := s.files.open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return partial, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	partial.size = max(partial.size, info.Size())
	encoded, err := archive.ReadFileRange(file, 0, layout.TableSize)
	if err != nil {
		return nil, err
	}
	if len(bytes.Trim(encoded, "\x00")) == 0 { // The file was never synced.
		return partial, nil
	}
	table, err := layout.DecodeTable(encoded, firstHeight)
	if err != nil {
		return nil, err
	}
	for index, extent := range table.Extents {
		if extent.GetEnd() <= info.Size() {
			partial.table.Extents[index] = extent
		}
	}
	return partial, nil
}

// retireFile gives damagedSuffix to the file name, which may be missing.
func (s *series) retireFile(name string, firstHeight uint64) error {
	if err := s.files.rename(name, s.name.FormatSegmentName(firstHeight, damagedSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *series) getRanges() eventlog.Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	readable := s.ranges
	for _, heights := range s.unreadable {
		readable = readable.Subtract(heights)
	}
	return readable
}

// appendRecord stores record, unless the series has a readable one for height.
func (s *series) appendRecord(height uint64, record layout.Record) error {
	firstHeight := layout.GetSegmentHeights(height).First
	if s.getRanges().Contains(height) {
		return s.sealIfComplete(s.partials[firstHeight]) // An earlier attempt may have failed.
	}
	if s.ranges.Contains(height) {
		if err := s.unsealSegment(firstHeight, nil); errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
			s.shadowSegment(layout.GetSegmentHeights(height))
		} else if err != nil {
			return err
		}
	}
	partial := s.partials[firstHeight]
	if partial == nil {
		partial = &partialSegment{table: layout.Table{FirstHeight: firstHeight}, size: layout.TableSize}
	}
	return s.writeRecord(partial, height, record)
}

// writeRecord appends record to partial. It replaces any earlier record of height.
func (s *series) writeRecord(partial *partialSegment, height uint64, record layout.Record) error {
	firstHeight := partial.table.FirstHeight
	name := s.name.FormatSegmentName(height, layout.PartialSuffix)
	extent := layout.Extent{Offset: partial.size, HeadSize: int64(len(record.Head)), BodiesSize: int64(len(record.Bodies))}
	if err := s.files.writeAt(name, record.Head, extent.Offset); err != nil {
		return err
	}
	if len(record.Bodies) > 0 {
		if err := s.files.writeAt(name, record.Bodies, extent.Offset+extent.HeadSize); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	partial.table.Extents[height-firstHeight] = extent
	partial.size, partial.isDirty = extent.GetEnd(), true
	s.partials[firstHeight] = partial
	s.ranges = s.ranges.Union(eventlog.HeightRange{First: height, Last: height})
	s.unreadable = s.unreadable.Subtract(eventlog.HeightRange{First: height, Last: height})
	s.mutex.Unlock()
	return s.sealIfComplete(partial)
}

// syncTables makes every record durable, and then the tables that name them.
func (s *series) syncTables() error {
	if err := s.files.syncAll(); err != nil {
		return err
	}
	for firstHeight, partial := range s.partials {
		if partial.isDirty {
			if err := s.files.writeAt(s.name.FormatSegmentName(firstHeight, layout.PartialSuffix), partial.table.Encode(), 0); err != nil {
				return err
			}
			partial.isDirty = false
		}
	}
	return s.files.syncAll()
}

// sealIfComplete seals partial, which may be nil, if it has every block.
func (s *series) sealIfComplete(partial *partialSegment) error {
	if partial == nil || slices.ContainsFunc(partial.table.Extents[:], func(extent layout.Extent) bool { return !extent.IsPresent() }) {
		return nil
	}
	if len(s.getUnreadable().Intersect(layout.GetSegmentHeights(partial.table.FirstHeight))) > 0 {
		return nil
	}
	if err := s.syncTables(); err != nil {
		return err
	}
	partialName := s.name.FormatSegmentName(partial.table.FirstHeight, layout.PartialSuffix)
	sealedName := s.name.FormatSegmentName(partial.table.FirstHeight, layout.SealedSuffix)
	file, err := s.files.open(partialName)
	if errors.Is(err, fs.ErrNotExist) {
		s.addSuspect(partial.table.FirstHeight)
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() < partial.size {
		s.addSuspect(partial.table.FirstHeight)
		return nil
	}
	ordered := partial.table
	size := int64(layout.TableSize)
	parts := []io.Reader{nil}
	for index, extent := range partial.table.Extents {
		ordered.Extents[index].Offset = size
		size += extent.GetSize()
		parts = append(parts, io.NewSectionReader(unreadableFile{file}, extent.Offset, extent.GetSize()))
	}
	finish := func() error { return s.files.rename(partialName, sealedName) }
	if ordered != partial.table || size != info.Size() {
		parts[0] = bytes.NewReader(ordered.Encode())
		if err := s.files.replaceFile(sealedName, io.MultiReader(parts...)); errors.Is(err, errUnreadable) {
			s.addSuspect(partial.table.FirstHeight)
			return nil
		} else if err != nil {
			return err
		}
		finish = func() error { return s.files.remove(partialName) }
	}
	s.mutex.Lock()
	if err = finish(); err == nil {
		delete(s.partials, partial.table.FirstHeight)
		s.shadowed = s.shadowed.Subtract(layout.GetSegmentHeights(partial.table.FirstHeight))
	}
	s.mutex.Unlock()
	if err == nil {
		err = s.files.remove(s.name.FormatSegmentName(partial.table.FirstHeight, damagedSuffix))
	}
	if err != nil {
		return err
	}
	return s.files.syncAll()
}

// dropSegments deletes the segments of heights, which starts and ends at their boundaries.
func (s *series) dropSegments(heights eventlog.HeightRange) error {
	for {
		remaining := s.ranges.Intersect(heights)
		if len(remaining) == 0 {
			return nil
		}
		segment := layout.GetSegmentHeights(remaining[0].First)
		s.mutex.Lock()
		err := s.files.remove(s.name.FormatSegmentName(segment.First, damagedSuffix))
		if err == nil && s.shadowed.Contains(segment.First) {
			err = s.files.remove(s.name.FormatSegmentName(segment.First, layout.SealedSuffix))
		}
		if err == nil {
			err = s.files.remove(s.formatCurrentName(segment.First))
		}
		if err == nil {
			s.ranges, s.shadowed = s.ranges.Subtract(segment), s.shadowed.Subtract(segment)
			delete(s.partials, segment.First)
		}
		s.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// formatCurrentName returns the name of the file that holds height. The caller holds either mutex.
func (s *series) formatCurrentName(height uint64) string {
	if s.partials[layout.GetSegmentHeights(height).First] != nil {
		return s.name.FormatSegmentName(height, layout.PartialSuffix)
	}
	return s.name.FormatSegmentName(height, layout.SealedSuffix)
}

// openRecord returns an open file, and the extent of height in it. Both stay valid whatever the series does next.
func (s *series) openRecord(height uint64) (file vfs.File, extent layout.Extent, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if !s.ranges.Contains(height) {
		return nil, extent, fmt.Errorf("height %d is %w", height, ErrNotStored)
	}
	if file, err = s.files.open(s.formatCurrentName(height)); errors.Is(err, fs.ErrNotExist) {
		return nil, extent, fmt.Errorf("%w: the file is missing", ErrDamaged)
	} else if err != nil {
		return nil, extent, err
	}
	if partial := s.partials[layout.GetSegmentHeights(height).First]; partial != nil {
		return file, partial.table.GetExtent(height), nil
	}
	var table *layout.Table
	encoded, err := archive.ReadFileRange(unreadableFile{file}, 0, layout.TableSize)
	if err == nil {
		table, err = layout.DecodeTable(encoded, height)
	}
	if err != nil {
		return nil, extent, errors.Join(err, file.Close())
	}
	return file, table.GetExtent(height), nil
}

// readRecord calls read with the record of height, and notes its segment as suspect if that finds damage.
func (s *series) readRecord(height uint64, read func(io.ReaderAt, layout.Extent) error) error {
	file, extent, err := s.openRecord(height)
	if err == nil {
		defer file.Close()
		err = read(unreadableFile{file}, extent)
	}
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	s.addSuspect(height)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &archive.FileError{Name: s.files.resolvePath(s.formatCurrentName(height)), Err: err}
}

func (s *series) addSuspect(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspects[layout.GetSegmentHeights(height).First] = true
}

// removeRecords removes heights, which are in one segment, and makes that segment partial.
func (s *series) removeRecords(heights eventlog.Ranges) error {
	// This closes the file, which may have been deleted, so that the next write creates it again.
	if err := s.files.syncAll(); err != nil {
		return err
	}
	if err := s.unsealSegment(heights[0].First, heights); err != nil {
		return err
	}
	return s.syncTables()
}

// unsealSegment makes the segment that holds height partial, without the heights of removed.
func (s *series) unsealSegment(height uint64, removed eventlog.Ranges) (err error) {
	segment := layout.GetSegmentHeights(height)
	firstHeight := segment.First
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Equal(removed, s.ranges.Intersect(segment)) {
		if err = s.retireFile(s.formatCurrentName(firstHeight), firstHeight); err == nil {
			s.ranges = s.ranges.Subtract(segment)
			delete(s.partials, firstHeight)
		}
		return err
	}
	partial := s.partials[firstHeight]
	if partial == nil {
		sealedName := s.formatCurrentName(firstHeight)
		if partial, err = s.loadPartial(sealedName, firstHeight); err != nil {
			return err
		}
		err := s.files.rename(sealedName, s.name.FormatSegmentName(firstHeight, layout.PartialSuffix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.partials[firstHeight] = partial
	}
	partial.isDirty = true
	for index, extent := range partial.table.Extents {
		if height := firstHeight + uint64(index); removed.Contains(height) || !extent.IsPresent() {
			partial.table.Extents[index] = layout.Extent{}
			s.ranges = s.ranges.Subtract(eventlog.HeightRange{First: height, Last: height})
		}
	}
	return nil
}
