package wire

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
)

// The governance actions that the checker proposes.
const (
	ActionUpdateValidators = 1
	ActionUpgrade          = 3
)

// ActivationDelay is the number of blocks from ActionUpgrade to the first block of the new version.
const ActivationDelay = 2

const (
	expiryFlag    = 0x80
	latestVersion = 4
)

// Proposal is what validators approve.
type Proposal struct {
	Sequence         uint64
	Action           uint8
	ValidUntilHeight uint64
	// Power is what ActionUpdateValidators gives every validator. The set's hash changes, and its quorums do not.
	Power uint64
}

// ApproveProposal returns the operation with the approvals of keys.
func (l Ledger) ApproveProposal(proposal Proposal, keys []Key) []byte {
	operation := binary.AppendUvarint(nil, proposal.Sequence)
	operation = binary.AppendUvarint(append(operation, proposal.Action|expiryFlag), proposal.ValidUntilHeight)
	if proposal.Action == ActionUpgrade {
		operation = append(append(operation, latestVersion, 0), l.NetworkID[:]...)
	} else {
		operation = slices.Concat(operation, l.encodeValidatorSet(proposal.Power), []byte{0})
	}
	signed := slices.Concat(appendString([]byte("PRG2"), l.ID), l.NetworkID[:], operation)
	operation = binary.AppendUvarint(operation, uint64(len(keys)))
	for _, key := range slices.SortedFunc(slices.Values(keys), func(left, right Key) int { return bytes.Compare(left.Public, right.Public) }) {
		operation = slices.Concat(operation, key.Public, ed25519.Sign(key.Private, signed))
	}
	return operation
}

func (l Ledger) encodeValidatorSet(power uint64) []byte {
	encoded := binary.AppendUvarint(nil, uint64(len(l.Validators)))
	for _, key := range slices.SortedFunc(slices.Values(l.Validators), func(left, right ed25519.PublicKey) int { return bytes.Compare(left, right) }) {
		encoded = binary.AppendUvarint(append(encoded, key...), power)
	}
	return encoded
}

// readNextPower reads a header's next_validators, and returns the power of each, or 0 for an empty list.
func (r *reader) readNextPower(ledger Ledger) (power uint64) {
	start := r.rest
	for range r.readLength() {
		r.readFixed(ed25519.PublicKeySize)
		power = r.readUint()
	}
	if encoded := start[:len(start)-len(r.rest)]; len(encoded) > 1 && !bytes.Equal(encoded, ledger.encodeValidatorSet(power)) {
		r.setError("next_validators is %x, expected the genesis keys with equal power", encoded)
	}
	return power
}
