package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/validator/store/history"
)

const archiveDirectory = "archive"

func (s *Store) openHistory(options Options) (err error) {
	filesystem := cmp.Or(options.FS, vfs.Default)
	if s.archive, err = archivestore.Open(filesystem, filesystem.PathJoin(s.directory, archiveDirectory), options.Identity); err != nil {
		return err
	}
	if options.Retention > 0 {
		// The operator's archives may name this directory, which must never count as another copy.
		s.archive.DeclareRetention()
		if err := s.archive.Sync(); err != nil {
			return err
		}
	}
	if s.uncopiedHeight.Store(math.MaxUint64); options.RequiresCopy {
		s.uncopiedHeight.Store(1)
	}
	s.history, err = history.Open(history.Options{
		Disk: s.disk, Archive: s.archive, CheckpointHeight: s.getCheckpointHeight(),
		ReadHeader: func(height uint64) ([]byte, error) {
			block, err := s.readBlock(height)
			if err != nil {
				return nil, err
			}
			return block.SignedHeader, nil
		},
	})
	return err
}

// GetArchive returns the archive, which the caller may read and serve.
func (s *Store) GetArchive() *archivestore.Store { return s.archive }

// SetAccumulatorFirstHeight gives the archive BlockAccumulator.FirstHeight. It must precede the AppendEvents of the first
// block of protocol version 4, and does not wait for the disk.
func (s *Store) SetAccumulatorFirstHeight(firstHeight uint64) {
	s.history.SetAccumulatorFirstHeight(firstHeight)
}

// PutBalances adds a balance snapshot to the archive.
func (s *Store) PutBalances(height uint64, write archive.BalanceWriter) error {
	return s.runOperation(func() error { return s.archive.PutBalances(height, write) })
}

// ScrubArchive slowly reads the whole archive until ctx ends, and turns what is damaged into gaps.
func (s *Store) ScrubArchive(ctx context.Context) error {
	return s.disk.RecordFailure(s.archive.RunScrub(ctx, s.reportDamage))
}

// FillFromArchives closes the gaps of the history as far as the sources of reader can. It returns archive.ErrUnavailable
// if one remains. The caller must not run it together with FillHistoryGap.
func (s *Store) FillFromArchives(ctx context.Context, reader *archive.Reader, anchor *archive.Anchor) error {
	gaps := s.ListHistoryGaps()
	if len(gaps) == 0 {
		return nil
	}
	return s.runOperation(func() error {
		defer s.triggerMaintenance()
		if err := s.history.IncludeHeight(s.disk.NewBatch(), gaps[0].First); err != nil {
			return err
		}
		var unavailableErr error
		for _, gap := range slices.Backward(gaps) {
			switch err := s.archive.FillBeyondClaims(ctx, reader, anchor, gap); {
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case errors.Is(err, archive.ErrUnavailable):
				unavailableErr = cmp.Or(unavailableErr, err)
			case err != nil:
				return s.disk.RecordFailure(err)
			}
		}
		if unavailableErr != nil {
			if err := s.archive.FillHashes(ctx, reader, anchor, gaps); err != nil {
				return s.disk.RecordFailure(err)
			}
		}
		return unavailableErr
	})
}

// FindUncopiedSegment returns the stored heights of the oldest segment that the retention would delete once ConfirmCopy is
// called with endHeight, the height after it. isFound is false if there is none.
func (s *Store) FindUncopiedSegment() (heights eventlog.Ranges, endHeight uint64, isFound bool) {
	// The retention also deletes blocks that are not served: unreadable ones, those without a commit, and restored files of pruned heights.
	stored := s.archive.GetUnreadableRanges().Merge(s.archive.GetRanges())
	uncopied := s.GetHistoryRanges().Merge(stored).Intersect(eventlog.HeightRange{First: s.uncopiedHeight.Load(), Last: math.MaxUint64})
	if len(uncopied) == 0 {
		return nil, 0, false
	}
	segment := layout.GetSegmentHeights(uncopied[0].First)
	return uncopied.Intersect(segment), segment.Last + 1, segment.Last < s.computeRetentionStart()
}

// ConfirmCopy lets the retention delete the heights below endHeight, which the caller has verified at other archives.
func (s *Store) ConfirmCopy(endHeight uint64) {
	s.uncopiedHeight.Store(endHeight)
	s.triggerMaintenance()
}
