package client

import (
	"context"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DownloadBodies returns events with the bodies that the validators serve for their hashes.
func (l *Ledger) DownloadBodies(ctx context.Context, header *lightclient.Header, events []protocol.EncodedEvent) ([]protocol.EncodedEvent, error) {
	block := &encodedBlock{header: header}
	for index, event := range events {
		event.Body = nil
		block.events, block.missingIndexes = append(block.events, event), append(block.missingIndexes, uint32(index))
	}
	return block.events, l.downloadMissingBodies(ctx, block)
}

// PreferEndpoint makes the next request start with the endpoint at index.
func (l *Ledger) PreferEndpoint(index int) { l.preferredIndex.Store(int64(index)) }
