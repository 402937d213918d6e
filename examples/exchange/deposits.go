package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// idleCursorInterval spares a backlog of blocks without deposits one disk sync each.
const idleCursorInterval = time.Second

const outageRetryInterval = time.Second

// pageTimeout bounds the wait of the deposit cursor for each block that is older than the database. It exceeds the 5 s for
// which the SDK may look up the source of a deposit.
const pageTimeout = 8 * time.Second

var (
	errStartedElsewhere = errors.New("another process has started the database at a lower height")
	errPageTimeout      = fmt.Errorf("%w: no page within %s", client.ErrUnavailable, pageTimeout)
)

// creditDeposits returns when ctx ends, or with client.ErrHistoryPruned if the process was stopped for
// longer than the validators retain blocks.
func creditDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return advanceDepositCursor(ctx, db, ledger, address) })
	group.Go(func() error { return creditPendingRanges(ctx, db, ledger, address) })
	group.Go(func() error { return creditReadableRanges(ctx, db, ledger, address) })
	return group.Wait()
}

// advanceDepositCursor does not wait for a slow or failing endpoint among the blocks that are older than the database, since
// newer ones would be pruned meanwhile. It leaves the blocks that it passes to creditPendingRanges.
func advanceDepositCursor(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	for {
		var positions map[string]client.Cursor
		err := db.View(func(tx store.Transaction) (err error) {
			positions, err = cursors.Scan(tx, "")
			return err
		})
		if err != nil {
			return err
		}
		cursor, creationHeight := positions[depositCursorKey], positions[creationCursorKey].Height
		switch {
		case cursor == (client.Cursor{}):
			err = startDeposits(ctx, db, ledger, address)
		case positions[startCursorKey].Height < cursor.Height && cursor.Height < creationHeight:
			err = creditEarlierDeposits(ctx, db, ledger, address, cursor, creationHeight)
		default:
			return followDeposits(ctx, db, ledger, address, cursor)
		}
		if errors.Is(err, client.ErrUnavailable) {
			slog.Warn("waiting for the ledger", "error", err)
			time.Sleep(outageRetryInterval)
		} else if err != nil {
			return err
		}
		time.Sleep(roundInterval)
	}
}

// startDeposits starts a new database at the oldest retained block or, if that cannot be found or read, at the tip.
func startDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	creation := client.Cursor{Height: tip.Height() + 1}
	if err := db.Update(func(tx store.Transaction) error { return cursors.Put(tx, creationCursorKey, creation) }); err != nil {
		return err
	}
	height, err := ledger.FindOldestHeightFrom(ctx, 1)
	if err == nil {
		err = storeUntilGap(db, 0, readWithTimeout(ctx, ledger, address, ledger.NewCursor(height), tip.Height()))
	}
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	if cursor, err := cursors.Read(db, depositCursorKey); err != nil || cursor != (client.Cursor{}) {
		return err
	}
	return storeUntilGap(db, 0, ledger.ReadDeposits(ctx, address, ledger.NewCursor(tip.Height()), tip.Height()))
}

// creditEarlierDeposits continues with the blocks that are older than the database. Only among those does it pass a gap.
// If the next block cannot be found or read, all of them become a pending range.
func creditEarlierDeposits(
	ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, cursor client.Cursor, creationHeight uint64,
) error {
	nextHeight, err := ledger.FindOldestHeightFrom(ctx, cursor.Height)
	if err == nil && nextHeight == cursor.Height {
		err = storeUntilGap(db, cursor.Height, readWithTimeout(ctx, ledger, address, bindCursor(ledger, cursor), creationHeight-1))
	}
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	if err != nil || nextHeight == cursor.Height {
		// The update has no effect if a page has moved the stored cursor.
		nextHeight = creationHeight
	}
	nextHeight = min(nextHeight, creationHeight)
	return db.Update(func(tx store.Transaction) error {
		if stored, err := cursors.Get(tx, depositCursorKey); err != nil || stored != cursor {
			return err
		}
		return errors.Join(
			putRange(tx, pendingRanges, heightRange{cursor.Height, nextHeight - 1}),
			cursors.Put(tx, depositCursorKey, client.Cursor{Height: nextHeight}),
		)
	})
}

// readWithTimeout is Ledger.ReadDeposits, but ends with errPageTimeout if a page takes longer than pageTimeout.
func readWithTimeout(
	ctx context.Context, ledger *client.Ledger, address protocol.Address, cursor client.Cursor, lastHeight uint64,
) iter.Seq2[client.DepositPage, error] {
	return func(yield func(client.DepositPage, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timer := time.AfterFunc(pageTimeout, func() { cancel(errPageTimeout) })
		defer timer.Stop()
		for page, err := range ledger.ReadDeposits(ctx, address, cursor, lastHeight) {
			timer.Stop()
			if err != nil && errors.Is(context.Cause(ctx), errPageTimeout) {
				err = errPageTimeout
			}
			if !yield(page, err) {
				return
			}
			timer.Reset(pageTimeout)
		}
	}
}

// storeUntilGap is storePages, for which a pruned block or another process's start is no error.
func storeUntilGap(db store.Store, cursorHeight uint64, pages iter.Seq2[client.DepositPage, error]) error {
	if err := storePages(db, cursorHeight, pages); !errors.Is(err, client.ErrHistoryPruned) && !errors.Is(err, errStartedElsewhere) {
		return err
	}
	return nil
}

func followDeposits(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, cursor client.Cursor) error {
	// A follower waits silently for an endpoint that may be the only one with its next block.
	err := retryOutages(ctx, func() error {
		tip, err := ledger.GetTip(ctx)
		if err != nil || cursor.Height > tip.Height() {
			return err
		}
		return probeBlock(ctx, ledger, cursor.Height)
	})
	if err != nil {
		return err
	}
	return storePages(db, cursor.Height, ledger.FollowDeposits(ctx, address, bindCursor(ledger, cursor)))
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

// probeBlock returns nil if any endpoint serves the block at height.
func probeBlock(ctx context.Context, ledger *client.Ledger, height uint64) (err error) {
	for _, err = range ledger.ReadEvents(ctx, height, height, protocol.EventBlockSummary) {
		break
	}
	return err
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
	if minHeight == 0 && cursor != (client.Cursor{}) && cursor.Height < page.Height {
		return errStartedElsewhere
	}
	if cursor == (client.Cursor{}) && page.Height > 1 {
		err := errors.Join(
			putRange(tx, pendingRanges, heightRange{1, page.Height - 1}),
			cursors.Put(tx, startCursorKey, client.Cursor{Height: page.Height}),
		)
		if err != nil {
			return err
		}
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
