package archivestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"github.com/proofrelay/proofrelay/protocol"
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

// RunScrub calls CheckSegment for one old segment after another, until ctx ends or the disk fails. It calls report
// with the heights that it has removed.
func (s *Store) RunScrub(ctx context.Context, report func(damaged eventlog.Ranges)) error {
	// The start is random, so that a node that restarts often still reaches every segment.
	var height uint64
	if stored := s.GetRanges(); len(stored) > 0 {
		height = rand.Uint64N(stored[len(stored)-1].Last)
	}
	for pause := minScrubPause; poll.Sleep(ctx, pause) == nil; {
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
	for height := segment.First; height <= segment.Last; height++ {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if _, err := series.readEvents(height); errors.Is(err, ErrDamaged) {
			damaged = damaged.Union(eventlog.HeightRange{First: height, Last: height})
		} else if err != nil && !errors.Is(err, ErrNotStored) {
			return nil, err
		}
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if damaged = damaged.Overlap(series.ranges); len(damaged) == 0 {
		return nil, nil
	}
	defer s.heads.Clear() // Another release may compress the replacement differently.
	return damaged, cmp.Or(series.removeRecords(damaged), s.syncFiles())
}

// Fill copies the blocks and commits of heights that the store lacks, as far as a source of reader claims to have them.
// It continues after a block that none serves, and then returns archive.ErrUnavailable, as it does if anything is still
// missing. reader needs CheckCommit. What Fill has added is durable when it returns.
func (s *Store) Fill(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, heights eventlog.HeightRange) error {
	return s.fillHeights(ctx, reader, anchor, heights, false)
}

// FillBeyondClaims is Fill that then also asks for the heights that no source claims. A periodic copy takes over the
// manifest of a node that has lost its history, and keeps that history's segments.
func (s *Store) FillBeyondClaims(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, heights eventlog.HeightRange) error {
	return s.fillHeights(ctx, reader, anchor, heights, true)
}

func (s *Store) fillHeights(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, heights eventlog.HeightRange, triesUnclaimed bool) error {
	if firstHeight := anchor.Accumulator.FirstHeight; firstHeight != 0 {
		if err := s.SetFirstHeight(firstHeight); err != nil {
			return err
		}
	}
	heights = eventlog.HeightRange{First: max(heights.First, 1), Last: min(heights.Last, anchor.Header.Height())}
	if len(s.GetSignedRanges().Complement(heights)) == 0 {
		return nil
	}
	var unavailableErr error
	// Each claim is followed by itself, so a false one cannot hide a true one.
	manifests := reader.ReadManifests(ctx)
	if triesUnclaimed {
		unclaimed := eventlog.Ranges{heights}
		for _, manifest := range manifests {
			unclaimed = unclaimed.Overlap(eventlog.Ranges(manifest.Blocks).Complement(heights))
		}
		manifests = append(manifests, &layout.Manifest{Blocks: layout.Heights(unclaimed), Commits: layout.Heights(unclaimed)})
	}
	for _, manifest := range manifests {
		err := s.fillClaimed(ctx, reader, anchor, heights, manifest)
		if err != nil && !errors.Is(err, archive.ErrUnavailable) {
			return cmp.Or(err, s.Sync())
		}
		unavailableErr = cmp.Or(unavailableErr, err)
	}
	if err := s.Sync(); err != nil {
		return err
	}
	if missing := s.GetSignedRanges().Complement(heights); len(missing) > 0 {
		return cmp.Or(unavailableErr, fmt.Errorf("%w heights %s of ledger %s: none claims to have them", archive.ErrUnavailable, missing, s.identity.LedgerID))
	}
	return nil
}

func (s *Store) fillClaimed(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, heights eventlog.HeightRange, manifest *layout.Manifest) error {
	blockErr := copyRanges(s.GetRanges().Complement(heights).Overlap(eventlog.Ranges(manifest.Blocks)), func(heights eventlog.HeightRange) error {
		return reader.ScanBlocks(ctx, anchor, heights, protocol.ListEventKinds(), s.Append)
	})
	if blockErr != nil && !errors.Is(blockErr, archive.ErrUnavailable) {
		return blockErr
	}
	unsigned := s.GetSignedRanges().Complement(heights).Overlap(s.GetRanges())
	commitErr := copyRanges(unsigned.Overlap(eventlog.Ranges(manifest.Commits)), func(heights eventlog.HeightRange) error {
		return reader.ScanCommits(ctx, anchor, heights, s.AppendCommit)
	})
	return cmp.Or(commitErr, blockErr)
}

// maxFailedScans bounds the work that a source can cause in one Fill by claiming blocks that it does not serve.
const maxFailedScans = 64

// copyRanges calls copyRange for each of ranges, newest first, and after a height that no source serves again for the rest.
func copyRanges(ranges eventlog.Ranges, copyRange func(eventlog.HeightRange) error) (firstErr error) {
	failureCount := 0
	for _, heights := range slices.Backward(ranges) {
		for skipCount := uint64(1); !heights.IsEmpty() && failureCount < maxFailedScans; failureCount++ {
			err := copyRange(heights)
			unavailable, isUnavailable := errors.AsType[*archive.UnavailableBlockError](err)
			if err == nil {
				break
			} else if !isUnavailable {
				return err
			}
			firstErr = cmp.Or(firstErr, err)
			// The step doubles while nothing is served, so a long false claim costs few requests.
			if unavailable.Height > heights.First {
				skipCount = 1
			}
			heights.First = unavailable.Height + skipCount
			skipCount *= 2
		}
	}
	return firstErr
}
