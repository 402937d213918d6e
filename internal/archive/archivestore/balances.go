package archivestore

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// ListBalanceHeights returns the heights of the stored balance snapshots, in ascending order. The caller must not modify them.
func (s *Store) ListBalanceHeights() []uint64 { return *s.balanceHeights.Load() }

// NeedsBalances reports whether the store should get a snapshot at height, because it has none of that period.
func (s *Store) NeedsBalances(schedule protocol.Schedule, height uint64) bool {
	period := layout.GetBalancePeriod(schedule, height)
	return period > 0 && !slices.ContainsFunc(s.ListBalanceHeights(), func(stored uint64) bool { return layout.GetBalancePeriod(schedule, stored) == period })
}

// loadBalanceHeights lists the snapshots that have both files, and removes the remains of the others.
func (s *Store) loadBalanceHeights() error {
	entries, err := s.files.list(layout.BalanceDirectory)
	if err != nil {
		return err
	}
	var heights []uint64
	for _, entry := range entries {
		digits, suffix, _ := strings.Cut(entry, ".")
		height, parseErr := strconv.ParseUint(digits, 10, 64)
		isComplete := slices.Contains(entries, digits+layout.AccountsSuffix) && slices.Contains(entries, digits+layout.IndexSuffix)
		if parseErr == nil && !isComplete {
			err = cmp.Or(err, s.files.remove(path.Join(layout.BalanceDirectory, entry)))
		} else if parseErr == nil && "."+suffix == layout.IndexSuffix {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	s.balanceHeights.Store(&heights)
	return err
}

// PutBalances durably stores the balance snapshot at height. The index is written last, and completes it. Blocks can be
// appended meanwhile, but the caller stores one snapshot at a time.
func (s *Store) PutBalances(height uint64, write archive.BalanceWriter) error {
	if slices.Contains(s.ListBalanceHeights(), height) {
		return nil
	}
	name := layout.FormatBalancesName(height, layout.AccountsSuffix)
	s.writeMutex.Lock()
	err := s.files.prepareChange(name)
	s.writeMutex.Unlock()
	if err != nil {
		return err
	}
	index, err := s.writeAccounts(name, write)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err == nil {
		err = s.files.replaceContent(layout.FormatBalancesName(height, layout.IndexSuffix), index)
	}
	if err != nil {
		return errors.Join(err, s.files.remove(name))
	}
	s.balanceHeights.Store(new(slices.Sorted(slices.Values(append(slices.Clip(s.ListBalanceHeights()), height)))))
	return s.syncFiles()
}

func (s *Store) writeAccounts(name string, write archive.BalanceWriter) ([]byte, error) {
	file, err := s.files.fs.Create(s.files.resolvePath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 2 * writebackSize})
	index, err := write(file)
	if err == nil {
		err = file.Sync()
	}
	return index, cmp.Or(err, file.Close())
}

// dropBalances deletes the snapshots at heights, except the newest one, which would only be made again. The caller
// holds s.writeMutex.
func (s *Store) dropBalances(heights eventlog.HeightRange) error {
	stored := s.ListBalanceHeights()
	for _, height := range stored[:max(len(stored), 1)-1] {
		if !heights.Contains(height) {
			continue
		}
		if err := s.removeBalances(height); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeBalances(height uint64) error {
	s.balanceHeights.Store(new(slices.DeleteFunc(slices.Clone(s.ListBalanceHeights()), func(other uint64) bool { return other == height })))
	return cmp.Or(s.files.remove(layout.FormatBalancesName(height, layout.IndexSuffix)), s.files.remove(layout.FormatBalancesName(height, layout.AccountsSuffix)))
}

// removeDamagedBalances deletes the first snapshot at heights that does not match its block, so that it is stored again.
func (s *Store) removeDamagedBalances(ctx context.Context, heights eventlog.HeightRange) error {
	for _, height := range s.ListBalanceHeights() {
		if !heights.Contains(height) {
			continue
		}
		if header, err := s.GetHeader(height); err == nil && archive.FindFault(archive.VerifyBalances(ctx, s, header)) != nil {
			s.writeMutex.Lock()
			defer s.writeMutex.Unlock()
			return cmp.Or(s.removeBalances(height), s.syncFiles())
		}
	}
	return nil
}
