package wire

import "fmt"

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
		r.readConstant("\x00")
		for range r.readLength() {
			b.Inclusions = append(b.Inclusions, r.readInclusion())
		}
	case EventBatchSent:
		header := r.readBatchHeader()
		b.Batches = append(b.Batches, Batch{BatchHeader: header, Packets: r.readPackets(header)})
	case EventBatchReceived:
		relay := r.readRelay()
		b.Deliveries = append(b.Deliveries, Delivery{Relay: relay, Credited: Bitmap(r.readString()), Packets: r.readPackets(relay.BatchHeader)})
	case EventBatchSettled:
		b.Settlements = append(b.Settlements, r.readSettlement())
	case EventChannelsChanged:
		for range r.readLength() {
			b.ChannelChanges = append(b.ChannelChanges, r.readChannelChange())
		}
	case EventValidatorFees:
		for range r.readLength() {
			fee := ValidatorFee{Receiver: r.readAddress(), Denom: r.readString(), Amount: r.readAmount()}
			b.ValidatorFees = append(b.ValidatorFees, fee)
		}
	case EventPaymentsRecorded:
		for range r.readLength() {
			b.Payments = append(b.Payments, r.readRecordedPayment())
		}
	case EventSettlementsPaid:
		for range r.readLength() {
			b.SettlementPayments = append(b.SettlementPayments, r.readSettlementPayment())
		}
	case EventRootsVerified:
		for range r.readLength() {
			b.VerifiedRoots = append(b.VerifiedRoots, VerifiedRoot{Height: r.readUint(), ProtocolRoot: r.readHash()})
		}
	case EventSummary:
		b.readSummary(r)
	default: // Sends are checked against the signed transactions, and pruning by its final effect.
		return nil
	}
	return r.checkEnd()
}

func (b *Block) readSummary(r *reader) {
	r.readAddress() // proposer
	b.ClientHeight = r.readUint()
	b.ClientFrozen = r.readBool()
	r.readHash() // client_validators_hash
	b.GovernanceSequence = r.readUint()
	for range r.readLength() {
		denom := r.readString()
		b.Supplies[denom] = Supply{Total: r.readAmount(), Escrowed: r.readAmount(), HeldFees: r.readAmount()}
	}
}

func (r *reader) readBatchID() BatchID { return BatchID{StreamID: r.readUint(), Index: r.readUint()} }

func (r *reader) readBatchHeader() BatchHeader {
	return BatchHeader{
		BatchID: r.readBatchID(), Ordered: r.readBool(), SourceHeight: r.readUint(),
		FirstSequence: r.readUint(), PacketCount: r.readUint(), PacketsRoot: r.readHash(),
	}
}

func (r *reader) readRelay() Relay {
	return Relay{BatchHeader: r.readBatchHeader(), ProofHeight: r.readUint(), FeeReceiver: r.readAddress()}
}

func (r *reader) readSettlement() Settlement {
	return Settlement{Relay: r.readRelay(), Acknowledged: r.readBytes(), Refunded: r.readBytes()}
}

func (r *reader) readSettlementPayment() SettlementPayment {
	payment := SettlementPayment{Batch: r.readBatchID(), IsRefund: r.readBool()}
	if payment.IsRefund {
		payment.PacketIndex = r.readUint()
	}
	payment.Account = r.readAddress()
	payment.Denom = r.readString()
	payment.Amount = r.readAmount()
	payment.Fee = r.readAmount()
	return payment
}

func (r *reader) readInclusion() Inclusion {
	inclusion := Inclusion{ID: r.readHash(), Kind: r.readUint8()}
	switch inclusion.Kind {
	case KindTransfer:
		inclusion.Batch = r.readBatchID()
		inclusion.PacketIndex = r.readUint()
		inclusion.Fee = r.readAmount()
	case KindOpenChannel, KindCloseChannel:
		inclusion.ChannelID = r.readUint()
	}
	return inclusion
}

func (r *reader) readChannelChange() ChannelChange {
	change := ChannelChange{Kind: r.readUint8(), ChannelID: r.readUint()}
	r.readHash() // transaction_id
	r.readBool() // ordered
	r.readBool() // shared
	change.Opener = r.readAddress()
	r.readUint() // closed_at
	change.Denom = r.readString()
	r.readAmount() // fee
	change.Deposit = r.readAmount()
	return change
}

func (r *reader) readPacket() Packet {
	packet := Packet{Sender: r.readAddress(), Payment: r.readPayment()}
	r.readConstant("\x00")
	packet.TimeoutHeight = r.readUint()
	packet.ChannelID = r.readUint()
	packet.Sequence = r.readUint()
	return packet
}

func (r *reader) readPackets(header BatchHeader) []Packet {
	var packets []Packet
	var leaves [][]byte
	body := &reader{rest: r.readBytes()}
	for len(body.rest) > 0 {
		start := body.rest
		packets = append(packets, body.readPacket())
		leaves = append(leaves, start[:len(start)-len(body.rest)])
	}
	if body.err != nil || uint64(len(packets)) != header.PacketCount || computeMerkleRoot(leaves) != header.PacketsRoot {
		r.setError("the body of batch %v does not match its packet_count and packets_root", header.BatchID)
	}
	return packets
}
