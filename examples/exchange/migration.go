package main

import (
	"cmp"
	"errors"
	"fmt"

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
func openPayer(options payout.Options) (*payout.Payer, error) {
	version, err := versions.Read(options.Store, versionKey)
	if err != nil {
		return nil, err
	}
	if version > databaseVersion {
		return nil, fmt.Errorf("database has version %d, expected at most %d", version, databaseVersion)
	}
	legacyHeight, err := initializeLegacyCursor(options.Store)
	if err != nil {
		return nil, err
	}
	options.FirstHeight = max(options.FirstHeight, legacyHeight)
	options.IsMemoID = true
	payer, err := payout.Open(options)
	if err == nil && version < databaseVersion {
		err = migrateWithdrawals(options.Store, payer)
	}
	return payer, err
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
		for memo, executed := range transfers {
			for _, payment := range executed {
				payment.Memo = memo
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
