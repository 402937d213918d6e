package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxTipAge lets a burst of signing share one tip query.
const maxTipAge = 500 * time.Millisecond

// signingTip is a latest header with the parameters that it proves.
type signingTip = latestAnswer[*protocol.LedgerParameters]

// GetParameters returns the ledger's limits, denoms and minimum fees, proven at its tip as of at most half a
// second ago. At protocol version 1 they come from the network file. The caller must not modify them.
func (l *Ledger) GetParameters(ctx context.Context) (*protocol.LedgerParameters, error) {
	tip, err := l.getRecentTip(ctx)
	return tip.value, err
}

// tipCache holds the latest result of a tip query, a failure included, so that signing stays fast
// while a ledger is unreachable.
type tipCache struct {
	queries singleflight.Group
	latest  atomic.Pointer[cachedTip]
	// provenParameters never expires. Denoms are only appended, so its names stay valid.
	provenParameters atomic.Pointer[protocol.LedgerParameters]
}

type cachedTip struct {
	tip    signingTip
	err    error
	expiry time.Time
}

func (l *Ledger) getMaxTipAge() time.Duration { return min(maxTipAge, l.schedule.BlockInterval/4) }

type callStartKey struct{}

// withCallStart makes all steps of one call measure a tip's age from the start of that call. Otherwise a slow
// answer would expire the previous step's tip, and a slow gateway would get several times the requests.
func withCallStart(ctx context.Context) context.Context {
	return context.WithValue(ctx, callStartKey{}, getCallStart(ctx))
}

func getCallStart(ctx context.Context) time.Time {
	if start, ok := ctx.Value(callStartKey{}).(time.Time); ok {
		return start
	}
	return time.Now()
}

// getRecentTip returns a tip that was at most maxTipAge old when the call began, and is not below any verified
// header.
func (l *Ledger) getRecentTip(ctx context.Context) (tip signingTip, err error) {
	attemptCtx := ctx
	err = retryOnLag(ctx, func() (err error) {
		tip, err = l.getCachedTip(attemptCtx)
		// A cached failure never expires relative to the start of the call.
		attemptCtx = context.WithValue(ctx, callStartKey{}, nil)
		return err
	})
	return tip, err
}

// getCachedTip refreshes an expired cache entry with a single attempt, because some of the callers that share it
// have a fallback and must not wait for retries.
func (l *Ledger) getCachedTip(ctx context.Context) (signingTip, error) {
	cached := l.tipCache.latest.Load()
	if cached != nil && getCallStart(ctx).Before(cached.expiry) &&
		(cached.err != nil || cached.tip.header.Height() >= l.claims.getVerifiedHeight()) {
		return cached.tip, cached.err
	}
	// Concurrent callers share the query, so it must outlive the context of any one of them.
	refreshed := l.tipCache.queries.DoChan("", func() (any, error) {
		l.refreshTip(disableLagRetry(context.WithoutCancel(ctx)))
		return nil, nil
	})
	select {
	case <-ctx.Done():
		return signingTip{}, ctx.Err()
	case <-refreshed:
		cached = l.tipCache.latest.Load()
		return cached.tip, cached.err
	}
}

func (l *Ledger) refreshTip(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	tip, err := l.querySigningTip(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w: too few endpoints of %s answered within %s", ErrUnavailable, l.ID(), requestTimeout)
	}
	if err != nil {
		// A failure that took a timeout to detect is cached for as long again.
		l.tipCache.latest.Store(&cachedTip{err: err, expiry: time.Now().Add(max(time.Since(start), maxTipAge))})
		return
	}
	if tip.header.Trailer.Version() != protocol.Version1 {
		l.tipCache.provenParameters.Store(tip.value)
	}
	l.tipCache.latest.Store(&cachedTip{tip: tip, expiry: time.Now().Add(l.getMaxTipAge())})
}

// querySigningTip gives the result of queryLatest with one proof instead of a quorum's. The rest of the quorum
// only states its heights, and a second proof is needed only if one of those is higher.
func (l *Ledger) querySigningTip(ctx context.Context) (tip signingTip, err error) {
	cutoff := getCallStart(ctx).Add(-l.getMaxTipAge())
	requestProof := l.newSigningTipRequest(cutoff)
	requestClaim := l.newClaimRequest(cutoff)
	prover := l.pool.ListInOrder(nil)[0]
	send := func(ctx context.Context, endpoint *Endpoint) (signingTip, error) {
		if endpoint == prover {
			return requestProof(ctx, endpoint)
		}
		_, err := requestClaim(ctx, endpoint)
		return signingTip{}, err
	}
	err = queryQuorum(ctx, l, awaitQuorum, send, func(answer signingTip) quorumAction {
		if answer.header != nil {
			tip = answer
		}
		return awaitQuorum
	})
	if err != nil {
		return signingTip{}, err
	}
	height, claimant := l.claims.findHighestClaim(cutoff)
	if claimant != nil && (tip.header == nil || tip.header.Height() < height) {
		query := endpoints.Request[*Endpoint, signingTip]{Timing: smallRequestTiming, Preferred: claimant, Send: requestProof}
		tip = queryInTurn(ctx, l, query).Value
	}
	if tip.header != nil && tip.header.Height() >= height && l.confirmHeader(ctx, tip.endpoint, tip.header, cutoff) == nil {
		l.pool.Prefer(tip.endpoint)
		return tip, nil
	}
	return queryLatest(ctx, l, requestProof)
}

func (l *Ledger) newSigningTipRequest(cutoff time.Time) request[signingTip] {
	return func(ctx context.Context, endpoint *Endpoint) (signingTip, error) {
		answer, err := l.downloadTip(ctx, endpoint, cutoff)
		if err != nil {
			return signingTip{}, err
		}
		tip, err := newLatestAnswer[*protocol.LedgerParameters](ctx, l, endpoint, answer.requestTime, answer.GetHeader())
		if err != nil {
			return tip, err
		}
		if tip.header.Trailer.Version() == protocol.Version1 {
			tip.value = l.config.buildParameters()
			return tip, nil
		}
		if tip.value, err = protocol.DecodeLedgerParameters(answer.GetParameters()); err != nil {
			return tip, err
		}
		entry := lightclient.Entry{Key: protocol.BuildParametersKey(), Value: answer.GetParameters()}
		return tip, lightclient.VerifyEntry(tip.header.Trailer.ProtocolRoot, entry, answer.GetParametersProof())
	}
}

// tipAnswer is an endpoint's unverified tip.
type tipAnswer struct {
	*proofrelayv1.LedgerTip
	requestTime time.Time
}

func (a *tipAnswer) buildClaim() tipClaim {
	claim := tipClaim{height: a.GetHeight(), requestTime: a.requestTime}
	claim.activationHeight = a.GetActivationHeight()
	copy(claim.validatorsHash[:], a.GetNextValidatorsHash())
	return claim
}

func (l *Ledger) downloadTip(ctx context.Context, endpoint *Endpoint, cutoff time.Time) (*tipAnswer, error) {
	if endpoint.IsGateway() {
		return l.downloadGatewayTip(ctx, endpoint, cutoff, false)
	}
	requestTime := time.Now()
	answer, err := getStateProofMethod.callAt(ctx, endpoint, &proofrelayv1.GetStateProofRequest{Key: protocol.BuildParametersKey()})
	tip := &proofrelayv1.LedgerTip{Header: answer.GetHeader(), Parameters: answer.GetValue(), ParametersProof: answer.GetProof()}
	return &tipAnswer{LedgerTip: tip, requestTime: requestTime}, err
}

// downloadGatewayTip returns a tip that was requested since cutoff. One request serves both ledgers.
func (l *Ledger) downloadGatewayTip(
	ctx context.Context, gateway *Endpoint, cutoff time.Time, omitProofs bool,
) (*tipAnswer, error) {
	prefetched := gateway.prefetchedTip.Swap(nil)
	if prefetched != nil && !prefetched.requestTime.Before(cutoff) && (omitProofs || len(prefetched.GetHeader()) > 0) {
		return prefetched, nil
	}
	requestTime := time.Now()
	answer, err := getTipsMethod.callAt(ctx, gateway, &proofrelayv1.GetTipsRequest{OmitProofs: omitProofs})
	if err != nil {
		return nil, err
	}
	findTip := func(ledger *Ledger) *tipAnswer {
		index := slices.IndexFunc(answer.GetTips(), func(tip *proofrelayv1.LedgerTip) bool { return tip.GetLedgerId() == ledger.ID() })
		if index < 0 {
			return nil
		}
		return &tipAnswer{LedgerTip: answer.GetTips()[index], requestTime: requestTime}
	}
	if other := findTip(l.counterparty); other != nil {
		gateway.sibling.prefetchedTip.Store(other)
		if !omitProofs {
			l.counterparty.pool.Prefer(gateway.sibling)
		}
	}
	if tip := findTip(l); tip != nil {
		return tip, nil
	}
	return nil, connect.NewWireError(connect.CodeUnavailable, fmt.Errorf("the gateway is not current on ledger %s",
		l.ID()))
}
