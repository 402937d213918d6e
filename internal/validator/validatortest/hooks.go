// Package validatortest makes a validator faulty, to test the others.
package validatortest

import (
	"context"
	"net/http"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// Hooks is a validator.Decorator. Every field is optional.
type Hooks struct {
	// Now replaces the local clock.
	Now func() time.Time
	// VoteTimeSkew is added to the timestamp of every vote.
	VoteTimeSkew time.Duration
	// AlterProposal returns the block items to propose. items encodes block, the valid proposal on
	// top of parent. It may replace elements of items, but must not modify their bytes or block.
	AlterProposal func(parent *ledger.State, block *ledger.Block, items [][]byte) [][]byte
	// OnEngineStart lets a test prepare a block before its slot. Peers can fetch a bundle after addBundle.
	OnEngineStart func(getState func() *ledger.State, addBundle func(*ledger.Bundle), mesh *peer.Mesh)
	// WrapAPIHandler returns the handler that serves clients and relayers instead of honest.
	WrapAPIHandler func(honest http.Handler) http.Handler
}

// ReadClock implements validator.Decorator.
func (h Hooks) ReadClock() time.Time {
	if h.Now != nil {
		return h.Now()
	}
	return time.Now()
}

// DecorateAPIHandler implements validator.Decorator.
func (h Hooks) DecorateAPIHandler(honest http.Handler) http.Handler {
	if h.WrapAPIHandler != nil {
		return h.WrapAPIHandler(honest)
	}
	return honest
}

// DecorateEngine implements validator.Decorator.
func (h Hooks) DecorateEngine(options consensus.EngineOptions, node validator.Components) consensus.EngineOptions {
	if h.VoteTimeSkew != 0 {
		options.Signer = skewedSigner{options.Signer, h.VoteTimeSkew}
	}
	if h.OnEngineStart != nil {
		h.OnEngineStart(func() *ledger.State { return node.Tip.Latest().State }, node.Bodies.AddBundle, node.Mesh)
	}
	if h.AlterProposal != nil {
		options.Application = alteredProposer{options.Application, h, node}
	}
	return options
}

type skewedSigner struct {
	consensus.Signer
	skew time.Duration
}

func (s skewedSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	vote.Timestamp = vote.Timestamp.Add(s.skew)
	return s.Signer.SignVote(chainID, vote)
}

type alteredProposer struct {
	consensus.Application
	hooks Hooks
	node  validator.Components
}

func (p alteredProposer) BuildProposal(ctx context.Context, proposal consensus.Proposal) ([][]byte, error) {
	items, err := p.Application.BuildProposal(ctx, proposal)
	if err != nil {
		return nil, err
	}
	decoded, err := ledger.DecodeItems(items)
	if err != nil {
		return nil, err
	}
	block, err := p.node.Bodies.ResolveFinalized(ctx, decoded, proposal.Proposer)
	if err != nil {
		return nil, err
	}
	return p.hooks.AlterProposal(p.node.Tip.Latest().State, block, slices.Clone(items)), nil
}

// CheckProposal accepts the validator's own block unchecked. The state machine sends nothing while it checks, so a
// slow check would keep the block from the others.
func (p alteredProposer) CheckProposal(ctx context.Context, proposal consensus.Proposal) (bool, error) {
	if proposal.Proposer == protocol.PublicKey(p.node.Mesh.LocalID()).Address() {
		return true, nil
	}
	return p.Application.CheckProposal(ctx, proposal)
}
