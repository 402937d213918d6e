package main

import (
	"context"
	"errors"
	"log/slog"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Release 0.3.0 moved its deposit cursor past blocks that it could not read yet, and stored them as pending ranges. It
// stored no deposit IDs, so moving the cursor back would credit the later blocks twice. This file empties those ranges.

// pendingRanges maps the first height of each unread range below the deposit cursor to its last height.
const pendingRanges store.Table[uint64] = "v1/pending_ranges"

// creationCursorKey holds the first block that was not yet finalized when release 0.3.0 began the database. It passed
// gaps below that block.
const creationCursorKey = "creation"

var errRangeChanged = errors.New("another process has changed the pending range")

// migrateCreationCursor turns the unread blocks below the creation cursor into a pending range.
func migrateCreationCursor(tx store.Transaction) error {
	positions, err := cursors.Scan(tx, "")
	creation, cursor := positions[creationCursorKey], positions[depositCursorKey]
	if err != nil || creation == (client.Cursor{}) {
		return err
	}
	if positions[startCursorKey].Height < cursor.Height && cursor.Height < creation.Height {
		err = errors.Join(putRange(tx, pendingRanges, cursor.Height, creation.Height-1), cursors.Put(tx, depositCursorKey, creation))
	}
	return errors.Join(err, cursors.Delete(tx, creationCursorKey))
}

// creditPendingRanges returns once no range remains. It reads them concurrently, so a block that nobody serves delays
// only the rest of its own range.
func creditPendingRanges(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	var lastHeights map[string]uint64
	err := db.View(func(tx store.Transaction) (err error) {
		lastHeights, err = pendingRanges.Scan(tx, "")
		return err
	})
	if err != nil || len(lastHeights) == 0 {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for key, lastHeight := range lastHeights {
		group.Go(func() (err error) {
			pending := pendingRange{db: db, lastHeight: lastHeight}
			pending.firstHeight, err = strconv.ParseUint(key, 10, 64)
			for err == nil && pending.firstHeight <= pending.lastHeight {
				err = retryOutages(groupCtx, func() error { return pending.creditNextBlocks(groupCtx, ledger, address) })
			}
			return err
		})
	}
	if err := group.Wait(); !errors.Is(err, errRangeChanged) {
		return err
	}
	return creditPendingRanges(ctx, db, ledger, address)
}

type pendingRange struct {
	db                      store.Store
	firstHeight, lastHeight uint64
}

// creditNextBlocks credits the blocks up to the next gap from before protocol version 4, and records that gap.
func (r *pendingRange) creditNextBlocks(ctx context.Context, ledger *client.Ledger, address protocol.Address) error {
	err := commitPages(ledger.ReadDeposits(ctx, address, ledger.NewCursor(r.firstHeight), r.lastHeight), func(page client.DepositPage) error {
		return r.advanceTo(page.Height+1, func(tx store.Transaction) error {
			return errors.Join(lowerStart(tx, r.firstHeight), addCredits(tx, page))
		})
	})
	if !errors.Is(err, client.ErrHistoryPruned) && !errors.Is(err, lightclient.ErrUntrustedValidators) {
		return err
	}
	gap, err := ledger.FindGap(ctx, r.firstHeight)
	if err != nil {
		return err
	}
	nextHeight := min(gap.NextHeight, r.lastHeight+1)
	slog.Warn("the deposits of earlier blocks are not credited", "first_height", r.firstHeight, "last_height", nextHeight-1,
		"needs_earlier_network_file", gap.HasUnverifiableBlocks)
	return r.advanceTo(nextHeight, func(tx store.Transaction) error {
		switch {
		case gap.HasUnverifiableBlocks: // The next start tries them again.
			return putRange(tx, pendingRanges, r.firstHeight, nextHeight-1)
		case r.firstHeight == 1: // startCursorKey describes them.
			return nil
		default:
			return putRange(tx, gaps, r.firstHeight, nextHeight-1)
		}
	})
}

// advanceTo removes the blocks below nextHeight from r, in one transaction with record.
func (r *pendingRange) advanceTo(nextHeight uint64, record func(tx store.Transaction) error) error {
	key := strconv.FormatUint(r.firstHeight, 10)
	err := r.db.Update(func(tx store.Transaction) error {
		lastHeight, err := pendingRanges.Get(tx, key)
		if err != nil {
			return err
		}
		if lastHeight != r.lastHeight {
			return errRangeChanged
		}
		return errors.Join(pendingRanges.Delete(tx, key), putRange(tx, pendingRanges, nextHeight, r.lastHeight), record(tx))
	})
	if err == nil {
		r.firstHeight = nextHeight
	}
	return err
}

// lowerStart records that the block at height has been read.
func lowerStart(tx store.Transaction, height uint64) error {
	start, err := cursors.Get(tx, startCursorKey)
	switch {
	case err != nil || start.Height <= height:
		return err
	case height == 1:
		return cursors.Delete(tx, startCursorKey)
	default:
		return cursors.Put(tx, startCursorKey, client.Cursor{Height: height})
	}
}
