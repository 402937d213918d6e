package audit

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const tipLagTimeout = 10 * time.Second

// Range selects the blocks of an audit. Both maps are keyed by ledger ID, and their heights are inclusive.
type Range struct {
	// FirstHeights defaults to the oldest block that a quorum of endpoints retains. If it has one ledger, the other
	// starts after the last height that this one had verified before.
	FirstHeights map[string]uint64
	// LastHeights defaults to the tips. If it has one ledger, the other is checked as far as this one
	// depends on it. Such dependencies can also extend a given height.
	LastHeights map[string]uint64
}

// Run is RunRange for all retained blocks.
func Run(ctx context.Context, network *client.Client) (*Report, error) {
	return RunRange(ctx, network, Range{})
}

// RunRange checks the selected blocks of both ledgers, each verified against the light client. If it fails
// after it has begun, it returns the report so far together with the error.
func RunRange(ctx context.Context, network *client.Client, selected Range) (*Report, error) {
	for _, heights := range []map[string]uint64{selected.FirstHeights, selected.LastHeights} {
		for ledgerID := range heights {
			if _, err := network.GetLedger(ledgerID); err != nil {
				return nil, err
			}
		}
	}
	var report *Report
	var previousStarts [2]Start
	var checkErr error
	for {
		streams, err := selected.selectStreams(ctx, network)
		if err != nil {
			return report, err
		}
		starts := [2]Start{streams[0].Start, streams[1].Start}
		if starts == previousStarts {
			return report, checkErr
		}
		previousStarts = starts
		// A default start is at the edge of the retention, and is selected again if a pruning step passes it.
		if report, checkErr = followStreams(ctx, network, streams); !client.IsHistoryMissing(checkErr) || report.ViolationCount > 0 {
			return report, checkErr
		}
	}
}

// selectStreams returns streams that have only their heights.
func (r Range) selectStreams(ctx context.Context, network *client.Client) (streams [2]*blockStream, err error) {
	for index, ledger := range network.Ledgers() {
		tip, err := ledger.GetTip(ctx)
		if err != nil {
			return streams, fmt.Errorf("get the tip of ledger %s: %w", ledger.ID(), err)
		}
		streams[index] = &blockStream{Start: Start{LedgerID: ledger.ID()}, schedule: ledger.Schedule(), tipHeight: tip.Height()}
		if streams[index].lastHeight, err = r.selectLastHeight(ledger, tip); err != nil {
			return streams, err
		}
	}
	for index, ledger := range network.Ledgers() {
		if streams[index].Height, err = r.selectStartHeight(ctx, ledger, streams[index].tipHeight); err != nil {
			return streams, fmt.Errorf("find the first height of ledger %s: %w", ledger.ID(), err)
		}
	}
	return streams, nil
}

func followStreams(ctx context.Context, network *client.Client, streams [2]*blockStream) (*Report, error) {
	for index, ledger := range network.Ledgers() {
		// FollowEvents would wait for an endpoint that is down, because it may retain the block.
		if _, err := ledger.GetEncodedBlocks(ctx, nil, max(streams[index].Height, 1), 1); client.IsHistoryMissing(err) {
			return NewChecker(streams[0].Start, streams[1].Start).BuildReport(), err
		}
		next, stop := iter.Pull2(ledger.FollowEvents(ctx, streams[index].Height, ListEventKinds()...))
		defer stop()
		streams[index].readBlock = func() (*client.Block, error) {
			block, err, _ := next() // The sequence ends only after an error.
			return block, err
		}
		streams[index].waitForTip = func(height uint64) (uint64, error) { return waitForTip(ctx, ledger, height) }
	}
	return checkStreams(streams)
}

// waitForTip returns the ledger's latest height, after lagging endpoints have had tipLagTimeout to reach height.
func waitForTip(ctx context.Context, ledger *client.Ledger, height uint64) (uint64, error) {
	waitCtx, cancel := context.WithTimeout(ctx, tipLagTimeout)
	defer cancel()
	tip, err := ledger.WaitForBlock(waitCtx, height-1)
	if err != nil {
		if tip, err = ledger.GetTip(ctx); err != nil {
			return 0, err
		}
	}
	return tip.Height(), nil
}

// selectLastHeight also rejects heights above the tip, for whose blocks the audit would wait.
func (r Range) selectLastHeight(ledger *client.Ledger, tip *lightclient.Header) (uint64, error) {
	firstHeight := cmp.Or(r.FirstHeights[ledger.ID()], 1)
	lastHeight, isGiven := r.LastHeights[ledger.ID()]
	if !isGiven {
		lastHeight = tip.Height()
	}
	if firstHeight > lastHeight || lastHeight > tip.Height() {
		return 0, protocol.Rejectf(protocol.CodeInvalidField, "heights", fmt.Sprintf("%d to %d", firstHeight, lastHeight),
			"expected an ascending range up to the tip %d of ledger %s", tip.Height(), ledger.ID())
	}
	if !isGiven && len(r.LastHeights) > 0 {
		return r.FirstHeights[ledger.ID()], nil
	}
	return lastHeight, nil
}

// selectStartHeight returns Start.Height.
func (r Range) selectStartHeight(ctx context.Context, ledger *client.Ledger, tipHeight uint64) (uint64, error) {
	if firstHeight, isGiven := r.FirstHeights[ledger.ID()]; isGiven {
		// A follower would wait silently for a failed endpoint that may be the only one with this block.
		_, err := readSummaryBlock(ctx, ledger, max(firstHeight, 2)-1)
		return max(firstHeight, 1) - 1, err
	}
	earliestHeight, err := ledger.GetEarliestHeight(ctx)
	lastHeight, hasLastHeight := r.LastHeights[ledger.ID()]
	if err == nil && hasLastHeight && earliestHeight > 1 && earliestHeight >= lastHeight {
		return 0, fmt.Errorf("%w: the range ends at height %d, and the default start is %d", client.ErrHistoryPruned, lastHeight, earliestHeight+1)
	}
	otherFirstHeight := r.FirstHeights[ledger.Counterparty().ID()]
	if err != nil || otherFirstHeight <= 1 {
		return earliestHeight, err
	}
	block, err := readSummaryBlock(ctx, ledger.Counterparty(), otherFirstHeight-1)
	if err != nil {
		return 0, err
	}
	summary, err := GetSummary(ledger.Counterparty().ID(), block.Height(), block.Events)
	if err != nil {
		return 0, err
	}
	if summary.ClientHeight > tipHeight || (hasLastHeight && summary.ClientHeight >= lastHeight) {
		return earliestHeight, nil
	}
	return max(earliestHeight, summary.ClientHeight), nil
}

// readSummaryBlock returns the block at height, which must be positive, with only its summary event.
func readSummaryBlock(ctx context.Context, ledger *client.Ledger, height uint64) (*client.Block, error) {
	next, stop := iter.Pull2(ledger.ReadEvents(ctx, height, height, protocol.EventBlockSummary))
	defer stop()
	block, err, _ := next()
	return block, err
}

// blockStream is the endless sequence of one ledger's blocks from Start.
type blockStream struct {
	Start
	schedule   protocol.Schedule
	lastHeight uint64
	readBlock  func() (*client.Block, error)
	// tipHeight is the latest known height. waitForTip returns a newer one, and was last called with awaitedHeight.
	tipHeight, awaitedHeight uint64
	waitForTip               func(height uint64) (uint64, error)
	// readHeight and readTime are those of the last block read.
	readHeight uint64
	readTime   time.Time
}

// updateTip leaves tipHeight below height only if the ledger has no such block, for which the audit would wait.
func (s *blockStream) updateTip(height uint64) (err error) {
	if height > s.tipHeight && height != s.awaitedHeight {
		s.awaitedHeight = height
		s.tipHeight, err = s.waitForTip(height)
	}
	return err
}

func checkStreams(streams [2]*blockStream) (*Report, error) {
	checker := NewChecker(streams[0].Start, streams[1].Start)
	for {
		report := checker.BuildReport()
		stream := selectStream(streams, report)
		if stream == nil {
			return report, nil
		}
		index := slices.Index(streams[:], stream)
		other := streams[1-index]
		block, err := stream.readBlock()
		if err == nil {
			stream.readHeight = block.Height()
			stream.readTime = block.Header.Time()
			err = other.updateTip(findVerifiedHeight(block.Events))
		}
		if err == nil && stream.Height > 1 && block.Height() == stream.Height {
			checker.recordStartTrailer(index, &block.Header.Trailer, other.tipHeight)
		}
		if err == nil {
			checker.recordSchedule(index, stream.schedule, block.Header.Trailer.ActivationHeight)
			err = checker.addBlock(stream.LedgerID, block.Height(), block.Events, other.tipHeight)
		}
		if err != nil {
			return report, fmt.Errorf("audit ledger %s: %w", stream.LedgerID, err)
		}
	}
}

// selectStream returns the stream to read next, or nil once both last heights are checked. Reading in order
// of time keeps the checker's batches to those that were in flight together.
func selectStream(streams [2]*blockStream, report *Report) (selected *blockStream) {
	for index, stream := range streams {
		switch checkedHeight := report.Ledgers[index].LastHeight; {
		case checkedHeight < stream.readHeight:
			return streams[1-index] // The last block read depends on the other ledger.
		case checkedHeight < stream.lastHeight && (selected == nil || stream.readTime.Before(selected.readTime)):
			selected = stream
		}
	}
	return selected
}
