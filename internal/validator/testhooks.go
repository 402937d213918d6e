package validator

import (
	"context"
	"net/http"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

// TestHooks makes a validator faulty, to test the others. Every field is optional. The hooks decorate
// the components from outside, so that none of those contains code for tests.
type TestHooks struct {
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

// WithTestHooks returns o with hooks. No flag or configuration key leads here.
func (o Options) WithTestHooks(hooks TestHooks) Options {
	o.hooks = hooks
	return o
}

func (h TestHooks) readClock() time.Time {
	if h.Now != nil {
		return h.Now()
	}
	return time.Now()
}

func (h TestHooks) decorateEngine(n *node, options consensus.EngineOptions) consensus.EngineOptions {
	if h.VoteTimeSkew != 0 {
		options.Signer = skewedSigner{options.Signer, h.VoteTimeSkew}
	}
	if h.OnEngineStart != nil {
		h.OnEngineStart(func() *ledger.State { return n.tip.Latest().State }, n.bodies.AddBundle, n.mesh)
	}
	if h.AlterProposal != nil {
		options.Application = alteredProposer{options.Application, n}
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
	node *node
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
	block, err := p.node.bodies.ResolveFinalized(ctx, decoded, proposal.Proposer)
	if err != nil {
		return nil, err
	}
	return p.node.options.hooks.AlterProposal(p.node.tip.Latest().State, block, slices.Clone(items)), nil
}

// CheckProposal accepts the validator's own block unchecked. The state machine sends nothing while it checks, so a
// slow check would keep the block from the others.
func (p alteredProposer) CheckProposal(ctx context.Context, proposal consensus.Proposal) (bool, error) {
	if proposal.Proposer == p.node.key.Address() {
		return true, nil
	}
	return p.Application.CheckProposal(ctx, proposal)
}
