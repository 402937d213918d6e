package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// ReachabilityTimeout is how long FindOldestHeightFrom waits for each block.
const ReachabilityTimeout = 5 * time.Second

// maxProbedRanges bounds the requests that the false claims of one endpoint can cause in a search.
const maxProbedRanges = 8

// Gap is a range of blocks from before protocol version 4, possibly empty, of which no endpoint or archive can prove any.
type Gap struct {
	// NextHeight follows the gap.
	NextHeight uint64
	// HasUnverifiableBlocks means that some of the blocks are retained, but precede the validator set in the network file,
	// and neither a seal nor parent hashes lead to them.
	HasUnverifiableBlocks bool
}

// FindOldestHeight returns the end of the result of FindGap for height 1. The history can have gaps after that block.
func (l *Ledger) FindOldestHeight(ctx context.Context) (uint64, error) {
	gap, err := l.FindGap(ctx, 1)
	return gap.NextHeight, err
}

// FindGap returns the gap that starts at firstHeight. It fails with ErrUnavailable if an endpoint or a mirror that may have
// one of its blocks fails, so a caller may skip the gap permanently. No block of protocol version 4 is in a gap.
func (l *Ledger) FindGap(ctx context.Context, firstHeight uint64) (Gap, error) {
	return l.findGap(ctx, firstHeight, true)
}

// FindOldestHeightFrom returns the oldest block from minHeight on that is served within 5 s. A slow or failing endpoint or
// archive may have the blocks before it.
func (l *Ledger) FindOldestHeightFrom(ctx context.Context, minHeight uint64) (uint64, error) {
	gap, err := l.findGap(ctx, minHeight, false)
	return gap.NextHeight, err
}

func (l *Ledger) findGap(ctx context.Context, firstHeight uint64, needsAllAnswers bool) (gap Gap, _ error) {
	timeout := ReachabilityTimeout
	if needsAllAnswers {
		timeout = remote.MaxDownloadDuration
	}
	// probeBlock moves missingHeight or gap.NextHeight to height.
	var missingHeight uint64
	probeBlock := func(height uint64) error {
		probeCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		query := PageQuery{FirstHeight: height, MaxBlocks: 1, Kinds: []protocol.EventKind{protocol.EventBlockSummary}, MaxHedgeDelay: remote.HedgeDelay}
		_, err := l.DownloadEncodedBlocks(probeCtx, query)
		gap.HasUnverifiableBlocks = gap.HasUnverifiableBlocks || remote.IsUntrusted(err)
		if remote.IsUntrusted(err) || errors.Is(err, sdkerr.ErrHistoryPruned) || (!needsAllAnswers && err != nil) {
			missingHeight = height
			return ctx.Err()
		}
		gap.NextHeight = height
		return err
	}
	if err := probeBlock(max(firstHeight, 1)); err != nil || missingHeight == 0 {
		return gap, err
	}
	anchor, err := l.getAnchor(ctx, missingHeight+1)
	if err != nil {
		return Gap{}, err
	}
	if gap.NextHeight = max(anchor.Header.Height(), missingHeight); needsAllAnswers {
		gap.NextHeight = cmp.Or(anchor.Accumulator.FirstHeight, gap.NextHeight)
	}
	// A bisection alone can miss a range between two gaps.
	candidates, err := l.listClaimedBounds(ctx, missingHeight, min(timeout, 4*remote.RequestTimeout))
	if !needsAllAnswers {
		err = ctx.Err()
	}
	for index := 0; err == nil && index < len(candidates) && candidates[index] < gap.NextHeight; index++ {
		err = probeBlock(candidates[index])
	}
	for height := gap.NextHeight - 1; err == nil && missingHeight+1 < gap.NextHeight; height = (missingHeight + gap.NextHeight) / 2 {
		err = probeBlock(height)
	}
	if err != nil {
		return Gap{}, err
	}
	return gap, nil
}

// listClaimedBounds returns, in ascending order, both ends of the ranges of ListClaims above missingHeight.
func (l *Ledger) listClaimedBounds(ctx context.Context, missingHeight uint64, timeout time.Duration) (bounds []uint64, _ error) {
	claims, err := l.ListClaims(ctx, missingHeight, timeout)
	for _, ranges := range claims {
		ranges = ranges.Intersect(eventlog.HeightRange{First: missingHeight + 1, Last: math.MaxUint64})
		for _, heights := range ranges[:min(maxProbedRanges, len(ranges))] {
			bounds = append(bounds, heights.First, heights.Last)
		}
	}
	slices.Sort(bounds)
	return slices.Compact(bounds), err
}

// ListClaims returns the heights that each endpoint and mirror claims to retain, after none has served missingHeight.
// If one of them fails, it returns those of the others with the error.
func (l *Ledger) ListClaims(ctx context.Context, missingHeight uint64, timeout time.Duration) (claims []eventlog.Ranges, _ error) {
	all := l.ListAllEndpoints()
	answered := make(remote.EndpointSet)
	for answer := range endpoints.Ask(ctx, all, endpoints.Timing{InitialCount: len(all), Timeout: timeout}, l.listClaimedRanges) {
		answered[answer.Endpoint] = answer.Err == nil
		var ranges eventlog.Ranges
		for _, heights := range answer.Value {
			ranges = append(ranges, eventlog.HeightRange{First: heights.GetFirstHeight(), Last: heights.GetLastHeight()})
		}
		claims = append(claims, slices.DeleteFunc(ranges, eventlog.HeightRange.IsEmpty))
	}
	reason := fmt.Sprintf("no endpoint of ledger %s serves height %d", l.ID(), missingHeight)
	mirrored, err := l.listMirroredRanges(ctx, reason)
	for _, ranges := range mirrored {
		claims = append(claims, eventlog.Ranges(ranges))
	}
	return claims, cmp.Or(ctx.Err(), l.RequireAllAnswers(answered, reason), err)
}

// listClaimedRanges returns the heights that endpoint claims to retain. They have no proof.
func (l *Ledger) listClaimedRanges(ctx context.Context, endpoint *remote.Endpoint) ([]*proofrelayv1.HeightRange, error) {
	if !endpoint.IsGateway() {
		status, err := remote.GetStatusMethod.CallAt(ctx, endpoint, new(proofrelayv1.GetStatusRequest))
		return status.GetRetainedRanges(), err
	}
	coverage, err := remote.GetCoverageMethod.CallAt(ctx, endpoint, new(proofrelayv1.GetCoverageRequest))
	for _, ledger := range coverage.GetLedgers() {
		if ledger.GetLedgerId() == l.ID() {
			return ledger.GetRanges(), nil
		}
	}
	return nil, err
}
