// Package chain reads verified data from a ledger: tips, headers, state entries, balances and the events of past blocks.
// The gateway, the relayer and every higher package of the SDK read through its Ledger.
//
// A header is verified in the two steps of package trust. VerifyHeaderSignatures checks its votes against a validator set
// that follows from the network file. ConfirmHeader then checks it against the set that a quorum has recently called
// current, because the keys of a retired set may have leaked. State entries and events are proven under such a header.
//
// Invariants:
//   - A result rests on a header that passed both steps, or on a block hash that an anchor proves (see history.go). The
//     exceptions say so: SigningTip, VerifyHeaderSignatures, VerifyHeaderForRelay, and the methods that return a quorum's claim.
//   - A proof does not show that its height is recent, so a read of the latest state takes the highest answer of a quorum.
//     That is never below a header that the Ledger had verified before the call.
//   - A block with events is checked against the header's list of all its events, so an endpoint cannot omit one.
//
// All methods are safe for concurrent use.
package chain
