package validator

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/lightclient"
)

// realignChain repairs a consensus store that does not fit the ledger state. A crash leaves the state at
// most one height ahead; any other difference means that one of the two has lost data. Like
// Syncer.AdvanceChain, it makes one attempt, and returns only errors after which the validator must stop.
func (n *node) realignChain(ctx context.Context) error {
	progress, err := n.chain.LoadProgress()
	stateHeight := n.replica.Height()
	if err != nil || stateHeight == progress.Height {
		return err
	}
	if stateHeight == progress.Height+1 {
		return n.restoreVotedBlock(ctx)
	}
	n.realignmentLog.Do(func() {
		n.logger.Warn("data was lost from ledger/ or consensus/; repairing it",
			"ledger_height", stateHeight, "consensus_height", progress.Height)
	})
	switch {
	case stateHeight < progress.Height && n.chain.EarliestHeight() <= stateHeight+1:
		return n.executeStoredBlocks(ctx, progress.Height)
	case stateHeight == 0:
		return n.chain.ResetToGenesis()
	default:
		return n.fetchAnchor(ctx)
	}
}

// executeStoredBlocks advances the ledger state through the blocks of the consensus store.
func (n *node) executeStoredBlocks(ctx context.Context, lastHeight uint64) error {
	for n.replica.Height() < lastHeight {
		decision, err := n.chain.LoadDecision(n.replica.Height() + 1)
		if err == nil {
			_, err = n.replica.FinalizeBlock(ctx, decision)
		}
		if errors.Is(err, bodies.ErrUnavailable) {
			n.logger.Warn("committed block cannot be executed yet", "error", err)
			return nil // If peers have pruned the bodies, they have a snapshot.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreVotedBlock gives the consensus store the ledger's latest block from the locked blocks, if it lacks that one. No
// peer may have finalized it, and the peers may need this validator's vote to do so.
func (n *node) restoreVotedBlock(ctx context.Context) error {
	latest := n.tip.Latest()
	if n.chain.LatestHeight() >= latest.Height {
		return nil
	}
	header, err := lightclient.DecodeHeader(latest.SignedHeader)
	if err != nil {
		return err
	}
	block, err := n.chain.LoadVotedBlock(header)
	if err != nil || block == nil {
		return err
	}
	return n.chain.ApplyBlock(ctx, n.replica, block)
}

// fetchAnchor restarts the consensus store from a peer's copy of the ledger's latest block. A peer that
// has pruned that block has a later snapshot instead. If no peer has finalized that block, its parent is the anchor.
func (n *node) fetchAnchor(ctx context.Context) error {
	latest := n.tip.Latest()
	header, err := lightclient.DecodeHeader(latest.SignedHeader)
	if err != nil {
		return err
	}
	height, hash, members := latest.Height, header.Hash(), latest.State.Validators()
	sources := n.listAnchorSources(height)
	if len(sources) == 0 {
		height, hash = latest.Height-1, header.ParentHash()
		sources = n.listAnchorSources(height)
	}
	if len(sources) == 0 {
		return nil
	}
	source := sources[rand.N(len(sources))].PublicKey
	anchor, err := peersync.Source{Mesh: n.mesh, Peer: peer.ID(source)}.FetchBlock(
		ctx, height, replica.GetMaxBlockBytes(header.Trailer.Version()))
	if err == nil {
		err = n.chain.VerifyKnownAnchor(anchor, hash)
	}
	if err != nil {
		n.logger.Warn("catching up from a peer failed", "peer", source, "error", err)
		return nil
	}
	if height < latest.Height {
		// The parent has scheduled the set that follows header.
		if members = header.NextValidators; members == nil {
			members = anchor.GetNextValidators()
		}
	}
	// The reset drops the blocks from which a peer could catch up, those of the older snapshots included.
	if err := n.replica.WriteCheckpoint(ctx); err != nil {
		return err
	}
	return n.chain.ResetToAnchor(anchor, members)
}

func (n *node) listAnchorSources(height uint64) []peersync.StatusResponse {
	return slices.DeleteFunc(n.monitor.ListResponses(), func(answer peersync.StatusResponse) bool {
		// FirstHeight may omit a block of which the peer lacks only the bodies.
		return answer.Height < height || answer.FirstHeight > height+1
	})
}
