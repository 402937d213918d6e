package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// idleCursorInterval spares a backlog of blocks without deposits one disk sync each.
const idleCursorInterval = time.Second

// creditDeposits returns when ctx ends, or with client.ErrHistoryPruned if the process was stopped for
// longer than the validators retain blocks.
func creditDeposits(ctx context.Context, db database, ledger *client.Ledger, address protocol.Address) error {
	cursor, err := cursors.readValue(db, depositCursorKey)
	if err != nil {
		return err
	}
	if cursor != (client.Cursor{}) {
		_, err := storePages(db, ledger.FollowDeposits(ctx, address, cursor))
		return err
	}
	// A new database starts at the oldest retained block, which may be pruned before it is read.
	for {
		hasStoredPage, err := storePages(db, ledger.FollowDeposits(ctx, address, cursor))
		if hasStoredPage || !errors.Is(err, client.ErrHistoryPruned) {
			return err
		}
		time.Sleep(roundInterval)
		if cursor.Height, err = ledger.GetEarliestHeight(ctx); err != nil && !errors.Is(err, client.ErrUnavailable) {
			return err
		}
	}
}

func storePages(db database, pages iter.Seq2[client.DepositPage, error]) (hasStoredPage bool, err error) {
	var storeTime time.Time
	for page, err := range pages {
		if err != nil {
			return hasStoredPage, err
		}
		if len(page.Deposits) > 0 {
			slog.Info("crediting deposits", "height", page.Height, "count", len(page.Deposits))
		} else if time.Since(storeTime) < idleCursorInterval {
			continue
		}
		if err := db.runUpdate(func(tx transaction) error { return storePage(tx, page) }); err != nil {
			return hasStoredPage, err
		}
		storeTime = time.Now()
		hasStoredPage = true
	}
	return hasStoredPage, nil
}

// recordLateStart keeps a record that deposits may be missing, if the database's first page is not block 1.
func recordLateStart(tx transaction, height uint64) error {
	cursor, err := cursors.getValue(tx, depositCursorKey)
	if err != nil || cursor != (client.Cursor{}) || height == 1 {
		return err
	}
	slog.Warn("earlier blocks are pruned, so any deposits in them are not credited", "first_height", height)
	return cursors.putValue(tx, startCursorKey, client.Cursor{Height: height})
}

func storePage(tx transaction, page client.DepositPage) error {
	if err := recordLateStart(tx, page.Height); err != nil {
		return err
	}
	for _, deposit := range page.Deposits {
		account := deposit.Denom + " " + deposit.Memo
		total, err := credits.getValue(tx, account)
		if err != nil {
			return err
		}
		total, ok := total.Add(deposit.Amount)
		if !ok {
			return fmt.Errorf("deposit %s overflows account %q", deposit.Cursor, account)
		}
		if err := credits.putValue(tx, account, total); err != nil {
			return err
		}
	}
	return cursors.putValue(tx, depositCursorKey, page.Cursor)
}
