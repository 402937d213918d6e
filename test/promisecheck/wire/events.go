package wire

import "fmt"

// The kinds of events.
const (
	EventIncluded = 1 + iota
	EventBatchSent
	EventBatchReceived
	EventBatchSettled
	EventReceiptsPruned
	EventSends
	EventSummary
)

// BatchID identifies a batch among those that one ledger sent.
type BatchID struct{ ChannelID, Index uint64 }

// BatchHeader is what a commitment binds.
type BatchHeader struct {
	BatchID
	Ordered                                  bool
	SourceHeight, FirstSequence, PacketCount uint64
	PacketsRoot                              Hash
}

// Packet is a transfer in flight. Its Fee is the delivery share.
type Packet struct {
	Sender Address
	Payment
	TimeoutHeight uint64
}

// Bitmap has one bit per packet of a batch.
type Bitmap []byte

// HasBit reports whether the bit of a packet is set.
func (b Bitmap) HasBit(index int) bool { return index/8 < len(b) && b[index/8]>>(index%8)&1 == 1 }

// Inclusion is one executed transaction.
type Inclusion struct {
	ID          Hash
	Kind        uint8
	Batch       BatchID
	PacketIndex uint64
}

// Batch is a batch_sent event.
type Batch struct {
	BatchHeader
	Packets []Packet
}

// Relay is the common part of a delivery and a settlement.
type Relay struct {
	BatchHeader
	ProofHeight uint64
	FeeReceiver Address
}

// Delivery is a batch_received event.
type Delivery struct {
	Relay
	Credited Bitmap
	Packets  []Packet
}

// Settlement is a batch_settled event.
type Settlement struct {
	Relay
	Acknowledged, Refunded Bitmap
}

// Supply is a ledger's own account of one denom.
type Supply struct{ Total, Escrowed, HeldFees Amount }

// Block is a header with its decoded events.
type Block struct {
	Header
	Inclusions   []Inclusion
	Batches      []Batch
	Deliveries   []Delivery
	Settlements  []Settlement
	ClientHeight uint64
	ClientFrozen bool
	Supplies     map[string]Supply
}

// Event is the JSON form of one leaf under events_root.
type Event struct {
	Kind           uint8
	Body, BodyHash []byte
}

// ComputeEventsRoot returns the root that a header must have for events to be genuine and complete.
func ComputeEventsRoot(events []Event) Hash {
	leaves := make([][]byte, len(events))
	for index, event := range events {
		if len(event.Body) > 0 {
			hash := ComputeHash(event.Body)
			event.BodyHash = hash[:]
		}
		leaves[index] = append([]byte{event.Kind}, event.BodyHash...)
	}
	return computeMerkleRoot(leaves)
}

// DecodeBlock decodes events, all of which must have their bodies.
func DecodeBlock(header Header, events []Event) (*Block, error) {
	block := &Block{Header: header, Supplies: map[string]Supply{}}
	for index, event := range events {
		if err := block.addEvent(event); err != nil {
			return nil, fmt.Errorf("height %d, event %d of kind %d: %w", header.Height, index, event.Kind, err)
		}
	}
	return block, nil
}

func (b *Block) addEvent(event Event) error {
	r := &reader{rest: event.Body}
	switch event.Kind {
	case EventIncluded:
		for range r.readLength() {
			b.Inclusions = append(b.Inclusions, Inclusion{ID: r.readHash(), Kind: r.readUint8(), Batch: r.readBatchID(), PacketIndex: r.readUint()})
		}
	case EventBatchSent:
		header := r.readBatchHeader()
		b.Batches = append(b.Batches, Batch{BatchHeader: header, Packets: r.readPackets(header)})
	case EventBatchReceived:
		relay := r.readRelay()
		b.Deliveries = append(b.Deliveries, Delivery{Relay: relay, Credited: Bitmap(r.readString()), Packets: r.readPackets(relay.BatchHeader)})
	case EventBatchSettled:
		b.Settlements = append(b.Settlements, Settlement{Relay: r.readRelay(), Acknowledged: r.readBytes(), Refunded: r.readBytes()})
	case EventSummary:
		b.readSummary(r)
	default: // Sends are checked against the signed transactions, and pruning by its final effect.
		return nil
	}
	return r.checkEnd()
}

func (b *Block) readSummary(r *reader) {
	r.readAddress() // The proposer is taken from the signed header instead.
	b.ClientHeight, b.ClientFrozen = r.readUint(), r.readBool()
	r.readHash() // client_validators_hash
	r.readUint() // governance_sequence
	for range r.readLength() {
		denom := r.readString()
		b.Supplies[denom] = Supply{Total: r.readAmount(), Escrowed: r.readAmount(), HeldFees: r.readAmount()}
	}
}

func (r *reader) readBatchID() BatchID { return BatchID{ChannelID: r.readUint(), Index: r.readUint()} }

func (r *reader) readBatchHeader() BatchHeader {
	return BatchHeader{
		BatchID: r.readBatchID(), Ordered: r.readBool(), SourceHeight: r.readUint(),
		FirstSequence: r.readUint(), PacketCount: r.readUint(), PacketsRoot: r.readHash(),
	}
}

func (r *reader) readRelay() Relay {
	return Relay{BatchHeader: r.readBatchHeader(), ProofHeight: r.readUint(), FeeReceiver: r.readAddress()}
}

func (r *reader) readPackets(header BatchHeader) []Packet {
	var packets []Packet
	var leaves [][]byte
	body := &reader{rest: r.readBytes()}
	for len(body.rest) > 0 {
		start := body.rest
		packets = append(packets, Packet{Sender: body.readAddress(), Payment: body.readPayment(), TimeoutHeight: body.readUint()})
		leaves = append(leaves, start[:len(start)-len(body.rest)])
	}
	if body.err != nil || uint64(len(packets)) != header.PacketCount || computeMerkleRoot(leaves) != header.PacketsRoot {
		r.setError("the body of batch %v does not match its packet_count and packets_root", header.BatchID)
	}
	return packets
}
