package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// roundInterval is the shortest round, and how often the program polls its tables for the work of another process.
	roundInterval = 100 * time.Millisecond
	// maxInterruptedTime is how long a stream of new withdrawals may keep rounds from finishing.
	maxInterruptedTime = time.Second
)

// permanentCodes are the faults of a request in every state of the ledgers. A lost database forgets that a withdrawal
// was closed, so one that was closed for another cause, such as a denom that is not listed yet, could be paid later.
var permanentCodes = []protocol.Code{protocol.CodeInvalidField, protocol.CodeWrongLedger}

type withdrawal struct {
	withdrawalRequest
	// These fields copy the payer's entry for the report. No decision depends on them.
	State         payout.State  `json:"state,omitempty"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	Failure       string        `json:"failure,omitempty"`
	// Outcome is empty while the withdrawal is open, then "paid", "refunded", "cancelled" or why it is invalid.
	Outcome string `json:"outcome,omitempty"`
}

// convertEntry closes a withdrawal only on a proof, or if it has no transaction and cannot get one. Any other
// failure rests on the word of endpoints, so the withdrawal stays open and the next round tries again.
func convertEntry(request withdrawalRequest, entry *payout.Entry) *withdrawal {
	w := &withdrawal{
		withdrawalRequest: request,
		State:             entry.State,
		TransactionID:     entry.TransactionID,
	}
	switch {
	case entry.State.IsFinal():
		w.Outcome = string(entry.State)
	case entry.State == payout.StateUnsigned && slices.Contains(permanentCodes, protocol.GetRejectionCode(entry.Failure)):
		cause := entry.Failure
		if errors.Is(cause, client.ErrUnusual) { // This program offers no confirmation, so it omits that advice.
			cause, _ = errors.AsType[*protocol.Rejection](cause)
		}
		w.Outcome = "invalid " + cmp.Or(request.DecodeError, cause.Error())
	case entry.Failure != nil:
		w.Failure = entry.Failure.Error()
	}
	return w
}

// openPayer opens the payer of options.Store. It changes nothing until the ledger runs protocol version 4, so that the
// earlier release can keep using the database.
func openPayer(ctx context.Context, options payout.Options) (*payout.Payer, error) {
	version, err := versions.Read(options.Store, versionKey)
	if err == nil && version > databaseVersion {
		err = fmt.Errorf("database has version %d, expected at most %d", version, databaseVersion)
	}
	if err == nil && version < databaseVersion {
		err = retryOutages(ctx, func() error { return checkUpgrade(ctx, options, version) })
	}
	if err != nil {
		return nil, err
	}
	options.IsMemoID = true
	// Earlier releases closed such a request as invalid. After a lost database it would be paid beside its replacement.
	options.RefuseSends = true
	payer, err := payout.Open(options)
	if err != nil || version == databaseVersion {
		return payer, err
	}
	return payer, options.Store.Update(func(tx store.Transaction) error {
		if version < firstPayerVersion {
			err = migrate.ImportExchange(tx)
		}
		return cmp.Or(err, versions.Put(tx, versionKey, databaseVersion))
	})
}

// checkUpgrade fails if a database of version must not be taken over with options.
func checkUpgrade(ctx context.Context, options payout.Options, version int) error {
	protocolVersion, err := options.Ledger.GetProtocolVersion(ctx)
	if err == nil && protocolVersion < protocol.Version4 {
		return fmt.Errorf("%w, but ledger %s runs version %d; keep the earlier release until governance has upgraded it",
			payout.ErrUpgradeRequired, options.Ledger.ID(), protocolVersion)
	}
	if err != nil || version >= firstPayerVersion {
		return err
	}
	if err := migrate.CheckExchangeOwner(ctx, options.Store, options.Ledger, options.Key.PublicKey()); err != nil {
		return fmt.Errorf("check that the database belongs to -network, -ledger and -key: %w", err)
	}
	return nil
}

// payWithdrawals runs rounds for all open withdrawals until ctx ends. A value on arrivals announces new ones.
func payWithdrawals(ctx context.Context, db store.Store, payer *payout.Payer, arrivals <-chan struct{}) error {
	// interruptionTime is that of the first interruption since a round finished, or zero.
	var interruptionTime time.Time
	for ctx.Err() == nil {
		select {
		case <-arrivals: // The next read has those withdrawals.
		default:
		}
		open, err := loadOpenWithdrawals(db)
		if err != nil {
			return err
		}
		if len(open) == 0 {
			select {
			case <-arrivals:
			case <-time.After(roundInterval):
			}
			continue
		}
		interruptions := arrivals
		if !interruptionTime.IsZero() && time.Since(interruptionTime) > maxInterruptedTime {
			interruptions = nil
		}
		if isInterrupted, err := runInterruptibleRound(ctx, db, payer, open, interruptions); err != nil {
			return err
		} else if isInterrupted {
			interruptionTime = cmp.Or(interruptionTime, time.Now())
		} else {
			interruptionTime = time.Time{}
		}
	}
	return ctx.Err()
}

// runInterruptibleRound ends runRound early on a value from arrivals. A round waits for a block, which a new withdrawal should not miss.
func runInterruptibleRound(
	ctx context.Context, db store.Store, payer *payout.Payer, open map[string]*withdrawal, arrivals <-chan struct{},
) (isInterrupted bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		select {
		case <-time.After(roundInterval):
		case <-ctx.Done():
		}
		select {
		case <-arrivals:
			cancel()
		case <-ctx.Done():
		}
	})
	err := runRound(ctx, db, payer, open)
	isInterrupted = ctx.Err() != nil
	cancel()
	if watcher.Wait(); isInterrupted && errors.Is(err, context.Canceled) {
		return true, nil
	}
	return isInterrupted, err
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
	slog.Info("paying withdrawals", "count", len(open))
	entries, err := payer.RunRound(ctx, withdrawals)
	switch {
	case errors.Is(err, client.ErrUnavailable):
		slog.Warn("retrying withdrawals", "error", err)
		time.Sleep(roundInterval)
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

// putWithdrawals skips those that another process has closed meanwhile.
func putWithdrawals(tx store.Transaction, withdrawals []*withdrawal) error {
	ids := make([]string, len(withdrawals))
	for index, w := range withdrawals {
		ids[index] = w.ID
	}
	closed, err := closedWithdrawals.GetAll(tx, ids)
	if err != nil {
		return err
	}
	for _, w := range withdrawals {
		if closed[w.ID] != nil {
			continue
		}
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
