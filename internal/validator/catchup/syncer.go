// Package catchup brings a validator to its ledger's tip, by block sync or from a snapshot, and
// decides from peers' answers when it is there.
//
// No claim of a peer is trusted. A height counts as proven only once the validator has verified
// its commit and holds its state, so a peer that reports a false height can only exclude itself
// from the quorum.
package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/replica"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// sourceTurn is how long block sync stays with one source, so that a slow one is not kept.
const sourceTurn = 2 * time.Second

// errSourceFailed marks an error that another source, or a later attempt, may not have.
var errSourceFailed = errors.New("download failed")

// Options holds the parameters of NewSyncer.
type Options struct {
	Genesis genesis.View
	Mesh    *peer.Mesh
	// PeerCount is the number of configured peers.
	PeerCount int
	Chain     *consensus.Chain
	Store     *store.Store
	Replica   *replica.Replica
	Logger    *slog.Logger
}

// Syncer advances the chain while the consensus engine is stopped.
type Syncer struct {
	options  Options
	failures map[protocol.PublicKey]sourceFailures
}

// NewSyncer returns a Syncer.
func NewSyncer(options Options) *Syncer {
	return &Syncer{options: options, failures: make(map[protocol.PublicKey]sourceFailures)}
}

// AdvanceChain makes one attempt to approach the heights in responses. It logs a peer's failure, and
// returns only errors after which the validator must stop.
func (s *Syncer) AdvanceChain(ctx context.Context, responses peersync.StatusResponses) error {
	height, canApplyBlocks, err := s.applyPendingBlock(ctx)
	if err != nil {
		return err
	}
	progress, err := s.options.Chain.LoadProgress()
	if err != nil {
		return err
	}
	source, useSnapshot, isFound := s.selectSource(responses, progress.Validators, height, canApplyBlocks)
	if !isFound {
		return nil
	}
	startedAt := time.Now()
	if useSnapshot {
		err = s.restoreSnapshot(ctx, source)
	} else {
		err = s.syncBlocks(ctx, source, height)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if errors.Is(err, errSourceFailed) || errors.Is(err, consensus.ErrInvalidBlock) || errors.Is(err, bodies.ErrUnavailable) {
		s.recordFailure(source.PublicKey, time.Since(startedAt))
		s.options.Logger.Warn("catching up from a peer failed", "peer", source.PublicKey, "error", err)
		return nil
	}
	return err
}

// applyPendingBlock returns the height from which to continue. canApplyBlocks is false if the
// ledger state does not match the chain, as after a crash in the middle of restoreSnapshot.
func (s *Syncer) applyPendingBlock(ctx context.Context) (height uint64, canApplyBlocks bool, err error) {
	progress, err := s.options.Chain.LoadProgress()
	if err != nil {
		return 0, false, err
	}
	if stateHeight := s.options.Replica.Height(); stateHeight != progress.Height && stateHeight != progress.Height+1 {
		return stateHeight, false, nil
	}
	err = s.options.Chain.ApplyPendingBlock(ctx, s.options.Replica)
	if errors.Is(err, bodies.ErrUnavailable) {
		s.options.Logger.Warn("committed block cannot be executed yet", "error", err)
		return progress.Height, true, nil
	}
	return s.options.Chain.LatestHeight(), true, err
}

func (s *Syncer) syncBlocks(ctx context.Context, response peersync.StatusResponse, height uint64) error {
	startedAt := time.Now()
	maxBlockBytes := s.options.Replica.GetMaxBlockBytes()
	for block, err := range s.getSource(response).FetchBlocks(ctx, height+1, response.Height-height, maxBlockBytes) {
		if err != nil {
			return fmt.Errorf("%w: %w", errSourceFailed, err)
		}
		if err := s.options.Chain.ApplyBlock(ctx, s.options.Replica, block); err != nil || time.Since(startedAt) > sourceTurn {
			return err
		}
	}
	return nil
}

func (s *Syncer) getSource(response peersync.StatusResponse) peersync.Source {
	return peersync.Source{Mesh: s.options.Mesh, Peer: peer.ID(response.PublicKey)}
}
