package audit

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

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
	var streams [2]*blockStream
	for index, ledger := range network.Ledgers() {
		lastHeight, err := selected.selectLastHeight(ctx, ledger)
		if err != nil {
			return nil, err
		}
		streams[index] = &blockStream{Start: Start{LedgerID: ledger.ID()}, lastHeight: lastHeight}
	}
	for index, ledger := range network.Ledgers() {
		var err error
		if streams[index].Height, err = selected.selectStartHeight(ctx, ledger); err != nil {
			return nil, fmt.Errorf("find the first height of ledger %s: %w", ledger.ID(), err)
		}
		next, stop := iter.Pull2(ledger.FollowEvents(ctx, streams[index].Height, ListEventKinds()...))
		defer stop()
		streams[index].readBlock = func() (*client.Block, error) {
			block, err, _ := next() // The sequence ends only after an error.
			return block, err
		}
	}
	return checkStreams(streams)
}

// selectLastHeight also rejects heights above the tip, for whose blocks the audit would wait.
func (r Range) selectLastHeight(ctx context.Context, ledger *client.Ledger) (uint64, error) {
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return 0, fmt.Errorf("get the tip of ledger %s: %w", ledger.ID(), err)
	}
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
func (r Range) selectStartHeight(ctx context.Context, ledger *client.Ledger) (uint64, error) {
	if firstHeight, isGiven := r.FirstHeights[ledger.ID()]; isGiven {
		return max(firstHeight, 1) - 1, nil
	}
	earliestHeight, err := ledger.GetEarliestHeight(ctx)
	otherFirstHeight := r.FirstHeights[ledger.Counterparty().ID()]
	if err != nil || otherFirstHeight <= 1 {
		return earliestHeight, err
	}
	next, stop := iter.Pull2(ledger.Counterparty().FollowEvents(ctx, otherFirstHeight-1, protocol.EventBlockSummary))
	defer stop()
	block, err, _ := next()
	if err != nil {
		return 0, err
	}
	summary, err := GetSummary(ledger.Counterparty().ID(), block.Height(), block.Events)
	if err != nil {
		return 0, err
	}
	return max(earliestHeight, summary.ClientHeight), nil
}

// blockStream is the endless sequence of one ledger's blocks from Start.
type blockStream struct {
	Start
	lastHeight uint64
	readBlock  func() (*client.Block, error)
	// readHeight and readTime are those of the last block read.
	readHeight uint64
	readTime   time.Time
}

func checkStreams(streams [2]*blockStream) (*Report, error) {
	checker := NewChecker(streams[0].Start, streams[1].Start)
	for {
		report := checker.BuildReport()
		stream := selectStream(streams, report)
		if stream == nil {
			return report, nil
		}
		block, err := stream.readBlock()
		if err == nil {
			stream.readHeight = block.Height()
			stream.readTime = block.Header.Time()
			err = checker.AddBlock(stream.LedgerID, block.Height(), block.Events)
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
