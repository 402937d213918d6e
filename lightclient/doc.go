// Package lightclient verifies one ledger's headers, and proofs against the roots in them. The
// on-ledger light client, the relayer and the SDK all use it.
//
// Every verifier is a pure function. The caller supplies what it trusts (a ledger identity and a
// validator set, or a root from a verified header) and what it expects (a key and a value);
// nothing in a proof selects either. Failures wrap the sentinel errors below.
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
