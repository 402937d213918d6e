package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Releases 0.1.0 and 0.2.0 wrote no version, and kept what package payout now stores in their own tables.
const (
	versions        store.Table[int] = "versions"
	versionKey      string           = "database"
	databaseVersion int              = 2

	// legacyTransfers holds the hot wallet's executed transfers by memo, for the heights below legacyCursorKey.
	legacyTransfers store.Table[[]*payout.Payment] = "v1/sent_transfers"
	legacyCursorKey string                         = "transfers"
	// legacyOutcomeUnknown left a withdrawal to an operator, who may have paid it another way. So it stays closed.
	legacyOutcomeUnknown = "unknown"
)

type legacyWithdrawal struct {
	withdrawalRequest
	Transaction   protocol.SignedTransaction `json:"transaction"`
	RecoveredID   protocol.Hash              `json:"recovered_id"`
	RefundedIDs   []protocol.Hash            `json:"refunded_ids"`
	FailureCounts map[client.State]int       `json:"failure_counts"`
	Outcome       string                     `json:"outcome"`
}

// openPayer opens the payer of options.Store, and migrates the database of an earlier release.
func openPayer(ctx context.Context, options payout.Options) (*payout.Payer, error) {
	version, err := versions.Read(options.Store, versionKey)
	if err != nil {
		return nil, err
	}
	if version > databaseVersion {
		return nil, fmt.Errorf("database has version %d, expected at most %d", version, databaseVersion)
	}
	if version < databaseVersion {
		if err := retryOutages(ctx, func() error { return checkLegacyOwner(ctx, options) }); err != nil {
			return nil, fmt.Errorf("check that the database belongs to -network, -ledger and -key: %w", err)
		}
	}
	legacyHeight, err := initializeLegacyCursor(options.Store)
	if err != nil {
		return nil, err
	}
	options.FirstHeight = max(options.FirstHeight, legacyHeight)
	options.IsMemoID = true
	// Earlier releases closed such a request as invalid. After a lost database it would be paid beside its replacement.
	options.RefuseSends = true
	payer, err := payout.Open(options)
	if err == nil && version < databaseVersion {
		err = migrateWithdrawals(options.Store, payer)
	}
	return payer, err
}

// runPayer is payWithdrawals for a result of openPayer. Release 0.2.0 did not record which blocks below its search cursor
// it had skipped, so those from firstHeight on are read first.
func runPayer(ctx context.Context, db store.Store, payer *payout.Payer, firstHeight uint64) error {
	if err := retryOutages(ctx, func() error { return payer.ReadRetainedBlocks(ctx, firstHeight) }); err != nil {
		return err
	}
	return payWithdrawals(ctx, db, payer)
}

// checkLegacyOwner compares the contents of a database that names no network, ledger and address with options, before
// payout.Open binds it to those for good. It resets a search cursor above the tip, which has never read a block.
func checkLegacyOwner(ctx context.Context, options payout.Options) error {
	ledger := options.Ledger
	contents, err := buildReport[legacyWithdrawal](options.Store)
	if err != nil {
		return err
	}
	maps.Copy(contents.Closed, contents.Open)
	if err := checkLegacySigner(contents.Closed, options); err != nil {
		return err
	}
	searchCursor, err := cursors.Read(options.Store, legacyCursorKey)
	if err != nil || max(contents.Cursor.Height, searchCursor.Height) <= 1 {
		return err
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	parameters, err := ledger.GetParameters(ctx)
	if err := cmp.Or(err, ledger.CheckStartHeight(tip, "cursor", contents.Cursor.Height)); err != nil {
		return err
	}
	for account := range contents.Credits {
		denom, _, _ := strings.Cut(account, " ")
		if parameters.FindDenom(denom) != nil {
			err = nil
			break
		}
		err = fmt.Errorf("it has deposits of denom %q, and of none that ledger %s lists", denom, ledger.ID())
	}
	if err != nil || ledger.CheckStartHeight(tip, "cursor", searchCursor.Height) == nil {
		return err
	}
	return options.Store.Update(func(tx store.Transaction) error { return cursors.Put(tx, legacyCursorKey, client.Cursor{Height: 1}) })
}

// checkLegacySigner fails if records have transactions, and none is of the network, ledger and key of options.
func checkLegacySigner(records map[string]legacyWithdrawal, options payout.Options) (mismatch error) {
	for id, record := range records {
		signed, err := protocol.DecodeTransaction(record.Transaction)
		if err != nil {
			continue // The withdrawal is unsigned.
		}
		// A transaction of protocol version 1 names no network.
		if signed.LedgerID == options.Ledger.ID() && signed.Signer == options.Key.PublicKey() &&
			(signed.NetworkID.IsZero() || signed.NetworkID == options.Ledger.Identity().NetworkID) {
			return nil
		}
		mismatch = fmt.Errorf("withdrawal %q was signed by %s for network %s",
			id, protocol.FormatAddress(signed.LedgerID, signed.Signer.Address()), signed.NetworkID)
	}
	return mismatch
}

// initializeLegacyCursor returns the height below which the legacy tables lack no withdrawal. In release 0.1.0 that is the
// deposit cursor, so it is copied before the next deposit page moves it.
func initializeLegacyCursor(db store.Store) (height uint64, err error) {
	err = db.Update(func(tx store.Transaction) error {
		positions, err := cursors.Scan(tx, "")
		if err != nil {
			return err
		}
		height = cmp.Or(positions[legacyCursorKey].Height, positions[depositCursorKey].Height, 1)
		return cursors.Put(tx, legacyCursorKey, client.Cursor{Height: height})
	})
	return height, err
}

// migrateWithdrawals rewrites the legacy records only after their import, which may be repeated.
func migrateWithdrawals(db store.Store, payer *payout.Payer) error {
	var entries []payout.Entry
	var converted []*withdrawal
	var payments []*payout.Payment
	err := db.View(func(tx store.Transaction) error {
		records, openErr := store.Table[legacyWithdrawal](openWithdrawals).Scan(tx, "")
		closed, closedErr := store.Table[legacyWithdrawal](closedWithdrawals).Scan(tx, "")
		transfers, transfersErr := legacyTransfers.Scan(tx, "")
		for id, record := range closed {
			// A closed withdrawal never reaches the payer.
			delete(transfers, id)
			if record.Outcome == legacyOutcomeUnknown {
				transactionID := record.convertToEntry().TransactionID
				converted = append(converted,
					&withdrawal{withdrawalRequest: record.withdrawalRequest, TransactionID: transactionID, Outcome: record.Outcome})
			}
		}
		for _, record := range records {
			entry := record.convertToEntry()
			entries = append(entries, entry)
			converted = append(converted, convertEntry(record.withdrawalRequest, &entry))
		}
		if entry, found := findNetworkPayment(closed); found {
			// Its import makes the payer wait for pending transactions, which an old copy of the database lacks.
			entries = append(entries, entry)
		}
		for memo, executed := range transfers {
			for _, payment := range executed {
				payment.Memo = memo
				payment.HasUnknownNonce = true
			}
			payments = append(payments, executed...)
		}
		return errors.Join(openErr, closedErr, transfersErr)
	})
	if err == nil {
		err = payer.Import(entries, payments)
	}
	if err != nil {
		return err
	}
	return db.Update(func(tx store.Transaction) error {
		return errors.Join(putWithdrawals(tx, converted), versions.Put(tx, versionKey, databaseVersion))
	})
}

// findNetworkPayment returns any paid record whose transaction names a network, and so shows that release 0.2.0 has run.
func findNetworkPayment(closed map[string]legacyWithdrawal) (_ payout.Entry, found bool) {
	for _, record := range closed {
		signed, err := protocol.DecodeTransaction(record.Transaction)
		if err == nil && !signed.NetworkID.IsZero() && record.Outcome == string(payout.StatePaid) {
			entry := record.convertToEntry()
			entry.State = payout.StatePaid
			return entry, true
		}
	}
	return payout.Entry{}, false
}

func (w legacyWithdrawal) convertToEntry() payout.Entry {
	entry := payout.Entry{
		Withdrawal:    w.convertToPayout(),
		State:         payout.StateUnsigned,
		TransactionID: w.RecoveredID,
		Transaction:   w.Transaction,
		RefundedIDs:   w.RefundedIDs,
		ExpiredCount:  w.FailureCounts[client.StateNotIncluded],
	}
	if w.Transaction != nil {
		entry.State = payout.StateSigned
		entry.TransactionID = w.Transaction.ID()
	} else if !w.RecoveredID.IsZero() {
		entry.State = payout.StateSaved
	}
	return entry
}
