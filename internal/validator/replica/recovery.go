package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
)

// RecoverState loads a checkpoint, or the genesis, and executes the block log after it. Every
// state is compared with the trailer of its block.
func (r *Replica) RecoverState(ctx context.Context) error {
	startedAt := time.Now()
	if err := r.loadBaseState(ctx); err != nil {
		return err
	}
	baseHeight := r.Height()
	progressLog := rate.Sometimes{Interval: time.Second}
	for r.Height() < r.options.Store.LatestHeight() && ctx.Err() == nil {
		progressLog.Do(func() {
			r.options.Logger.Info("replaying block log", "height", r.Height(),
				"last_height", r.options.Store.LatestHeight())
		})
		if err := r.replayBlock(ctx, r.Height()+1); err != nil {
			return fmt.Errorf("replay block %d: %w", r.Height()+1, err)
		}
	}
	r.options.Logger.Info("recovered ledger state", "checkpoint_height", baseHeight, "height", r.Height(),
		"seconds", time.Since(startedAt).Seconds())
	r.unreplayedHeights <- eventlog.HeightRange{First: max(1, r.computeRetainHeight(r.Height())), Last: baseHeight}
	return ctx.Err()
}

// loadBaseState falls back to an older checkpoint, and then to the genesis, if the log reaches it.
func (r *Replica) loadBaseState(ctx context.Context) error {
	var failures []error
	for _, height := range r.options.Store.ListCheckpoints() {
		logged, header, state, err := r.loadCheckpoint(height)
		if err == nil {
			if state, err = r.recoverPaymentLog(ctx, state); err == nil {
				r.publishBaseState(logged, header, state)
			}
			return err
		}
		r.options.Logger.Error("checkpoint is unusable", "height", height, "error", err)
		failures = append(failures, fmt.Errorf("load checkpoint %d: %w", height, err))
	}
	if earliestHeight := r.options.Store.EarliestHeight(); earliestHeight > 1 {
		return errors.Join(append(failures, fmt.Errorf("no checkpoint is usable, and the block log starts at height %d", earliestHeight))...)
	}
	state, err := ledger.NewGenesisState(r.options.Parameters, r.options.Genesis.Host.ScanAccounts)
	if err == nil {
		state, err = r.restorePaymentLog(ctx, state, r.readGenesisPayments)
	}
	if err == nil {
		r.publishState(&store.LoggedBlock{Time: r.options.Genesis.Schedule.GenesisTime}, state)
	}
	return err
}

func (r *Replica) loadCheckpoint(height uint64) (*store.LoggedBlock, *lightclient.Header, *ledger.State, error) {
	logged, err := r.options.Store.GetBlock(height)
	if err != nil {
		return nil, nil, nil, err
	}
	header, err := lightclient.DecodeHeader(logged.SignedHeader)
	if err != nil {
		return nil, nil, nil, err
	}
	checkpoint, err := r.options.Store.OpenCheckpoint(height)
	if err != nil {
		return nil, nil, nil, err
	}
	defer checkpoint.Close()
	state, err := ledger.ReadSnapshot(r.options.Parameters, checkpoint, header.Trailer)
	return logged, header, state, err
}

// publishBaseState publishes the state of a checkpoint or snapshot, whose blocks this process has not executed.
func (r *Replica) publishBaseState(logged *store.LoggedBlock, header *lightclient.Header, state *ledger.State) {
	r.dateClientHeader(logged, state.Client().LatestHeight())
	r.options.Store.SetAccumulatorFirstHeight(state.GetAccumulatorFirstHeight())
	r.publishState(logged, state.WithBlockHash(header.Hash()))
}

func (r *Replica) replayBlock(ctx context.Context, height uint64) error {
	logged, err := r.options.Store.GetBlock(height)
	if err != nil {
		return err
	}
	header, err := lightclient.DecodeHeader(logged.SignedHeader)
	if err != nil {
		return err
	}
	proposal := consensus.Proposal{Height: height, Items: logged.Items}
	copy(proposal.Proposer[:], logged.Proposer)
	executed, err := r.executeLoggedBlock(ctx, proposal)
	if err == nil {
		err = r.options.Bodies.RestoreBodies(executed.block)
	}
	if err != nil {
		return err
	}
	return r.publishBlock(logged, header, executed)
}

// executeLoggedBlock gives up on a lost body only after an attempt with two thirds of the other validators connected.
func (r *Replica) executeLoggedBlock(ctx context.Context, proposal consensus.Proposal) (*execution, error) {
	for {
		peerCount := len(r.options.Mesh.ConnectedPeers())
		executed, err := r.executeDecision(ctx, proposal)
		if !errors.Is(err, bodies.ErrUnavailable) || ctx.Err() != nil || 3*peerCount >= 2*(len(r.state.Validators())-1) {
			return executed, err
		}
		r.options.Logger.Warn("a stored body is lost; waiting for peers that have it", "height", proposal.Height,
			"connected_peers", peerCount, "error", err)
	}
}

// InstallSnapshot replaces the log and the state with a state that is verified against header, and that
// RestorePaymentLog has returned.
func (r *Replica) InstallSnapshot(
	state *ledger.State, header *lightclient.Header, changes []store.ValidatorSetChange,
) error {
	logged := &store.LoggedBlock{Height: header.Height(), Time: header.CommitTime(), SignedHeader: header.Encode()}
	err := r.checkpoints.replaceCheckpoints(func() error {
		return r.options.Store.ImportSnapshot(logged, changes, state.WriteSnapshot)
	})
	if err == nil {
		r.publishBaseState(logged, header, state)
	}
	return err
}
