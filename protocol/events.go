package protocol

// EventKind is the type of an event.
type EventKind uint8

// Event kinds.
const (
	EventTransactionsIncluded EventKind = iota + 1
	EventBatchSent
	EventBatchReceived
	EventBatchSettled
	EventReceiptsPruned
	EventSendsExecuted
	EventBlockSummary
	EventChannelsChanged
	EventValidatorFeesPaid
	EventDenomListed
	EventPaymentsRecorded
	EventSettlementsPaid
	EventRootsVerified
)

func (k EventKind) String() string {
	return formatKind(k, "transactions_included", "batch_sent", "batch_received", "batch_settled",
		"receipts_pruned", "sends_executed", "block_summary", "channels_changed", "validator_fees_paid", "denom_listed",
		"payments_recorded", "settlements_paid", "roots_verified")
}

// ListEventKinds returns every event kind.
func ListEventKinds() (kinds []EventKind) {
	for kind := EventTransactionsIncluded; kind <= EventRootsVerified; kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// MaxEventEntries is the most entries in an event that is a list.
const MaxEventEntries = 1024

// Event is one effect of a finalized block: a *TransactionsIncluded, *BatchSent, *BatchReceived,
// *BatchSettled, *ReceiptsPruned, *SendsExecuted, *BlockSummary, *ChannelsChanged, *ValidatorFeesPaid,
// *DenomListed, *PaymentsRecorded, *SettlementsPaid or *RootsVerified.
type Event interface {
	Kind() EventKind
	encodeBody() []byte
	readBody(reader *Reader)
}

// EncodedEvent is an event as it is hashed, stored and served.
type EncodedEvent struct {
	Kind EventKind
	// BodyHash is the SHA-256 digest of the body.
	BodyHash Hash
	// Body is nil where a query omitted it. An event's body is never empty.
	Body []byte
}

// EncodeEvent encodes and hashes event.
func EncodeEvent(event Event) EncodedEvent {
	body := event.encodeBody()
	return EncodedEvent{Kind: event.Kind(), BodyHash: HashBytes(body), Body: body}
}

// DecodeEvent parses the body of an event of the given kind.
func DecodeEvent(kind EventKind, body []byte) (Event, error) {
	var event Event
	switch kind {
	case EventTransactionsIncluded:
		event = new(TransactionsIncluded)
	case EventBatchSent:
		event = new(BatchSent)
	case EventBatchReceived:
		event = new(BatchReceived)
	case EventBatchSettled:
		event = new(BatchSettled)
	case EventReceiptsPruned:
		event = new(ReceiptsPruned)
	case EventSendsExecuted:
		event = new(SendsExecuted)
	case EventBlockSummary:
		event = new(BlockSummary)
	case EventChannelsChanged:
		event = new(ChannelsChanged)
	case EventValidatorFeesPaid:
		event = new(ValidatorFeesPaid)
	case EventDenomListed:
		event = new(DenomListed)
	case EventPaymentsRecorded:
		event = new(PaymentsRecorded)
	case EventSettlementsPaid:
		event = new(SettlementsPaid)
	case EventRootsVerified:
		event = new(RootsVerified)
	default:
		return nil, Rejectf(CodeMalformed, "event_kind", uint8(kind), "unknown event kind")
	}
	reader := NewReader(body)
	event.readBody(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return event, nil
}

// GetBatchID returns the batch that the event is about, without parsing the rest of its body. ok is
// false unless the event is a BatchSent, BatchReceived or BatchSettled with a body.
func (e *EncodedEvent) GetBatchID() (id BatchID, ok bool) {
	if e.Kind != EventBatchSent && e.Kind != EventBatchReceived && e.Kind != EventBatchSettled {
		return BatchID{}, false
	}
	reader := NewReader(e.Body)
	id = reader.ReadBatchID()
	return id, reader.Err() == nil
}

// ComputeEventsRoot returns Trailer.EventsRoot: the RFC 6962 root over the leaves kind || BodyHash.
// Because a leaf binds the kind, a client that has all leaves knows that it has every event of a kind.
func ComputeEventsRoot(events []EncodedEvent) Hash {
	leafHashes := make([]Hash, len(events))
	for index := range events {
		leafHashes[index] = hashEventLeaf(events[index].Kind, events[index].BodyHash)
	}
	return ComputeMerkleRoot(leafHashes)
}

func hashEventLeaf(kind EventKind, digest Hash) Hash {
	leaf := [1 + HashSize]byte{byte(kind)}
	copy(leaf[1:], digest[:])
	return HashLeaf(leaf[:])
}
