package consensus

import (
	"bytes"
	"errors"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/cometconvert"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// MaxBlockBytes is CometBFT's own limit of a block.
	MaxBlockBytes = types.MaxBlockSizeBytes
	// MaxCommitOverheadBytes bounds what the encoding of a CommittedBlock adds to its block.
	MaxCommitOverheadBytes = 1 << 20
)

// ErrInvalidBlock reports a fetched block that fails verification.
var ErrInvalidBlock = errors.New("invalid block")

// CommittedBlock is a block as peers exchange it: with its commit, and with the validator sets of
// its height and the next. It is untrusted until a Chain has verified it.
type CommittedBlock struct {
	validators     *types.ValidatorSet
	nextValidators *types.ValidatorSet
	commit         *types.Commit
	block          *types.Block
	parts          *types.PartSet
}

// DecodeCommittedBlock parses the result of Chain.OpenCommittedBlock.
func DecodeCommittedBlock(encoded []byte) (_ *CommittedBlock, err error) {
	defer recoverError(&err)
	var decoded CommittedBlock
	var commit cmtproto.Commit
	reader := &delimitedReader{encoded}
	if decoded.validators, err = readValidatorSet(reader); err != nil {
		return nil, fmt.Errorf("decode validators: %w", err)
	}
	if decoded.nextValidators, err = readValidatorSet(reader); err != nil {
		return nil, fmt.Errorf("decode next validators: %w", err)
	}
	if err = reader.readPerValidatorMessage(&commit); err == nil {
		decoded.commit, err = types.CommitFromProto(&commit)
	}
	if err != nil {
		return nil, fmt.Errorf("decode commit: %w", err)
	}
	block, err := reader.readBytes()
	if err == nil {
		decoded.block, err = decodeBlock(block)
	}
	if err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	decoded.parts, err = decoded.block.MakePartSet(types.BlockPartSizeBytes)
	return &decoded, err
}

// verifyCommit checks every signature of the commit against state.Validators.
func (b *CommittedBlock) verifyCommit(state sm.State, validateBlock func(sm.State, *types.Block) error) error {
	candidate, err := cmtconsensus.NewIngestCandidate(b.block, b.parts, b.commit, nil, validateBlock)
	if err == nil {
		err = candidate.Verify(state)
	}
	if err != nil {
		return fmt.Errorf("%w at height %d: %w", ErrInvalidBlock, b.block.Height, err)
	}
	return nil
}

// VerifyAnchor verifies a block without its predecessors, given the validator set that
// the caller trusts at its height.
func (c *Chain) VerifyAnchor(anchor *CommittedBlock, trusted protocol.ValidatorSet) (Decision, error) {
	trustedValidatorsHash := cometconvert.BuildConsensusValidators(trusted).Hash()
	state := c.genesisState
	state.Validators = anchor.validators
	err := anchor.verifyCommit(state, func(_ sm.State, block *types.Block) error {
		switch {
		case !bytes.Equal(anchor.validators.Hash(), trustedValidatorsHash) ||
			!bytes.Equal(block.ValidatorsHash, trustedValidatorsHash):
			return fmt.Errorf("validators do not have the trusted hash %X", trustedValidatorsHash)
		case !bytes.Equal(anchor.nextValidators.Hash(), block.NextValidatorsHash):
			return fmt.Errorf("next validators do not have the hash %X", block.NextValidatorsHash)
		case !bytes.Equal(c.computeAppHash(anchor.nextValidators), block.AppHash):
			return fmt.Errorf("proposer priorities do not match the app hash %X", block.AppHash)
		}
		return nil
	})
	if err != nil {
		return Decision{}, err
	}
	return anchor.buildDecision(), nil
}

// GetNextValidators returns the set of the height after b.
func (b *CommittedBlock) GetNextValidators() protocol.ValidatorSet {
	return convertValidatorSet(b.nextValidators)
}

// BuildHeader returns the unverified header of b.
func (b *CommittedBlock) BuildHeader() (_ *lightclient.Header, err error) {
	defer recoverError(&err)
	return b.buildDecision().BuildHeader()
}

func (b *CommittedBlock) buildDecision() Decision {
	return Decision{
		Proposal: newProposal(b.block.Height, b.block.Time, b.block.ProposerAddress,
			b.block.Txs.ToSliceOfBytes()),
		signedHeader:   types.SignedHeader{Header: &b.block.Header, Commit: b.commit},
		nextValidators: b.nextValidators,
	}
}

// LoadDecision returns the stored block at height, for an application that has lost it.
func (c *Chain) LoadDecision(height uint64) (Decision, error) {
	encoded, err := c.encodeCommittedBlock(height)
	if err != nil {
		return Decision{}, err
	}
	stored, err := DecodeCommittedBlock(encoded)
	if err != nil {
		return Decision{}, err
	}
	return stored.buildDecision(), nil
}

// LoadVotedBlock returns the block of header for ApplyBlock, if the local validator has voted for it and still has it among
// its locked blocks. Otherwise it returns nil. The engine must be stopped.
func (c *Chain) LoadVotedBlock(header *lightclient.Header) (*CommittedBlock, error) {
	commit := cometconvert.BuildConsensusCommit(&header.Commit)
	block, parts, err := c.lockedBlocks.loadBlock(&cmtproto.Vote{BlockID: commit.BlockID.ToProto()})
	if err != nil {
		return nil, addLockedBlockRepair(fmt.Errorf("read locked block: %w", err), c.lockedBlocks.directory)
	}
	if block == nil {
		return nil, nil
	}
	return &CommittedBlock{commit: commit, block: block, parts: parts}, nil
}

// VerifyKnownAnchor is VerifyAnchor for a block whose hash the caller already trusts.
func (c *Chain) VerifyKnownAnchor(anchor *CommittedBlock, hash protocol.Hash) error {
	if !anchor.block.HashesTo(hash[:]) {
		return fmt.Errorf("%w: hash is %X, expected %X", ErrInvalidBlock, anchor.block.Hash(), hash[:])
	}
	// VerifyAnchor compares these validators with the hash in the header.
	_, err := c.VerifyAnchor(anchor, convertValidatorSet(anchor.validators))
	return err
}

// ResetToGenesis replaces the stores with the state before block 1. After a crash in between, OpenChain
// finds them empty and does the same.
func (c *Chain) ResetToGenesis() error {
	if err := c.database.ReplaceContents(dbm.NewMemDB()); err != nil {
		return err
	}
	return c.loadStores()
}

// ResetToAnchor atomically replaces the stores with the state after anchor, which must have passed
// VerifyAnchor. members is the application's Outcome.Validators at that height.
func (c *Chain) ResetToAnchor(anchor *CommittedBlock, members protocol.ValidatorSet) (err error) {
	defer recoverError(&err)
	scheduled, _, err := advanceValidatorSet(anchor.nextValidators, members)
	if err != nil {
		return err
	}
	height := anchor.block.Height
	state := c.genesisState
	state.LastBlockHeight = height
	state.LastBlockID = anchor.commit.BlockID
	state.LastBlockTime = anchor.block.Time
	state.LastValidators = anchor.validators
	state.Validators = anchor.nextValidators
	state.NextValidators = scheduled
	state.LastHeightValidatorsChanged = height + 2
	state.LastHeightConsensusParamsChanged = height + 1
	state.LastResultsHash = sm.TxResultsHash(newEmptyResults(len(anchor.block.Txs)))
	state.AppHash = c.computeAppHash(scheduled)

	staging := dbm.NewMemDB()
	store.NewBlockStore(staging).SaveBlock(anchor.block, anchor.parts, anchor.commit)
	err = errors.Join(
		sm.NewStore(staging, sm.StoreOptions{}).Bootstrap(state),
		saveValidatorSets(staging, height, anchor.validators, anchor.nextValidators),
		saveValidatorSets(staging, height+1, anchor.nextValidators, scheduled),
	)
	if err != nil {
		return err
	}
	if err := c.database.ReplaceContents(staging); err != nil {
		return err
	}
	c.blocks.Store(store.NewBlockStore(c.database))
	c.votes.addCommit(anchor.commit)
	return nil
}
