package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxTipAge lets a burst of signing share one tip query.
const maxTipAge = 500 * time.Millisecond

// signingTip is a latest header with the parameters that it proves. One that serves only forSigning may instead have
// no header, and the height and parameters for which a quorum of operators has signed.
type signingTip = latestAnswer[*protocol.LedgerParameters]

// tipPurpose says which evidence a tip needs.
type tipPurpose string

const (
	// forResult needs the claims of a quorum.
	forResult tipPurpose = "result"
	// forSigning also accepts the confirmations that one gateway relays with its tips.
	forSigning tipPurpose = "signing"
)

// GetParameters returns the ledger's limits, denoms and minimum fees, proven at its tip as of at most half a
// second ago. At protocol version 1 they come from the network file. The caller must not modify them.
func (l *Ledger) GetParameters(ctx context.Context) (*protocol.LedgerParameters, error) {
	tip, err := l.getRecentTip(ctx)
	if err != nil {
		return nil, err
	}
	return tip.value, nil
}

// tipCache holds the latest result of a tip query, a failure included, so that signing stays fast
// while a ledger is unreachable.
type tipCache struct {
	queries singleflight.Group
	latest  atomic.Pointer[cachedTip]
	// provenParameters never expires. Denoms are only appended, so its names stay valid.
	provenParameters atomic.Pointer[protocol.LedgerParameters]
	feeClass         atomic.Pointer[confirmedFeeClass]
}

type cachedTip struct {
	tip signingTip
	err error
	// purpose is forSigning if the tip has only relayed confirmations.
	purpose tipPurpose
	// queryTime is when the query of tip began.
	queryTime bootclock.Time
	expiry    bootclock.Time
	// retryTime replaces expiry for a caller that has no fallback for err.
	retryTime bootclock.Time
}

func (l *Ledger) getMaxTipAge() time.Duration { return min(maxTipAge, l.schedule.BlockInterval/4) }

type callStartKey struct{}

// withCallStart makes all steps of one call measure a tip's age from the start of that call. Otherwise a slow
// answer would expire the previous step's tip, and a slow gateway would get several times the requests.
func withCallStart(ctx context.Context) context.Context {
	return context.WithValue(ctx, callStartKey{}, getCallStart(ctx))
}

func getCallStart(ctx context.Context) bootclock.Time {
	if start, ok := ctx.Value(callStartKey{}).(bootclock.Time); ok {
		return start
	}
	return bootclock.Now()
}

// getRecentTip returns a tip that was at most maxTipAge old when the call began, and is not below any verified
// header.
func (l *Ledger) getRecentTip(ctx context.Context) (signingTip, error) {
	return l.retryTipQuery(ctx, forResult, func(_ signingTip, err error) bool { return err == nil })
}

// getSigningTip is getRecentTip, but also accepts an unconfirmed tip, so that one reachable endpoint suffices to
// sign. An overload is the exception: a wallet must not submit unless it can also confirm the result.
func (l *Ledger) getSigningTip(ctx context.Context) (signingTip, error) {
	isUsable := func(tip signingTip, err error) bool {
		return err == nil || (tip.value != nil && errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded))
	}
	return l.retryTipQuery(ctx, forSigning, isUsable)
}

func (l *Ledger) retryTipQuery(
	ctx context.Context, purpose tipPurpose, isUsable func(signingTip, error) bool,
) (tip signingTip, err error) {
	attemptCtx := ctx
	err = retryQuery(ctx, func() (err error) {
		if tip, err = l.getUsableTip(attemptCtx, purpose, isUsable); isUsable(tip, err) {
			return nil
		}
		// A cached failure never expires relative to the start of the call.
		attemptCtx = context.WithValue(ctx, callStartKey{}, nil)
		return err
	})
	return tip, err
}

// getCachedTip is for callers that have a fallback for any failure.
func (l *Ledger) getCachedTip(ctx context.Context) (signingTip, error) {
	return l.getUsableTip(ctx, forSigning, func(signingTip, error) bool { return true })
}

// getUsableTip refreshes an expired cache entry with a single attempt, because some of the callers that share it
// have a fallback and must not wait for retries.
func (l *Ledger) getUsableTip(
	ctx context.Context, purpose tipPurpose, isUsable func(signingTip, error) bool,
) (signingTip, error) {
	if l.client.operatorIndexes == nil {
		purpose = forResult
	}
	minimumHeight := l.tracker.GetVerifiedHeight()
	cached := l.tipCache.latest.Load()
	if cached != nil && getCallStart(ctx).Before(cached.expiry) && (purpose == forSigning || cached.purpose != forSigning) &&
		(isUsable(cached.tip, cached.err) || getCallStart(ctx).Before(cached.retryTime)) &&
		(cached.err != nil || cached.tip.getHeight() >= minimumHeight) {
		return cached.tip, cached.err
	}
	callTime := bootclock.Now()
	for {
		// Concurrent callers share the query, so it must outlive the context of any one of them.
		refreshed := l.tipCache.queries.DoChan(string(purpose), func() (any, error) {
			entry := l.queryCacheEntry(context.WithoutCancel(ctx), purpose)
			l.tipCache.latest.Store(entry)
			return entry, nil
		})
		select {
		case <-ctx.Done():
			return signingTip{}, ctx.Err()
		case result := <-refreshed:
			cached = result.Val.(*cachedTip)
		}
		// Only a query that began before this call can have missed minimumHeight.
		if cached.err != nil || cached.tip.getHeight() >= minimumHeight || !cached.queryTime.Before(callTime) {
			return cached.tip, cached.err
		}
	}
}

// getKnownHeight returns the highest height that the client has verified or signed for, and at least 1.
func (l *Ledger) getKnownHeight() uint64 {
	height := max(l.tracker.GetVerifiedHeight(), 1)
	if cached := l.tipCache.latest.Load(); cached != nil && cached.err == nil {
		height = max(height, cached.tip.getHeight())
	}
	return height
}

// hasKnownOutage reports whether the latest tip query failed, for a reason other than an overload.
func (l *Ledger) hasKnownOutage() bool {
	cached := l.tipCache.latest.Load()
	return cached != nil && cached.err != nil && !errors.Is(cached.err, ErrOverloaded)
}

func (l *Ledger) queryCacheEntry(ctx context.Context, purpose tipPurpose) *cachedTip {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := bootclock.Now()
	tip, purpose, err := l.querySigningTip(ctx, purpose)
	if errors.Is(err, context.DeadlineExceeded) {
		cause := ErrUnavailable
		if len(l.validators) == 0 {
			cause = ErrOverloaded
		}
		err = fmt.Errorf("%w: too few endpoints of %s answered within %s", cause, l.ID(), requestTimeout)
	}
	if err != nil {
		// A failure that took a timeout to detect is cached for as long again.
		return &cachedTip{
			tip: tip, err: err, expiry: bootclock.Now().Add(max(bootclock.Since(start), maxTipAge)), retryTime: bootclock.Now().Add(maxTipAge),
		}
	}
	if purpose == forResult && tip.header.Trailer.Version() != protocol.Version1 {
		l.tipCache.provenParameters.Store(tip.value)
	}
	return l.newCachedTip(tip, purpose, start)
}

func (l *Ledger) newCachedTip(tip signingTip, purpose tipPurpose, queryTime bootclock.Time) *cachedTip {
	return &cachedTip{tip: tip, purpose: purpose, queryTime: queryTime, expiry: bootclock.Now().Add(l.getMaxTipAge())}
}

// querySigningTip gives the result of queryLatest with one proof instead of a quorum's. The rest of the quorum
// only states its heights, and a second proof is needed only if one of those is higher. Without a quorum, the
// error comes with the unconfirmed tip, if there is one. The second result is the purpose that the tip can serve.
func (l *Ledger) querySigningTip(ctx context.Context, purpose tipPurpose) (tip signingTip, _ tipPurpose, err error) {
	cutoff := getCallStart(ctx).Add(-l.getMaxTipAge())
	requestProof := l.newSigningTipRequest(cutoff)
	requestClaim := l.newClaimRequest(cutoff)
	prover := l.pool.GetFirst()
	var halt atomic.Pointer[haltedError]
	send := func(ctx context.Context, endpoint *Endpoint) (signingTip, error) {
		if purpose == forSigning && endpoint.IsGateway() {
			tip, err := l.requestConfirmedTip(ctx, endpoint, cutoff)
			if reported, isHalted := errors.AsType[*haltedError](err); isHalted {
				halt.Store(reported)
				return signingTip{hasRelayedQuorum: true}, nil
			}
			return tip, err
		}
		if endpoint == prover {
			return requestProof(ctx, endpoint)
		}
		_, err := requestClaim(ctx, endpoint)
		return signingTip{}, err
	}
	action := awaitQuorum
	if purpose == forSigning && prover.IsGateway() {
		action = awaitSerialQuorum
	}
	err = collectQuorum(ctx, l, action, send, func(endpoint *Endpoint, answer signingTip) quorumAction {
		l.pool.Prefer(endpoint) // The submission and its copy then use these connections.
		if answer.value != nil {
			tip = answer
		}
		if purpose == forSigning && answer.hasRelayedQuorum {
			action = stopWaiting
		}
		return action
	})
	if reported := halt.Load(); reported != nil {
		return reported.tip, forSigning, reported
	}
	if action == stopWaiting {
		return tip, forSigning, nil
	}
	height, claimant := l.findHighestClaim(cutoff)
	if claimant != nil && claimant.IsGateway() {
		// A gateway has the proof of a block's parameters only a moment after the block. Insisting on it would add
		// three requests to each wallet just when the gateways push that block's results.
		height = max(height-1, l.tracker.GetVerifiedHeight())
	}
	if claimant != nil && (tip.header == nil || tip.header.Height() < height) {
		query := endpoints.Request[*Endpoint, signingTip]{Timing: smallRequestTiming, Preferred: claimant, Send: requestProof}
		tip = queryInTurn(ctx, l, query).Value
	}
	if err != nil {
		return tip, forResult, err
	}
	if tip.header != nil && tip.header.Height() >= height && l.confirmHeader(ctx, tip.endpoint, tip.header, cutoff) == nil {
		l.pool.Prefer(tip.endpoint)
		return tip, forResult, nil
	}
	tip, err = queryLatest(ctx, l, requestProof)
	return tip, forResult, err
}
