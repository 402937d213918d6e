package consensus

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/cometconvert"
	"github.com/proofrelay/proofrelay/protocol"
)

const appHashDomain = "proofrelay/app-hash/v1"

func convertValidatorSet(set *types.ValidatorSet) protocol.ValidatorSet {
	var converted protocol.ValidatorSet
	for _, member := range set.Validators {
		converted = append(converted, protocol.Validator{
			PublicKey: protocol.PublicKey(member.PubKey.Bytes()), Power: uint64(member.VotingPower),
		})
	}
	slices.SortFunc(converted, func(a, b protocol.Validator) int {
		return bytes.Compare(a.PublicKey[:], b.PublicKey[:])
	})
	return converted
}

// advanceValidatorSet returns the set that follows previous when the application asks for members,
// with the proposer priorities that CometBFT will compute, and the changes that lead to it.
func advanceValidatorSet(
	previous *types.ValidatorSet, members protocol.ValidatorSet,
) (*types.ValidatorSet, []*types.Validator, error) {
	var changes []*types.Validator
	for _, member := range cometconvert.BuildConsensusValidators(members).Validators {
		if _, existing := previous.GetByAddress(member.Address); existing == nil ||
			existing.VotingPower != member.VotingPower {
			changes = append(changes, types.NewValidator(member.PubKey, member.VotingPower))
		}
	}
	for _, existing := range previous.Validators {
		if members.GetPower(protocol.PublicKey(existing.PubKey.Bytes())) == 0 {
			changes = append(changes, types.NewValidator(existing.PubKey, 0))
		}
	}
	next := previous.Copy()
	if err := next.UpdateWithChangeSet(changes); err != nil {
		return nil, nil, fmt.Errorf("update validator set: %w", err)
	}
	next.IncrementProposerPriority(1)
	return next, changes, nil
}

// computeAppHash returns the AppHash of the header whose next validator set is next. State roots
// are in the trailer, so this field is free to commit to what CometBFT's header omits: the genesis
// and the proposer priorities. A validator that restores a snapshot verifies the priorities with it.
func (c *Chain) computeAppHash(next *types.ValidatorSet) []byte {
	preimage := slices.Concat([]byte(appHashDomain), c.options.GenesisHash, next.GetProposer().Address)
	for _, member := range next.Validators {
		preimage = binary.BigEndian.AppendUint64(append(preimage, member.Address...), uint64(member.ProposerPriority))
	}
	hash := sha256.Sum256(preimage)
	return hash[:]
}

func getValidatorSetsKey(height int64) []byte {
	return fmt.Appendf(nil, "proofrelay/validator-sets/v1:%d", height)
}

// saveValidatorSets stores the sets of height and height+1. CometBFT's state store reconstructs
// the priorities of past heights only approximately.
func saveValidatorSets(database dbm.DB, height int64, current, next *types.ValidatorSet) error {
	var encoded bytes.Buffer
	for _, set := range []*types.ValidatorSet{current, next} {
		message, err := set.ToProto()
		if err != nil {
			return err
		}
		if _, err := protoio.NewDelimitedWriter(&encoded).WriteMsg(message); err != nil {
			return err
		}
	}
	return database.Set(getValidatorSetsKey(height), encoded.Bytes())
}

func readValidatorSet(reader *delimitedReader) (*types.ValidatorSet, error) {
	var message cmtproto.ValidatorSet
	if err := reader.readPerValidatorMessage(&message); err != nil {
		return nil, err
	}
	set, err := types.ValidatorSetFromProto(&message)
	if err != nil {
		return nil, err
	}
	for _, member := range set.Validators {
		if member.PubKey.Type() != cmted25519.KeyType {
			return nil, fmt.Errorf("key type is %q, expected %q", member.PubKey.Type(), cmted25519.KeyType)
		}
	}
	// The encoding repeats the proposer, and only its address is covered by a hash.
	if _, set.Proposer = set.GetByAddress(set.Proposer.Address); set.Proposer == nil {
		return nil, fmt.Errorf("proposer address %X is not in the validator set", message.Proposer.Address)
	}
	return set, nil
}
