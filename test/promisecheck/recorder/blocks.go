package recorder

import (
	"context"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

var allEventKinds = []int{
	wire.EventIncluded, wire.EventBatchSent, wire.EventBatchReceived, wire.EventBatchSettled,
	wire.EventReceiptsPruned, wire.EventSends, wire.EventSummary, wire.EventChannelsChanged, wire.EventValidatorFees,
}

type blockEvents struct {
	Height uint64 `json:",string"`
	Header []byte
	Events []wire.Event
}

// newHeaderVerifier returns a function that verifies and records the headers that endpoint serves.
func (l *ledger) newHeaderVerifier(endpoint *cluster.Endpoint) wire.HeaderVerifier {
	return func(encoded []byte) (wire.Header, error) {
		cacheKey := wire.ComputeHash(encoded)
		cached, _ := l.verifiedHeaders.Load(cacheKey)
		header, isCached := cached.(wire.Header)
		if !isCached {
			var err error
			if header, err = l.VerifyHeader(encoded); err != nil {
				return header, err
			}
			l.verifiedHeaders.Store(cacheKey, header)
		}
		answer := record.HeaderAnswer{Endpoint: endpoint.Index, Height: header.Height, Hash: header.Hash}
		l.withLock(func() { l.Headers[answer] = true })
		return header, nil
	}
}

func (l *ledger) verifyHeaderOfHeight(endpoint *cluster.Endpoint, encoded []byte, height uint64) (wire.Header, error) {
	header, err := l.newHeaderVerifier(endpoint)(encoded)
	if err == nil && header.Height != height {
		err = fmt.Errorf("an answer for height %d has the header of height %d", height, header.Height)
	}
	return header, err
}

// verifyBlock verifies all events, and decodes those that isSkipped does not select.
func (l *ledger) verifyBlock(endpoint *cluster.Endpoint, answer blockEvents, isSkipped func(wire.Event) bool) (*wire.Block, error) {
	header, err := l.verifyHeaderOfHeight(endpoint, answer.Header, answer.Height)
	if err != nil {
		return nil, err
	}
	if root := wire.ComputeEventsRoot(answer.Events); root != header.EventsRoot {
		return nil, fmt.Errorf("the events of height %d have root %v, expected %v", header.Height, root, header.EventsRoot)
	}
	return wire.DecodeBlock(header, slices.DeleteFunc(answer.Events, isSkipped))
}

// queryBlock returns a block with all of its events. It waits up to a second for a future height.
func (l *ledger) queryBlock(ctx context.Context, endpoint *cluster.Endpoint, height uint64) (*wire.Block, error) {
	var response struct{ Blocks []blockEvents }
	request := cluster.Request{"firstHeight": height, "maxBlocks": 1, "kinds": allEventKinds, "omitLargeBodies": true, "waitMs": 1000}
	switch err := endpoint.CallMethod(ctx, "LedgerService/GetBlockEvents", request, &response); {
	case err != nil:
		return nil, err
	case len(response.Blocks) == 0:
		return nil, fmt.Errorf("%w for height %d", cluster.ErrNoAnswer, height)
	case response.Blocks[0].Height != height:
		return nil, fmt.Errorf("GetBlockEvents skipped from height %d to %d", height, response.Blocks[0].Height)
	}
	if err := fetchOmittedBodies(ctx, endpoint, response.Blocks[0]); err != nil {
		return nil, err
	}
	return l.verifyBlock(endpoint, response.Blocks[0], func(wire.Event) bool { return false })
}

// fetchOmittedBodies completes block.Events in place. The first block after an outage can exceed the size limit of
// one response. The events root authenticates the fetched bodies.
func fetchOmittedBodies(ctx context.Context, endpoint *cluster.Endpoint, block blockEvents) error {
	const maxIndexesPerRequest = 16
	var omittedIndexes []int
	for index, event := range block.Events {
		if len(event.Body) == 0 {
			omittedIndexes = append(omittedIndexes, index)
		}
	}
	for eventIndexes := range slices.Chunk(omittedIndexes, maxIndexesPerRequest) {
		var response struct{ Bodies [][]byte }
		request := cluster.Request{"height": block.Height, "eventIndexes": eventIndexes}
		if err := endpoint.CallMethod(ctx, "LedgerService/GetEventBodies", request, &response); err != nil {
			return err
		}
		if len(response.Bodies) != len(eventIndexes) {
			return fmt.Errorf("GetEventBodies returned %d bodies for height %d, expected %d", len(response.Bodies), block.Height, len(eventIndexes))
		}
		for bodyIndex, eventIndex := range eventIndexes {
			block.Events[eventIndex] = wire.Event{Kind: block.Events[eventIndex].Kind, Body: response.Bodies[bodyIndex]}
		}
	}
	return nil
}

// followBlocks extends the recorded history. All endpoints are followed, and the first answer is kept.
func (l *ledger) followBlocks(ctx context.Context, endpoint *cluster.Endpoint) error {
	for {
		block, err := l.queryBlock(ctx, endpoint, l.getHeight()+1)
		if err != nil {
			return err
		}
		l.withLock(func() {
			if block.Height == uint64(len(l.Blocks))+1 {
				l.Blocks = append(l.Blocks, block)
				l.addChannels(block)
				l.advanceSequences(block)
			}
		})
	}
}
