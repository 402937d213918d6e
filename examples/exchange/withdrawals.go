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
	// idleSearchInterval keeps the transfer cursor within the retained history while nothing is signed.
	idleSearchInterval = 10 * time.Second

	outcomePaid = "paid"
	// outcomeUnknown needs an operator: the transfer may be in a block that the validators have pruned.
	outcomeUnknown = "unknown"
)

type withdrawal struct {
	withdrawalRequest
	// Transaction is the only signed transfer that can still pay the request, or nil.
	Transaction protocol.SignedTransaction `json:"transaction,omitempty"`
	// RecoveredID replaces Transaction for an executed transfer that was found in a block.
	RecoveredID protocol.Hash `json:"recovered_id,omitzero"`
	// RefundedIDs lists the executed transfers that did not pay the request.
	RefundedIDs []protocol.Hash `json:"refunded_ids,omitempty"`
	// IsSaved is set once a finalized block has the transfer.
	IsSaved bool `json:"saved,omitempty"`
	// FailureCounts counts the earlier transactions by their final state.
	FailureCounts map[client.State]int `json:"failure_counts,omitempty"`
	// Outcome is empty while the withdrawal is open, then outcomePaid, outcomeUnknown or why it is invalid.
	Outcome string `json:"outcome,omitempty"`
}

func (w *withdrawal) needsTransaction() bool {
	return w.Transaction == nil && w.RecoveredID.IsZero() && w.Outcome == ""
}

func (w *withdrawal) buildReference() (client.Reference, error) {
	if w.Transaction == nil {
		return client.Reference{ID: w.RecoveredID}, nil
	}
	return client.NewReference(w.Transaction)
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
		if status.State == client.StateRefunded {
			w.RefundedIDs = append(w.RefundedIDs, status.ID)
		}
		w.Transaction = nil
		w.RecoveredID = protocol.Hash{}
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
	db             database
	ledger         *client.Ledger
	key            protocol.PrivateKey
	windowOptions  client.WindowOptions
	idleSearchTime time.Time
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
	if err := p.db.runRead(func(tx transaction) error { return openWithdrawals.loadValues(tx, open) }); err != nil {
		return err
	}
	if err := p.advanceTransferCursor(ctx); err != nil || len(open) == 0 {
		return err
	}
	withdrawals := slices.SortedFunc(maps.Values(open), func(first, second *withdrawal) int { return cmp.Compare(first.ID, second.ID) })
	if err := p.signAndStore(ctx, withdrawals); errors.Is(err, client.ErrUnavailable) {
		slog.Warn("signing failed", "error", err)
	} else if err != nil {
		return err
	}
	withdrawals = slices.DeleteFunc(withdrawals, func(w *withdrawal) bool { return w.Outcome != "" || w.needsTransaction() })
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

// advanceTransferCursor ignores pruned blocks, which matter only once a withdrawal needs a transaction.
func (p *payer) advanceTransferCursor(ctx context.Context) error {
	if time.Since(p.idleSearchTime) < idleSearchInterval {
		return nil
	}
	p.idleSearchTime = time.Now()
	tip, err := p.ledger.GetTip(ctx)
	if err == nil {
		err = p.recordTransfers(ctx, tip.Height())
	}
	if errors.Is(err, client.ErrHistoryPruned) {
		return nil
	}
	return err
}

// signAndStore returns client.ErrUnavailable only if it has stored whatever it signed.
func (p *payer) signAndStore(ctx context.Context, withdrawals []*withdrawal) error {
	unsigned := slices.DeleteFunc(slices.Clone(withdrawals), func(w *withdrawal) bool { return !w.needsTransaction() })
	if len(unsigned) == 0 {
		return nil
	}
	window, err := p.ledger.GetSigningWindow(ctx, p.windowOptions)
	if err == nil {
		err = p.recordTransfers(ctx, window.StartHeight)
	}
	if err != nil {
		return err
	}
	slog.Info("signing withdrawals", "count", len(unsigned))
	for _, w := range unsigned {
		if err = p.signWithdrawal(ctx, window, w); err != nil {
			break
		}
	}
	return cmp.Or(p.storeWithdrawals(unsigned), err)
}

func (p *payer) signWithdrawal(ctx context.Context, window *client.SigningWindow, w *withdrawal) error {
	if err := p.db.runRead(w.recoverTransfer); err != nil || !w.needsTransaction() {
		return err
	}
	payment := client.PaymentRequest{Receiver: w.Receiver, Denom: w.Denom, Amount: w.Amount, Memo: w.ID}
	transfer, err := window.BuildTransfer(ctx, w.ID, payment)
	if protocol.GetRejectionCode(err) != "" {
		w.Outcome = "invalid " + err.Error()
		slog.Warn("withdrawal is invalid", "id", w.ID, "error", err)
		return nil
	} else if err != nil {
		return err
	}
	// A transfer that was refunded within its own window has a replacement only in the next.
	if signed := transfer.Sign(p.key); !slices.Contains(w.RefundedIDs, signed.ID()) {
		w.Transaction = signed
	}
	return nil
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
		if references[index], err = w.buildReference(); err != nil {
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
