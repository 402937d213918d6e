package payout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
)

// skippedRange is an inclusive range of heights below the cursor whose payments the store lacks.
type skippedRange struct {
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
}

func (r skippedRange) buildKey() string { return fmt.Sprintf("%016x", r.LastHeight) }

// putSkippedRange ignores an empty range.
func putSkippedRange(tx store.Transaction, skipped skippedRange) error {
	if skipped.FirstHeight > skipped.LastHeight {
		return nil
	}
	return skippedRangesTable.Put(tx, skipped.buildKey(), skipped)
}

// readSkippedBlocks stores the payments from Options.FirstHeight on that an earlier Payer skipped, in ascending order of height.
func (p *Payer) readSkippedBlocks(ctx context.Context) error {
	var ranges map[string]skippedRange
	err := p.options.Store.View(func(tx store.Transaction) (err error) {
		ranges, err = skippedRangesTable.Scan(tx, "")
		return err
	})
	if err != nil || len(ranges) == 0 || p.options.SkipHistory {
		return err
	}
	tip, err := p.options.Ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(ranges)) {
		skipped := ranges[key]
		firstHeight := max(skipped.FirstHeight, p.getFirstPaymentHeight(tip))
		if firstHeight > skipped.LastHeight {
			continue
		}
		if err := p.readSkippedRange(ctx, skipped, firstHeight); errors.Is(err, client.ErrHistoryPruned) {
			return fmt.Errorf("whether blocks %d to %d, which an earlier run skipped, paid withdrawals cannot be determined: %w",
				firstHeight, skipped.LastHeight, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readSkippedRange reads the blocks of skipped from firstHeight on. It ignores their announcements: the Payer that
// skipped them recorded those that were still pending.
func (p *Payer) readSkippedRange(ctx context.Context, skipped skippedRange, firstHeight uint64) error {
	return p.readPayments(ctx, firstHeight, skipped.LastHeight, func(tx store.Transaction, payments []*Payment, height uint64) error {
		isAttributed, err := getAttributedIDs(tx, payments)
		if err != nil {
			return err
		}
		return errors.Join(
			p.putUnattributedPayments(tx, payments, isAttributed, firstHeight),
			skippedRangesTable.Delete(tx, skipped.buildKey()),
			putSkippedRange(tx, skippedRange{skipped.FirstHeight, firstHeight - 1}),
			putSkippedRange(tx, skippedRange{height + 1, skipped.LastHeight}),
		)
	})
}
