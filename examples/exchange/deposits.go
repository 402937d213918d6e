package main

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// idleCursorInterval spares a backlog of blocks without deposits one disk sync each.
const idleCursorInterval = time.Second

// creditDeposits returns when ctx ends, or with client.ErrHistoryPruned if the process was stopped for
// longer than the validators retain blocks.
func creditDeposits(ctx context.Context, db database, ledger *client.Ledger, address protocol.Address) error {
	var cursor client.Cursor
	err := db.View(func(tx *bolt.Tx) (err error) {
		cursor, err = cursors.getValue(tx, depositCursorKey)
		return err
	})
	if err != nil {
		return err
	}
	var storeTime time.Time
	for page, err := range ledger.FollowDeposits(ctx, address, cursor) {
		if err != nil {
			return err
		}
		if len(page.Deposits) > 0 {
			slog.Info("crediting deposits", "height", page.Height, "count", len(page.Deposits))
		} else if time.Since(storeTime) < idleCursorInterval {
			continue
		}
		if err := db.Update(func(tx *bolt.Tx) error { return storePage(tx, page) }); err != nil {
			return err
		}
		storeTime = time.Now()
	}
	return nil
}

func storePage(tx *bolt.Tx, page client.DepositPage) error {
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
