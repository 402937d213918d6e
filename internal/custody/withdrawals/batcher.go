package withdrawals

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// These are the least times between the starts of two batches that query the ledgers, and of two that only read rows.
	ledgerBatchInterval = 30 * time.Millisecond
	readBatchInterval   = 5 * time.Millisecond

	maxBatchSize         = 4096
	maxConcurrentBatches = 4
)

// call is one request in a batch. The batch's function sets output or err.
type call[Input, Output any] struct {
	// ctx ends when the caller leaves.
	ctx    context.Context
	input  Input
	output Output
	err    error
	done   chan struct{}
}

// batcher groups concurrent requests, so that they share their ledger queries and their commit.
type batcher[Input, Output any] struct {
	interval time.Duration
	queue    chan *call[Input, Output]
	runBatch func(context.Context, []*call[Input, Output])
}

func newBatcher[Input, Output any](interval time.Duration, runBatch func(context.Context, []*call[Input, Output])) *batcher[Input, Output] {
	return &batcher[Input, Output]{interval: interval, queue: make(chan *call[Input, Output], maxBatchSize), runBatch: runBatch}
}

func (b *batcher[Input, Output]) submitCall(ctx context.Context, input Input) (output Output, _ error) {
	c := &call[Input, Output]{ctx: ctx, input: input, done: make(chan struct{})}
	select {
	case b.queue <- c:
	default:
		return output, httpapi.Errorf(http.StatusServiceUnavailable, httpapi.CodeUnavailable, "%d requests are already queued", maxBatchSize)
	}
	select {
	case <-c.done:
		return c.output, cmp.Or(ctx.Err(), c.err) // A batch may skip a call whose context has ended.
	case <-ctx.Done():
		return output, ctx.Err()
	}
}

func (b *batcher[Input, Output]) run(ctx context.Context) error {
	var batches errgroup.Group
	batches.SetLimit(maxConcurrentBatches)
	for {
		var calls []*call[Input, Output]
		select {
		case first := <-b.queue:
			calls = append(calls, first)
		case <-ctx.Done():
			return batches.Wait()
		}
		for range len(b.queue) {
			calls = append(calls, <-b.queue)
		}
		batches.Go(func() error {
			batchCtx, cancel := context.WithTimeout(ctx, httpapi.RequestTimeout)
			defer cancel()
			b.runBatch(batchCtx, calls)
			for _, c := range calls {
				close(c.done)
			}
			return nil
		})
		_ = poll.Sleep(ctx, b.interval) // The next select notices the end of ctx.
	}
}
