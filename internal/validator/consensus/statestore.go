package consensus

import (
	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// stateStore adapts CometBFT's state store to what a Chain reads from it.
type stateStore struct {
	sm.Store
	database dbm.DB
}

// Save also stores the validator sets of the next block, so that it can be served once it is stored.
func (s stateStore) Save(state sm.State) error {
	if err := saveValidatorSets(s.database, state.LastBlockHeight+1, state.Validators,
		state.NextValidators); err != nil {
		return err
	}
	return s.Store.Save(state)
}

// PruneStates also deletes the validator sets of those heights. The block executor calls it once their blocks are pruned.
func (s stateStore) PruneStates(firstHeight, retainHeight, evidenceHeight int64) error {
	for height := firstHeight; height < retainHeight; height++ {
		if err := s.database.Delete(getValidatorSetsKey(height)); err != nil {
			return err
		}
	}
	return s.Store.PruneStates(firstHeight, retainHeight, evidenceHeight)
}

// SaveFinalizeBlockResponse omits a synced write that only CometBFT's handshake would read.
func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

// LoadValidators skips the reconstruction of proposer priorities, whose cost grows with the height.
// The block executor, its only caller, does not read them.
func (s stateStore) LoadValidators(height int64) (*types.ValidatorSet, error) {
	if fast, ok := s.Store.(interface {
		LoadValidatorsFast(int64) (*types.ValidatorSet, error)
	}); ok {
		return fast.LoadValidatorsFast(height)
	}
	return s.Store.LoadValidators(height)
}
