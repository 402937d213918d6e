package protocol

import (
	"encoding/binary"
	"math"
)

// First bytes of the keys in the protocol tree. The integers that follow are 8 bytes, big-endian,
// so no key is a prefix of another and keys sort by stream, then by batch.
const (
	// KeyPrefixCommitment keys hold the result of BatchHeader.ComputeCommitment, on the source.
	KeyPrefixCommitment byte = iota + 1
	// KeyPrefixSendState keys hold a SendState, on the source.
	KeyPrefixSendState
	// KeyPrefixReceipt keys hold a Receipt, on the destination.
	KeyPrefixReceipt
	// KeyPrefixReceiveState keys hold a ReceiveState, on the destination.
	KeyPrefixReceiveState
	// KeyPrefixInternal and higher prefixes cover state that the counterparty never reads.
	KeyPrefixInternal
	// KeyPrefixParameters alone is the key of the LedgerParameters. It and the later ones need version 2.
	KeyPrefixParameters
	// KeyPrefixChannel keys hold a ChannelState, on the source.
	KeyPrefixChannel
	// KeyPrefixChannelEnd keys hold the ChannelEnd of an ordered channel, on the destination.
	KeyPrefixChannelEnd
	// KeyPrefixAccountSequence and an address hold the account's next AccountSequence.Number, as a uvarint.
	// The key is absent while that number is 0.
	KeyPrefixAccountSequence
	// KeyPrefixChannelCounters alone holds the next channel ID and the current epoch, as uvarints, on the source.
	KeyPrefixChannelCounters
	// KeyPrefixVersion alone holds the active Upgrade. It and the later ones need version 3.
	KeyPrefixVersion
	// KeyPrefixFlowUsage keys hold the pages of the FlowUsage.
	KeyPrefixFlowUsage
	// KeyPrefixInboundHistory alone holds the InboundHistory.
	KeyPrefixInboundHistory
	// KeyPrefixRetainedReceipt keys mark, on the destination, the receipts that may have a declined packet.
	KeyPrefixRetainedReceipt
	// KeyPrefixPaymentLog alone holds the record count and the running hash of the payment log, unless that is empty.
	// It and the later ones need version 4.
	KeyPrefixPaymentLog
	// KeyPrefixLightClient alone holds the LightClientState.
	KeyPrefixLightClient
	// KeyPrefixBlockAccumulator alone holds the BlockAccumulator, unless that is empty.
	KeyPrefixBlockAccumulator
	// KeyPrefixHistorySeal alone holds the latest HistorySeal, if there is one.
	KeyPrefixHistorySeal
)

// Size limits of an entry of the protocol tree. The largest values describe all denoms, and an ICS-23 proof embeds its
// value. A relay message proves no key next to those, so it has the lower MaxProofSize.
const (
	MaxStateValueSize = 64 << 10
	MaxStateProofSize = MaxStateValueSize + MaxProofSize
)

// NeverClosed is the ClosedAt of an open channel.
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
	return BuildStateKey(KeyPrefixCommitment, id.StreamID, id.BatchIndex)
}

// BuildReceiptKey returns the key of a batch's receipt.
func BuildReceiptKey(id BatchID) []byte {
	return BuildStateKey(KeyPrefixReceipt, id.StreamID, id.BatchIndex)
}

// BuildSendStateKey returns the key of a stream's SendState.
func BuildSendStateKey(streamID uint64) []byte { return BuildStateKey(KeyPrefixSendState, streamID) }

// BuildReceiveStateKey returns the key of a stream's ReceiveState.
func BuildReceiveStateKey(streamID uint64) []byte {
	return BuildStateKey(KeyPrefixReceiveState, streamID)
}

// BuildParametersKey returns the key of the LedgerParameters.
func BuildParametersKey() []byte { return BuildStateKey(KeyPrefixParameters) }

// BuildVersionKey returns the key of the active Upgrade.
func BuildVersionKey() []byte { return BuildStateKey(KeyPrefixVersion) }

// BuildFlowUsageKey returns the key of the page of the FlowUsage that has the denom at denomIndex.
func BuildFlowUsageKey(denomIndex int) []byte {
	return BuildStateKey(KeyPrefixFlowUsage, uint64(denomIndex/FlowUsagePageLength))
}

// BuildInboundHistoryKey returns the key of the InboundHistory.
func BuildInboundHistoryKey() []byte { return BuildStateKey(KeyPrefixInboundHistory) }

// BuildPaymentLogKey returns the key of the head of the payment log.
func BuildPaymentLogKey() []byte { return BuildStateKey(KeyPrefixPaymentLog) }

// BuildLightClientKey returns the key of the LightClientState.
func BuildLightClientKey() []byte { return BuildStateKey(KeyPrefixLightClient) }

// BuildBlockAccumulatorKey returns the key of the BlockAccumulator.
func BuildBlockAccumulatorKey() []byte { return BuildStateKey(KeyPrefixBlockAccumulator) }

// BuildHistorySealKey returns the key of the HistorySeal.
func BuildHistorySealKey() []byte { return BuildStateKey(KeyPrefixHistorySeal) }

// BuildChannelKey returns the key of an outgoing channel's ChannelState.
func BuildChannelKey(channelID uint64) []byte { return BuildStateKey(KeyPrefixChannel, channelID) }

// BuildChannelEndKey returns the key of the destination's end of an ordered channel.
func BuildChannelEndKey(channelID uint64) []byte {
	return BuildStateKey(KeyPrefixChannelEnd, channelID)
}

// BuildAccountSequenceKey returns the key of an account's next sequence number.
func BuildAccountSequenceKey(address Address) []byte {
	return append([]byte{KeyPrefixAccountSequence}, address[:]...)
}

// Receipt is the destination's record of a delivered batch.
type Receipt struct {
	// Commitment is that of the delivered batch. After a fork it can differ from the commitment that the
	// source holds for the same BatchID. A version 1 receipt has none.
	Commitment Hash
	Credited   Bitmap
}

// Encode returns the value stored in the protocol tree for a batch of streamID. It is never nil, so an
// empty receipt cannot turn into a claim of absence.
func (r Receipt) Encode(streamID uint64) []byte {
	encoded := make([]byte, 0, HashSize+len(r.Credited))
	if IsSharedStream(streamID) {
		encoded = append(encoded, r.Commitment[:]...)
	}
	return append(encoded, r.Credited...)
}

// DecodeReceipt parses the encoding of Receipt.Encode.
func DecodeReceipt(streamID uint64, encoded []byte) (receipt Receipt, err error) {
	reader := NewReader(encoded)
	if IsSharedStream(streamID) {
		receipt.Commitment = reader.ReadHash("receipt_commitment")
	}
	receipt.Credited = reader.ReadFixed("receipt", min(reader.Len(), MaxBitmapSize))
	return receipt, reader.Finish()
}

// ChannelState is the source's end of a channel in version 2.
type ChannelState struct {
	NextSequence uint64
	// ClosedAt is the lowest sequence that can no longer be credited, or NeverClosed.
	ClosedAt uint64
}

// Encode returns the value stored in the protocol tree.
func (s ChannelState) Encode() []byte {
	return AppendUvarint(AppendUvarint(make([]byte, 0, 16), s.NextSequence), s.ClosedAt)
}

// DecodeChannelState parses the encoding of ChannelState.Encode.
func DecodeChannelState(encoded []byte) (ChannelState, error) {
	reader := NewReader(encoded)
	state := ChannelState{NextSequence: reader.ReadUvarint("next_sequence"), ClosedAt: reader.ReadUvarint("closed_at")}
	return state, reader.Finish()
}

// ChannelEnd is the destination's end of an ordered channel in version 2.
type ChannelEnd struct {
	// StreamID is the stream that wrote the end. It does not apply to another stream, where after a fork
	// another channel can have the same ID.
	StreamID uint64
	// NextSequence is the next sequence to credit.
	NextSequence uint64
}

// Encode returns the value stored in the protocol tree.
func (e ChannelEnd) Encode() []byte {
	return AppendUvarint(AppendUvarint(make([]byte, 0, 16), e.StreamID), e.NextSequence)
}

// DecodeChannelEnd parses the encoding of ChannelEnd.Encode.
func DecodeChannelEnd(encoded []byte) (ChannelEnd, error) {
	reader := NewReader(encoded)
	end := ChannelEnd{StreamID: reader.ReadUvarint("stream_id"), NextSequence: reader.ReadUvarint("next_sequence")}
	return end, reader.Finish()
}

// SendState is the source's end of a stream. NextSequence and ClosedAt belong to a version 1 channel; in
// a shared stream they are 0 and NeverClosed.
type SendState struct {
	// NextSequence is that of a version 1 channel. For a shared stream, see GetReceivedBelow.
	NextSequence   uint64
	NextBatchIndex uint64
	// SettledBelow is the lowest batch index that is not yet deleted.
	SettledBelow uint64
	// ClosedAt is the lowest refunded sequence of an ordered channel, or NeverClosed.
	ClosedAt uint64
}

// GetReceivedBelow returns the lowest batch index of streamID that may still need a delivery: every earlier batch is
// deleted, or has a proven receipt and waits for a timeout. From version 3, a shared stream has it in NextSequence,
// which is 0 while it equals SettledBelow.
func (s SendState) GetReceivedBelow(streamID uint64) uint64 {
	if !IsSharedStream(streamID) {
		return s.SettledBelow
	}
	return max(s.SettledBelow, s.NextSequence)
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

// ReceiveState is the destination's end of a stream.
type ReceiveState struct {
	// PrunedBelow is the lowest batch index that can still be received. Only retained receipts are below it.
	PrunedBelow uint64
	// NextSequence is the next sequence to credit on a version 1 ordered channel, the next batch
	// index to take on an ordered shared stream, and otherwise 0.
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
