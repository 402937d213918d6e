// Package peersync is the protocol with which validators learn each other's tips and download what they lack: committed
// blocks, validator set changes, snapshots, events and the payment log. Package catchup decides what to download.
//
// A [Server] answers from what is on disk. It needs no ledger state, so a validator serves its peers while it is still
// replaying its log. A [Monitor] queries every connected peer for its [Status], and keeps the answers while they are
// fresh. A [Source] downloads from one peer, in chunks of bounded size. Snapshots and the payment log have the same
// bytes on every validator, so their downloads can continue at another peer.
//
// Invariants:
//   - The protocol runs over the authenticated peer mesh, so an answer is attributable to a key and is newer than its
//     request.
//   - The contents of an answer are untrusted. The caller verifies everything that it downloads.
//   - A validator that has no block and may have lost its data fails tip queries, so that nobody takes its height of 0
//     for that of the ledger.
//   - The timeout of a peer doubles with each recent failure, up to a bound, so a slow link works after some attempts.
package peersync
