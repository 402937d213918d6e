package payout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// ReadRetainedBlocks completes an Import that may lack payments from firstHeight to below Options.FirstHeight. It reads
// each of those blocks once. For any that every endpoint has pruned, the imported payments count as complete. So they do for
// blocks from before the validator set in the network file, but a later call with an earlier file reads those.
// A later call with the same set does not search them again.
// It fails with client.ErrUnavailable while an endpoint that may retain one of the blocks does not answer.
func (p *Payer) ReadRetainedBlocks(ctx context.Context, firstHeight uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if firstHeight = max(firstHeight, 1); firstHeight >= p.options.FirstHeight {
		return nil
	}
	// This records the skipped range. Without the blocks after that range, p signs nothing.
	if err := p.readHistory(ctx, 0); errors.Is(err, client.ErrHistoryPruned) {
		return nil
	} else if err != nil {
		return err
	}
	for hasGap := false; ; {
		skipped, found, err := p.splitSkippedRange(firstHeight, p.options.FirstHeight-1)
		if err != nil || !found {
			return err
		}
		switch gap, err := p.findUnverifiableGap(skipped.FirstHeight); {
		case err != nil:
			return err
		case gap != skippedRange{}:
			firstHeight, hasGap = gap.LastHeight+1, false
			continue
		}
		if hasGap {
			firstHeight, err = p.readToGapEnd(ctx, skipped)
		} else {
			err = p.readSkippedRange(ctx, skipped, skipped.FirstHeight)
		}
		if hasGap = isUnprovable(err); err != nil && !hasGap {
			return err
		}
	}
}

// findUnverifiableGap returns the recorded gap that includes height for the validator set in the network file, or the zero value.
func (p *Payer) findUnverifiableGap(height uint64) (found skippedRange, err error) {
	err = p.options.Store.View(func(tx store.Transaction) error {
		gaps, err := unverifiableGapsTable.Scan(tx, p.buildValidatorSetPrefix())
		for _, gap := range gaps {
			if gap.FirstHeight <= height && height <= gap.LastHeight {
				found = gap
			}
		}
		return err
	})
	return found, err
}

func (p *Payer) buildValidatorSetPrefix() string {
	return lightclient.HashValidators(p.options.Ledger.Config().Validators).String() + "/"
}

// splitSkippedRange returns the lowest skipped range from firstHeight to lastHeight. It splits one that extends beyond those.
func (p *Payer) splitSkippedRange(firstHeight, lastHeight uint64) (part skippedRange, found bool, err error) {
	err = p.updateStore(0, func(tx store.Transaction) error {
		ranges, err := skippedRangesTable.Scan(tx, "")
		if err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(ranges)) {
			skipped := ranges[key]
			part = skippedRange{max(skipped.FirstHeight, firstHeight), min(skipped.LastHeight, lastHeight)}
			if found = part.FirstHeight <= part.LastHeight; found {
				return errors.Join(
					putSkippedRange(tx, skippedRange{skipped.FirstHeight, part.FirstHeight - 1}),
					putSkippedRange(tx, part),
					putSkippedRange(tx, skippedRange{part.LastHeight + 1, skipped.LastHeight}),
				)
			}
		}
		return nil
	})
	return part, found, err
}

// isUnprovable reports whether err is about a block that is pruned, or precedes the validator set in the network file.
func isUnprovable(err error) bool {
	return errors.Is(err, client.ErrHistoryPruned) || errors.Is(err, lightclient.ErrUntrustedValidators)
}

// readToGapEnd reads skipped up to its first unprovable block. If it starts with pruned blocks, it removes those instead.
// It returns the height from which to continue.
func (p *Payer) readToGapEnd(ctx context.Context, skipped skippedRange) (uint64, error) {
	gapHeight := skipped.FirstHeight
	for _, err := range p.options.Ledger.ReadEvents(ctx, skipped.FirstHeight, skipped.LastHeight, protocol.EventBlockSummary) {
		if err == nil {
			gapHeight++
		} else if !isUnprovable(err) {
			return skipped.FirstHeight, err
		}
	}
	if gapHeight > skipped.FirstHeight {
		retained, found, err := p.splitSkippedRange(skipped.FirstHeight, gapHeight-1)
		if err == nil && found {
			err = p.readSkippedRange(ctx, retained, retained.FirstHeight)
		}
		return skipped.FirstHeight, err
	}
	gap, err := p.options.Ledger.FindGap(ctx, gapHeight)
	if isUnprovable(err) {
		// The caller would repeat the search if the result matched isUnprovable.
		err = fmt.Errorf("%w: search for the end of the gap at height %d: %s", client.ErrUnavailable, gapHeight, err.Error())
	}
	if err != nil {
		return gap.NextHeight, err
	}
	return gap.NextHeight, p.updateStore(0, func(tx store.Transaction) error {
		if gap.HasUnverifiableBlocks {
			unverifiable := skippedRange{gapHeight, gap.NextHeight - 1}
			return unverifiableGapsTable.Put(tx, p.buildValidatorSetPrefix()+unverifiable.buildKey(), unverifiable)
		}
		return errors.Join(skippedRangesTable.Delete(tx, skipped.buildKey()), putSkippedRange(tx, skippedRange{gap.NextHeight, skipped.LastHeight}))
	})
}
