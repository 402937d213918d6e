// Package eventlog has the types in which stores of finalized events, a validator's or a gateway's,
// answer queries.
package eventlog

import (
	"errors"

	"github.com/proofrelay/proofrelay/protocol"
)

// ErrPruned reports a finalized height that is not retained.
var ErrPruned = errors.New("pruned")

// EventInfo describes an event without its body.
type EventInfo struct {
	Kind     protocol.EventKind
	BodyHash protocol.Hash
	BodySize uint64
	// BatchID is set for BatchSent, BatchReceived and BatchSettled events.
	BatchID protocol.BatchID
}

// DescribeEvents returns the EventInfo of each event, which must have its body.
func DescribeEvents(events []protocol.EncodedEvent) []EventInfo {
	infos := make([]EventInfo, len(events))
	for index, event := range events {
		id, _ := event.GetBatchID()
		infos[index] = EventInfo{Kind: event.Kind, BodyHash: event.BodyHash, BodySize: uint64(len(event.Body)), BatchID: id}
	}
	return infos
}

// EventOutline is an endpoint's unverified claim about an event whose body it has omitted.
type EventOutline struct {
	// EntriesHash is the event's leaf under protocol.Trailer.EntriesRoot.
	EntriesHash protocol.Hash
	// Entry is the only entry of a BatchReceived.
	Entry []byte
}

// EventPosition identifies an event.
type EventPosition struct {
	Height     uint64
	EventIndex int
}

// Execution locates the events of an executed transaction.
type Execution struct {
	Height uint64
	// EventIndexes holds its TransactionsIncluded event and its BatchSent or SendsExecuted event.
	EventIndexes []int
}
