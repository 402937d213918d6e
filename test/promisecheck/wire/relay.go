package wire

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

const (
	relayReceiveBatch     = 3
	relayAcknowledgeBatch = 4
	// forgedIndexOffset moves a batch to an index that no run reaches, so that it is not answered as a duplicate.
	forgedIndexOffset = 1 << 30
)

// RelayMessage is a ReceiveBatch, AcknowledgeBatch or TimeoutBatch, split around the fields that the checker edits.
type RelayMessage struct {
	kind   uint8
	height uint64
	batch  BatchID
	claim  []byte // between batch_id and fee_receiver
	proof  []byte // after fee_receiver, with the attachment
}

// DecodeRelayMessage decodes a message from GetRelayMessages.
func DecodeRelayMessage(encoded []byte) (RelayMessage, error) {
	r := &reader{rest: encoded}
	message := RelayMessage{kind: r.readUint8(), height: r.readUint()}
	fromBatchID := *r
	message.batch = r.readBatchID()
	claim := r.rest
	switch message.kind {
	case relayReceiveBatch:
		r = &fromBatchID
		r.readBatchHeader()
	case relayAcknowledgeBatch:
		r.readHash()
		r.readBytes()
	}
	message.claim = claim[:len(claim)-len(r.rest)]
	r.readAddress()
	message.proof = r.rest
	return message, r.err
}

// Encode returns the message with feeReceiver in it.
func (m RelayMessage) Encode(feeReceiver Address) []byte {
	prefix := []byte{m.kind}
	for _, value := range []uint64{m.height, m.batch.StreamID, m.batch.Index} {
		prefix = binary.AppendUvarint(prefix, value)
	}
	return slices.Concat(prefix, m.claim, feeReceiver[:], m.proof)
}

// ForgeClaim returns a well-formed copy that its proof does not prove: a batch that was never sent, or a receipt
// with one bit inverted. It returns false for a TimeoutBatch, whose proof may hold for other batches too.
func (m RelayMessage) ForgeClaim() (RelayMessage, bool) {
	switch m.kind {
	case relayReceiveBatch:
		m.batch.Index += forgedIndexOffset
	case relayAcknowledgeBatch:
		m.claim = slices.Clone(m.claim)
		m.claim[rand.IntN(2)*(len(m.claim)-1)] ^= 1 // The first byte is in the commitment, and the last in the bitmap.
	default:
		return m, false
	}
	return m, true
}
