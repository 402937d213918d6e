// Package consensus embeds CometBFT. It assembles the unmodified consensus state machine, reactor,
// block executor and stores, and leaves out CometBFT's mempool, RPC, indexer and synchronization.
//
// UPGRADING.md lists what it assumes about CometBFT's internals.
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
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/cometconvert"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Proposal is the part of a block that the application executes.
type Proposal struct {
	Height   uint64
	Time     time.Time
	Proposer protocol.Address
	Items    [][]byte
}

// Decision is a block that more than two thirds of the voting power have committed.
type Decision struct {
	Proposal
	signedHeader   types.SignedHeader
	nextValidators *types.ValidatorSet
}

// BuildHeader returns the light client header of the block.
func (d Decision) BuildHeader() (*lightclient.Header, error) {
	return cometconvert.NewHeader(d.signedHeader.Header, d.signedHeader.Commit, d.Items,
		convertValidatorSet(d.nextValidators))
}

// Outcome is the application's answer to a Decision.
type Outcome struct {
	// Validators is the complete set that takes effect two heights after the decision.
	Validators protocol.ValidatorSet
	// RetainHeight is the lowest height whose block must be kept.
	RetainHeight uint64
}

// Application is the replicated state machine. Its methods are never called concurrently. An error
// stops the engine, which returns it.
type Application interface {
	// BuildProposal returns the items of a new block. It must fit EngineOptions.GetMaxBlockBytes.
	BuildProposal(ctx context.Context, proposal Proposal) ([][]byte, error)
	// CheckProposal reports whether the validator may prevote for proposal.
	CheckProposal(ctx context.Context, proposal Proposal) (bool, error)
	// FinalizeBlock executes decision and makes it durable. It is called without a preceding
	// CheckProposal during synchronization, and again for the latest height after a crash.
	FinalizeBlock(ctx context.Context, decision Decision) (Outcome, error)
}
