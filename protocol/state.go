package protocol

import (
	"encoding/binary"
	"math"
)

// First bytes of the keys in the protocol tree. The integers that follow are 8 bytes, big-endian,
// so no key is a prefix of another and keys sort by channel, then by batch.
const (
	// KeyPrefixCommitment keys hold the result of BatchHeader.ComputeCommitment, on the source.
	KeyPrefixCommitment byte = iota + 1
	// KeyPrefixSendState keys hold a SendState, on the source.
	KeyPrefixSendState
	// KeyPrefixReceipt keys hold the Bitmap of credited packets, on the destination.
	KeyPrefixReceipt
	// KeyPrefixReceiveState keys hold a ReceiveState, on the destination.
	KeyPrefixReceiveState
	// KeyPrefixInternal and higher prefixes cover state that the counterparty never reads.
	KeyPrefixInternal
)

// NeverClosed is SendState.ClosedAt of an open channel.
const NeverClosed uint64 = math.MaxUint64

// BuildStateKey returns prefix followed by each of integers.
func BuildStateKey(prefix byte, integers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(integers)), prefix)
	for _, integer := range integers {
		key = binary.BigEndian.AppendUint64(key, integer)
	}
	return key
}

// BuildCommitmentKey returns the key of a batch's commitment.
func BuildCommitmentKey(id BatchID) []byte {
	return BuildStateKey(KeyPrefixCommitment, id.ChannelID, id.BatchIndex)
}

// BuildReceiptKey returns the key of a batch's receipt.
func BuildReceiptKey(id BatchID) []byte {
	return BuildStateKey(KeyPrefixReceipt, id.ChannelID, id.BatchIndex)
}

// BuildSendStateKey returns the key of a channel's SendState.
func BuildSendStateKey(channelID uint64) []byte { return BuildStateKey(KeyPrefixSendState, channelID) }

// BuildReceiveStateKey returns the key of a channel's ReceiveState.
func BuildReceiveStateKey(channelID uint64) []byte {
	return BuildStateKey(KeyPrefixReceiveState, channelID)
}

// SendState is the source's end of a channel.
type SendState struct {
	NextSequence   uint64
	NextBatchIndex uint64
	// SettledBelow is the lowest batch index that is not yet deleted.
	SettledBelow uint64
	// ClosedAt is the lowest refunded sequence of an ordered channel, or NeverClosed.
	ClosedAt uint64
}

// Encode returns the value stored in the protocol tree.
func (s SendState) Encode() []byte {
	buffer := AppendUvarint(make([]byte, 0, 24), s.NextSequence)
	buffer = AppendUvarint(buffer, s.NextBatchIndex)
	buffer = AppendUvarint(buffer, s.SettledBelow)
	return AppendUvarint(buffer, s.ClosedAt)
}

// ReadSendState reads the encoding of SendState.Encode.
func (r *Reader) ReadSendState() SendState {
	return SendState{
		NextSequence:   r.ReadUvarint("next_sequence"),
		NextBatchIndex: r.ReadUvarint("next_batch_index"),
		SettledBelow:   r.ReadUvarint("settled_below"),
		ClosedAt:       r.ReadUvarint("closed_at"),
	}
}

// DecodeSendState parses the encoding of SendState.Encode.
func DecodeSendState(encoded []byte) (SendState, error) {
	reader := NewReader(encoded)
	state := reader.ReadSendState()
	return state, reader.Finish()
}

// ReceiveState is the destination's end of a channel.
type ReceiveState struct {
	// PrunedBelow is the lowest batch index that can still be received or have a receipt.
	PrunedBelow uint64
	// NextSequence is the next sequence to credit on an ordered channel, and otherwise 0.
	NextSequence uint64
}

// Encode returns the value stored in the protocol tree.
func (s ReceiveState) Encode() []byte {
	return AppendUvarint(AppendUvarint(nil, s.PrunedBelow), s.NextSequence)
}

// DecodeReceiveState parses the encoding of ReceiveState.Encode.
func DecodeReceiveState(encoded []byte) (ReceiveState, error) {
	reader := NewReader(encoded)
	state := ReceiveState{PrunedBelow: reader.ReadUvarint("pruned_below"), NextSequence: reader.ReadUvarint("next_sequence")}
	return state, reader.Finish()
}
