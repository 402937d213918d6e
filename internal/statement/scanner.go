package statement

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Scanner derives the changes of some addresses from one ledger's events, without an index.
type Scanner struct {
	// IncomingRoute leads from the other ledger to the scanned one.
	IncomingRoute protocol.Route
	IsListed      map[protocol.Address]bool
	// LoadSentEvents returns the TransactionsIncluded and BatchSent events of a block of the scanned ledger, or none if
	// it is pruned. LoadSentBatch then returns the batch of settled, if its block does not list its credits.
	LoadSentEvents func(ctx context.Context, height uint64) ([]protocol.Event, error)
	LoadSentBatch  func(ctx context.Context, settled *protocol.BatchSettled) (*protocol.BatchSent, error)

	// These describe the block that sent the batch of the latest settlement.
	sentHeight    uint64
	sentEvents    []protocol.Event
	sentTransfers map[protocol.BatchID]Transfers
}

// ListChanges returns the changes by one event, in the order of a gateway's index. transfers and settlements are those of its block.
func (s *Scanner) ListChanges(
	ctx context.Context, event protocol.Event, transfers map[protocol.BatchID]Transfers, settlements map[*protocol.BatchSettled]Settlement,
) (changes []Change, err error) {
	addChange := func(change *Change) {
		if s.IsListed[change.Address] {
			changes = append(changes, *change)
		}
	}
	switch event := event.(type) {
	case *protocol.BatchSent:
		err = VisitSent(event, transfers[event.Batch.BatchID], addChange)
	case *protocol.BatchReceived:
		err = VisitReceived(event, s.IncomingRoute, addChange)
	case *protocol.BatchSettled:
		err = s.visitSettlement(ctx, settlements[event], addChange)
	default:
		VisitLocal(event, addChange)
	}
	slices.SortStableFunc(changes, func(left, right Change) int {
		return cmp.Or(cmp.Compare(left.EntryIndex, right.EntryIndex), cmp.Compare(left.Kind, right.Kind))
	})
	return changes, err
}

// visitSettlement loads the settled batch only if it can matter.
func (s *Scanner) visitSettlement(ctx context.Context, settlement Settlement, visit Visitor) error {
	settled := settlement.Event
	if settlement.HasPayments && !settlement.HasRefund(func(address protocol.Address) bool { return s.IsListed[address] }) {
		return settlement.VisitChanges(nil, nil, visit)
	}
	if !NeedsSentBatch(settled, s.IsListed[settled.FeeReceiver]) {
		return nil
	}
	if height := settled.Batch.SourceHeight; s.sentHeight != height {
		events, err := s.LoadSentEvents(ctx, height)
		if err != nil {
			return err
		}
		s.sentHeight = height
		s.sentEvents = events
		s.sentTransfers = JoinTransfers(events)
	}
	if len(s.sentEvents) == 0 && settlement.HasPayments {
		return settlement.VisitChanges(nil, nil, visit)
	}
	if len(s.sentEvents) == 0 {
		sent, err := s.LoadSentBatch(ctx, settled)
		if err != nil {
			return err
		}
		return settlement.VisitChanges(sent, nil, visit)
	}
	for _, event := range s.sentEvents {
		if sent, ok := event.(*protocol.BatchSent); ok && sent.Batch == settled.Batch {
			return settlement.VisitChanges(sent, s.sentTransfers[sent.Batch.BatchID].ConcatenateIDs(), visit)
		}
	}
	return fmt.Errorf("height %d did not send the settled batch %v", settled.Batch.SourceHeight, settled.Batch.BatchID)
}
