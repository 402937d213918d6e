package txquery

import (
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// An archive has no index. Where the endpoints' indexes lack the blocks that decide a status, the client reads those
// blocks itself. A complete scan also proves absence, with no attestation.

// SentBatchKinds are the events that describe a block's transfers.
var SentBatchKinds = []protocol.EventKind{protocol.EventTransactionsIncluded, protocol.EventBatchSent}

// scanWindow looks for a transaction in the finalized blocks of window, and records it in s.proven. isAbsent means that
// no block executed it or ever will.
func (s InclusionSearch) scanWindow(ctx context.Context, window protocol.NonInclusion) (isAbsent bool, _ error) {
	l, id := s.ledger, window.TransactionID
	tip, err := l.GetTip(ctx)
	if err != nil {
		return false, err
	}
	isListed := func(event *protocol.TransactionsIncluded) bool {
		return slices.ContainsFunc(event.Transactions, func(entry protocol.IncludedTransaction) bool { return entry.ID == id })
	}
	for block, err := range l.ScanEvents(ctx, window.FirstHeight, min(window.LastHeight, tip.Height()), protocol.EventTransactionsIncluded, protocol.EventSendsExecuted) {
		isIncluded := err == nil && slices.ContainsFunc(chain.SelectEvents[*protocol.TransactionsIncluded](block), isListed)
		if isIncluded {
			block, err = l.DownloadDecodedBlock(ctx, block.Height(), slices.Concat(SentBatchKinds, []protocol.EventKind{protocol.EventSendsExecuted}))
		}
		if err == nil {
			err = s.recordInclusions(block)
		}
		if err != nil || s.Proven[id].Load() != nil {
			return false, err
		}
		if isIncluded {
			return false, fmt.Errorf("block %d of %s lists transaction %s without its payment", block.Height(), l.ID(), id)
		}
	}
	return tip.Height() >= window.LastHeight, nil
}

// scanSettlements applies the settlements of batch up to lastHeight, and stops once none of its transfers is unsettled.
func scanSettlements(ctx context.Context, l *chain.Ledger, batch txstatus.Batch, lastHeight uint64) error {
	for block, err := range l.ScanEvents(ctx, batch[0].Included.Height+1, lastHeight, protocol.EventBatchSettled) {
		if err != nil {
			return err
		}
		if ApplyBatchEvents(batch, BatchEvents{blocks: []*chain.Block{block}}); !slices.ContainsFunc(batch, txstatus.IsUnsettled) {
			break
		}
	}
	return nil
}
