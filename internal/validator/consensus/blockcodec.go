package consensus

import (
	"bytes"
	"errors"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxHeaderBytes exceeds types.MaxHeaderBytes.
	maxHeaderBytes = 1 << 10
	// A commit and a validator set have one field per validator, and up to three others.
	maxPerValidatorFields = protocol.MaxValidators + 3
)

// Field numbers of cmtproto.Block.
const (
	headerField protowire.Number = iota + 1
	dataField
	evidenceField
	lastCommitField
)

// decodeBlock accepts only the canonical encoding of a block without evidence.
//
// Protobuf has many encodings of one block. They have the same block hash, but each has its own part
// set hash, which votes also sign. Block sync encodes a block again, and could never verify another.
func decodeBlock(encoded []byte) (*types.Block, error) {
	if err := checkBlockShape(encoded); err != nil {
		return nil, err
	}
	var message cmtproto.Block
	if err := message.Unmarshal(encoded); err != nil {
		return nil, err
	}
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return nil, err
	}
	canonicalMessage, err := block.ToProto()
	if err != nil {
		return nil, err
	}
	canonical, err := canonicalMessage.Marshal()
	if err == nil && !bytes.Equal(canonical, encoded) {
		err = errors.New("block is not canonically encoded")
	}
	return block, err
}

// checkBlockShape counts the elements of every list without allocating. The decoder turns an empty
// element of 2 bytes into a structure of up to 96.
func checkBlockShape(encoded []byte) error {
	var fields [lastCommitField + 1][]byte
	for expected := headerField; expected <= lastCommitField; expected++ {
		number, wireType, size := protowire.ConsumeTag(encoded)
		if size < 0 || number != expected || wireType != protowire.BytesType {
			return fmt.Errorf("block has field %d of wire type %d, expected message %d", number, wireType, expected)
		}
		encoded = encoded[size:]
		if fields[expected], size = protowire.ConsumeBytes(encoded); size < 0 {
			return fmt.Errorf("block field %d: %w", expected, protowire.ParseError(size))
		}
		encoded = encoded[size:]
	}
	switch {
	case len(encoded) > 0:
		return fmt.Errorf("block has %d bytes after its last field", len(encoded))
	case len(fields[headerField]) > maxHeaderBytes:
		return fmt.Errorf("header has %d bytes, expected at most %d", len(fields[headerField]), maxHeaderBytes)
	case len(fields[evidenceField]) > 0:
		// The hash of light client attack evidence omits most of its fields, so it would allow twins.
		return fmt.Errorf("block has %d bytes of evidence, expected 0", len(fields[evidenceField]))
	}
	return errors.Join(
		checkFieldCount("data", fields[dataField], ledger.MaxBlockItems),
		checkFieldCount("last_commit", fields[lastCommitField], maxPerValidatorFields),
	)
}

func checkFieldCount(name string, message []byte, maxCount int) error {
	for count := 0; len(message) > 0; count++ {
		if count == maxCount {
			return fmt.Errorf("%s has more than %d fields", name, maxCount)
		}
		_, _, size := protowire.ConsumeField(message)
		if size < 0 {
			return fmt.Errorf("%s: %w", name, protowire.ParseError(size))
		}
		message = message[size:]
	}
	return nil
}

// delimitedReader splits a sequence of length-prefixed protobuf messages.
type delimitedReader struct{ remaining []byte }

func (r *delimitedReader) readBytes() ([]byte, error) {
	encoded, size := protowire.ConsumeBytes(r.remaining)
	if size < 0 {
		return nil, protowire.ParseError(size)
	}
	r.remaining = r.remaining[size:]
	return encoded, nil
}

// readPerValidatorMessage decodes a commit or a validator set.
func (r *delimitedReader) readPerValidatorMessage(message interface{ Unmarshal([]byte) error }) error {
	encoded, err := r.readBytes()
	if err != nil {
		return err
	}
	if err := checkFieldCount("message", encoded, maxPerValidatorFields); err != nil {
		return err
	}
	return message.Unmarshal(encoded)
}

// checkUnhashedFields verifies the fields of a decoded block that its hash does not cover: the height,
// round and block ID of its last commit. A twin that differs only there would pass as the block that
// others voted for, and CometBFT would panic on it. The hash covers the commit's signatures, and each
// of them signs the three fields, so only one value of those verifies (journal/byzantine-proposers.md).
func checkUnhashedFields(block *types.Block, chainID string, lastValidators *types.ValidatorSet) error {
	commit := block.LastCommit
	if block.Height > 1 {
		return lastValidators.VerifyCommit(chainID, block.LastBlockID, block.Height-1, commit)
	}
	if commit.Height != 0 || commit.Round != 0 || !commit.BlockID.IsZero() {
		return fmt.Errorf("last_commit of block 1 has height %d, round %d and block ID %s, expected none",
			commit.Height, commit.Round, commit.BlockID)
	}
	return nil
}
