// Package lightclient verifies one ledger's headers, and proofs against the roots in them. The on-ledger light client,
// the relayer and the SDK all use it.
//
// Trust passes from a validator set to a single fact in these steps:
//
//  1. [Header.Verify] checks that more than two thirds of the trusted set's voting power signed the block, and that the
//     header's trailer is the last item of that block.
//  2. A verified header names the set that signs the next height, so a caller follows set changes one header at a time.
//  3. The trailer's roots then verify an entry of the protocol tree ([VerifyEntry], [VerifyRelayProof]), an account's
//     balances ([VerifyBalances]), all events of the block ([Header.VerifyEvents]), or one transaction and its outcome
//     ([TransferProof.Verify]).
//
// Invariants:
//   - Every verifier is a pure function. The caller supplies what it trusts (a ledger identity and a validator set, or
//     a root from a verified header) and what it expects (a key and a value). Nothing in a proof selects either.
//   - Decoding verifies nothing. The contents of a [Header] are untrusted until its verification has succeeded.
//   - Failures wrap the sentinel errors of this package, such as [ErrInvalidProof].
//
// The package does not decide whether a validator set is still current. The keys of a retired set can sign headers that
// pass step 1, so a client must also confirm the current set, as the SDK does.
package lightclient

import (
	"errors"
	"fmt"
)

// Verification failures.
var (
	// ErrInvalidHeader means that a header is malformed, of another ledger, or short of a quorum.
	ErrInvalidHeader = errors.New("invalid header")
	// ErrWrongNetwork is the ErrInvalidHeader of a header from another network.
	ErrWrongNetwork = fmt.Errorf("%w: it is from another network", ErrInvalidHeader)
	// ErrUntrustedValidators means that a header names a validator set other than the trusted one.
	ErrUntrustedValidators = errors.New("header is not from the trusted validator set")
	// ErrInvalidEvidence means that two valid headers do not conflict.
	ErrInvalidEvidence = errors.New("invalid evidence")
	// ErrInvalidProof means that a proof does not show the expected entry under the root.
	ErrInvalidProof = errors.New("invalid proof")
)
