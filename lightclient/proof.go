package lightclient

import (
	"bytes"
	"errors"
	"fmt"

	ics23 "github.com/cosmos/ics23/go"

	"github.com/proofrelay/proofrelay/protocol"
)

// Entry is a claim about one key of the protocol tree.
type Entry struct {
	Key []byte
	// Value is nil to claim that Key is absent.
	Value []byte
}

// VerifyEntry checks an encoded ICS-23 proof of entry under protocolRoot, which must come from a
// verified header. The proof spec is always ics23.TendermintSpec.
func VerifyEntry(protocolRoot protocol.Hash, entry Entry, encodedProof []byte) error {
	if err := verifyEntry(protocolRoot, entry, encodedProof); err != nil {
		return fmt.Errorf("%w: key %x: %w", ErrInvalidProof, entry.Key, err)
	}
	return nil
}

// VerifyRelayProof checks the proof in message under protocolRoot, the counterparty's verified root
// at message.Height. inbound is the route from the counterparty to the executing ledger. It does not
// check the packets of a batch against their root.
func VerifyRelayProof(protocolRoot protocol.Hash, inbound protocol.Route, message *protocol.RelayMessage) error {
	key, value := message.GetProvenEntry(inbound)
	return VerifyEntry(protocolRoot, Entry{Key: key, Value: value}, message.Proof)
}

func verifyEntry(root protocol.Hash, entry Entry, encodedProof []byte) error {
	if root.IsZero() || len(entry.Key) == 0 {
		return errors.New("a zero root or an empty key proves nothing")
	}
	proof, err := decodeProof(encodedProof)
	if err != nil {
		return err
	}
	if entry.Value != nil {
		existence := proof.GetExist()
		if existence == nil || !hasBinaryShape(existence) {
			return errors.New("expected a membership proof in a binary tree")
		}
		return existence.Verify(ics23.TendermintSpec, root[:], entry.Key, entry.Value)
	}
	absence := proof.GetNonexist()
	if absence == nil || !bytes.Equal(absence.Key, entry.Key) || !hasBinaryShape(absence.Left) || !hasBinaryShape(absence.Right) {
		return errors.New("expected a non-membership proof of this key in a binary tree")
	}
	return absence.Verify(ics23.TendermintSpec, root[:], entry.Key)
}

func decodeProof(encoded []byte) (*ics23.CommitmentProof, error) {
	if len(encoded) > protocol.MaxStateProofSize {
		return nil, fmt.Errorf("%d bytes exceed the limit of %d", len(encoded), protocol.MaxStateProofSize)
	}
	proof := new(ics23.CommitmentProof)
	if err := proof.Unmarshal(encoded); err != nil {
		return nil, err
	}
	if reencoded, err := proof.Marshal(); err != nil || !bytes.Equal(reencoded, encoded) {
		return nil, errors.New("encoding is not canonical")
	}
	return proof, nil
}

// hasBinaryShape reports whether each node of proof, which may be nil, is sliced exactly at the
// boundaries of its fields. ICS-23 alone allows a longer leaf prefix, with which the end of one key
// could be presented as another key.
func hasBinaryShape(proof *ics23.ExistenceProof) bool {
	if proof == nil {
		return true
	}
	for _, step := range proof.Path {
		isLeftChild := len(step.Prefix) == 1 && len(step.Suffix) == protocol.HashSize
		isRightChild := len(step.Prefix) == 1+protocol.HashSize && len(step.Suffix) == 0
		if !isLeftChild && !isRightChild {
			return false
		}
	}
	return proof.Leaf != nil && len(proof.Leaf.Prefix) == 1
}
