package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// idleCursorInterval spares a backlog of blocks without deposits one disk sync each.
const idleCursorInterval = time.Second

const outageRetryInterval = time.Second

// creditDeposits returns when ctx ends, or with client.ErrHistoryPruned if the process was stopped for
// longer than the validators retain blocks.
func creditDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	cursor, err := cursors.Read(db, depositCursorKey)
	if err != nil {
		return err
	}
	if cursor != (client.Cursor{}) {
		// A follower waits silently for an endpoint that may be the only one with its next block.
		err := retryOutages(ctx, func() error {
			tip, err := ledger.GetTip(ctx)
			if err != nil || cursor.Height > tip.Height() {
				return err
			}
			return probeBlock(ctx, ledger, cursor.Height)
		})
		if err == nil {
			_, err = storePages(db, cursor.Height, ledger.FollowDeposits(ctx, address, cursor))
		}
		return err
	}
	// A new database starts at the oldest retained block, which may be pruned before it is read.
	for {
		err := retryOutages(ctx, func() (err error) {
			cursor.Height, err = ledger.FindOldestHeight(ctx)
			return err
		})
		if err != nil {
			return err
		}
		hasStoredPage, err := storePages(db, 0, ledger.ReadDeposits(ctx, address, cursor, math.MaxUint64))
		isOutage := errors.Is(err, client.ErrUnavailable)
		if hasStoredPage && isOutage {
			return creditDeposits(ctx, db, ledger, address)
		}
		if hasStoredPage || (!isOutage && !errors.Is(err, client.ErrHistoryPruned)) {
			return err
		}
		time.Sleep(roundInterval)
	}
}

// retryOutages repeats query while it fails with client.ErrUnavailable.
func retryOutages(ctx context.Context, query func() error) error {
	for ; ctx.Err() == nil; time.Sleep(outageRetryInterval) {
		err := query()
		if !errors.Is(err, client.ErrUnavailable) {
			return err
		}
		slog.Warn("waiting for the ledger", "error", err)
	}
	return ctx.Err()
}

// probeBlock returns nil if any endpoint serves the block at height.
func probeBlock(ctx context.Context, ledger *client.Ledger, height uint64) (err error) {
	for _, err = range ledger.ReadEvents(ctx, height, height, protocol.EventBlockSummary) {
		break
	}
	return err
}

// storePages takes the pages that follow a stored cursor at cursorHeight, which is 0 for a new database.
func storePages(db store.Store, cursorHeight uint64, pages iter.Seq2[client.DepositPage, error]) (hasStoredPage bool, err error) {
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
		if err := db.Update(func(tx store.Transaction) error { return storePage(tx, cursorHeight, page) }); err != nil {
			return hasStoredPage, err
		}
		cursorHeight = page.Cursor.Height
		storeTime = time.Now()
		hasStoredPage = true
	}
	return hasStoredPage, nil
}

// storePage compares page with the stored cursor, and not with the one that this process last wrote, because
// another process may have credited the page. The blocks from minHeight to the one before page have no deposits.
func storePage(tx store.Transaction, minHeight uint64, page client.DepositPage) error {
	cursor, err := cursors.Get(tx, depositCursorKey)
	if err != nil || page.Height < cursor.Height {
		return err
	}
	if cursor.Height < minHeight {
		return fmt.Errorf("%w: its deposit cursor has height %d, expected at least %d", store.ErrRolledBack, cursor.Height, minHeight)
	}
	if cursor == (client.Cursor{}) && page.Height > 1 {
		slog.Warn("earlier blocks are pruned, so any deposits in them are not credited", "first_height", page.Height)
		if err := cursors.Put(tx, startCursorKey, client.Cursor{Height: page.Height}); err != nil {
			return err
		}
	}
	accounts := make([]string, len(page.Deposits))
	for index, deposit := range page.Deposits {
		accounts[index] = deposit.Denom + " " + deposit.Memo
	}
	totals, err := credits.GetAll(tx, accounts)
	if err != nil {
		return err
	}
	for index, account := range accounts {
		var ok bool
		if totals[account], ok = totals[account].Add(page.Deposits[index].Amount); !ok {
			return fmt.Errorf("deposit %s overflows account %q", page.Deposits[index].Cursor, account)
		}
	}
	if err := credits.PutAll(tx, totals); err != nil {
		return err
	}
	// The cursor needs no Origin, because payout.Open has bound the database to the network and the ledger.
	return cursors.Put(tx, depositCursorKey, client.Cursor{Height: page.Cursor.Height})
}
