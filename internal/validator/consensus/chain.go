package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/cometconvert"
	"github.com/proofrelay/proofrelay/internal/validator/cometdb"
	"github.com/proofrelay/proofrelay/protocol"
)

// ChainOptions holds the parameters of OpenChain.
type ChainOptions struct {
	Directory string
	// LockedBlockDirectory is outside Directory, because it must last as long as the signing state.
	LockedBlockDirectory string
	ChainID              string
	GenesisTime          time.Time
	GenesisHash          []byte
	GenesisValidators    protocol.ValidatorSet
	// OnFailure receives I/O errors, after which the process must stop.
	OnFailure  func(error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Chain holds CometBFT's blocks and state. Its read-only methods are safe for concurrent use.
type Chain struct {
	options      ChainOptions
	logger       cometLogger
	genesisState sm.State
	database     *cometdb.Database
	states       sm.Store
	blocks       atomic.Pointer[store.BlockStore]
	wal          writeAheadLog
	lockedBlocks *lockedBlockStore
	votes        voteIndex
	conflicts    *conflictCounter
	// pacer and network are set while the engine runs.
	pacer   atomic.Pointer[pacer]
	network atomic.Pointer[network]
}

// OpenChain opens the stores in options.Directory, or creates them at genesis.
func OpenChain(options ChainOptions) (*Chain, error) {
	lockedBlocks, err := openLockedBlockStore(options.LockedBlockDirectory)
	if err != nil {
		return nil, addLockedBlockRepair(err, options.LockedBlockDirectory)
	}
	database, err := cometdb.Open(filepath.Join(options.Directory, "blocks"), options.Logger, options.OnFailure)
	if err != nil {
		return nil, err
	}
	chain := &Chain{
		options:      options,
		logger:       newCometLogger(options.Logger),
		database:     database,
		states:       stateStore{sm.NewStore(database, sm.StoreOptions{DiscardABCIResponses: true}), database},
		wal:          writeAheadLog{filepath.Join(options.Directory, "wal")},
		lockedBlocks: lockedBlocks,
		conflicts:    newConflictCounter(options.Logger, options.Registerer),
	}
	if err := chain.loadStores(); err != nil {
		return nil, errors.Join(fmt.Errorf("load consensus state in %s: %w", options.Directory, err), database.Close())
	}
	return chain, nil
}

func (c *Chain) loadStores() (err error) {
	defer recoverError(&err)
	c.blocks.Store(store.NewBlockStore(c.database))
	if c.genesisState, err = c.buildGenesisState(); err != nil {
		return err
	}
	state, err := c.loadState()
	if err == nil && state.IsEmpty() {
		state = c.genesisState
		err = c.states.Save(c.genesisState)
	}
	if err != nil {
		return err
	}
	// Only the chain ID covers the fields that version 2 adds to the genesis.
	if !bytes.Equal(state.AppHash, c.computeAppHash(state.NextValidators)) || state.ChainID != c.options.ChainID {
		return fmt.Errorf("the data was not created from the genesis with hash %x and chain ID %q",
			c.options.GenesisHash, c.options.ChainID)
	}
	c.indexStoredCommits(state.Validators)
	return c.indexLoggedVotes(state)
}

func (c *Chain) buildGenesisState() (sm.State, error) {
	parameters := types.DefaultConsensusParams()
	parameters.Block.MaxBytes = types.MaxBlockSizeBytes
	// Blocks carry no CometBFT evidence, so no old header has to be kept to verify it.
	parameters.Evidence = types.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: time.Nanosecond}
	document := &types.GenesisDoc{
		GenesisTime: c.options.GenesisTime.UTC(), ChainID: c.options.ChainID, ConsensusParams: parameters,
	}
	for _, member := range cometconvert.BuildConsensusValidators(c.options.GenesisValidators).Validators {
		document.Validators = append(document.Validators, types.GenesisValidator{
			PubKey: member.PubKey, Power: member.VotingPower,
		})
	}
	state, err := sm.MakeGenesisState(document)
	if err == nil {
		state.AppHash = c.computeAppHash(state.NextValidators)
	}
	return state, err
}

// Close closes the stores.
func (c *Chain) Close() error { return c.database.Close() }

func (c *Chain) loadState() (sm.State, error) { return c.states.Load() }

// Progress describes the latest applied block.
type Progress struct {
	Height uint64
	// The validator sets of Height (empty at genesis), Height+1 and Height+2.
	LastValidators, Validators, NextValidators protocol.ValidatorSet
}

// LoadProgress returns the latest applied height and the validator sets around it.
func (c *Chain) LoadProgress() (Progress, error) {
	state, err := c.loadState()
	if err != nil {
		return Progress{}, err
	}
	return Progress{
		Height:         uint64(state.LastBlockHeight),
		LastValidators: convertValidatorSet(state.LastValidators),
		Validators:     convertValidatorSet(state.Validators),
		NextValidators: convertValidatorSet(state.NextValidators),
	}, nil
}

// LatestHeight returns the height of the latest stored block, which may not be applied yet.
func (c *Chain) LatestHeight() uint64 { return uint64(c.blocks.Load().Height()) }

// EarliestHeight returns the height of the oldest stored block, or 0 if there is none.
func (c *Chain) EarliestHeight() uint64 { return uint64(c.blocks.Load().Base()) }

// ApplyPendingBlock applies the latest stored block if a crash or an error has left it unapplied.
func (c *Chain) ApplyPendingBlock(ctx context.Context, application Application) (err error) {
	defer recoverError(&err)
	state, err := c.loadState()
	blocks := c.blocks.Load()
	height := state.LastBlockHeight + 1
	if err != nil || blocks.Height() < height {
		return err
	}
	_, err = c.newExecutor(ctx, application).ApplyVerifiedBlock(state, blocks.LoadBlockMeta(height).BlockID,
		blocks.LoadBlock(height))
	return err
}

// ApplyBlock verifies, stores and applies the block that follows the latest applied one. It
// returns an error that wraps ErrInvalidBlock if verification fails.
func (c *Chain) ApplyBlock(ctx context.Context, application Application, fetched *CommittedBlock) (err error) {
	defer recoverError(&err)
	state, err := c.loadState()
	if err != nil {
		return err
	}
	executor := c.newExecutor(ctx, application)
	if err := fetched.verifyCommit(state, executor.ValidateBlock); err != nil {
		return err
	}
	if blocks := c.blocks.Load(); blocks.Height() < fetched.block.Height {
		blocks.SaveBlock(fetched.block, fetched.parts, fetched.commit)
	}
	_, err = executor.ApplyVerifiedBlock(state, fetched.commit.BlockID, fetched.block)
	return err
}

// recoverError converts a panic to an error. CometBFT reports I/O errors and some decoding errors
// by panicking.
func recoverError(result *error) {
	if value := recover(); value != nil {
		*result = fmt.Errorf("cometbft: %v", value)
	}
}
