package payout

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// attestationBlockCount is how many blocks after an expiry validators get to attest it, which costs far less than a search.
const attestationBlockCount = 2

// validityRange holds the only heights that can execute a transaction.
type validityRange struct{ firstHeight, lastHeight uint64 }

// resolveExpired replaces the unknown status of each expired one of entries by the result of a search in verified blocks.
// Only validators attest non-inclusion, and they may have pruned blocks that a gateway retains.
func (p *Payer) resolveExpired(ctx context.Context, entries []*Entry, statuses []*client.Status, tipHeight uint64) error {
	indexesByRange := make(map[validityRange][]int)
	for index, entry := range entries {
		if state := statuses[index].State; entry.State != StateSigned || (state != client.StateUnknown && state != client.StatePending) {
			continue
		}
		transaction, err := protocol.DecodeTransaction(entry.Transaction)
		if err != nil {
			return err
		}
		// Validators that have pruned the window never attest it.
		if tipHeight > transaction.ValidUntilHeight+attestationBlockCount || (statuses[index].HistoryIncomplete && tipHeight > transaction.ValidUntilHeight) {
			heights := validityRange{transaction.GetFirstValidHeight(p.options.Ledger.Schedule().BlockInterval), transaction.ValidUntilHeight}
			indexesByRange[heights] = append(indexesByRange[heights], index)
		}
	}
	for heights, indexes := range indexesByRange {
		isExecuted, err := p.findExecutedIDs(ctx, heights)
		// An outage of the only endpoint with old blocks must not hold up the other entries.
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrHistoryPruned) {
			for _, index := range indexes {
				statuses[index] = &client.Status{State: client.StateUnknown, HistoryIncomplete: true, Cause: err}
			}
			continue
		} else if err != nil {
			return err
		}
		for _, index := range indexes {
			status := &client.Status{ID: entries[index].TransactionID, State: client.StateSaved}
			if !isExecuted[status.ID] {
				status.State = client.StateNotIncluded
			} else if p.isSend(entries[index].Withdrawal) {
				status.State = client.StateExecuted
			}
			statuses[index] = status
		}
	}
	return nil
}

// findExecutedIDs returns the set of the sender's payments in heights.
func (p *Payer) findExecutedIDs(ctx context.Context, heights validityRange) (map[protocol.Hash]bool, error) {
	isExecuted := make(map[protocol.Hash]bool)
	for block, err := range p.options.Ledger.ReadEvents(ctx, heights.firstHeight, heights.lastHeight, paymentEventKinds...) {
		if err != nil {
			return nil, err
		}
		payments, err := p.appendPayments(nil, block)
		if err != nil {
			return nil, err
		}
		for _, payment := range payments {
			isExecuted[payment.TransactionID] = true
		}
	}
	return isExecuted, nil
}
