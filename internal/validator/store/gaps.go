package store

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/history"
	"github.com/proofrelay/proofrelay/protocol"
)

// FetchedBlock is the verified header and events of a block that this validator did not execute.
type FetchedBlock struct {
	// LoggedBlock needs only Height, Time, SignedHeader and ChangesValidatorSet.
	LoggedBlock
	Events []protocol.EncodedEvent
}

// ListHistoryGaps returns the heights within the retention whose events are missing, because a snapshot
// skipped them or their file was damaged.
func (s *Store) ListHistoryGaps() eventlog.Ranges {
	// The ranges are read first: pruning in between then cannot appear as a gap.
	retained, lastHeight := s.history.GetRanges()
	return retained.Complement(eventlog.HeightRange{First: s.computeRetentionStart(), Last: lastHeight})
}

func (s *Store) countMissingHeights() uint64 { return s.ListHistoryGaps().Count() }

// FillHistoryGap durably adds one or more consecutive, ascending blocks whose events are missing.
func (s *Store) FillHistoryGap(blocks []FetchedBlock) error {
	return s.runOperation(func() error {
		s.maintenanceMutex.Lock()
		defer s.maintenanceMutex.Unlock()
		batch := s.disk.NewBatch()
		// The added entries have no items, so they must not pass as part of the log that a replay can use.
		batch.Set(disk.TableLogStart.EncodeKey(), disk.AppendIntegers(nil, s.EarliestHeight()))
		filled := make([]history.Block, len(blocks))
		for index, block := range blocks {
			filled[index] = history.Block{Height: block.Height, SignedHeader: block.SignedHeader, Events: block.Events}
			// An existing entry may have items, which a replay needs. Other errors are sticky.
			if _, err := s.disk.Get(disk.TableBlock.EncodeKey(block.Height)); errors.Is(err, ErrNotFound) {
				addBlock(batch, &block.LoggedBlock)
			}
		}
		if err := s.history.Fill(batch, filled); err != nil {
			return err
		}
		s.lowestHeight = min(s.lowestHeight, blocks[0].Height)
		s.triggerMaintenance()
		return nil
	})
}
