package chain

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxTipAge lets a burst of signing share one tip query.
const maxTipAge = 500 * time.Millisecond

// SigningTip is a latest header with the parameters that it proves. One that serves only forSigning may instead have
// no header, and the height and parameters for which a quorum of operators has signed.
type SigningTip = LatestAnswer[*protocol.LedgerParameters]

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
	tip, err := l.GetRecentTip(ctx)
	if err != nil {
		return nil, err
	}
	return tip.Value, nil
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
	tip SigningTip
	err error
	// purpose is forSigning if the tip has only relayed confirmations.
	purpose tipPurpose
	// queryTime is when the query of tip began.
	queryTime bootclock.Time
	expiry    bootclock.Time
	// retryTime replaces expiry for a caller that has no fallback for err.
	retryTime bootclock.Time
}

func (l *Ledger) getMaxTipAge() time.Duration { return min(maxTipAge, l.Schedule().BlockInterval/4) }

type callStartKey struct{}

// WithCallStart makes all steps of one call measure a tip's age from the start of that call. Otherwise a slow
// answer would expire the previous step's tip, and a slow gateway would get several times the requests.
func WithCallStart(ctx context.Context) context.Context {
	return context.WithValue(ctx, callStartKey{}, getCallStart(ctx))
}

func getCallStart(ctx context.Context) bootclock.Time {
	if start, ok := ctx.Value(callStartKey{}).(bootclock.Time); ok {
		return start
	}
	return bootclock.Now()
}

// GetRecentTip returns a tip that was at most maxTipAge old when the call began, and is not below any verified
// header.
func (l *Ledger) GetRecentTip(ctx context.Context) (SigningTip, error) {
	return l.retryTipQuery(ctx, forResult, func(_ SigningTip, err error) bool { return err == nil })
}

// GetSigningTip is GetRecentTip, but also accepts an unconfirmed tip, so that one reachable endpoint suffices to
// sign. An overload is the exception: a wallet must not submit unless it can also confirm the result.
func (l *Ledger) GetSigningTip(ctx context.Context) (SigningTip, error) {
	isUsable := func(tip SigningTip, err error) bool {
		return err == nil || (tip.Value != nil && errors.Is(err, sdkerr.ErrUnavailable) && !errors.Is(err, sdkerr.ErrOverloaded))
	}
	return l.retryTipQuery(ctx, forSigning, isUsable)
}

func (l *Ledger) retryTipQuery(
	ctx context.Context, purpose tipPurpose, isUsable func(SigningTip, error) bool,
) (tip SigningTip, err error) {
	attemptCtx := ctx
	err = remote.RetryQuery(ctx, func() (err error) {
		if tip, err = l.getUsableTip(attemptCtx, purpose, isUsable); isUsable(tip, err) {
			return nil
		}
		// A cached failure never expires relative to the start of the call.
		attemptCtx = context.WithValue(ctx, callStartKey{}, nil)
		return err
	})
	return tip, err
}

// GetCachedTip is for callers that have a fallback for any failure.
func (l *Ledger) GetCachedTip(ctx context.Context) (SigningTip, error) {
	return l.getUsableTip(ctx, forSigning, func(SigningTip, error) bool { return true })
}

// getUsableTip refreshes an expired cache entry with a single attempt, because some of the callers that share it
// have a fallback and must not wait for retries.
func (l *Ledger) getUsableTip(
	ctx context.Context, purpose tipPurpose, isUsable func(SigningTip, error) bool,
) (SigningTip, error) {
	if l.client.operatorIndexes == nil {
		purpose = forResult
	}
	minimumHeight := l.Tracker.GetVerifiedHeight()
	cached := l.tipCache.latest.Load()
	if cached != nil && getCallStart(ctx).Before(cached.expiry) && (purpose == forSigning || cached.purpose != forSigning) &&
		(isUsable(cached.tip, cached.err) || getCallStart(ctx).Before(cached.retryTime)) &&
		(cached.err != nil || cached.tip.GetHeight() >= minimumHeight) {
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
			return SigningTip{}, ctx.Err()
		case result := <-refreshed:
			cached = result.Val.(*cachedTip)
		}
		// Only a query that began before this call can have missed minimumHeight.
		if cached.err != nil || cached.tip.GetHeight() >= minimumHeight || !cached.queryTime.Before(callTime) {
			return cached.tip, cached.err
		}
	}
}

// GetKnownHeight returns the highest height that the client has verified or signed for, and at least 1.
func (l *Ledger) GetKnownHeight() uint64 {
	height := max(l.Tracker.GetVerifiedHeight(), 1)
	if cached := l.tipCache.latest.Load(); cached != nil && cached.err == nil {
		height = max(height, cached.tip.GetHeight())
	}
	return height
}

// HasKnownOutage reports whether the latest tip query failed, for a reason other than an overload.
func (l *Ledger) HasKnownOutage() bool {
	cached := l.tipCache.latest.Load()
	return cached != nil && cached.err != nil && !errors.Is(cached.err, sdkerr.ErrOverloaded)
}

func (l *Ledger) queryCacheEntry(ctx context.Context, purpose tipPurpose) *cachedTip {
	ctx, cancel := context.WithTimeout(ctx, remote.RequestTimeout)
	defer cancel()
	start := bootclock.Now()
	tip, purpose, err := l.querySigningTip(ctx, purpose)
	if errors.Is(err, context.DeadlineExceeded) {
		cause := sdkerr.ErrUnavailable
		if len(l.Validators) == 0 {
			cause = sdkerr.ErrOverloaded
		}
		err = fmt.Errorf("%w: too few endpoints of %s answered within %s", cause, l.ID(), remote.RequestTimeout)
	}
	if err != nil {
		// A failure that took a timeout to detect is cached for as long again.
		return &cachedTip{
			tip: tip, err: err, expiry: bootclock.Now().Add(max(bootclock.Since(start), maxTipAge)), retryTime: bootclock.Now().Add(maxTipAge),
		}
	}
	if purpose == forResult && tip.Header.Trailer.Version() != protocol.Version1 {
		l.tipCache.provenParameters.Store(tip.Value)
	}
	return l.newCachedTip(tip, purpose, start)
}

func (l *Ledger) newCachedTip(tip SigningTip, purpose tipPurpose, queryTime bootclock.Time) *cachedTip {
	return &cachedTip{tip: tip, purpose: purpose, queryTime: queryTime, expiry: bootclock.Now().Add(l.getMaxTipAge())}
}

// querySigningTip gives the result of queryLatest with one proof instead of a quorum's. The rest of the quorum
// only states its heights, and a second proof is needed only if one of those is higher. Without a quorum, the
// error comes with the unconfirmed tip, if there is one. The second result is the purpose that the tip can serve.
func (l *Ledger) querySigningTip(ctx context.Context, purpose tipPurpose) (tip SigningTip, _ tipPurpose, err error) {
	cutoff := getCallStart(ctx).Add(-l.getMaxTipAge())
	requestProof := l.newSigningTipRequest(cutoff)
	requestClaim := l.NewClaimRequest(cutoff)
	prover := l.Pool.GetFirst()
	var halt atomic.Pointer[haltedError]
	send := func(ctx context.Context, endpoint *remote.Endpoint) (SigningTip, error) {
		if purpose == forSigning && endpoint.IsGateway() {
			tip, err := l.requestConfirmedTip(ctx, endpoint, cutoff)
			if reported, isHalted := errors.AsType[*haltedError](err); isHalted {
				halt.Store(reported)
				return SigningTip{hasRelayedQuorum: true}, nil
			}
			return tip, err
		}
		if endpoint == prover {
			return requestProof(ctx, endpoint)
		}
		_, err := requestClaim(ctx, endpoint)
		return SigningTip{}, err
	}
	action := remote.AwaitQuorum
	if purpose == forSigning && prover.IsGateway() {
		action = remote.AwaitSerialQuorum
	}
	err = remote.CollectQuorum(ctx, l.Group, action, send, func(endpoint *remote.Endpoint, answer SigningTip) remote.QuorumAction {
		l.Pool.Prefer(endpoint) // The submission and its copy then use these connections.
		if answer.Value != nil {
			tip = answer
		}
		if purpose == forSigning && answer.hasRelayedQuorum {
			action = remote.StopWaiting
		}
		return action
	})
	if reported := halt.Load(); reported != nil {
		return reported.tip, forSigning, reported
	}
	if action == remote.StopWaiting {
		return tip, forSigning, nil
	}
	height, claimant := l.findHighestClaim(cutoff)
	if claimant != nil && claimant.IsGateway() {
		// A gateway has the proof of a block's parameters only a moment after the block. Insisting on it would add
		// three requests to each wallet just when the gateways push that block's results.
		height = max(height-1, l.Tracker.GetVerifiedHeight())
	}
	if claimant != nil && (tip.Header == nil || tip.Header.Height() < height) {
		query := endpoints.Request[*remote.Endpoint, SigningTip]{Timing: remote.SmallRequestTiming, Preferred: claimant, Send: requestProof}
		tip = remote.QueryInTurn(ctx, l.Group, query).Value
	}
	if err != nil {
		return tip, forResult, err
	}
	if tip.Header != nil && tip.Header.Height() >= height && l.ConfirmHeader(ctx, tip.endpoint, tip.Header, cutoff) == nil {
		l.Pool.Prefer(tip.endpoint)
		return tip, forResult, nil
	}
	tip, err = queryLatest(ctx, l, requestProof)
	return tip, forResult, err
}

// GetMinimumFee returns the minimum fee of denom in GetParameters, or an error if the ledger has no such denom.
func (l *Ledger) GetMinimumFee(ctx context.Context, denom string) (protocol.Amount, error) {
	parameters, err := l.GetParameters(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	return netconfig.FindMinimumFee(l.ID(), parameters, denom)
}

// FindKnownDenom returns the last confirmed parameters of the denom name, or else those of the network file, or nil.
func (l *Ledger) FindKnownDenom(name string) *protocol.DenomParameters {
	if proven := l.tipCache.provenParameters.Load(); proven != nil {
		return proven.FindDenom(name)
	}
	return l.getListedParameters().FindDenom(name)
}
