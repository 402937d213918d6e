package store

import (
	"fmt"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// AppendEvents adds the events of a block in the log to the history, where they are readable at
// once and written in the background. Every height must be appended, in order, also during a replay;
// a height that is already stored is ignored. The caller must not modify events afterwards. The events'
// entriesHashes are computed again if they are omitted.
func (s *Store) AppendEvents(height uint64, events []protocol.EncodedEvent, entriesHashes ...protocol.Hash) error {
	return s.runOperation(func() error {
		s.appendMutex.Lock()
		defer s.appendMutex.Unlock()
		if height > s.LatestHeight() {
			return fmt.Errorf("events have height %d, but the block log ends at %d", height, s.LatestHeight())
		}
		return s.history.Append(height, events, entriesHashes)
	})
}

// GetHistoryRanges returns exactly the heights whose events are stored.
func (s *Store) GetHistoryRanges() eventlog.Ranges {
	retained, _ := s.history.GetRanges()
	return retained
}

// ListEvents describes the events of the block at height. Outside GetHistoryRanges it returns
// ErrPruned or ErrNotFound. The caller must not modify the result.
func (s *Store) ListEvents(height uint64) (events []eventlog.EventInfo, err error) {
	err = s.runOperation(func() error {
		events, err = s.history.ListEvents(height)
		return err
	})
	return events, err
}

// ReadEventBodies returns the bodies of the given events, whose indexes are in the range of ListEvents(height).
func (s *Store) ReadEventBodies(height uint64, eventIndexes []int) (bodies [][]byte, err error) {
	err = s.runOperation(func() error {
		bodies, err = s.history.ReadEventBodies(height, eventIndexes)
		return err
	})
	return bodies, err
}

// FindTransaction returns the execution of the transaction id, or nil if no block in searched executed it.
func (s *Store) FindTransaction(id protocol.Hash) (execution *eventlog.Execution, searched eventlog.Ranges, err error) {
	err = s.runOperation(func() error {
		execution, searched, err = s.history.FindTransaction(id)
		return err
	})
	return execution, searched, err
}

// FindBatchEvents returns, in ascending order, the events in searched that have kind and are about the batch id.
func (s *Store) FindBatchEvents(kind protocol.EventKind, id protocol.BatchID) (positions []eventlog.EventPosition, searched eventlog.Ranges, err error) {
	err = s.runOperation(func() error {
		positions, searched, err = s.history.FindBatchEvents(kind, id)
		return err
	})
	return positions, searched, err
}
