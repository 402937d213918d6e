package audit

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
)

const statusTimeout = 3 * time.Second

// Run checks both ledgers of network, from the oldest block that most validators retain up to at
// least the tips at the time of the call. Every block is verified against the light client. If it
// fails after it has begun, it returns the report so far together with the error.
func Run(ctx context.Context, network *client.Client) (*Report, error) {
	var streams [2]*blockStream
	for index, ledger := range network.Ledgers() {
		tip, err := ledger.GetTip(ctx)
		if err != nil {
			return nil, fmt.Errorf("get the tip of ledger %s: %w", ledger.ID(), err)
		}
		start := Start{LedgerID: ledger.ID(), Height: min(findEarliestHeight(ctx, ledger), tip.Height())}
		next, stop := iter.Pull2(ledger.FollowEvents(ctx, start.Height, ListEventKinds()...))
		defer stop()
		streams[index] = &blockStream{Start: start, tipHeight: tip.Height(), readBlock: func() (*client.Block, error) {
			block, err, _ := next() // The sequence ends only after an error.
			return block, err
		}}
	}
	return checkStreams(streams)
}

// blockStream is the endless sequence of one ledger's blocks from Start.
type blockStream struct {
	Start
	tipHeight uint64
	readBlock func() (*client.Block, error)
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
			stream.readHeight, stream.readTime = block.Height(), block.Header.Time()
			err = checker.AddBlock(stream.LedgerID, block.Height(), block.Events)
		}
		if err != nil {
			return report, fmt.Errorf("audit ledger %s: %w", stream.LedgerID, err)
		}
	}
}

// selectStream returns the stream to read next, or nil once both tips are checked. Reading in order
// of time keeps the checker's batches to those that were in flight together.
func selectStream(streams [2]*blockStream, report *Report) (selected *blockStream) {
	for index, stream := range streams {
		switch checkedHeight := report.Ledgers[index].LastHeight; {
		case checkedHeight < stream.readHeight:
			return streams[1-index] // The last block read depends on the other ledger.
		case checkedHeight < stream.tipHeight && (selected == nil || stream.readTime.Before(selected.readTime)):
			selected = stream
		}
	}
	return selected
}

// findEarliestHeight returns the median of the earliest heights that the reachable validators
// report, so that a minority cannot hide history by claiming to have pruned it.
func findEarliestHeight(ctx context.Context, ledger *client.Ledger) uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	heights := make([]uint64, len(ledger.Endpoints()))
	var queries sync.WaitGroup
	for index, endpoint := range ledger.Endpoints() {
		queries.Go(func() {
			answer, err := endpoint.Service.GetStatus(ctx, connect.NewRequest(&proofrelayv1.GetStatusRequest{}))
			if err == nil && answer.Msg.GetReady() {
				heights[index] = max(1, answer.Msg.GetEarliestHeight())
			}
		})
	}
	queries.Wait()
	heights = slices.DeleteFunc(heights, func(height uint64) bool { return height == 0 })
	if len(heights) == 0 {
		return 1
	}
	slices.Sort(heights)
	return heights[(len(heights)-1)/2]
}
