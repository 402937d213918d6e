// Package protocol defines every value that proofrelay hashes, signs or proves: transactions, packets, batches,
// provable state, relay messages, block items and events. docs/encoding.md specifies the formats.
//
// The values follow the path of a transfer:
//
//  1. A sender signs a [Transaction]. Validators group signed transactions into bundles, and a [BlockItem] names a
//     bundle by its digest.
//  2. Executing a transfer creates a [Packet]. The source groups packets into batches, and commits to each
//     [BatchHeader] in its protocol tree.
//  3. A [RelayMessage] proves that commitment to the destination, which credits the packets and stores a [Receipt].
//     Another one proves the receipt, or its absence after the timeout, to the source.
//  4. Each block reports its effects as events, and ends with a [Trailer] that holds the roots of the protocol tree,
//     the balances and the events. Package lightclient verifies proofs against those roots.
//
// Invariants:
//   - Each value has exactly one encoding. A Decode function accepts only the bytes that the matching Encode method
//     produces, so equal values always have equal hashes.
//   - Decoded byte slices alias the input, which the caller must not modify afterwards.
//   - The encodings of an earlier [Version] never change, because stored blocks must keep their hashes.
//   - The package is deterministic: it uses no clock, network or disk.
package protocol
