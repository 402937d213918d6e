package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/migrate/gapsearch"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// ReachabilityTimeout is how long FindOldestHeightFrom waits for each block.
const ReachabilityTimeout = 5 * time.Second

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

func (l *Ledger) findGap(ctx context.Context, firstHeight uint64, needsAllAnswers bool) (gap Gap, err error) {
	timeout := ReachabilityTimeout
	if needsAllAnswers {
		timeout = remote.MaxDownloadDuration
	}
	probeBlock := func(height uint64) (isServed bool, _ error) {
		probeCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		query := PageQuery{FirstHeight: height, MaxBlocks: 1, Kinds: []protocol.EventKind{protocol.EventBlockSummary}, MaxHedgeDelay: remote.HedgeDelay}
		_, err := l.DownloadEncodedBlocks(probeCtx, query)
		gap.HasUnverifiableBlocks = gap.HasUnverifiableBlocks || remote.IsUntrusted(err)
		if remote.IsUntrusted(err) || errors.Is(err, sdkerr.ErrHistoryPruned) || (!needsAllAnswers && err != nil) {
			return false, ctx.Err()
		}
		return err == nil, err
	}
	queryBounds := func(missingHeight uint64) (uint64, []eventlog.Ranges, error) {
		anchor, err := l.getAnchor(ctx, missingHeight+1)
		if err != nil {
			return 0, nil, err
		}
		maxHeight := max(anchor.Header.Height(), missingHeight)
		claims, err := l.ListClaims(ctx, missingHeight, min(timeout, 4*remote.RequestTimeout))
		if !needsAllAnswers {
			return maxHeight, claims, ctx.Err()
		}
		return cmp.Or(anchor.Accumulator.FirstHeight, maxHeight), claims, err
	}
	if gap.NextHeight, err = (gapsearch.Search{ProbeBlock: probeBlock, QueryBounds: queryBounds}).FindEnd(max(firstHeight, 1)); err != nil {
		return Gap{}, err
	}
	return gap, nil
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
