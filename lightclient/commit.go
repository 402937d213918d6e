package lightclient

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/proofrelay/proofrelay/protocol"
)

// Values of CometBFT's enumerations BlockIDFlag and SignedMsgType.
const (
	flagAbsent    = 1
	flagCommit    = 2
	typePrecommit = 2
)

// Vote is one validator's precommit for the block of a Commit.
type Vote struct {
	Validator protocol.Address
	Timestamp time.Time
	Signature protocol.Signature
}

// Commit is CometBFT's tendermint.types.Commit.
type Commit struct {
	Height  uint64
	Round   uint64
	BlockID BlockID
	// Votes has one entry per validator, by descending power and then by address. An entry is nil unless the
	// validator voted for the block.
	Votes []*Vote
}

func (c *Commit) encode() message {
	const maxVoteSize = 112
	fields := make(message, 0, maxVoteSize*(1+len(c.Votes))).appendInteger(1, c.Height).appendInteger(2, c.Round)
	fields = fields.appendMessage(3, c.BlockID.encode())
	for _, vote := range c.Votes {
		entry := make(message, 0, maxVoteSize)
		if vote == nil {
			entry = entry.appendInteger(1, flagAbsent).appendTime(3, time.Time{})
		} else {
			entry = entry.appendInteger(1, flagCommit).appendBytes(2, vote.Validator[:])
			entry = entry.appendTime(3, vote.Timestamp).appendBytes(4, vote.Signature[:])
		}
		fields = fields.appendMessage(4, entry)
	}
	return fields
}

// decodeCommit turns votes for nil into absent ones.
func decodeCommit(fields message) Commit {
	commit := Commit{Height: fields.readInteger(1), Round: fields.readInteger(2), BlockID: decodeBlockID(fields.readBytes(3))}
	for fields.hasField(4, protowire.BytesType) && len(commit.Votes) < protocol.MaxValidators {
		var vote *Vote
		if entry := message(fields.readBytes(4)); entry.readInteger(1) == flagCommit {
			vote = new(Vote)
			copy(vote.Validator[:], entry.readBytes(2))
			vote.Timestamp = entry.readTime(3)
			copy(vote.Signature[:], entry.readBytes(4))
		}
		commit.Votes = append(commit.Votes, vote)
	}
	return commit
}

// GetSignedBytes returns the length-prefixed tendermint.types.CanonicalVote that vote signs.
func (c *Commit) GetSignedBytes(chainID string, vote *Vote) []byte {
	fields := make(message, 0, 192).appendInteger(1, typePrecommit).appendFixed64(2, c.Height).appendFixed64(3, c.Round)
	fields = fields.appendMessage(4, c.BlockID.encode()).appendTime(5, vote.Timestamp).appendBytes(6, []byte(chainID))
	return protowire.AppendBytes(make([]byte, 0, 2+len(fields)), fields)
}

func (c *Commit) validate() error {
	if c.Round > math.MaxInt32 {
		return fmt.Errorf("round %d is out of range", c.Round)
	}
	return validateHashes(c.BlockID.Hash, c.BlockID.PartsHash)
}

// verifyQuorum checks every vote, also those beyond the quorum.
func (c *Commit) verifyQuorum(chainID string, signers protocol.ValidatorSet) error {
	if len(c.Votes) != len(signers) {
		return fmt.Errorf("commit has %d entries, expected %d", len(c.Votes), len(signers))
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(c.Votes)).ForceNoPublicKeyExpansion()
	options := protocol.NewVerifyOptions()
	var power uint64
	for index, member := range sortMembers(signers) {
		vote := c.Votes[index]
		if vote == nil {
			continue
		}
		if vote.Validator != member.address {
			return fmt.Errorf("commit entry %d is of validator %x, expected %x", index, vote.Validator, member.address)
		}
		verifier.AddWithOptions(member.PublicKey[:], c.GetSignedBytes(chainID, vote), vote.Signature[:], options)
		power += member.Power
	}
	if !signers.ExceedsTwoThirds(power) {
		return fmt.Errorf("signed power is %d, expected more than two thirds of %d", power, signers.TotalPower())
	}
	if !verifier.VerifyBatchOnly(nil) {
		return errors.New("commit has an invalid signature")
	}
	return nil
}

type member struct {
	protocol.Validator
	address protocol.Address
}

// sortMembers returns set in the order of Commit.Votes.
func sortMembers(set protocol.ValidatorSet) []member {
	members := make([]member, len(set))
	for index, validator := range set {
		members[index] = member{Validator: validator, address: validator.PublicKey.Address()}
	}
	slices.SortFunc(members, func(left, right member) int {
		return cmp.Or(cmp.Compare(right.Power, left.Power), left.address.Compare(right.address))
	})
	return members
}

// HashValidators returns the hash by which headers name a valid set.
func HashValidators(set protocol.ValidatorSet) protocol.Hash {
	leafHashes := make([]protocol.Hash, len(set))
	for index, member := range sortMembers(set) {
		publicKey := make(message, 0, 40).appendBytes(1, member.PublicKey[:])
		leafHashes[index] = protocol.HashLeaf(make(message, 0, 48).appendMessage(1, publicKey).appendInteger(2, member.Power))
	}
	return protocol.ComputeMerkleRoot(leafHashes)
}
