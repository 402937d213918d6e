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

// UseOnlyHTTP2 skips the first requests' use of HTTP/1.1.
func (c *Client) UseOnlyHTTP2() { c.connections.transport.requestCount.Store(maxHTTP1Requests) }

// EvictLearnedSets has the effect of the long chains of set changes that retired keys can sign.
func (l *Ledger) EvictLearnedSets() { l.sets.later.Purge() }

// ListStatementRows is the rows of GetStatement, for a network without gateways.
func (l *Ledger) ListStatementRows(
	ctx context.Context, address protocol.Address, firstHeight, lastHeight uint64,
) iter.Seq2[StatementRow, error] {
	return l.listStatementRows(ctx, address, firstHeight, lastHeight)
}
