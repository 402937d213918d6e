package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxGapCount bounds the restarts that endpoints outside a quorum can cause by serving a ledger's history with gaps.
const maxGapCount = 16

// servedGaps describes the blocks that an audit has failed to read between a default start and the quorum's history.
type servedGaps struct {
	count      int
	lastHeight uint64
}

// recordFailure reports whether err, which ended the audit, is a gap that the next default start of stream passes.
func (g *servedGaps) recordFailure(stream *blockStream, err error) bool {
	if stream.failedHeight == 0 || stream.failedHeight >= stream.quorumHeight ||
		(!client.IsHistoryMissing(err) && !errors.Is(err, client.ErrUnavailable)) {
		return false
	}
	*g = servedGaps{count: g.count + 1, lastHeight: stream.failedHeight}
	return true
}

// findDefaultStart returns the oldest served block after the gaps, which is at most quorumHeight.
func (g servedGaps) findDefaultStart(ctx context.Context, ledger *client.Ledger, quorumHeight uint64) (uint64, error) {
	if g.lastHeight+1 >= quorumHeight || g.count > maxGapCount {
		return quorumHeight, nil
	}
	height, err := ledger.FindOldestHeightFrom(ctx, g.lastHeight+1)
	return min(height, quorumHeight), err
}

// selectStartHeight sets the Height of stream, and the fields that describe its selection.
func (r Range) selectStartHeight(ctx context.Context, ledger *client.Ledger, stream *blockStream, gaps servedGaps) error {
	if firstHeight, isGiven := r.FirstHeights[ledger.ID()]; isGiven {
		stream.Height = max(firstHeight, 1) - 1
		_, err := readSummaryBlock(ctx, ledger, max(stream.Height, 1))
		return err
	}
	lastHeight, hasLastHeight := r.LastHeights[ledger.ID()]
	var matchingErr error
	if otherFirstHeight, isGiven := r.FirstHeights[ledger.Counterparty().ID()]; isGiven {
		clientHeight, err := readClientHeightBefore(ctx, ledger.Counterparty(), otherFirstHeight)
		if err != nil {
			return err
		}
		if clientHeight <= stream.tipHeight && (!hasLastHeight || clientHeight < lastHeight) {
			clientHeight, matchingErr = findMatchingHeight(ctx, ledger, clientHeight, otherFirstHeight)
			if !client.IsHistoryMissing(matchingErr) {
				stream.Height = max(clientHeight, 1)
				return matchingErr
			}
			stream.isMatchingStartMissing, stream.matchingHeight = true, clientHeight
			gaps.lastHeight = max(gaps.lastHeight, clientHeight)
		}
	}
	quorumHeight, err := ledger.GetFirstGaplessHeight(ctx)
	if err != nil {
		return err
	}
	earliestHeight, err := gaps.findDefaultStart(ctx, ledger, quorumHeight)
	if err != nil {
		return err
	}
	stream.quorumHeight = quorumHeight
	if earliestHeight > 1 && len(r.FirstHeights)+len(r.LastHeights) > 0 {
		stream.emptyRangeError = fmt.Errorf("no block of ledger %s was checked, because its default start %d is above the range: %w",
			ledger.ID(), earliestHeight+1, cmp.Or(matchingErr, client.ErrHistoryPruned))
	}
	stream.Height = earliestHeight
	if hasLastHeight && earliestHeight > 1 && earliestHeight >= lastHeight {
		return fmt.Errorf("%w: the range ends at height %d, and the default start is %d", client.ErrHistoryPruned, lastHeight, earliestHeight+1)
	}
	return nil
}

// findMatchingHeight returns a height up to clientHeight whose block precedes the counterparty's block at otherFirstHeight.
// That is clientHeight, unless a recovery set it before ledger had reached it. An error comes with the height that failed.
func findMatchingHeight(ctx context.Context, ledger *client.Ledger, clientHeight, otherFirstHeight uint64) (uint64, error) {
	for height, step := clientHeight, uint64(1); ; height, step = height-min(step, height), 2*step {
		verifiedHeight, err := readClientHeightBefore(ctx, ledger, max(height, 1)+1)
		if err != nil || verifiedHeight < otherFirstHeight || height <= 1 {
			return height, err
		}
	}
}

// readClientHeightBefore returns the counterparty height that ledger had verified before its block at height.
func readClientHeightBefore(ctx context.Context, ledger *client.Ledger, height uint64) (uint64, error) {
	if height <= 1 {
		return 0, nil
	}
	block, err := readSummaryBlock(ctx, ledger, height-1)
	if err != nil {
		return 0, err
	}
	summary, err := GetSummary(ledger.ID(), block.Height(), block.Events)
	if err != nil {
		return 0, err
	}
	return summary.ClientHeight, nil
}

// readSummaryBlock returns the block at height, which must be positive, with only its summary event.
func readSummaryBlock(ctx context.Context, ledger *client.Ledger, height uint64) (*client.Block, error) {
	next, stop := iter.Pull2(ledger.ReadEvents(ctx, height, height, protocol.EventBlockSummary))
	defer stop()
	block, err, _ := next()
	return block, err
}
