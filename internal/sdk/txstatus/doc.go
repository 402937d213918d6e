// Package txstatus has the Status of a transaction, its Reference, and the rules by which proven events change a status.
// The rules are pure: they send no request and read no clock. Packages txquery and txwait verify the evidence and apply them.
//
// Invariants:
//   - A receipt advances only a transfer in StateSaved, so it never reverts a settlement that was applied before it.
//   - SetState clears every field that describes only the previous state.
//   - A Reference gives its transaction only if the signed bytes hash to its ID, so no caller can pair an ID with the
//     validity window of another transaction.
//
// Package client exports Status and Reference. Their mutators are therefore functions, which stay internal, and not methods.
package txstatus
