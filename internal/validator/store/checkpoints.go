package store

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

const (
	checkpointDirectory  = "checkpoints"
	checkpointNameFormat = checkpointDirectory + "/%020d.checkpoint"
	// retainedCheckpointCount includes the previous checkpoint, which a peer may still be downloading.
	retainedCheckpointCount = 2
)

// Checkpoint is an open checkpoint. Reads return its payload, and fail with ErrCorrupt on a checksum
// mismatch. Each read costs a system call, so sequential readers add a buffer. A Checkpoint remains
// readable until Close, even if newer ones replace it.
type Checkpoint struct {
	*io.SectionReader
	io.Closer
}

func formatCheckpointName(height uint64) string { return fmt.Sprintf(checkpointNameFormat, height) }

// WriteCheckpoint atomically stores the output of write as the state at height, whose events and payment
// records must have been appended. Retention never passes the newest checkpoint, so an idle validator writes them
// too. The caller writes one checkpoint at a time.
func (s *Store) WriteCheckpoint(height uint64, write func(io.Writer) error) error {
	defer s.metrics.checkpointWrite.ObserveSince(time.Now())
	return s.runOperation(func() error {
		if _, lastHeight := s.history.GetRanges(); height > lastHeight {
			return fmt.Errorf("checkpoint has height %d, but the history ends at %d", height, lastHeight)
		}
		if err := cmp.Or(s.history.Sync(), s.payments.Sync()); err != nil {
			return err
		}
		if err := s.disk.WritePageFile(formatCheckpointName(height), write); err != nil {
			return err
		}
		defer s.triggerMaintenance()
		return s.registerCheckpoint(height, 0)
	})
}

// ListCheckpoints returns the heights of the stored checkpoints, newest first.
func (s *Store) ListCheckpoints() []uint64 {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	return slices.Clone(s.checkpointHeights)
}

// getCheckpointHeight returns the height of the newest checkpoint, or 0 if there is none.
func (s *Store) getCheckpointHeight() uint64 {
	if heights := s.ListCheckpoints(); len(heights) > 0 {
		return heights[0]
	}
	return 0
}

// OpenCheckpoint opens the checkpoint at height, or returns ErrNotFound.
func (s *Store) OpenCheckpoint(height uint64) (checkpoint *Checkpoint, err error) {
	err = s.runOperation(func() error {
		s.checkpointMutex.Lock()
		defer s.checkpointMutex.Unlock()
		if !slices.Contains(s.checkpointHeights, height) {
			return fmt.Errorf("checkpoint at height %d: %w", height, ErrNotFound)
		}
		file, err := s.disk.OpenPageFile(formatCheckpointName(height))
		if err == nil {
			checkpoint = &Checkpoint{SectionReader: io.NewSectionReader(file, 0, file.Size()), Closer: file}
		}
		return err
	})
	return checkpoint, err
}

// ComputeCheckpointSpace returns the free space that any number of further checkpoints need, if each has estimatedBytes or
// the size of the newest one. They replace the retained ones, and each is written before the oldest one is deleted.
func (s *Store) ComputeCheckpointSpace(estimatedBytes uint64) uint64 {
	var storedBytes uint64
	for index, height := range s.ListCheckpoints() {
		checkpoint, err := s.OpenCheckpoint(height)
		if err != nil {
			continue // A replaced or damaged file frees no known space.
		}
		size := uint64(checkpoint.Size())
		_ = checkpoint.Close() // It was only read.
		if index == 0 {
			estimatedBytes = max(estimatedBytes, size)
		}
		storedBytes += min(size, estimatedBytes)
	}
	return (retainedCheckpointCount+1)*estimatedBytes - storedBytes
}

// ImportSnapshot atomically continues the log at a verified snapshot above
// LatestHeight. block needs only Height, Time and SignedHeader, changes are the validator set changes
// up to it, and write writes the state. It deletes no block and no event.
func (s *Store) ImportSnapshot(block *LoggedBlock, changes []ValidatorSetChange, write func(io.Writer) error) error {
	return s.runOperation(func() error {
		s.maintenanceMutex.Lock()
		defer s.maintenanceMutex.Unlock()
		s.appendMutex.Lock()
		defer s.appendMutex.Unlock()
		if block.Height <= s.LatestHeight() {
			return fmt.Errorf("snapshot has height %d, expected more than %d", block.Height, s.LatestHeight())
		}
		if err := s.disk.WritePageFile(formatCheckpointName(block.Height), write); err != nil {
			return err
		}
		batch := s.disk.NewBatch()
		batch.Set(disk.TableLogStart.EncodeKey(), disk.AppendIntegers(nil, block.Height))
		addBlock(batch, block)
		for _, change := range changes {
			batch.Set(disk.TableValidatorSetChange.EncodeKey(change.Height), change.SignedHeader)
		}
		if err := s.history.SkipTo(batch, block.Height); err != nil {
			return err
		}
		s.earliestHeight.Store(block.Height)
		s.setLatestHeight(block.Height)
		return s.registerCheckpoint(block.Height, block.Height)
	})
}

// registerCheckpoint lists the file at height and removes the files that it supersedes. Those include
// all below logStartHeight, from which no replay could reach the end of the log.
func (s *Store) registerCheckpoint(height, logStartHeight uint64) error {
	s.checkpointMutex.Lock()
	heights := slices.Compact(slices.Sorted(slices.Values(append(s.checkpointHeights, height))))
	slices.Reverse(heights)
	retainedCount := min(len(heights), retainedCheckpointCount)
	for retainedCount > 0 && heights[retainedCount-1] < logStartHeight {
		retainedCount--
	}
	s.checkpointHeights = heights[:retainedCount:retainedCount]
	s.checkpointMutex.Unlock()
	for _, superseded := range heights[retainedCount:] {
		if err := s.disk.RemoveFile(formatCheckpointName(superseded)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) recoverCheckpoints(logStartHeight uint64) error {
	names, err := s.disk.ListFiles(checkpointDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		var height uint64
		if _, err := fmt.Sscanf(name, checkpointNameFormat, &height); err != nil {
			continue
		}
		if height > s.LatestHeight() {
			err = s.disk.RemoveFile(name) // A crash interrupted ImportSnapshot.
		} else {
			err = s.registerCheckpoint(height, logStartHeight)
		}
		if err != nil {
			return err
		}
	}
	return s.disk.SyncDirectory(checkpointDirectory)
}
