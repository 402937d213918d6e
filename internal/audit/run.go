package audit

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const tipLagTimeout = 10 * time.Second

// Range selects the blocks of an audit. Both maps are keyed by ledger ID, and their heights are inclusive.
type Range struct {
	// FirstHeights defaults to the oldest block from which the served history has no gap. If it has one ledger, the
	// other starts after the last height that this one had verified before, if any endpoint retains that block.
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
	var gaps [2]servedGaps
	var checkErr error
	for {
		streams, err := selected.selectStreams(ctx, network, gaps)
		if err != nil {
			return report, err
		}
		starts := [2]Start{streams[0].Start, streams[1].Start}
		if starts == previousStarts {
			return report, checkErr
		}
		previousStarts = starts
		// A default start is at the edge of the retention, and is selected again if a pruning step passes it or a gap follows it.
		if report, checkErr = followStreams(ctx, network, streams); checkErr == nil {
			return report, selected.checkEmptyRanges(streams, report)
		}
		isGap := gaps[0].recordFailure(streams[0], checkErr) || gaps[1].recordFailure(streams[1], checkErr)
		if (!isGap && !client.IsHistoryMissing(checkErr)) || report.ViolationCount > 0 || selectStream(streams, report) == nil {
			return report, checkErr
		}
	}
}

// checkEmptyRanges fails if missing history has left a ledger of report without a checked block. With default starts, that
// matters only to a packet of the other ledger's range.
func (r Range) checkEmptyRanges(streams [2]*blockStream, report *Report) error {
	if len(r.FirstHeights) == 0 && report.Ledgers[0].UncheckedPackets+report.Ledgers[1].UncheckedPackets == 0 {
		return nil
	}
	for index, checked := range report.Ledgers {
		if err := streams[index].emptyRangeError; err != nil && checked.FirstHeight > checked.LastHeight {
			return err
		}
	}
	return nil
}

// checkMissingBlocks fails if the missing blocks above a stream's matchingHeight belong to the other ledger's range: they
// had verified a block of it, and so may have credited its packets, or they sent a packet that the audit has met.
func checkMissingBlocks(streams [2]*blockStream, checker *Checker) error {
	for index, stream := range streams {
		audited := checker.ledgers[index]
		hasVerifiedRange := audited.initialClientHeight >= audited.counterparty.FirstHeight
		if stream.isMatchingStartMissing && (hasVerifiedRange || audited.maxPrunedSourceHeight > stream.matchingHeight) {
			return fmt.Errorf("%w: the range of ledger %s needs ledger %s from height %d, which was checked only from height %d",
				client.ErrHistoryPruned, audited.counterparty.LedgerID, stream.LedgerID, stream.matchingHeight+1, audited.FirstHeight)
		}
	}
	return nil
}

// selectStreams returns streams that have only their heights.
func (r Range) selectStreams(ctx context.Context, network *client.Client, gaps [2]servedGaps) (streams [2]*blockStream, err error) {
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
		if err = r.selectStartHeight(ctx, ledger, streams[index], gaps[index]); err != nil {
			return streams, fmt.Errorf("find the first height of ledger %s: %w", ledger.ID(), err)
		}
	}
	return streams, nil
}

func followStreams(ctx context.Context, network *client.Client, streams [2]*blockStream) (*Report, error) {
	for index, ledger := range network.Ledgers() {
		next, stop := iter.Pull2(ledger.ReadEvents(ctx, streams[index].Height, math.MaxUint64, ListEventKinds()...))
		defer stop()
		streams[index].readBlock = func() (*client.Block, error) {
			block, err, _ := next() // The sequence ends only after an error.
			return block, err
		}
		streams[index].waitForTip = func(height uint64) (uint64, error) { return waitForTip(ctx, ledger, height) }
		streams[index].readMaxProofHeight = func(firstHeight, lastHeight uint64) (height uint64, _ error) {
			for block, err := range ledger.ReadEvents(ctx, firstHeight, lastHeight, protocol.EventBatchReceived, protocol.EventBatchSettled) {
				if err != nil {
					return height, err
				}
				height = max(height, findProofHeight(block.Events))
			}
			return height, nil
		}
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

// blockStream is the endless sequence of one ledger's blocks from Start.
type blockStream struct {
	Start
	schedule   protocol.Schedule
	lastHeight uint64
	readBlock  func() (*client.Block, error)
	// readMaxProofHeight returns the highest findProofHeight of an inclusive range of blocks.
	readMaxProofHeight func(firstHeight, lastHeight uint64) (uint64, error)
	// tipHeight is the latest known height. waitForTip returns a newer one, and was last called with awaitedHeight.
	tipHeight, awaitedHeight uint64
	waitForTip               func(height uint64) (uint64, error)
	// readHeight and readTime are those of the last block read.
	readHeight uint64
	readTime   time.Time
	// quorumHeight is client.Ledger.GetFirstGaplessHeight for a default Start, and otherwise 0.
	quorumHeight uint64
	// failedHeight is the block for which readBlock has failed, or 0.
	failedHeight uint64
	// emptyRangeError is nil unless a range is given, and pruning has decided Start.
	emptyRangeError error
	// isMatchingStartMissing means that no endpoint has matchingHeight, the Height that follows the other ledger's given start.
	isMatchingStartMissing bool
	matchingHeight         uint64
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
			err := checker.decideExcesses(streams)
			return checker.BuildReport(), cmp.Or(err, checkMissingBlocks(streams, checker))
		}
		index := slices.Index(streams[:], stream)
		other := streams[1-index]
		block, err := stream.readBlock()
		if err != nil {
			stream.failedHeight = max(stream.readHeight+1, stream.Height)
		} else {
			stream.readHeight = block.Height()
			stream.readTime = block.Header.Time()
			err = other.updateTip(findVerifiedHeight(block.Events))
		}
		if err == nil && stream.Height > 1 && block.Height() == stream.Height {
			checker.recordStartHeader(index, block.Header, other.tipHeight)
		}
		if err == nil {
			checker.recordSchedule(index, stream.schedule, block.Header.Trailer.ActivationHeight)
			checker.recordRoot(index, block.Height(), block.Header.Trailer.ProtocolRoot)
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
