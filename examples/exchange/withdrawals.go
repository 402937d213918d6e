package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	roundInterval = 100 * time.Millisecond
	// idleRoundInterval keeps the payer's cursor within the retained history while no withdrawal is open.
	idleRoundInterval = 10 * time.Second
)

// permanentCodes are the faults of a request in every state of the ledgers. A lost database forgets that a withdrawal
// was closed, so one that was closed for another cause, such as a denom that is not listed yet, could be paid later.
var permanentCodes = []protocol.Code{protocol.CodeInvalidField, protocol.CodeWrongLedger}

type withdrawal struct {
	withdrawalRequest
	// These fields copy the payer's entry for the report. No decision depends on them.
	State         payout.State  `json:"state,omitempty"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	RefundCount   int           `json:"refund_count,omitempty"`
	ExpiredCount  int           `json:"expired_count,omitempty"`
	Failure       string        `json:"failure,omitempty"`
	// Outcome is empty while the withdrawal is open, then "paid", "refunded" or why it is invalid.
	Outcome string `json:"outcome,omitempty"`
}

// convertEntry closes a withdrawal only on a proof, or if it has no transaction and cannot get one. Any other
// failure rests on the word of endpoints, so the withdrawal stays open and the next round tries again.
func convertEntry(request withdrawalRequest, entry *payout.Entry) *withdrawal {
	w := &withdrawal{
		withdrawalRequest: request,
		State:             entry.State,
		TransactionID:     entry.TransactionID,
		RefundCount:       len(entry.RefundedIDs),
		ExpiredCount:      entry.ExpiredCount,
	}
	switch {
	case entry.State == payout.StatePaid || entry.State == payout.StateRefunded:
		w.Outcome = string(entry.State)
	case entry.State == payout.StateUnsigned && slices.Contains(permanentCodes, protocol.GetRejectionCode(entry.Failure)):
		w.Outcome = "invalid " + cmp.Or(request.DecodeError, entry.Failure.Error())
	case entry.Failure != nil:
		w.Failure = entry.Failure.Error()
	}
	return w
}

// payWithdrawals runs one round per block for all open withdrawals, until ctx ends.
func payWithdrawals(ctx context.Context, db store.Store, payer *payout.Payer) error {
	for roundTime := (time.Time{}); ctx.Err() == nil; time.Sleep(roundInterval) {
		open, err := loadOpenWithdrawals(db)
		if err == nil && (len(open) > 0 || time.Since(roundTime) > idleRoundInterval) {
			roundTime = time.Now()
			err = runRound(ctx, db, payer, open)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func loadOpenWithdrawals(db store.Store) (open map[string]*withdrawal, err error) {
	err = db.View(func(tx store.Transaction) error {
		open, err = openWithdrawals.Scan(tx, "")
		return err
	})
	return open, err
}

// runRound may be interrupted before it closes a withdrawal. The payer then reports the same final state again.
func runRound(ctx context.Context, db store.Store, payer *payout.Payer, open map[string]*withdrawal) error {
	var withdrawals []payout.Withdrawal
	for _, id := range slices.Sorted(maps.Keys(open)) {
		withdrawals = append(withdrawals, open[id].convertToPayout())
	}
	if len(open) > 0 {
		slog.Info("paying withdrawals", "count", len(open))
	}
	entries, err := payer.RunRound(ctx, withdrawals)
	switch {
	case errors.Is(err, client.ErrUnavailable):
		slog.Warn("retrying withdrawals", "error", err)
	case errors.Is(err, client.ErrHistoryPruned):
		return fmt.Errorf("%w; add an endpoint that has the blocks, or see -first-withdrawal-height", err)
	case err != nil:
		return err
	}
	var changed []*withdrawal
	var conflicting []*payout.Entry
	for _, entry := range entries {
		if errors.Is(entry.Failure, payout.ErrReusedID) || errors.Is(entry.Failure, payout.ErrUnattributedPayment) {
			conflicting = append(conflicting, entry)
		} else if w := convertEntry(open[entry.ID].withdrawalRequest, entry); *w != *open[entry.ID] {
			changed = append(changed, w)
		}
	}
	if len(changed) > 0 {
		slog.Info("storing withdrawals", "count", len(changed))
		if err := db.Update(func(tx store.Transaction) error { return putWithdrawals(tx, changed) }); err != nil {
			return err
		}
	}
	return refuseRequests(db, conflicting)
}

// refuseRequests treats a conflict that only the blocks show as acceptRequests treats one with the database: the request
// is not stored, and the result is an error.
func refuseRequests(db store.Store, conflicting []*payout.Entry) error {
	if len(conflicting) == 0 {
		return nil
	}
	var failures []error
	err := db.Update(func(tx store.Transaction) error {
		for _, entry := range conflicting {
			failures = append(failures, entry.Failure)
			if err := openWithdrawals.Delete(tx, entry.ID); err != nil {
				return err
			}
		}
		return nil
	})
	return errors.Join(append(failures, err)...)
}

func putWithdrawals(tx store.Transaction, withdrawals []*withdrawal) (err error) {
	for _, w := range withdrawals {
		if problem := cmp.Or(w.Failure, w.Outcome); problem != "" && w.State != payout.StatePaid {
			slog.Warn("withdrawal needs attention", "id", w.ID, "cause", problem)
		}
		if w.Outcome == "" {
			err = openWithdrawals.Put(tx, w.ID, w)
		} else {
			err = errors.Join(openWithdrawals.Delete(tx, w.ID), closedWithdrawals.Put(tx, w.ID, w))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
