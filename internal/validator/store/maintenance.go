package store

import (
	"errors"
	"math"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

const (
	// pruneStepsPerRetention limits pruning to steps of this fraction of the retention, because
	// every step costs a synced write and range tombstones.
	pruneStepsPerRetention = 128
	// indexRunsPerRetention limits a merged index run to this fraction of the retention.
	indexRunsPerRetention = 4
)

func (s *Store) triggerMaintenance() {
	select {
	case s.maintenanceTrigger <- struct{}{}:
	default:
	}
}

func (s *Store) runMaintenanceLoop() {
	for {
		select {
		case <-s.maintenanceTrigger:
			if err := s.runMaintenance(); err != nil && s.Err() == nil {
				s.logger.Error("storage maintenance failed", "error", err.Error())
			}
		case <-s.maintenanceStop:
			return
		case <-s.Failed():
			return
		}
	}
}

// runMaintenance collects unfinalized bodies, applies the retention and merges the index.
func (s *Store) runMaintenance() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	maxRunSpan := uint64(math.MaxUint64)
	if s.retentionBlocks > 0 {
		maxRunSpan = s.retentionBlocks / indexRunsPerRetention
	}
	return errors.Join(
		s.bodies.ArchiveExpired(),
		s.pruneBlocks(),
		s.bodies.Prune(s.EarliestHeight()),
		s.history.MergeIndex(maxRunSpan, s.maintenanceStop),
	)
}

// pruneBlocks removes the blocks and history that are outside the retention and below the newest checkpoint.
func (s *Store) pruneBlocks() error {
	latestHeight := s.LatestHeight()
	if s.retentionBlocks == 0 || latestHeight <= s.retentionBlocks {
		return nil
	}
	earliestHeight := min(latestHeight-s.retentionBlocks, s.getCheckpointHeight())
	if earliestHeight <= s.EarliestHeight()+s.retentionBlocks/pruneStepsPerRetention {
		return nil
	}
	batch := s.disk.NewBatch()
	batch.DeleteRange(disk.TableBlock.EncodeKey(s.EarliestHeight()), disk.TableBlock.EncodeKey(earliestHeight))
	if err := s.history.Prune(batch, earliestHeight); err != nil {
		return err
	}
	s.earliestHeight.Store(earliestHeight)
	return nil
}
