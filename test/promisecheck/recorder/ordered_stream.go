package recorder

import (
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// prematureUploadBlocks is how many destination blocks get the chance to execute a premature delivery.
const prematureUploadBlocks = 3

// skipOrderedBatch refunds a whole ordered batch that was never delivered, and uploads the delivery of a later one.
// Random faults produce these two cases only in some runs. No relayer may be running.
func (l *ledger) skipOrderedBatch(ctx context.Context) error {
	skipped, successor, err := l.sendOrderedBatches(ctx)
	if err != nil {
		return err
	}
	endHeight := l.counterparty.getHeight() + prematureUploadBlocks
	return l.waitUntil(ctx, func() error {
		if message, isProven := l.queryRelayMessage(ctx, "RECEIVE", successor); isProven {
			message.uploadEncoding(ctx, message.Encode(uploaderAddress), false)
		}
		if message, isProven := l.counterparty.queryRelayMessage(ctx, "TIMEOUT", skipped); isProven {
			message.uploadEncoding(ctx, message.Encode(uploaderAddress), false)
		}
		isSettled := l.hasBlock(0, func(block *wire.Block) bool {
			return slices.ContainsFunc(block.Settlements, func(s wire.Settlement) bool { return s.BatchID == skipped })
		})
		if !isSettled {
			return fmt.Errorf("the expired batch %v has no settlement", skipped)
		}
		if height := l.counterparty.getHeight(); height < endHeight {
			return fmt.Errorf("%s is at height %d, expected %d", l.counterparty.ID, height, endHeight)
		}
		return nil
	})
}

// sendOrderedBatches returns a batch whose packets all expire at once, and a later one of the ordered stream.
func (l *ledger) sendOrderedBatches(ctx context.Context) (expiring, successor wire.BatchID, err error) {
	template := l.drawNativeTransfer()
	opening, _, err := l.executeDraft(ctx, func() draft {
		d := template
		d.Kind = wire.KindOpenChannel
		d.Ordered = true
		d.Payment = wire.Payment{Denom: d.Denom, Fee: d.Fee}
		return d
	})
	if err != nil {
		return expiring, successor, err
	}
	template.ChannelID = opening.ChannelID
	// A late transaction of the workload can share the batch.
	for isShared := true; isShared; {
		inclusion, block, err := l.executeDraft(ctx, func() draft {
			d := template
			d.TimeoutHeight = l.counterparty.getHeight() + 1
			return d
		})
		if err != nil {
			return expiring, successor, err
		}
		expiring = inclusion.Batch
		isShared = slices.ContainsFunc(block.Batches, func(b wire.Batch) bool {
			return b.BatchID == expiring && b.PacketCount > 1
		})
	}
	inclusion, _, err := l.executeDraft(ctx, func() draft { return template })
	return expiring, inclusion.Batch, err
}

// executeDraft submits a result of buildDraft, and another after every two blocks, until a block executes one.
func (l *ledger) executeDraft(
	ctx context.Context, buildDraft func() draft,
) (inclusion wire.Inclusion, block *wire.Block, err error) {
	startHeight := l.getHeight()
	submitHeight := startHeight
	var ids []wire.Hash
	findInclusion := func(candidate *wire.Block) bool {
		index := slices.IndexFunc(candidate.Inclusions, func(i wire.Inclusion) bool { return slices.Contains(ids, i.ID) })
		if index >= 0 {
			inclusion = candidate.Inclusions[index]
			block = candidate
		}
		return index >= 0
	}
	err = l.waitUntil(ctx, func() error {
		height := l.getHeight()
		if l.hasBlock(startHeight, findInclusion) {
			return nil
		}
		if height >= submitHeight {
			submitHeight = height + 2
			var request submitRequest
			request.addTransaction(l.signDraft(buildDraft()))
			ids = append(ids, request.ids...)
			l.submitRequest(ctx, request)
		}
		return fmt.Errorf("none of %d transactions is executed, such as %v", len(ids), ids[0])
	})
	return inclusion, block, err
}

// hasBlock reports whether a recorded block above afterHeight satisfies isMatch.
func (l *ledger) hasBlock(afterHeight uint64, isMatch func(*wire.Block) bool) (found bool) {
	l.withLock(func() { found = slices.ContainsFunc(l.Blocks[afterHeight:], isMatch) })
	return found
}
