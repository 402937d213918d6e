package protocol

import "encoding/binary"

// A stream is a sequence of batches with its own commitments, receipts and watermarks. In version 1
// each channel is a stream, whose ID is the channel ID. In version 2 each epoch of a direction has two
// shared streams: one for all unordered channels and one for all ordered channels. Both kinds use the
// same state keys, so the upgrade moves no key of a batch in flight.
const (
	// FirstSharedStreamID exceeds every version 1 channel ID, since a validator holds each of those
	// channels in memory.
	FirstSharedStreamID uint64 = 1 << 34
	// epochBitCount keeps every stream ID below 2^53, where a JSON number is exact.
	epochBitCount = 51
)

// BuildStreamID returns the ID of one of the two shared streams of epoch.
func BuildStreamID(epoch uint64, ordered bool) uint64 {
	streamID := FirstSharedStreamID + 2*epoch
	if ordered {
		streamID++
	}
	return streamID
}

// IsSharedStream reports whether streamID is a version 2 stream rather than a version 1 channel.
func IsSharedStream(streamID uint64) bool { return streamID >= FirstSharedStreamID }

// IsOrderedSharedStream reports whether streamID is the stream of an epoch's ordered channels.
func IsOrderedSharedStream(streamID uint64) bool { return IsSharedStream(streamID) && streamID%2 == 1 }

// ComputeEpoch returns the epoch in which a source sends, from the Trailer.RecoveryID of both ledgers.
// It is 0 until either ledger recovers its light client. Later epochs are hashes and not a counter,
// because a Byzantine quorum could otherwise write receipts and watermarks for the next epoch in advance.
func ComputeEpoch(sourceRecoveryID, destinationRecoveryID Hash) uint64 {
	if sourceRecoveryID.IsZero() && destinationRecoveryID.IsZero() {
		return 0
	}
	digest := HashBytes(append(append([]byte("PRE2"), sourceRecoveryID[:]...), destinationRecoveryID[:]...))
	return binary.BigEndian.Uint64(digest[:]) >> (64 - epochBitCount)
}
