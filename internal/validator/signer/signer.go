package signer

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/protocol"
)

// ErrPositionPassed reports a message that could contradict one that was signed before.
var ErrPositionPassed = errors.New("position is not after the signing state")

// Step orders the messages of one round.
type Step uint8

// The steps of a round, in order.
const (
	StepProposal Step = iota + 1
	StepPrevote
	StepPrecommit
)

// Position identifies a consensus message of one key. The zero value precedes all messages.
type Position struct {
	Height int64
	Round  int32
	Step   Step
}

// GetVotePosition returns the position of vote.
func GetVotePosition(vote *cmtproto.Vote) Position {
	if vote.Type == cmtproto.PrevoteType {
		return Position{vote.Height, vote.Round, StepPrevote}
	}
	return Position{vote.Height, vote.Round, StepPrecommit}
}

func getEndPosition(height int64) Position { return Position{height, math.MaxInt32, StepPrecommit} }

// IsAfter reports whether p is strictly later than other.
func (p Position) IsAfter(other Position) bool {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round),
		cmp.Compare(p.Step, other.Step)) > 0
}

// Signer is a types.PrivValidator with a durable signing state. It is not safe for concurrent use.
type Signer struct {
	privateKey cmted25519.PrivKey
	file       *stateFile
	onFailure  func(error)
	// isAtGenesis is the only field that other goroutines read.
	isAtGenesis atomic.Bool
}

// Open loads the signing state at path, or starts an empty one that is not initialized. onFailure receives write errors,
// which the consensus engine would only log.
func Open(path string, privateKey ed25519.PrivateKey, onFailure func(error)) (*Signer, error) {
	file, err := openStateFile(path)
	if err == nil && !file.isCopy {
		if err = file.bindFile(); err != nil {
			err = errors.Join(err, file.handle.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open signing state %s: %w", path, err)
	}
	s := &Signer{privateKey: cmted25519.PrivKey(privateKey), file: file, onFailure: onFailure}
	s.updateIsAtGenesis()
	return s, nil
}

// IsMissing reports whether the state says nothing about the key's past: it is neither initialized, nor has a
// SigningPolicy admitted it.
func (s *Signer) IsMissing() bool { return !s.file.latest.isUnusedKey && s.Position() == Position{} }

// IsAtGenesis reports whether the state is not missing, and has no position after height 1. It is safe for concurrent use.
func (s *Signer) IsAtGenesis() bool { return s.isAtGenesis.Load() }

func (s *Signer) updateIsAtGenesis() { s.isAtGenesis.Store(!s.IsMissing() && s.Position().Height <= 1) }

// Close closes the state file, which may then be moved.
func (s *Signer) Close() error { return errors.Join(s.file.releaseBinding(), s.file.handle.Close()) }

// Position returns the latest position that is signed or excluded from signing.
func (s *Signer) Position() Position { return s.file.latest.position }

// StateID returns the random ID that the signing state got when its file was created.
func (s *Signer) StateID() protocol.Hash { return s.file.id }

// LatestVote returns the latest signed message if it is a vote, and nil otherwise.
func (s *Signer) LatestVote() *cmtproto.Vote { return s.file.latest.decodeVote() }

// ListRecentVotes returns the signed votes of at least the last two rounds, newest first.
func (s *Signer) ListRecentVotes() []*cmtproto.Vote {
	votes := []*cmtproto.Vote{s.LatestVote()}
	for _, encoded := range s.file.latest.earlierVotes {
		votes = append(votes, decodeVote(encoded))
	}
	return slices.DeleteFunc(votes, func(vote *cmtproto.Vote) bool { return vote == nil })
}

// LatestLock returns the latest signed precommit for a block, or nil.
func (s *Signer) LatestLock() *cmtproto.Vote { return decodeVote(s.file.latest.lock) }

// GetPubKey implements types.PrivValidator.
func (s *Signer) GetPubKey() (crypto.PubKey, error) { return s.privateKey.PubKey(), nil }

// SignVote implements types.PrivValidator.
func (s *Signer) SignVote(chainID string, vote *cmtproto.Vote) error {
	position := GetVotePosition(vote)
	signed := *vote
	if previous := s.LatestVote(); previous != nil && position == s.Position() {
		signed.Timestamp = previous.Timestamp
	}
	var err error
	if signed.Signature, err = s.privateKey.Sign(types.VoteSignBytes(chainID, &signed)); err != nil {
		return err
	}
	if err := s.recordMessage(position, &signed); err != nil {
		return err
	}
	*vote = signed
	return nil
}

// SignProposal implements types.PrivValidator.
func (s *Signer) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	position := Position{proposal.Height, proposal.Round, StepProposal}
	signed := *proposal
	var previous cmtproto.Proposal
	if position == s.Position() && previous.Unmarshal(s.file.latest.message) == nil {
		signed.Timestamp = previous.Timestamp
	}
	var err error
	if signed.Signature, err = s.privateKey.Sign(types.ProposalSignBytes(chainID, &signed)); err != nil {
		return err
	}
	if err := s.recordMessage(position, &signed); err != nil {
		return err
	}
	*proposal = signed
	return nil
}

// recordMessage makes a signed message the durable latest one, or fails if releasing it could be a
// double signature.
func (s *Signer) recordMessage(position Position, message interface{ Marshal() ([]byte, error) }) error {
	encoded, err := message.Marshal()
	switch {
	case err != nil:
		return err
	case position.IsAfter(s.Position()):
		return s.writeRecord(record{position: position, message: encoded})
	case bytes.Equal(encoded, s.file.latest.message):
		return nil
	default:
		return fmt.Errorf("%w: %+v, expected one after %+v", ErrPositionPassed, position, s.Position())
	}
}

// excludeThrough durably forbids signing at or before position. The state counts as current from then on.
func (s *Signer) excludeThrough(position Position) error {
	if position.IsAfter(s.Position()) {
		if err := s.writeRecord(record{position: position}); err != nil {
			return err
		}
	}
	if s.file.isCopy {
		return s.file.bindFile()
	}
	return nil
}

func (s *Signer) writeRecord(next record) error {
	next.isBound = true
	next.lock = s.file.latest.lock
	next.updateLock()
	next.earlierVotes = s.file.latest.earlierVotes
	if s.LatestVote() != nil {
		copy(next.earlierVotes[1:], s.file.latest.earlierVotes[:])
		next.earlierVotes[0] = s.file.latest.message
	}
	err := s.file.writeRecord(next)
	if err != nil {
		err = fmt.Errorf("write signing state: %w", err)
		s.onFailure(err)
	}
	s.updateIsAtGenesis()
	return err
}
