// Package txbuild builds and signs transactions. It selects the fee, the validity window and the timeout height from the
// tips of both ledgers, and submits nothing.
//
// Invariants:
//   - One reachable endpoint suffices to sign, but only a confirmed tip raises the minimum fee from which a default fee
//     is computed.
//   - A transfer that the destination's parameters are known to decline is refused before it is signed.
//   - An evident mistake is refused unless the caller confirms it (see unusual.go).
package txbuild
