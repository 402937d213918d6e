package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// reachabilityTimeout is how long FindOldestHeight waits for each response of an endpoint.
const reachabilityTimeout = 5 * time.Second

// FindOldestHeight returns the oldest block that a reachable endpoint proves, where a new follower can start. It needs
// most gateways and most validators to have pruned the block before. It does not wait for the others, since newer
// blocks would be pruned meanwhile. The history can have gaps after that block.
func (l *Ledger) FindOldestHeight(ctx context.Context) (uint64, error) {
	return l.FindOldestHeightFrom(ctx, 1)
}

// FindOldestHeightFrom is FindOldestHeight for the blocks from minHeight on. It finds the end of a gap.
func (l *Ledger) FindOldestHeightFrom(ctx context.Context, minHeight uint64) (uint64, error) {
	minHeight = max(minHeight, 1)
	search := heightSearch{ledger: l}
	if err := search.probeBlock(ctx, minHeight); !IsHistoryMissing(err) {
		return minHeight, err
	}
	height, err := search.findRangeStart(ctx, minHeight)
	if err == nil {
		height, err = findGapEnd(ctx, minHeight, height, search.probeBlock, IsHistoryMissing)
	}
	// The endpoints prune during the search. A doubling step overtakes them, however slow a probe is.
	for step := uint64(1); err == nil; step *= 2 {
		if err = search.probeBlock(ctx, height); !IsHistoryMissing(err) {
			break
		}
		height, err = height+step, nil
	}
	return height, err
}

// ListClaimedRanges returns the heights that endpoint claims to retain. They have no proof.
func (l *Ledger) ListClaimedRanges(ctx context.Context, endpoint *Endpoint) ([]*proofrelayv1.HeightRange, error) {
	if !endpoint.IsGateway() {
		status, err := getStatusMethod.callAt(ctx, endpoint, new(proofrelayv1.GetStatusRequest))
		return status.GetRetainedRanges(), err
	}
	coverage, err := getCoverageMethod.callAt(ctx, endpoint, new(proofrelayv1.GetCoverageRequest))
	for _, ledger := range coverage.GetLedgers() {
		if ledger.GetLedgerId() == l.ID() {
			return ledger.GetRanges(), nil
		}
	}
	return nil, err
}

// heightSearch sends the requests of one FindOldestHeightFrom.
type heightSearch struct {
	ledger *Ledger
	// silent has the endpoints that have timed out, and are not asked again. Attempts may outlive their query, so the
	// set is replaced and never modified.
	silent endpointSet
}

// probeBlock returns nil if an endpoint proves the block at height.
func (s *heightSearch) probeBlock(ctx context.Context, height uint64) error {
	var timedOut sync.Map
	query := newProbeQuery(height)
	query.responseTimeout = reachabilityTimeout
	query.maxHedgeDelay = hedgeDelay
	send := skipEndpoints(s.silent, s.ledger.newPageRequest(query))
	_, err := s.ledger.downloadPage(ctx, query, func(ctx context.Context, endpoint *Endpoint) ([]*EncodedBlock, error) {
		start := time.Now()
		blocks, err := send(ctx, endpoint)
		if time.Since(start) >= reachabilityTimeout {
			timedOut.Store(endpoint, true)
		}
		return blocks, err
	})
	if err != nil {
		for endpoint := range timedOut.Range {
			s.addSilent(endpoint.(*Endpoint))
		}
	}
	return err
}

func (s *heightSearch) addSilent(endpoint *Endpoint) {
	silent := endpointSet{endpoint: true}
	maps.Copy(silent, s.silent)
	s.silent = silent
}

// findRangeStart returns a height above prunedHeight that is or was just retained. It tries the next range that each
// endpoint claims, because a bisection can miss a range between two gaps.
func (s *heightSearch) findRangeStart(ctx context.Context, prunedHeight uint64) (uint64, error) {
	all := s.ledger.listAllEndpoints()
	timing := endpoints.Timing{InitialCount: len(all), Timeout: reachabilityTimeout}
	var starts []uint64
	for answer := range endpoints.Ask(ctx, all, timing, skipEndpoints(s.silent, s.ledger.ListClaimedRanges)) {
		if connect.CodeOf(answer.Err) == connect.CodeDeadlineExceeded {
			s.addSilent(answer.Endpoint)
		}
		isLater := func(heights *proofrelayv1.HeightRange) bool { return heights.GetLastHeight() > prunedHeight }
		if index := slices.IndexFunc(answer.Value, isLater); index >= 0 {
			starts = append(starts, max(answer.Value[index].GetFirstHeight(), prunedHeight+1))
		}
	}
	quorumHeight, err := s.ledger.queryEarliestHeight(ctx, awaitAll, skipEndpoints(s.silent, requestHeightClaim))
	if err != nil {
		return 0, err
	}
	slices.Sort(starts)
	for _, height := range slices.Compact(starts) {
		if height >= quorumHeight {
			break
		}
		if err := s.probeBlock(ctx, height); !IsHistoryMissing(err) {
			return height, err
		}
	}
	return max(quorumHeight, prunedHeight+1), nil
}

func newProbeQuery(height uint64) pageQuery {
	return pageQuery{firstHeight: height, maxBlocks: 1, kinds: []protocol.EventKind{protocol.EventBlockSummary}}
}

// probeBlock is heightSearch.probeBlock, but waits for every endpoint.
func (l *Ledger) probeBlock(ctx context.Context, height uint64) error {
	_, err := l.downloadEncodedBlocks(ctx, newProbeQuery(height))
	return err
}

// findGapEnd bisects for a retained block that follows a missing one, above prunedHeight and up to retainedHeight.
func findGapEnd(
	ctx context.Context, prunedHeight, retainedHeight uint64,
	probeBlock func(ctx context.Context, height uint64) error, isMissing func(error) bool,
) (uint64, error) {
	for prunedHeight+1 < retainedHeight {
		height := prunedHeight + (retainedHeight-prunedHeight)/2
		switch err := probeBlock(ctx, height); {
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

// skipEndpoints returns send for a query that does not ask skipped.
func skipEndpoints[T any](skipped endpointSet, send request[T]) request[T] {
	return func(ctx context.Context, endpoint *Endpoint) (value T, _ error) {
		if skipped[endpoint] {
			return value, endpoints.ErrSkipped
		}
		return send(ctx, endpoint)
	}
}
