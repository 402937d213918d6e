package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// pendingRetryInterval is the delay before a pending range is tried again after an outage.
const pendingRetryInterval = 5 * time.Second

// pageProbeTimeout bounds each probe of creditReadableBlocks, together with the block interval for which the
// SDK may wait before it asks a second endpoint.
const pageProbeTimeout = 5 * time.Second

var (
	errRangeChanged      = errors.New("the pending range has changed in the database")
	errRangeUnverifiable = errors.New("the blocks precede the validator set in the network file")
)

// heightRange includes both of its heights.
type heightRange struct{ firstHeight, lastHeight uint64 }

func (r heightRange) buildKey() string { return strconv.FormatUint(r.firstHeight, 10) }

// putRange ignores an empty range.
func putRange(tx store.Transaction, table store.Table[uint64], heights heightRange) error {
	if heights.firstHeight > heights.lastHeight {
		return nil
	}
	return table.Put(tx, heights.buildKey(), heights.lastHeight)
}

// creditPendingRanges returns once each block below the deposit cursor is read, pruned by every endpoint, or unverifiable.
func creditPendingRanges(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	retryTimes := make(map[heightRange]time.Time)
	isUnverifiable := make(map[heightRange]bool)
	for ; ctx.Err() == nil; time.Sleep(roundInterval) {
		ranges, isDone, err := listPendingRanges(db)
		if err != nil {
			return err
		}
		for _, pending := range ranges {
			isDone = isDone && isUnverifiable[pending]
			if isUnverifiable[pending] || time.Now().Before(retryTimes[pending]) {
				continue
			}
			err := resolvePendingRange(ctx, db, ledger, address, pending)
			switch isUnverifiable[pending] = errors.Is(err, errRangeUnverifiable); {
			case isUnverifiable[pending] || errors.Is(err, client.ErrUnavailable):
				slog.Warn("deposits in earlier blocks are not credited yet", "first_height", pending.firstHeight, "last_height", pending.lastHeight, "error", err)
				retryTimes[pending] = time.Now().Add(pendingRetryInterval)
			case err != nil && !errors.Is(err, errRangeChanged):
				return err
			}
		}
		if isDone {
			return nil
		}
	}
	return ctx.Err()
}

// creditReadableRanges passes each pending range to creditReadableBlocks, from when advanceDepositCursor has added the last one
// until none remains. creditPendingRanges may wait minutes for a silent endpoint while the others prune, but only it records gaps.
func creditReadableRanges(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address) error {
	for retryTime := time.Now(); ctx.Err() == nil; time.Sleep(roundInterval) {
		if time.Now().Before(retryTime) {
			continue
		}
		ranges, isFinal, err := listPendingRanges(db)
		if err != nil || (isFinal && len(ranges) == 0) {
			return err
		}
		if !isFinal {
			continue
		}
		slices.SortFunc(ranges, func(left, right heightRange) int { return cmp.Compare(right.firstHeight, left.firstHeight) })
		for _, pending := range ranges {
			err := creditReadableBlocks(ctx, db, ledger, address, pending)
			if err != nil && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, errRangeChanged) {
				return err
			}
		}
		retryTime = time.Now().Add(pendingRetryInterval)
	}
	return ctx.Err()
}

// creditReadableBlocks credits the last blocks of pending that an endpoint serves promptly. It moves down in
// doubling steps, since only an unreadable block costs a timeout, and then bisects. It reads each part before the next probe.
func creditReadableBlocks(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, pending heightRange) error {
	isReadable := func(height uint64) bool {
		ctx, cancel := context.WithTimeout(ctx, ledger.Config().BlockInterval.Duration+pageProbeTimeout)
		defer cancel()
		return canReadPage(ctx, ledger, address, height)
	}
	if !isReadable(pending.lastHeight) {
		return nil
	}
	for minHeight, step := pending.firstHeight, uint64(1); minHeight <= pending.lastHeight; {
		step = min(2*step, (pending.lastHeight-minHeight)/2+1)
		height := pending.lastHeight + 1 - step
		if !isReadable(height) {
			minHeight = height + 1
			continue
		}
		if err := splitRangeAt(db, pending, height); err != nil {
			return err
		}
		if err := readPendingRange(ctx, db, ledger, address, heightRange{height, pending.lastHeight}); err != nil {
			return err
		}
		pending.lastHeight = height - 1
	}
	return nil
}

// listPendingRanges sets isFinal if advanceDepositCursor will add no range.
func listPendingRanges(db store.Store) (ranges []heightRange, isFinal bool, err error) {
	var positions map[string]client.Cursor
	var lastHeights map[string]uint64
	err = db.View(func(tx store.Transaction) (err error) {
		if positions, err = cursors.Scan(tx, ""); err == nil {
			lastHeights, err = pendingRanges.Scan(tx, "")
		}
		return err
	})
	for key, lastHeight := range lastHeights {
		firstHeight, parseErr := strconv.ParseUint(key, 10, 64)
		ranges, err = append(ranges, heightRange{firstHeight, lastHeight}), errors.Join(err, parseErr)
	}
	return ranges, positions[depositCursorKey].Height >= max(positions[creationCursorKey].Height, 1), err
}

// resolvePendingRange credits the first blocks of pending, or records them as pruned. If it can do neither, it splits off
// the later blocks that an endpoint proves.
func resolvePendingRange(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, pending heightRange) error {
	gap, gapErr := ledger.FindGap(ctx, pending.firstHeight)
	switch {
	case errors.Is(gapErr, client.ErrUnavailable):
		var err error
		if gap.NextHeight, err = ledger.FindOldestHeightFrom(ctx, pending.firstHeight); err != nil {
			return cmp.Or(splitPendingRange(ctx, db, ledger, address, pending), err)
		}
	case gapErr != nil:
		return gapErr
	case gap.HasUnverifiableBlocks:
		gapErr = errRangeUnverifiable
	}
	missing := heightRange{pending.firstHeight, min(gap.NextHeight-1, pending.lastHeight)}
	switch {
	case gap.NextHeight == pending.firstHeight:
		return readPendingRange(ctx, db, ledger, address, pending)
	case gapErr == nil:
		slog.Warn("blocks are pruned, so any deposits in them are not credited", "first_height", missing.firstHeight, "last_height", missing.lastHeight)
		// An endpoint may prune its oldest block during every search, so the upper half of the remainder becomes another range.
		middleHeight := (missing.lastHeight + pending.lastHeight) / 2
		return shortenPendingRange(db, pending, middleHeight+1, func(tx store.Transaction) error {
			return errors.Join(putGap(tx, missing), putRange(tx, pendingRanges, heightRange{missing.lastHeight + 1, middleHeight}))
		})
	case missing == pending:
		return gapErr
	default:
		return shortenPendingRange(db, pending, missing.lastHeight+1, func(tx store.Transaction) error { return putRange(tx, pendingRanges, missing) })
	}
}

// readPendingRange credits the deposits of pending up to its first missing block.
func readPendingRange(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, pending heightRange) error {
	firstHeight := pending.firstHeight
	pages := ledger.ReadDeposits(ctx, address, ledger.NewCursor(firstHeight), pending.lastHeight)
	err := commitPages(pages, func(page client.DepositPage) error {
		err := shortenPendingRange(db, pending, page.Height+1, func(tx store.Transaction) error {
			return errors.Join(lowerStart(tx, pending.firstHeight), addCredits(tx, page))
		})
		pending.firstHeight = page.Height + 1
		return err
	})
	if errors.Is(err, client.ErrHistoryPruned) || errors.Is(err, lightclient.ErrUntrustedValidators) {
		err = nil
	}
	if pending.firstHeight == firstHeight {
		// An endpoint may answer the probe of a block, and still fail the request for its deposits.
		return cmp.Or(splitPendingRange(ctx, db, ledger, address, pending), err)
	}
	return err
}

// splitPendingRange splits off later blocks of pending that are readable, although its first block is not. It takes at most
// the upper half, because the oldest readable block may be pruned before it is read. Repeated calls approach that block.
func splitPendingRange(ctx context.Context, db store.Store, ledger *client.Ledger, address protocol.Address, pending heightRange) error {
	if pending.firstHeight == pending.lastHeight || !canReadPage(ctx, ledger, address, pending.lastHeight) {
		return nil
	}
	height := (pending.firstHeight + pending.lastHeight + 1) / 2
	for height < pending.lastHeight && !canReadPage(ctx, ledger, address, height) {
		height = (height + pending.lastHeight + 1) / 2
	}
	return splitRangeAt(db, pending, height)
}

// splitRangeAt replaces pending by the blocks below height, and those from height on.
func splitRangeAt(db store.Store, pending heightRange, height uint64) error {
	return shortenPendingRange(db, pending, height, func(tx store.Transaction) error {
		return putRange(tx, pendingRanges, heightRange{pending.firstHeight, height - 1})
	})
}

// canReadPage reports whether an endpoint answers a request for as many blocks from height on as fit a response.
func canReadPage(ctx context.Context, ledger *client.Ledger, address protocol.Address, height uint64) (isReadable bool) {
	for _, err := range ledger.ReadDeposits(ctx, address, ledger.NewCursor(height), math.MaxUint64) {
		isReadable = err == nil
		break
	}
	return isReadable
}

// shortenPendingRange removes the blocks below nextHeight from pending, in one transaction with record.
func shortenPendingRange(db store.Store, pending heightRange, nextHeight uint64, record func(tx store.Transaction) error) error {
	return db.Update(func(tx store.Transaction) error {
		lastHeight, err := pendingRanges.Get(tx, pending.buildKey())
		if err != nil {
			return err
		}
		if lastHeight != pending.lastHeight {
			return errRangeChanged
		}
		return errors.Join(
			pendingRanges.Delete(tx, pending.buildKey()),
			putRange(tx, pendingRanges, heightRange{nextHeight, pending.lastHeight}),
			record(tx),
		)
	})
}

// putGap ignores pruned blocks from height 1 on, which startCursorKey describes.
func putGap(tx store.Transaction, pruned heightRange) error {
	if pruned.firstHeight == 1 {
		return nil
	}
	return putRange(tx, gaps, pruned)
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
