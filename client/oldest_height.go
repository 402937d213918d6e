package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// reachabilityTimeout is how long FindOldestHeightFrom waits for each response of an endpoint.
const reachabilityTimeout = 5 * time.Second

// maxProbedRanges bounds the requests that the false claims of one endpoint can cause in a search.
const maxProbedRanges = 8

// Gap is a range of blocks, possibly empty, of which no endpoint can prove any.
type Gap struct {
	// NextHeight follows the gap. The endpoints may prune that block too before it is read.
	NextHeight uint64
	// HasUnverifiableBlocks means that some of the blocks are retained, but precede the validator set in the network file.
	HasUnverifiableBlocks bool
}

// FindOldestHeight returns the end of the result of FindGap for height 1, where a new follower can start. The history can
// have gaps after that block.
func (l *Ledger) FindOldestHeight(ctx context.Context) (uint64, error) {
	gap, err := l.FindGap(ctx, 1)
	return gap.NextHeight, err
}

// FindGap returns the gap that starts at firstHeight. It fails with ErrUnavailable if an endpoint that may have one of its
// blocks fails or times out, so a caller may skip the gap permanently.
func (l *Ledger) FindGap(ctx context.Context, firstHeight uint64) (Gap, error) {
	search := heightSearch{ledger: l, needsAllAnswers: true}
	height, err := search.findNextHeight(ctx, max(firstHeight, 1))
	return Gap{NextHeight: height, HasUnverifiableBlocks: search.hasUnverifiableBlocks}, err
}

// FindOldestHeightFrom returns the oldest block from minHeight on that an endpoint proves within 5 s. Most gateways and most
// validators must lack the block before, but a slow or failing endpoint may have it. Only FindGap shows that none has.
func (l *Ledger) FindOldestHeightFrom(ctx context.Context, minHeight uint64) (uint64, error) {
	search := heightSearch{ledger: l}
	height, err := search.findNextHeight(ctx, max(minHeight, 1))
	if height <= max(minHeight, 1) {
		return height, err
	}
	// The endpoints prune during the search. A doubling step overtakes them, however slow a probe is.
	for step := uint64(1); err == nil; step *= 2 {
		if err = search.probeBlock(ctx, height); !search.isMissing(err) {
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

// heightSearch sends the requests of one FindGap or FindOldestHeightFrom.
type heightSearch struct {
	ledger *Ledger
	// needsAllAnswers makes the search wait for every endpoint, and fail if one does.
	needsAllAnswers       bool
	hasUnverifiableBlocks bool
	// silent has the endpoints that have timed out, and are not asked again. Attempts may outlive their query, so the
	// set is replaced and never modified.
	silent endpointSet
}

// findNextHeight returns the lowest height from minHeight on that is not missing.
func (s *heightSearch) findNextHeight(ctx context.Context, minHeight uint64) (uint64, error) {
	if err := s.probeBlock(ctx, minHeight); !s.isMissing(err) {
		return minHeight, err
	}
	height, err := s.findRangeStart(ctx, minHeight)
	if err != nil {
		return 0, err
	}
	if err := s.probeBlock(ctx, height); errors.Is(err, lightclient.ErrUntrustedValidators) {
		// This fails if the network file matches no block.
		tip, err := s.ledger.GetTip(ctx)
		if err != nil {
			return 0, err
		}
		height = max(height, tip.Height())
	}
	return findGapEnd(ctx, minHeight, height, s.probeBlock, s.isMissing)
}

// isMissing reports whether the search may pass the block for which probeBlock returned err.
func (s *heightSearch) isMissing(err error) bool {
	if errors.Is(err, lightclient.ErrUntrustedValidators) {
		s.hasUnverifiableBlocks = true
		return true
	}
	return errors.Is(err, ErrHistoryPruned) || (!s.needsAllAnswers && errors.Is(err, ErrArchiveUnavailable))
}

// probeBlock returns nil if an endpoint proves the block at height.
func (s *heightSearch) probeBlock(ctx context.Context, height uint64) error {
	if s.needsAllAnswers {
		return s.ledger.probeBlock(ctx, height)
	}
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

// findRangeStart returns a height above prunedHeight that is or was just retained. It tries both ends of the ranges that each
// endpoint claims, because a bisection can miss a range between two gaps, and the first block may be missing.
func (s *heightSearch) findRangeStart(ctx context.Context, prunedHeight uint64) (uint64, error) {
	all := s.ledger.listAllEndpoints()
	timing := endpoints.Timing{InitialCount: len(all), Timeout: reachabilityTimeout}
	if s.needsAllAnswers {
		timing.Timeout = 4 * requestTimeout
	}
	var starts []uint64
	answered := make(endpointSet)
	for answer := range endpoints.Ask(ctx, all, timing, skipEndpoints(s.silent, s.ledger.ListClaimedRanges)) {
		answered[answer.Endpoint] = answer.Err == nil
		if connect.CodeOf(answer.Err) == connect.CodeDeadlineExceeded {
			s.addSilent(answer.Endpoint)
		}
		isLater := func(heights *proofrelayv1.HeightRange) bool { return heights.GetLastHeight() > prunedHeight }
		if index := slices.IndexFunc(answer.Value, isLater); index >= 0 {
			for _, heights := range answer.Value[index:min(index+maxProbedRanges, len(answer.Value))] {
				starts = append(starts, max(heights.GetFirstHeight(), prunedHeight+1), max(heights.GetLastHeight(), prunedHeight+1))
			}
		}
	}
	if s.needsAllAnswers {
		reason := fmt.Sprintf("no endpoint of ledger %s serves height %d", s.ledger.ID(), prunedHeight)
		if err := cmp.Or(ctx.Err(), s.ledger.requireAllAnswers(answered, reason)); err != nil {
			return 0, err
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
		if err := s.probeBlock(ctx, height); !s.isMissing(err) {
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
