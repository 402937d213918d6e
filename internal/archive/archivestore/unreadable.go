package archivestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"syscall"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
)

// A record whose read gives EIO may be on a bad sector, or intact and the last copy. It therefore becomes a gap only in memory.
// Its file is unchanged until a replacement arrives, and the scrub or a restart closes the gap if the error has ended.

var errUnreadable = fmt.Errorf("%w: %s", ErrDamaged, syscall.EIO.Error())

// unreadableFile reports EIO as errUnreadable.
type unreadableFile struct{ io.ReaderAt }

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.ReaderAt.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		err = errUnreadable
	}
	return byteCount, err
}

func (s *series) getUnreadable() eventlog.Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.unreadable.Overlap(s.ranges)
}

// setUnreadable replaces the unreadable heights of segment, and returns the added ones.
func (s *series) setUnreadable(segment eventlog.HeightRange, heights eventlog.Ranges) (added eventlog.Ranges) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added = heights.Overlap(s.unreadable.Complement(segment))
	s.unreadable = s.unreadable.Subtract(segment).Merge(heights)
	return added
}

// GetUnreadableRanges returns the heights that GetRanges omits because their reads give EIO. Their files may be intact.
func (s *Store) GetUnreadableRanges() eventlog.Ranges {
	return s.blocks.getUnreadable().Merge(s.blocks.getShadowed())
}

func (s *series) getShadowed() eventlog.Ranges {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.shadowed
}

func (s *series) shadowSegment(segment eventlog.HeightRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ranges, s.unreadable, s.shadowed = s.ranges.Subtract(segment), s.unreadable.Subtract(segment), s.shadowed.Union(segment)
}

// canReadSealedFile reports whether the sealed file of the segment at firstHeight has a valid table, and gives no read error.
func (s *series) canReadSealedFile(firstHeight uint64) bool {
	name := s.name.FormatSegmentName(firstHeight, layout.SealedSuffix)
	if _, err := s.loadPartial(name, firstHeight); err != nil {
		return false
	}
	file, err := s.files.open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return err == nil
}

// unshadowSegment returns to the sealed file of segment, as a restart does.
func (s *Store) unshadowSegment(series *series, segment eventlog.HeightRange) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if !series.shadowed.Contains(segment.First) {
		return nil
	}
	if err := s.files.syncAll(); err != nil { // This closes the partial file.
		return err
	}
	defer s.heads.Clear()
	series.mutex.Lock()
	err := s.files.remove(series.name.FormatSegmentName(segment.First, layout.PartialSuffix))
	if err == nil {
		delete(series.partials, segment.First)
		series.ranges, series.shadowed = series.ranges.Union(segment), series.shadowed.Subtract(segment)
	}
	series.mutex.Unlock()
	return cmp.Or(err, s.syncFiles())
}

// retryUnreadable reads each segment that has an unreadable record again.
func (s *Store) retryUnreadable(ctx context.Context) error {
	for _, series := range []*series{s.blocks, s.commits} {
		for _, heights := range series.getShadowed() {
			for segment := range layout.SplitBySegment(heights) {
				if !series.canReadSealedFile(segment.First) {
					continue
				}
				if err := s.unshadowSegment(series, segment); err != nil {
					return err
				}
			}
		}
		for remaining := series.getUnreadable(); len(remaining) > 0; remaining = remaining.Subtract(layout.GetSegmentHeights(remaining[0].First)) {
			if _, err := s.removeUnreadable(ctx, series, remaining[0].First); err != nil {
				return err
			}
		}
	}
	return nil
}
