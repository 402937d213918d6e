// Package ledger executes the blocks of one ledger.
//
// Work is split into two steps. Prepare (methods of Parameters) parses, validates and hashes an item
// once, when it arrives; it needs no state, and its results are immutable. Execution (methods of
// State) applies prepared items in five lanes, each with its own limits:
//
//	user transactions -> headers and evidence -> deliveries -> settlements -> pruning
//
// Transactions come first, so nothing else in their block can make an admitted one fail, and so
// they can run during the slot (Execution, ProposalBuilder). Governance takes effect after all
// lanes. version1.go has the rules in which the older version differs.
//
// Execute is strict and decides whether a block is valid. Propose runs the same steps on
// candidates and leaves out those that fail, so it builds and executes a block in one pass.
// Invariants:
//
//   - A State is immutable and safe for concurrent use. Executing a block returns a new State, so an
//     abandoned proposal leaves no trace.
//   - A step that fails changes nothing and emits no event. A failing relay message makes its block
//     invalid. A failing user transaction is skipped, and its ID is not recorded.
//   - For each denom, balances, escrow and held fees add up to its supply, which fits 256 bits.
//   - The two roots cover all of a State, so a snapshot can be verified against a trailer.
//
// The package is deterministic: it uses no clock, network or disk. It does not verify the
// signatures of user transactions; the caller does that before a bundle enters a block.
package ledger
