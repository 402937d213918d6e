package client

import (
	"context"
	"iter"

	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/internal/sdk/txwait"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DownloadBodies returns events with the bodies that the validators serve for their hashes.
func (l *Ledger) DownloadBodies(
	ctx context.Context, header *lightclient.Header, events []protocol.EncodedEvent,
) ([]protocol.EncodedEvent, error) {
	block := &EncodedBlock{Header: header}
	for _, event := range events {
		event.Body = nil
		block.Events = append(block.Events, event)
	}
	return block.Events, l.inner.DownloadEventBodies(ctx, block, func(protocol.EventKind) bool { return true })
}

// UseFileOrder makes the next request try the endpoints in the order of the network file.
func (l *Ledger) UseFileOrder() {
	for _, endpoint := range l.inner.ListAllEndpoints() {
		l.inner.Pool.SuspendFor(endpoint, 0)
		l.inner.Pool.Demote(endpoint)
	}
}

// ListStatementRows is the rows of GetStatement, for a network without gateways.
func (l *Ledger) ListStatementRows(
	ctx context.Context, address protocol.Address, firstHeight, lastHeight uint64,
) iter.Seq2[StatementRow, error] {
	return accounting.ListRows(ctx, l.inner, address, firstHeight, lastHeight)
}

// QueryWait returns the error with which the periodic query of a wait for reference would end that wait.
func (l *Ledger) QueryWait(ctx context.Context, reference Reference) error {
	return txwait.QueryOnce(ctx, l.inner, reference)
}

func (l *Ledger) RepeatWhileLinking(query func() (isDone bool)) { l.inner.RepeatWhileLinking(query) }
