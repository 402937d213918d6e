// Package historyapi implements the methods of LedgerService that read finalized history: headers, validator set
// changes, the events of a block, and the lookups of a transaction, a batch or a payment. Validators and gateways share
// it, and each supplies its own store as a [Source].
//
// Clients verify the answers. A response about a block therefore has the signed header and the hash of every event, but
// only the bodies that the request selects. All responses about one block share the list of hashes. A client can ask
// for the outline of a large block first, which proves its credits and settlements without the large bodies
// (outline.go).
//
// Invariants:
//   - No height above that of Source.WatchHeight is served, although a store can be ahead of it.
//   - A lookup returns exactly the heights that it searched, so a client can tell a gap in the history from an absence.
//   - Every handler needs the context of a request that package admission has admitted, because reads of stored data
//     and the memory of responses are charged to the client.
package historyapi
