package client

import (
	"context"
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DownloadBodies returns events with the bodies that the validators serve for their hashes.
func (l *Ledger) DownloadBodies(
	ctx context.Context, header *lightclient.Header, events []protocol.EncodedEvent,
) ([]protocol.EncodedEvent, error) {
	block := &EncodedBlock{Header: header}
	for index, event := range events {
		event.Body = nil
		block.Events, block.missingIndexes = append(block.Events, event), append(block.missingIndexes, uint32(index))
	}
	return block.Events, l.downloadMissingBodies(ctx, block)
}

// UseFileOrder makes the next request try the endpoints in the order of the network file.
func (l *Ledger) UseFileOrder() {
	for _, endpoint := range slices.Concat(l.gateways, l.validators) {
		l.pool.SuspendFor(endpoint, 0)
		l.pool.Demote(endpoint)
	}
}

// ListStatementRows is the rows of GetStatement, for a network without gateways.
func (l *Ledger) ListStatementRows(
	ctx context.Context, address protocol.Address, firstHeight, lastHeight uint64,
) iter.Seq2[StatementRow, error] {
	return (&Statement{ledger: l, addresses: []protocol.Address{address}}).listRows(ctx, firstHeight, lastHeight)
}

// QueryWait returns the error with which the periodic query of a wait for reference would end that wait.
func (l *Ledger) QueryWait(ctx context.Context, reference Reference) error {
	w := &waiter{ledger: l, reference: reference}
	w.status.Store(&Status{ID: reference.ID, State: StateUnknown})
	_, err := w.queryQuorumStatus(ctx)
	return err
}

func (l *Ledger) RepeatWhileLinking(query func() (isDone bool)) { l.repeatWhileLinking(query) }
