package archivestore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// A scrub uses at most a hundredth of the time. At a low load it reads five years of history in a month.
const (
	minScrubPause    = 10 * time.Second
	scrubPauseFactor = 100
)

// ProbeSegment reads the end of the segment that holds height, and of its commits. If a file is missing or truncated,
// the next RemoveDamaged examines it.
func (s *Store) ProbeSegment(height uint64) {
	for _, series := range []*series{s.blocks, s.commits} {
		if stored := series.getRanges().Intersect(layout.GetSegmentHeights(height)); len(stored) > 0 {
			// readRecord notes the damage.
			_ = series.readRecord(stored[len(stored)-1].Last, func(file io.ReaderAt, extent layout.Extent) error {
				lastByte, err := archive.ReadFileRange(file, max(extent.GetEnd()-1, 0), 1)
				if err == nil && (len(lastByte) == 0 || !extent.IsPresent()) {
					return ErrDamaged
				}
				return err
			})
		}
	}
}

// CheckSegment reads all of the segment that holds height, with its commits and balance snapshot, and repairs its block hashes. It turns what
// is damaged into a gap, which Append and Fill close, and returns those heights.
func (s *Store) CheckSegment(ctx context.Context, height uint64) (damaged eventlog.Ranges, err error) {
	for _, series := range []*series{s.blocks, s.commits} {
		removed, err := s.removeUnreadable(ctx, series, height)
		if damaged = damaged.Merge(removed); err != nil {
			return damaged, err
		}
	}
	firstHeight := s.firstHeight.Load()
	segment := layout.GetSegmentHeights(height)
	for height := max(segment.First, firstHeight); firstHeight != 0 && height <= segment.Last; height++ {
		if header, err := s.GetHeader(height); err == nil {
			if err := s.AppendCommit(header); err != nil {
				return damaged, err
			}
		}
	}
	return damaged, s.removeDamagedBalances(ctx, segment)
}

// RunScrub calls CheckSegment for one old segment after another, and restores lost hashes, until ctx ends or the disk fails. It
// calls report with the heights that it has removed.
func (s *Store) RunScrub(ctx context.Context, report func(damaged eventlog.Ranges)) error {
	// The start is random, so that a node that restarts often still reaches every segment.
	var height uint64
	if stored := s.GetRanges(); len(stored) > 0 {
		height = rand.Uint64N(stored[len(stored)-1].Last)
	}
	var hashes hashScrub
	for pause := minScrubPause; poll.Sleep(ctx, pause) == nil; {
		if err := cmp.Or(s.retryUnreadable(ctx), s.scrubHashes(ctx, &hashes)); err != nil && ctx.Err() == nil && !errors.Is(err, syscall.EMFILE) {
			return err
		}
		stored := s.GetRanges()
		if len(stored) == 0 {
			continue
		}
		remaining := stored.Intersect(eventlog.HeightRange{First: height, Last: layout.GetSegmentHeights(stored[len(stored)-1].Last).First - 1})
		if height = 0; len(remaining) == 0 {
			continue
		}
		startedAt := time.Now()
		damaged, err := s.CheckSegment(ctx, remaining[0].First)
		if len(damaged) > 0 {
			report(damaged)
		}
		if err != nil && ctx.Err() == nil && !errors.Is(err, syscall.EMFILE) {
			return err
		}
		height = layout.GetSegmentHeights(remaining[0].First).Last + 1
		pause = max(minScrubPause, scrubPauseFactor*time.Since(startedAt))
	}
	return nil
}

// RemoveDamaged is CheckSegment for the segments in which a read has failed.
func (s *Store) RemoveDamaged() (damaged eventlog.Ranges, err error) {
	for _, series := range []*series{s.blocks, s.commits} {
		series.mutex.RLock()
		suspects := slices.Sorted(maps.Keys(series.suspects))
		series.mutex.RUnlock()
		for _, height := range suspects {
			removed, err := s.removeUnreadable(context.Background(), series, height)
			if damaged = damaged.Merge(removed); err != nil {
				return damaged, err
			}
		}
	}
	return damaged, nil
}

func (s *Store) removeUnreadable(ctx context.Context, series *series, height uint64) (damaged eventlog.Ranges, err error) {
	segment := layout.GetSegmentHeights(height)
	defer func() {
		series.mutex.Lock()
		defer series.mutex.Unlock()
		delete(series.suspects, segment.First)
	}()
	var unreadable eventlog.Ranges
	for height := segment.First; height <= segment.Last; height++ {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if _, err := series.readEvents(height); errors.Is(err, errUnreadable) {
			unreadable = unreadable.Union(eventlog.HeightRange{First: height, Last: height})
		} else if errors.Is(err, ErrDamaged) {
			damaged = damaged.Union(eventlog.HeightRange{First: height, Last: height})
		} else if err != nil && !errors.Is(err, ErrNotStored) {
			return nil, err
		}
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	damaged, unreadable = damaged.Overlap(series.ranges), series.setUnreadable(segment, unreadable)
	if len(damaged) == 0 && len(unreadable) == 0 {
		return nil, nil
	}
	defer s.heads.Clear() // Another release may compress the replacement differently.
	if len(damaged) == 0 {
		return unreadable, nil
	}
	return damaged.Merge(unreadable), cmp.Or(series.removeRecords(damaged), s.syncFiles())
}
