package service

import (
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// IndexedState is what the gateway's own blocks show of a transaction.
type IndexedState struct {
	// Transaction is nil unless an indexed block executed it.
	Transaction *index.Transaction
	IsDeclined  bool
	// HasGap is set for a saved transfer whose outcome may be in a block that the gateway lacks.
	HasGap bool
}

// ReadIndexedState is the part of FindTransaction that needs no upstream query, for a caller that lists many transactions.
func ReadIndexedState(ledger *mirror.Ledger, id protocol.Hash) (IndexedState, error) {
	tracker := &tracker{ledger: ledger, reference: upstream.Reference{ID: id}}
	if err := tracker.refreshState(); err != nil {
		return IndexedState{}, err
	}
	return IndexedState{Transaction: tracker.transaction, IsDeclined: tracker.declined != nil, HasGap: tracker.checkStillSaved() != nil}, nil
}
