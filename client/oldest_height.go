package client

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// reachabilityTimeout is how long FindOldestHeight waits for each endpoint's first response.
const reachabilityTimeout = 5 * time.Second

// FindOldestHeight returns the oldest block that a reachable endpoint proves, where a new follower can start. It needs
// most gateways and most validators to have pruned the block before. It does not wait for the others, since newer
// blocks would be pruned meanwhile.
func (l *Ledger) FindOldestHeight(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silentResult := make(chan endpointSet, 1)
	go func() { silentResult <- l.findSilentEndpoints(ctx) }()
	// A silent endpoint does not matter if another one has the first block.
	firstCtx, cancelFirst := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancelFirst()
	if l.probeBlock(firstCtx, 1, nil) == nil {
		return 1, nil
	}
	silent := <-silentResult
	if err := l.probeBlock(ctx, 1, silent); !IsHistoryMissing(err) {
		return 1, err
	}
	retainedHeight, err := l.queryEarliestHeight(ctx, awaitAll, skipEndpoints(silent, requestHeightClaim))
	if err != nil {
		return 0, err
	}
	return l.findGapEnd(ctx, 1, retainedHeight, silent, IsHistoryMissing)
}

func (l *Ledger) probeBlock(ctx context.Context, height uint64, skipped endpointSet) error {
	kinds := []protocol.EventKind{protocol.EventBlockSummary}
	_, err := l.downloadEncodedBlocks(ctx, pageQuery{firstHeight: height, maxBlocks: 1, kinds: kinds, skipped: skipped})
	return err
}

// findGapEnd bisects for a retained block that follows a missing one, above prunedHeight and up to retainedHeight.
func (l *Ledger) findGapEnd(
	ctx context.Context, prunedHeight, retainedHeight uint64, skipped endpointSet, isMissing func(error) bool,
) (uint64, error) {
	for prunedHeight+1 < retainedHeight {
		height := prunedHeight + (retainedHeight-prunedHeight)/2
		switch err := l.probeBlock(ctx, height, skipped); {
		case err == nil:
			retainedHeight = height
		case isMissing(err):
			prunedHeight = height
		default:
			return 0, err
		}
	}
	return retainedHeight, nil
}

// findSilentEndpoints returns those that neither answer nor fail within reachabilityTimeout.
func (l *Ledger) findSilentEndpoints(ctx context.Context) endpointSet {
	all := l.listAllEndpoints()
	silent := make(endpointSet)
	timing := endpoints.Timing{InitialCount: len(all), Timeout: reachabilityTimeout}
	for answer := range endpoints.Ask(ctx, all, timing, requestHeightClaim) {
		silent[answer.Endpoint] = connect.CodeOf(answer.Err) == connect.CodeDeadlineExceeded
	}
	return silent
}

// skipEndpoints returns send for a query that does not ask skipped.
func skipEndpoints[T any](skipped endpointSet, send request[T]) request[T] {
	return func(ctx context.Context, endpoint *Endpoint) (value T, _ error) {
		if skipped[endpoint] {
			return value, endpoints.ErrSkipped
		}
		return send(ctx, endpoint)
	}
}
