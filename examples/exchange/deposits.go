package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// idleCursorInterval spares a backlog of blocks without deposits one disk sync each.
const idleCursorInterval = time.Second

// creditDeposits returns when ctx ends, or with client.ErrHistoryPruned if the process was stopped for
// longer than the validators retain blocks.
func creditDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	cursor, err := cursors.Read(db, depositCursorKey)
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

func storePages(db store.Store, pages iter.Seq2[client.DepositPage, error]) (hasStoredPage bool, err error) {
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
		if err := db.Update(func(tx store.Transaction) error { return storePage(tx, page) }); err != nil {
			return hasStoredPage, err
		}
		storeTime = time.Now()
		hasStoredPage = true
	}
	return hasStoredPage, nil
}

// storePage compares page with the stored cursor, and not with the one that this process last wrote, because
// another process may have credited the page.
func storePage(tx store.Transaction, page client.DepositPage) error {
	cursor, err := cursors.Get(tx, depositCursorKey)
	if err != nil || page.Height < cursor.Height {
		return err
	}
	if cursor == (client.Cursor{}) && page.Height > 1 {
		slog.Warn("earlier blocks are pruned, so any deposits in them are not credited", "first_height", page.Height)
		if err := cursors.Put(tx, startCursorKey, client.Cursor{Height: page.Height}); err != nil {
			return err
		}
	}
	for _, deposit := range page.Deposits {
		account := deposit.Denom + " " + deposit.Memo
		total, err := credits.Get(tx, account)
		if err != nil {
			return err
		}
		total, ok := total.Add(deposit.Amount)
		if !ok {
			return fmt.Errorf("deposit %s overflows account %q", deposit.Cursor, account)
		}
		if err := credits.Put(tx, account, total); err != nil {
			return err
		}
	}
	return cursors.Put(tx, depositCursorKey, page.Cursor)
}
