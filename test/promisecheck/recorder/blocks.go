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
	wire.EventReceiptsPruned, wire.EventSends, wire.EventSummary,
}

type blockEvents struct {
	Height uint64 `json:",string"`
	Header []byte
	Events []wire.Event
}

// verifyHeader verifies and records a header that validator served for height.
func (l *ledger) verifyHeader(validator *cluster.Validator, encoded []byte, height uint64) (wire.Header, error) {
	cacheKey := wire.ComputeHash(encoded)
	cached, _ := l.verifiedHeaders.Load(cacheKey)
	header, isCached := cached.(wire.Header)
	if !isCached {
		var err error
		if header, err = wire.VerifyHeader(encoded, l.ID, l.Validators); err != nil {
			return header, err
		}
		l.verifiedHeaders.Store(cacheKey, header)
	}
	if header.Height != height {
		return header, fmt.Errorf("an answer for height %d has the header of height %d", height, header.Height)
	}
	l.withLock(func() {
		l.Headers[record.HeaderAnswer{Validator: validator.Index, Height: height, Hash: header.Hash}] = true
	})
	return header, nil
}

// verifyBlock verifies all events, and decodes those that isSkipped does not select.
func (l *ledger) verifyBlock(validator *cluster.Validator, answer blockEvents, isSkipped func(wire.Event) bool) (*wire.Block, error) {
	header, err := l.verifyHeader(validator, answer.Header, answer.Height)
	if err != nil {
		return nil, err
	}
	if root := wire.ComputeEventsRoot(answer.Events); root != header.EventsRoot {
		return nil, fmt.Errorf("the events of height %d have root %v, expected %v", header.Height, root, header.EventsRoot)
	}
	return wire.DecodeBlock(header, slices.DeleteFunc(answer.Events, isSkipped))
}

// queryBlock returns a block with all of its events. It waits up to a second for a future height.
func (l *ledger) queryBlock(ctx context.Context, validator *cluster.Validator, height uint64) (*wire.Block, error) {
	var response struct{ Blocks []blockEvents }
	request := cluster.Request{"firstHeight": height, "maxBlocks": 1, "kinds": allEventKinds, "waitMs": 1000}
	switch err := validator.CallMethod(ctx, "LedgerService/GetBlockEvents", request, &response); {
	case err != nil:
		return nil, err
	case len(response.Blocks) == 0:
		return nil, fmt.Errorf("%w for height %d", cluster.ErrNoAnswer, height)
	case response.Blocks[0].Height != height:
		return nil, fmt.Errorf("GetBlockEvents skipped from height %d to %d", height, response.Blocks[0].Height)
	}
	return l.verifyBlock(validator, response.Blocks[0], func(wire.Event) bool { return false })
}

// followBlocks extends the recorded history. All validators are followed, and the first answer is kept.
func (l *ledger) followBlocks(ctx context.Context, validator *cluster.Validator) error {
	for {
		block, err := l.queryBlock(ctx, validator, l.getHeight()+1)
		if err != nil {
			return err
		}
		l.withLock(func() {
			if block.Height == uint64(len(l.Blocks))+1 {
				l.Blocks = append(l.Blocks, block)
				l.addOrderedChannels(block)
			}
		})
	}
}
