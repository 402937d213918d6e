package rpc

import (
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// historySource implements historyapi.Source. The store can be ahead of the published tip.
type historySource struct {
	*store.Store
	tip               *chain.Tip
	genesisValidators protocol.ValidatorSet
}

func (s historySource) GetGenesisValidators() protocol.ValidatorSet { return s.genesisValidators }

func (s historySource) WatchHeight() (uint64, <-chan struct{}) {
	latest, changed := s.tip.WatchLatest()
	return latest.Height, changed
}

func (s historySource) GetSignedHeader(height uint64) ([]byte, error) {
	if recent := s.tip.FindBlock(height); recent != nil {
		return recent.SignedHeader, nil
	}
	return s.Store.GetSignedHeader(height)
}

func (s historySource) ListSetChangeHeaders(fromHeight uint64, limit int) (headers [][]byte, err error) {
	changes, err := s.ListValidatorSetChanges(fromHeight, limit)
	for _, change := range changes {
		headers = append(headers, change.SignedHeader)
	}
	return headers, err
}
