package ledger

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// eventLog collects the events of a block, and hashes each one once.
type eventLog struct {
	version protocol.Version

	relays         []protocol.Event
	inclusions     []*protocol.TransactionsIncluded
	sends          []*protocol.SendsExecuted
	channelChanges []protocol.ChannelChange
	feePayments    []protocol.FeePayment
	listings       []protocol.Event
	payments       []*protocol.PaymentsRecorded
	settlements    settlementLog
	verifiedRoots  []protocol.VerifiedRoot

	batchEvents map[*channel.Batch]protocol.Event
	hashed      map[protocol.Event]hashedEvent
}

type hashedEvent struct {
	protocol.EncodedEvent
	// entriesHash is the event's leaf under protocol.Trailer.EntriesRoot.
	entriesHash protocol.Hash
}

func newEventLog(version protocol.Version) eventLog {
	return eventLog{version: version, batchEvents: map[*channel.Batch]protocol.Event{}, hashed: map[protocol.Event]hashedEvent{}}
}

func (l *eventLog) hasEntries() bool { return l.version >= protocol.Version2 }

// addInclusion returns the new entry, which is valid until the next call.
func (l *eventLog) addInclusion(transaction *Transaction) *protocol.IncludedTransaction {
	if len(l.inclusions) == 0 || len(l.inclusions[len(l.inclusions)-1].Transactions) == protocol.MaxEventEntries {
		// A block that has filled one event is likely to fill the next.
		entries := make([]protocol.IncludedTransaction, 0, min(len(l.inclusions), 1)*protocol.MaxEventEntries)
		l.inclusions = append(l.inclusions, &protocol.TransactionsIncluded{Detailed: l.hasEntries(), Transactions: entries})
	}
	last := l.inclusions[len(l.inclusions)-1]
	last.Transactions = append(last.Transactions, protocol.IncludedTransaction{ID: transaction.ID, Kind: transaction.Kind})
	return &last.Transactions[len(last.Transactions)-1]
}

func (l *eventLog) addSend(transaction *Transaction) {
	if len(l.sends) == 0 || len(l.sends[len(l.sends)-1].Sends) == protocol.MaxEventEntries {
		l.sends = append(l.sends, &protocol.SendsExecuted{
			Sends: make([]protocol.ExecutedSend, 0, min(len(l.sends), 1)*protocol.MaxEventEntries),
		})
	}
	last := l.sends[len(l.sends)-1]
	send := protocol.ExecutedSend{ID: transaction.ID, Sender: transaction.Sender, Payment: transaction.getPayment()}
	last.Sends = append(last.Sends, send)
}

func (l *eventLog) addPayment(payment protocol.RecordedPayment) {
	if len(l.payments) == 0 || len(l.payments[len(l.payments)-1].Payments) == protocol.MaxEventEntries {
		l.payments = append(l.payments, &protocol.PaymentsRecorded{
			Payments: make([]protocol.RecordedPayment, 0, min(len(l.payments), 1)*protocol.MaxEventEntries),
		})
	}
	last := l.payments[len(l.payments)-1]
	last.Payments = append(last.Payments, payment)
}

func (l *eventLog) appendBatchEvents(events []protocol.Event, batches []*channel.Batch) []protocol.Event {
	for _, batch := range batches {
		if l.batchEvents[batch] == nil {
			l.batchEvents[batch] = &protocol.BatchSent{Batch: batch.BatchHeader, Packets: batch.Body}
		}
		events = append(events, l.batchEvents[batch])
	}
	return events
}

// hashFullEvents hashes ahead of time the events that cannot change any more.
func (l *eventLog) hashFullEvents(fullBatches []*channel.Batch) {
	events := l.appendBatchEvents(nil, fullBatches)
	events = appendEvents(events, l.inclusions[:max(1, len(l.inclusions))-1])
	events = appendEvents(events, l.sends[:max(1, len(l.sends))-1])
	events = appendEvents(events, l.payments[:max(1, len(l.payments))-1])
	for index, hashed := range l.hashEvents(events) {
		l.hashed[events[index]] = hashed
	}
}

func appendEvents[E protocol.Event](events []protocol.Event, added []E) []protocol.Event {
	for _, event := range added {
		events = append(events, event)
	}
	return events
}

// hashAllEvents returns all events but the summary, in block order.
func (l *eventLog) hashAllEvents(batches []*channel.Batch) []hashedEvent {
	events := l.appendBatchEvents(appendEvents(appendEvents(l.relays, l.inclusions), l.sends), batches)
	for changes := range slices.Chunk(l.channelChanges, protocol.MaxEventEntries) {
		events = append(events, &protocol.ChannelsChanged{Changes: changes})
	}
	for payments := range slices.Chunk(l.feePayments, protocol.MaxEventEntries) {
		events = append(events, &protocol.ValidatorFeesPaid{Payments: payments})
	}
	events = appendEvents(append(events, l.listings...), l.payments)
	hashed := l.hashEvents(events)
	settlements := make([]hashedEvent, l.settlements.countEvents())
	parallel.ForEach(len(settlements), func(index int) {
		event := settlementEventPool.Get().(*protocol.SettlementsPaid)
		defer settlementEventPool.Put(event)
		l.settlements.fillEvent(event, index)
		settlements[index] = l.hashEvent(event)
	})
	hashed = append(hashed, settlements...)
	for roots := range slices.Chunk(l.verifiedRoots, protocol.MaxEventEntries) {
		hashed = append(hashed, l.hashEvent(&protocol.RootsVerified{Roots: roots}))
	}
	return hashed
}

func (l *eventLog) hashEvents(events []protocol.Event) []hashedEvent {
	hashed := make([]hashedEvent, len(events))
	parallel.ForEach(len(events), func(index int) { hashed[index] = l.hashEvent(events[index]) })
	return hashed
}

func (l *eventLog) hashEvent(event protocol.Event) hashedEvent {
	hashed, found := l.hashed[event]
	if found {
		return hashed
	}
	hashed.EncodedEvent = protocol.EncodeEvent(event)
	if l.hasEntries() {
		hashed.entriesHash = protocol.HashEventEntries(event)
	}
	return hashed
}

// commitEvents sets the roots of all the block's events in trailer, and returns the leaves under each.
func (l *eventLog) commitEvents(events []hashedEvent, trailer *protocol.Trailer) (encoded []protocol.EncodedEvent, entriesHashes []protocol.Hash) {
	encoded = make([]protocol.EncodedEvent, len(events))
	entriesHashes = make([]protocol.Hash, len(events))
	for index := range events {
		encoded[index] = events[index].EncodedEvent
		entriesHashes[index] = events[index].entriesHash
	}
	trailer.EventsRoot = protocol.ComputeEventsRoot(encoded)
	if !l.hasEntries() {
		return encoded, nil
	}
	trailer.EntriesRoot = protocol.ComputeMerkleRoot(entriesHashes)
	return encoded, entriesHashes
}
