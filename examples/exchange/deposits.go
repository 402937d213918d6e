package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// idleCursorInterval spares a backlog of blocks without deposits one disk sync each.
const idleCursorInterval = time.Second

const outageRetryInterval = time.Second

// creditDeposits reads every block from the stored cursor on, and waits for one that no archive serves. It skips only the
// blocks below firstHeight. It returns when ctx ends, or with client.ErrHistoryPruned at a gap from before protocol version 4.
func creditDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, firstHeight uint64) error {
	if err := db.Update(migrateCreationCursor); err != nil {
		return err
	}
	if err := retryOutages(ctx, func() error { return skipBlocksBelow(ctx, db, ledger, firstHeight) }); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return creditPendingRanges(ctx, db, ledger, address) })
	group.Go(func() error {
		return retryOutages(ctx, func() error { return followDeposits(ctx, db, ledger, address) })
	})
	return group.Wait()
}

// skipBlocksBelow moves a lower deposit cursor to firstHeight, and records the skipped blocks for the report.
func skipBlocksBelow(ctx context.Context, db store.Store, ledger *client.Ledger, firstHeight uint64) error {
	if cursor, err := cursors.Read(db, depositCursorKey); err != nil || firstHeight <= max(cursor.Height, 1) {
		return err
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	if firstHeight > tip.Height()+1 {
		return fmt.Errorf("-first-deposit-height is %d, but ledger %s is at height %d", firstHeight, ledger.ID(), tip.Height())
	}
	return db.Update(func(tx store.Transaction) error {
		cursor, err := cursors.Get(tx, depositCursorKey)
		switch {
		case err != nil || firstHeight <= cursor.Height:
			return err
		case cursor == (client.Cursor{}):
			err = cursors.Put(tx, startCursorKey, client.Cursor{Height: firstHeight})
		default:
			err = putRange(tx, gaps, cursor.Height, firstHeight-1)
		}
		return errors.Join(err, cursors.Put(tx, depositCursorKey, client.Cursor{Height: firstHeight}))
	})
}

// putRange stores the heights from firstHeight to lastHeight, unless there are none.
func putRange(tx store.Transaction, table store.Table[uint64], firstHeight, lastHeight uint64) error {
	if firstHeight > lastHeight {
		return nil
	}
	return table.Put(tx, strconv.FormatUint(firstHeight, 10), lastHeight)
}

// followDeposits uses ReadDeposits, because FollowDeposits would wait through an outage without saying so.
func followDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	cursor, err := cursors.Read(db, depositCursorKey)
	if err != nil {
		return err
	}
	err = storePages(db, cursor.Height, ledger.ReadDeposits(ctx, address, bindCursor(ledger, cursor), math.MaxUint64))
	if !errors.Is(err, client.ErrHistoryPruned) {
		return err
	}
	if cursor, readErr := cursors.Read(db, depositCursorKey); readErr == nil {
		if gap, gapErr := ledger.FindGap(ctx, cursor.Height); gapErr == nil {
			return fmt.Errorf("%w; to give up the deposits of those blocks, pass -first-deposit-height %d", err, gap.NextHeight)
		}
	}
	return err
}

// bindCursor gives a stored cursor the Origin of ledger, to which the database is bound.
func bindCursor(ledger *client.Ledger, stored client.Cursor) client.Cursor {
	stored.Origin = ledger.NewCursor(stored.Height).Origin
	return stored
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

// storePages takes the pages that follow a stored cursor at cursorHeight, which is 0 for a new database.
// It stores the cursor of the last page, also before an error.
func storePages(db store.Store, cursorHeight uint64, pages iter.Seq2[client.DepositPage, error]) error {
	return commitPages(pages, func(page client.DepositPage) error {
		err := db.Update(func(tx store.Transaction) error { return storePage(tx, cursorHeight, page) })
		cursorHeight = page.Cursor.Height
		return err
	})
}

// commitPages passes commit each page with deposits, the last page, and one page per idleCursorInterval.
func commitPages(pages iter.Seq2[client.DepositPage, error], commit func(client.DepositPage) error) error {
	var storeTime time.Time
	var unstored *client.DepositPage
	flushPage := func() error {
		page := unstored
		if page == nil {
			return nil
		}
		err := commit(*page)
		storeTime, unstored = time.Now(), nil
		return err
	}
	for page, err := range pages {
		if err != nil {
			return cmp.Or(flushPage(), err)
		}
		unstored = &page
		if len(page.Deposits) > 0 {
			slog.Info("crediting deposits", "height", page.Height, "count", len(page.Deposits))
		} else if time.Since(storeTime) < idleCursorInterval {
			continue
		}
		if err := flushPage(); err != nil {
			return err
		}
	}
	return flushPage()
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
	if err := addCredits(tx, page); err != nil {
		return err
	}
	// The cursor needs no Origin, because payout.Open has bound the database to the network and the ledger.
	return cursors.Put(tx, depositCursorKey, client.Cursor{Height: page.Cursor.Height})
}

// deposit is a credited client.Deposit.
type deposit struct {
	protocol.Coin
	Memo string `json:"memo,omitempty"`
}

// addCredits credits each deposit of page whose ID is new, so no way of reading a block again can credit one twice.
func addCredits(tx store.Transaction, page client.DepositPage) error {
	ids := make([]string, len(page.Deposits))
	accounts := make([]string, len(page.Deposits))
	for index, credit := range page.Deposits {
		ids[index], accounts[index] = credit.ID, credit.Denom+" "+credit.Memo
	}
	known, knownErr := deposits.GetAll(tx, ids)
	totals, totalsErr := credits.GetAll(tx, accounts)
	if err := cmp.Or(knownErr, totalsErr); err != nil {
		return err
	}
	added := make(map[string]*deposit)
	for index, credit := range page.Deposits {
		if known[credit.ID] != nil {
			continue
		}
		account := accounts[index]
		var ok bool
		if totals[account], ok = totals[account].Add(credit.Amount); !ok {
			return fmt.Errorf("deposit %s overflows account %q", credit.ID, account)
		}
		added[credit.ID] = &deposit{Coin: protocol.Coin{Denom: credit.Denom, Amount: credit.Amount}, Memo: credit.Memo}
	}
	return errors.Join(deposits.PutAll(tx, added), credits.PutAll(tx, totals))
}
