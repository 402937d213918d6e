package wire

import (
	"errors"
	"fmt"
)

// The states that a transfer proof can show.
const (
	StateExecuted     = "executed"
	StateSaved        = "saved"
	StateCredited     = "credited"
	StateAcknowledged = "acknowledged"
	StateRefunded     = "refunded"
)

// TransferProof is what a verified proof shows.
type TransferProof struct {
	Inclusion
	State string
	// OutcomeHeight is a height of the destination for StateCredited, and otherwise one of the source, or 0.
	Height, OutcomeHeight uint64
	// Packet has only Sender and Payment for a send.
	Packet Packet
}

// HeaderVerifier verifies a header of one ledger.
type HeaderVerifier func(encoded []byte) (Header, error)

// VerifyTransferProof verifies a proof about a transaction of the source ledger.
func VerifyTransferProof(encoded []byte, verifySource, verifyDestination HeaderVerifier) (TransferProof, error) {
	r := &reader{rest: encoded}
	r.readConstant("PRP1")
	header, err := verifySource(r.readBytes())
	if err != nil {
		return TransferProof{}, err
	}
	inclusion := r.readEntryOfKind(EventIncluded, header)
	proof := TransferProof{Inclusion: inclusion.readInclusion(), State: StateExecuted, Height: header.Height}
	switch proof.Kind {
	case KindTransfer:
		r.readConstant("\x01")
		payment := r.readEntryOfKind(EventBatchSent, header)
		batch := payment.readBatchHeader()
		err = errors.Join(payment.checkEnd(), proof.readPacket(r, batch))
		if r.readBool() {
			err = errors.Join(err, proof.readOutcome(r, batch, verifySource, verifyDestination))
		}
	case KindSend:
		r.readConstant("\x01")
		payment := r.readEntryOfKind(EventSends, header)
		payment.readConstant(string(proof.ID[:]))
		proof.Packet = Packet{Sender: payment.readAddress(), Payment: payment.readPayment()}
		err = payment.checkEnd()
		r.readConstant("\x00")
	default:
		r.readConstant("\x00\x00")
	}
	return proof, errors.Join(r.checkEnd(), inclusion.checkEnd(), err)
}

func (p *TransferProof) readPacket(r *reader, batch BatchHeader) error {
	leaf := r.readLeafProof()
	if batch.BatchID != p.Batch || leaf.root != batch.PacketsRoot || leaf.index != p.PacketIndex || leaf.count != batch.PacketCount {
		return fmt.Errorf("the proven packet is not packet %d of batch %v", p.PacketIndex, p.Batch)
	}
	p.State = StateSaved
	p.Packet = leaf.readPacket()
	return leaf.checkEnd()
}

func (p *TransferProof) readOutcome(r *reader, batch BatchHeader, verifySource, verifyDestination HeaderVerifier) error {
	encodedHeader := r.readBytes()
	kind, entry, root := r.readEntryProof()
	relay := entry.readRelay()
	verifyHeader := verifySource
	bitmapStates := []string{StateAcknowledged, StateRefunded}
	if kind == EventBatchReceived {
		verifyHeader = verifyDestination
		bitmapStates = []string{StateCredited}
	}
	for _, state := range bitmapStates {
		if Bitmap(entry.readBytes()).HasBit(int(p.PacketIndex % MaxBatchPackets)) {
			p.State = state
		}
	}
	header, err := verifyHeader(encodedHeader)
	p.OutcomeHeight = header.Height
	isOutcome := kind == EventBatchReceived || kind == EventBatchSettled
	if !isOutcome || root != header.EntriesRoot || relay.BatchHeader != batch || p.State == StateSaved {
		entry.setError("the entry of kind %d shows no outcome of packet %d of batch %v", kind, p.PacketIndex, p.Batch)
	}
	return errors.Join(err, entry.checkEnd())
}

func (r *reader) readEntryOfKind(expectedKind uint8, header Header) *reader {
	kind, entry, root := r.readEntryProof()
	if kind != expectedKind || root != header.EntriesRoot {
		r.setError("an entry of kind %d leads to %v, expected kind %d under %v", kind, root, expectedKind, header.EntriesRoot)
	}
	return entry
}

func (r *reader) readEntryProof() (kind uint8, entry *reader, entriesRoot Hash) {
	kind = r.readUint8()
	leaf := r.readLeafProof()
	return kind, leaf.reader, r.readPath(append([]byte{kind}, leaf.root[:]...)).root
}

// provenLeaf is a leaf with the position that its path claims, and the root to which that path leads.
type provenLeaf struct {
	*reader
	index, count uint64
	root         Hash
}

func (r *reader) readLeafProof() provenLeaf { return r.readPath(r.readBytes()) }

// readPath implements RFC 9162, 2.1.3.2.
func (r *reader) readPath(contents []byte) provenLeaf {
	leaf := provenLeaf{reader: &reader{rest: contents}, index: r.readUint(), count: r.readUint()}
	leaf.root = ComputeHash([]byte{0}, contents)
	index := leaf.index
	lastIndex := leaf.count - 1
	for range r.readLength() {
		sibling := r.readHash()
		switch {
		case lastIndex == 0:
			r.setError("the path of leaf %d of %d is too long", leaf.index, leaf.count)
		case index%2 == 1 || index == lastIndex:
			leaf.root = ComputeHash([]byte{1}, sibling[:], leaf.root[:])
			for index%2 == 0 {
				index /= 2
				lastIndex /= 2
			}
		default:
			leaf.root = ComputeHash([]byte{1}, leaf.root[:], sibling[:])
		}
		index /= 2
		lastIndex /= 2
	}
	if leaf.index >= leaf.count || lastIndex != 0 {
		r.setError("the path of leaf %d of %d does not reach a root", leaf.index, leaf.count)
	}
	return leaf
}
