package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/lightclient"
)

// LongPollDuration is how long an endpoint is asked to wait for a block.
const LongPollDuration = 20 * time.Second

// overdueMargin is how long after two block intervals a block or a delivery counts as overdue.
const overdueMargin = 5 * time.Second

// GetOverdueDuration returns the age from which the next block, or a delivery to this ledger, is overdue.
func (l *Ledger) GetOverdueDuration() time.Duration {
	return 2*l.Schedule().BlockInterval + overdueMargin
}

// GetTip returns the highest verified header that a quorum reports.
func (l *Ledger) GetTip(ctx context.Context) (*lightclient.Header, error) {
	tip, err := queryLatest(ctx, l, l.requestTip)
	return tip.Header, err
}

func (l *Ledger) requestTip(ctx context.Context, endpoint *remote.Endpoint) (LatestAnswer[struct{}], error) {
	requestTime := bootclock.Now()
	response, err := remote.GetHeaderMethod.CallAt(ctx, endpoint, new(proofrelayv1.GetHeaderRequest))
	if err != nil {
		return LatestAnswer[struct{}]{}, err
	}
	return newLatestAnswer[struct{}](ctx, l, endpoint, requestTime, response.GetHeader())
}

// GetHeader returns the verified header at height, which must be positive. One from an archive has no votes. If nobody
// serves it, the errors are those of ReadEvents.
func (l *Ledger) GetHeader(ctx context.Context, height uint64) (*lightclient.Header, error) {
	header, err := remote.QueryAny(ctx, l.Group, remote.DefaultTiming, func(ctx context.Context, endpoint *remote.Endpoint) (*lightclient.Header, error) {
		return l.requestHeader(ctx, endpoint, height)
	})
	if !l.mayBeArchived(err) {
		return header, err
	}
	blocks, err := l.readMissingPage(ctx, PageQuery{FirstHeight: height, MaxBlocks: 1}, l.DetectPruning(err, height))
	if err != nil {
		return nil, err
	}
	return blocks[0].Header, nil
}

func (l *Ledger) requestHeader(ctx context.Context, endpoint *remote.Endpoint, height uint64) (*lightclient.Header, error) {
	response, err := remote.GetHeaderMethod.CallAt(ctx, endpoint, &proofrelayv1.GetHeaderRequest{Height: height})
	if err != nil {
		return nil, err
	}
	header, err := l.VerifyHeader(ctx, endpoint, response.GetHeader())
	if err == nil && height != 0 && header.Height() != height {
		err = fmt.Errorf("header has height %d, expected %d", header.Height(), height)
	}
	return header, err
}

// WaitForBlock returns a verified header above afterHeight. It waits through stalls and outages
// until ctx ends, but not if the network file does not match the ledger.
func (l *Ledger) WaitForBlock(ctx context.Context, afterHeight uint64) (*lightclient.Header, error) {
	notice := &proofrelayv1.WaitForBlockRequest{AfterHeight: afterHeight, WaitMs: uint32(LongPollDuration.Milliseconds())}
	send := func(ctx context.Context, endpoint *remote.Endpoint) (*lightclient.Header, error) {
		if _, err := remote.WaitForBlockMethod.CallAt(ctx, endpoint, notice); err != nil {
			return nil, err
		}
		header, err := l.requestHeader(ctx, endpoint, 0)
		if err == nil && header.Height() <= afterHeight {
			err = fmt.Errorf("no block above height %d", afterHeight)
		}
		return header, err
	}
	var backoff endpoints.Backoff
	for {
		if header, err := remote.QueryAny(ctx, l.Group, l.getNextBlockTiming(), send); !errors.Is(err, sdkerr.ErrUnavailable) {
			return header, err
		}
		if err := remote.SleepFor(ctx, backoff.RecordFailure(endpoints.MaxOutageBackoff)); err != nil {
			return nil, err
		}
	}
}

// getNextBlockTiming hedges a long poll only once the block of the next slot is overdue.
func (l *Ledger) getNextBlockTiming() endpoints.Timing {
	return endpoints.Timing{
		PollDuration: time.Until(waitrule.GetNextSlotTime(l.Schedule(), time.Now())),
		HedgeDelay:   waitrule.OverdueDelay,
		Timeout:      LongPollDuration + 4*remote.RequestTimeout,
	}
}

// GetEarliestHeight returns the lowest height from which a quorum claims to have every block. It has no proof, and
// archives may have earlier blocks.
func (l *Ledger) GetEarliestHeight(ctx context.Context) (uint64, error) {
	var claims []heightClaim
	err := remote.QueryQuorum(ctx, l.Group, remote.AwaitAll, requestHeightClaim, func(answer heightClaim) remote.QuorumAction {
		claims = append(claims, answer)
		return remote.AwaitAll
	})
	if err != nil {
		return 0, err
	}
	return l.selectEarliestHeight(claims), nil
}

// GetFirstGaplessHeight returns a height from which the history has no gap. That is 1 on a network that began with
// protocol version 4. Among earlier blocks it is GetEarliestHeight.
func (l *Ledger) GetFirstGaplessHeight(ctx context.Context) (uint64, error) {
	anchor, err := l.getAnchor(ctx, 1)
	if err != nil || !anchor.IsBeforeAccumulator(1) {
		return 1, err
	}
	height, err := l.GetEarliestHeight(ctx)
	return min(height, cmp.Or(anchor.Accumulator.FirstHeight, height)), err
}

func requestHeightClaim(ctx context.Context, endpoint *remote.Endpoint) (heightClaim, error) {
	response, err := remote.GetStatusMethod.CallAt(ctx, endpoint, new(proofrelayv1.GetStatusRequest))
	if err == nil && !response.GetReady() {
		err = errors.New("the endpoint is not ready")
	}
	return heightClaim{endpoint: endpoint, height: max(response.GetEarliestHeight(), 1)}, err
}

// heightClaim is the unproven height from which an endpoint has every block.
type heightClaim struct {
	endpoint *remote.Endpoint
	height   uint64
}

// selectEarliestHeight returns the lowest height that a quorum has or, without a quorum, that all of claims have.
func (l *Ledger) selectEarliestHeight(claims []heightClaim) (height uint64) {
	slices.SortFunc(claims, func(left, right heightClaim) int { return cmp.Compare(left.height, right.height) })
	var tally trust.Tally
	for _, claim := range claims {
		height = claim.height
		if tally.Add(claim.endpoint.Party); l.Roster.IsQuorum(tally) {
			break
		}
	}
	return height
}
