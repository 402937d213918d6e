package accounting

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// sourceLookupTimeout bounds how long one request to the source delays a page of deposits.
	sourceLookupTimeout = 5 * time.Second
	// sourceRetryInterval keeps an unreachable source from delaying every page of a backlog.
	sourceRetryInterval = 10 * time.Second
)

// depositBatch locates the deposits that one delivered batch credited.
type depositBatch struct {
	event *protocol.BatchReceived
	// depositIndexes maps a packet's index to its deposit's index in the page.
	depositIndexes map[int]int
}

// sourceResolver finds the transactions of cross-ledger deposits, which only the source's blocks record. A
// deposit is final without them, so it gives up where the source is unreachable or pruned.
type sourceResolver struct {
	source *chain.Ledger
	// blocks is the latest page of consecutive source blocks.
	blocks    []*chain.EncodedBlock
	retryTime time.Time
}

// idSetter receives the transaction ID for a value of depositBatch.depositIndexes.
type idSetter func(depositIndex int, id protocol.Hash)

func (r *sourceResolver) addTransactionIDs(ctx context.Context, batches []depositBatch, setID idSetter) {
	slices.SortFunc(batches, func(left, right depositBatch) int {
		return cmp.Compare(left.event.Batch.SourceHeight, right.event.Batch.SourceHeight)
	})
	for len(batches) > 0 {
		height := batches[0].event.Batch.SourceHeight
		count := 1
		for count < len(batches) && batches[count].event.Batch.SourceHeight == height {
			count++
		}
		if block := r.getBlock(ctx, height, batches[len(batches)-1].event.Batch.SourceHeight); block != nil {
			copyTransactionIDs(block, batches[:count], setID)
		}
		batches = batches[count:]
	}
}

// getBlock returns nil if the block is not available. It also downloads later ones, up to lastHeight.
func (r *sourceResolver) getBlock(ctx context.Context, height, lastHeight uint64) *chain.EncodedBlock {
	if len(r.blocks) > 0 {
		if offset := height - r.blocks[0].Header.Height(); offset < uint64(len(r.blocks)) {
			return r.blocks[offset]
		}
	}
	if time.Now().Before(r.retryTime) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sourceLookupTimeout)
	defer cancel()
	start := time.Now()
	query := chain.PageQuery{
		FirstHeight: height,
		MaxBlocks:   int(min(lastHeight-height+1, apilimits.MaxBlocksPerPage)),
		Kinds:       []protocol.EventKind{protocol.EventTransactionsIncluded},
		// A longer delay would leave other endpoints too little of sourceLookupTimeout.
		MaxHedgeDelay: remote.HedgeDelay,
	}
	blocks, err := r.source.DownloadEncodedBlocks(ctx, query)
	if err != nil {
		if !errors.Is(err, sdkerr.ErrHistoryPruned) && time.Since(start) > remote.HedgeDelay {
			r.retryTime = time.Now().Add(sourceRetryInterval)
		}
		return nil
	}
	r.blocks = blocks
	return blocks[0]
}

// copyTransactionIDs sets the IDs of the deposits of batches that block sent.
func copyTransactionIDs(block *chain.EncodedBlock, batches []depositBatch, setID idSetter) {
	depositIndexes := make(map[protocol.BatchID]map[int]int)
	for _, batch := range batches {
		// After a fork, the source can hold another batch with the same ID and height.
		sent := protocol.EncodeEvent(&protocol.BatchSent{Batch: batch.event.Batch, Packets: batch.event.Packets})
		isSameBatch := func(event protocol.EncodedEvent) bool {
			return event.Kind == sent.Kind && event.BodyHash == sent.BodyHash
		}
		if slices.ContainsFunc(block.Events, isSameBatch) {
			depositIndexes[batch.event.Batch.BatchID] = batch.depositIndexes
		}
	}
	decoded, err := chain.DecodeBlock(block)
	if err != nil {
		return
	}
	for _, event := range chain.SelectEvents[*protocol.TransactionsIncluded](decoded) {
		for _, entry := range event.Transactions {
			if index, found := depositIndexes[entry.BatchID][entry.PacketIndex]; found &&
				entry.Kind == protocol.OperationTransfer {
				setID(index, entry.ID)
			}
		}
	}
}
