package archivestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Fill copies the blocks and commits of heights that the store lacks, as far as a source of reader claims to have them.
// It continues after a block that none serves, and then returns archive.ErrUnavailable, as it does if anything is still
// missing. reader needs CheckCommit. What Fill has added is durable when it returns.
func (s *Store) Fill(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, heights eventlog.HeightRange) error {
	return s.fillHeights(ctx, reader, anchor, heights, false)
}

// FillBeyondClaims is Fill that then also asks for the heights that no source claims. A periodic copy takes over the
// manifest of a node that has lost its history, and keeps that history's segments.
//
// Its reader may have to follow parent hashes to each unsealed block before the accumulator. It therefore copies those by
// segment, newest first, so that an interrupted call keeps its progress.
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
	var lastSplitHeight uint64
	if triesUnclaimed {
		if anchor.Seal.LeafCount == 0 {
			lastSplitHeight = anchor.GetLastOldHeight()
		}
		unclaimed := eventlog.Ranges{heights}
		for _, manifest := range manifests {
			unclaimed = unclaimed.Overlap(eventlog.Ranges(manifest.Blocks).Complement(heights))
		}
		// A manifest may list a block and omit its commit.
		manifests = append(manifests, &layout.Manifest{Blocks: layout.Heights(unclaimed), Commits: layout.Heights{heights}})
	}
	for _, manifest := range manifests {
		err := s.fillClaimed(ctx, reader, anchor, heights, manifest, lastSplitHeight)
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

// fillClaimed first copies the commits that an interrupted call has left, because a block is served only with its commit.
func (s *Store) fillClaimed(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor, heights eventlog.HeightRange, manifest *layout.Manifest, lastSplitHeight uint64) error {
	copyCommits := func(bounds eventlog.Ranges) error {
		unsigned := s.GetSignedRanges().Complement(heights).Overlap(s.GetRanges()).Overlap(bounds)
		return copyRanges(unsigned.Overlap(eventlog.Ranges(manifest.Commits)), func(heights eventlog.HeightRange) error {
			return reader.ScanCommits(ctx, anchor, heights, s.AppendCommit)
		})
	}
	missing := s.GetRanges().Complement(heights).Overlap(eventlog.Ranges(manifest.Blocks))
	var unavailableErr error
	for _, copyPart := range []func() error{
		func() error { return copyCommits(s.GetRanges()) },
		func() error {
			return copyRanges(splitBySegment(missing, lastSplitHeight), func(heights eventlog.HeightRange) error {
				return reader.ScanBlocks(ctx, anchor, heights, protocol.ListEventKinds(), s.Append)
			})
		},
		func() error { return copyCommits(missing) },
	} {
		err := copyPart()
		if err != nil && !errors.Is(err, archive.ErrUnavailable) {
			return err
		}
		unavailableErr = cmp.Or(unavailableErr, err)
	}
	return unavailableErr
}

// splitBySegment returns ranges with the heights up to lastHeight in parts of one segment each.
func splitBySegment(ranges eventlog.Ranges, lastHeight uint64) (parts []eventlog.HeightRange) {
	split := eventlog.HeightRange{First: 1, Last: lastHeight}
	for _, heights := range ranges.Intersect(split) {
		parts = slices.AppendSeq(parts, layout.SplitBySegment(heights))
	}
	return append(parts, ranges.Subtract(split)...)
}
