package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
	"github.com/proofrelay/proofrelay/protocol"
)

func computeTransactionKey(id protocol.Hash) uint64 {
	return binary.BigEndian.Uint64(id[:])
}

func computeBatchKey(kind protocol.EventKind, id protocol.BatchID) uint64 {
	return computeTransactionKey(protocol.HashBytes(protocol.AppendBatchID([]byte{byte(kind)}, id)))
}

// appendIndexEntries appends an entry for each batch and transaction ID that the block's events mention.
func (b *blockReader) appendIndexEntries(entries []keyindex.Entry) ([]keyindex.Entry, error) {
	entries = slices.Grow(entries, estimateEntryCount(b.events))
	for eventIndex, event := range b.events {
		addKey := func(key uint64) { entries = append(entries, keyindex.NewEntry(key, b.height, eventIndex)) }
		switch event.Kind {
		case protocol.EventBatchSent, protocol.EventBatchReceived, protocol.EventBatchSettled:
			addKey(computeBatchKey(event.Kind, event.BatchID))
		case protocol.EventTransactionsIncluded, protocol.EventSendsExecuted:
			decoded, err := b.decodeEvent(eventIndex)
			if err != nil {
				return nil, fmt.Errorf("index the events of height %d: %w", b.height, err)
			}
			visitTransactionIDs(decoded, func(id protocol.Hash) { addKey(computeTransactionKey(id)) })
		}
	}
	return entries, nil
}

func visitTransactionIDs(event protocol.Event, visit func(protocol.Hash)) {
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		for index := range event.Transactions {
			visit(event.Transactions[index].ID)
		}
	case *protocol.SendsExecuted:
		for index := range event.Sends {
			visit(event.Sends[index].ID)
		}
	}
}

func estimateEntryCount(events []eventlog.EventInfo) int {
	const minIncludedTransactionSize = protocol.HashSize + 4
	count := len(events)
	for _, event := range events {
		if event.Kind == protocol.EventTransactionsIncluded {
			count += int(event.BodySize / minIncludedTransactionSize)
		}
	}
	return count
}
