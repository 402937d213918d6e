package store

import (
	"errors"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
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

func (s *Store) runMaintenanceLoop(blockInterval time.Duration) {
	for {
		select {
		case <-s.maintenanceTrigger:
		case <-time.After(2 * blockInterval): // Repairs must continue while the ledger is halted.
		case <-s.maintenanceStop:
			return
		case <-s.Failed():
			return
		}
		if err := s.runMaintenance(); err != nil && s.Err() == nil {
			s.logger.Error("storage maintenance failed", "error", err.Error())
		}
	}
}

// runMaintenance collects unfinalized bodies, applies the retention, repairs the history and merges its index.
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
		s.bodies.Prune(s.lowestHeight),
		s.migrateHistory(),
		s.repairHistory(),
		s.history.MergeIndex(maxRunSpan, s.maintenanceStop),
	)
}

func (s *Store) reportDamage(damaged eventlog.Ranges) {
	if len(damaged) > 0 {
		s.logger.Warn("a file of the history is damaged or missing; its heights will be fetched from peers or archives", "heights", damaged.String())
	}
}

func (s *Store) migrateHistory() error {
	startedAt := time.Now()
	damaged, hasMore, err := s.history.MigrateOldEvents()
	s.reportDamage(damaged)
	if hasMore {
		// Pausing for as long as the step took leaves half of the disk to consensus.
		time.AfterFunc(time.Since(startedAt), s.triggerMaintenance)
	}
	return err
}

func (s *Store) repairHistory() error {
	damaged, err := s.history.RemoveDamaged()
	if err != nil {
		return err
	}
	s.reportDamage(damaged)
	hasRestored, err := s.history.RestoreHashes(eventlog.HeightRange{First: s.lowestHeight, Last: s.LatestHeight()})
	if err != nil {
		return err
	}
	hasWritten, err := s.history.RepairIndex()
	if (hasRestored || hasWritten) && err == nil {
		s.triggerMaintenance() // One run per pass keeps the wait of Close and ImportSnapshot short.
	}
	return err
}

// computeRetentionStart returns the lowest height that the retention keeps.
func (s *Store) computeRetentionStart() uint64 {
	latestHeight := s.LatestHeight()
	if s.retentionBlocks == 0 || latestHeight <= s.retentionBlocks {
		return 1
	}
	return latestHeight - s.retentionBlocks
}

// pruneBlocks removes the blocks and history that are outside the retention, below the newest checkpoint and, if that is
// required, known to have another copy.
func (s *Store) pruneBlocks() error {
	firstHeight := min(s.computeRetentionStart(), s.getCheckpointHeight(), s.uncopiedHeight.Load())
	if firstHeight <= s.lowestHeight+s.retentionBlocks/pruneStepsPerRetention {
		return nil
	}
	batch := s.disk.NewBatch()
	batch.DeleteRange(disk.TableBlock.EncodeKey(s.lowestHeight), disk.TableBlock.EncodeKey(firstHeight))
	if err := s.history.Prune(batch, firstHeight); err != nil {
		return err
	}
	s.lowestHeight = firstHeight
	s.earliestHeight.Store(max(s.EarliestHeight(), firstHeight))
	return nil
}
