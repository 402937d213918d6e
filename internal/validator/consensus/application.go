// Package consensus embeds CometBFT. It assembles the unmodified consensus state machine, reactor,
// block executor and stores, and leaves out CometBFT's mempool, RPC, indexer and synchronization.
//
// A Chain owns the stores and lives as long as the process. It advances in one of two ways, never
// both at once: Chain.RunEngine takes part in consensus, or the caller applies blocks fetched from peers.
//
// A height becomes durable in three writes: the block with its commit, the application's log, and
// CometBFT's state. After a crash the first may be one height ahead of the last, and
// Chain.ApplyPendingBlock completes it.
package consensus

import (
	"context"
	"crypto/ed25519"
	"time"

	"github.com/cometbft/cometbft/types"
)

// Proposal is the part of a block that the application executes.
type Proposal struct {
	Height   uint64
	Time     time.Time
	Proposer ed25519.PublicKey
	Items    [][]byte
}

// Decision is a block that more than two thirds of the voting power have committed.
type Decision struct {
	Proposal
	SignedHeader types.SignedHeader
	// NextValidators is the set of the following height.
	NextValidators *types.ValidatorSet
}

// Outcome is the application's answer to a Decision.
type Outcome struct {
	// Validators is the complete set that takes effect two heights after the decision.
	Validators []*types.Validator
	// RetainHeight is the lowest height whose block must be kept.
	RetainHeight uint64
}

// Application is the replicated state machine. Its methods are never called concurrently. An error
// stops the engine, which returns it.
type Application interface {
	// BuildProposal returns the items of a new block. Their protobuf size must not exceed maxBytes.
	BuildProposal(ctx context.Context, proposal Proposal, maxBytes int) ([][]byte, error)
	// CheckProposal reports whether the validator may prevote for proposal.
	CheckProposal(ctx context.Context, proposal Proposal) (bool, error)
	// FinalizeBlock executes decision and makes it durable. It is called without a preceding
	// CheckProposal during synchronization, and again for the latest height after a crash.
	FinalizeBlock(ctx context.Context, decision Decision) (Outcome, error)
}
