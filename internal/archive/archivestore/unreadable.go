package archivestore

import (
	"context"
	"errors"
	"fmt"
	"io"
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
func (s *Store) GetUnreadableRanges() eventlog.Ranges { return s.blocks.getUnreadable() }

// retryUnreadable reads each segment that has an unreadable record again.
func (s *Store) retryUnreadable(ctx context.Context) error {
	for _, series := range []*series{s.blocks, s.commits} {
		for remaining := series.getUnreadable(); len(remaining) > 0; remaining = remaining.Subtract(layout.GetSegmentHeights(remaining[0].First)) {
			if _, err := s.removeUnreadable(ctx, series, remaining[0].First); err != nil {
				return err
			}
		}
	}
	return nil
}
