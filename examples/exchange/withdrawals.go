package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	roundInterval = 100 * time.Millisecond

	outcomePaid = "paid"
	// outcomeUnknown needs an operator: the transfer may be in a block that the validators have pruned.
	outcomeUnknown = "unknown"
)

type withdrawal struct {
	withdrawalRequest
	// Transaction is the only signed transfer that can still pay the request, or nil.
	Transaction protocol.SignedTransaction `json:"transaction,omitempty"`
	// IsSaved is set once a finalized block has Transaction.
	IsSaved bool `json:"saved,omitempty"`
	// FailureCounts counts the earlier transactions by their final state.
	FailureCounts map[client.State]int `json:"failure_counts,omitempty"`
	// Outcome is empty while the withdrawal is open, then outcomePaid, outcomeUnknown or why it is invalid.
	Outcome string `json:"outcome,omitempty"`
}

// applyStatus discards Transaction only on proof that it never pays. A rejection, a timeout of a
// request, client.StateUnknown and client.StateUndetermined are no such proof.
func (w *withdrawal) applyStatus(status *client.Status, hasExpired bool) {
	switch status.State {
	case client.StateSaved:
		w.IsSaved = true
	case client.StateCredited, client.StateAcknowledged:
		w.IsSaved = true
		w.Outcome = outcomePaid
	case client.StateNotIncluded, client.StateRefunded:
		if w.FailureCounts == nil {
			w.FailureCounts = make(map[client.State]int)
		}
		w.FailureCounts[status.State]++
		w.Transaction = nil
		w.IsSaved = false
	default:
		w.IsSaved = w.IsSaved || status.State == client.StateUndetermined
		if status.HistoryIncomplete && hasExpired {
			w.Outcome = outcomeUnknown
			slog.Error("withdrawal is older than the retained history", "id", w.ID, "transaction_id", status.ID)
		}
	}
}

// payer advances all open withdrawals together, in one round per block.
type payer struct {
	db                database
	ledger            *client.Ledger
	key               protocol.PrivateKey
	validity, timeout time.Duration
}

func (p *payer) payWithdrawals(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := p.runRound(ctx); errors.Is(err, client.ErrUnavailable) {
			slog.Warn("retrying withdrawals", "error", err)
		} else if err != nil {
			return err
		}
		time.Sleep(roundInterval)
	}
	return ctx.Err()
}

// runRound starts from the database alone, so the first round after a crash is like any other.
func (p *payer) runRound(ctx context.Context) error {
	open := make(map[string]*withdrawal)
	if err := p.db.runRead(func(tx transaction) error { return openWithdrawals.loadValues(tx, open) }); err != nil || len(open) == 0 {
		return err
	}
	withdrawals := slices.SortedFunc(maps.Values(open), func(first, second *withdrawal) int { return cmp.Compare(first.ID, second.ID) })
	if err := p.signAndStore(ctx, withdrawals); err != nil {
		return err
	}
	withdrawals = slices.DeleteFunc(withdrawals, func(w *withdrawal) bool { return w.Outcome != "" })
	// An overloaded ledger refuses submissions, but still answers about the earlier ones.
	if err := p.submitUnsaved(ctx, withdrawals); err != nil {
		slog.Warn("submission failed", "error", err)
	}
	tip, err := p.ledger.GetTip(ctx)
	if err == nil {
		tip, err = p.ledger.WaitForBlock(ctx, tip.Height())
	}
	if err != nil {
		return err
	}
	return p.storeStatuses(ctx, withdrawals, tip.Height())
}

func (p *payer) signAndStore(ctx context.Context, withdrawals []*withdrawal) (err error) {
	unsigned := slices.DeleteFunc(slices.Clone(withdrawals), func(w *withdrawal) bool { return w.Transaction != nil })
	if len(unsigned) == 0 {
		return nil
	}
	slog.Info("signing withdrawals", "count", len(unsigned))
	for _, w := range unsigned {
		payment := client.PaymentRequest{Receiver: w.Receiver, Denom: w.Denom, Amount: w.Amount, Memo: w.ID, Validity: p.validity}
		w.Transaction, err = p.ledger.SignTransfer(ctx, p.key, client.TransferRequest{PaymentRequest: payment, Timeout: p.timeout})
		if protocol.GetRejectionCode(err) != "" {
			w.Outcome = "invalid " + err.Error()
			slog.Warn("withdrawal is invalid", "id", w.ID, "error", err)
		} else if err != nil {
			return err
		}
	}
	return p.storeWithdrawals(unsigned)
}

// submitUnsaved returns the failure of the request, or else the first rejection.
func (p *payer) submitUnsaved(ctx context.Context, withdrawals []*withdrawal) error {
	var transactions []protocol.SignedTransaction
	for _, w := range withdrawals {
		if !w.IsSaved {
			transactions = append(transactions, w.Transaction)
		}
	}
	if len(transactions) == 0 {
		return nil
	}
	slog.Info("submitting withdrawals", "count", len(transactions))
	rejections, err := p.ledger.Submit(ctx, transactions...)
	return cmp.Or(err, cmp.Or(rejections...))
}

func (p *payer) storeStatuses(ctx context.Context, withdrawals []*withdrawal, tipHeight uint64) (err error) {
	references := make([]client.Reference, len(withdrawals))
	for index, w := range withdrawals {
		if references[index], err = client.NewReference(w.Transaction); err != nil {
			return err
		}
	}
	statuses, err := p.ledger.GetStatuses(ctx, references)
	if err != nil {
		return err
	}
	stateCounts := make(map[client.State]int)
	for index, status := range statuses {
		withdrawals[index].applyStatus(status, tipHeight > references[index].ValidUntilHeight)
		stateCounts[status.State]++
	}
	slog.Info("storing statuses", "height", tipHeight, "counts", stateCounts)
	return p.storeWithdrawals(withdrawals)
}

func (p *payer) storeWithdrawals(withdrawals []*withdrawal) error {
	return p.db.runUpdate(func(tx transaction) (err error) {
		for _, w := range withdrawals {
			if w.Outcome == "" {
				err = openWithdrawals.putValue(tx, w.ID, w)
			} else {
				err = errors.Join(openWithdrawals.deleteValue(tx, w.ID), closedWithdrawals.putValue(tx, w.ID, w))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
