// Package protocol defines every value that proofrelay hashes, signs or proves: transactions,
// packets, batches, provable state, relay messages, block items and events.
//
// Each value has exactly one encoding. A Decode function accepts only the bytes that the matching
// Encode method produces, so equal values always have equal hashes. Decoded byte slices alias the
// input, which the caller must not modify afterwards. docs/encoding.md specifies the formats.
//
// The package is deterministic: it uses no clock, network or disk.
package protocol
