package remote

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/trust"
)

const (
	// retryTimeout is how long a query is repeated, unless a quorum asks for the delays.
	retryTimeout = 5 * time.Second
	// overloadRetryTimeout replaces it in an overload, where it adds to the latency of many accepted wallets.
	overloadRetryTimeout = 2 * time.Second
)

// RetryQuery repeats query while it fails for a reason that normally passes within moments. The time counts from the
// first attempt, so a query that has used it up in a nested call is not repeated.
func RetryQuery(ctx context.Context, query func() error) error {
	var backoff endpoints.Backoff
	for start := time.Now(); ; {
		err := query()
		remaining := retryTimeout - time.Since(start)
		if errors.Is(err, sdkerr.ErrOverloaded) {
			remaining = overloadRetryTimeout - time.Since(start)
		}
		delay, isRequested := getRequestedDelay(err)
		switch {
		case isRequested && time.Since(start)+delay <= RequestTimeout:
			delay = max(delay, backoff.RecordFailure(endpoints.MaxOutageBackoff))
		case !isRequested && errors.Is(err, sdkerr.ErrLagging) && remaining > 0:
			delay = min(remaining, backoff.RecordFailure(endpoints.MaxOutageBackoff))
		default:
			return err
		}
		if unavailable, ok := errors.AsType[*UnavailableError](err); ok && !isRequested {
			if delay = max(delay, unavailable.Group.overloadBackoff.GetRemainingDelay()); delay > remaining {
				return err
			}
		}
		if err := SleepFor(ctx, delay); err != nil {
			return err
		}
	}
}

// checkOverloadBackoff fails without a request while g backs off. Callers that repeat a failed quorum query
// at a fixed interval would keep the gateways overloaded forever.
func (g *Group) checkOverloadBackoff() error {
	if delay := g.overloadBackoff.GetRemainingDelay(); delay > 0 {
		return fmt.Errorf("%w: too few gateways have answered for ledger %s, and the next attempt is in %s",
			sdkerr.ErrOverloaded, g.ID(), delay.Round(time.Millisecond))
	}
	return nil
}

// limitDials returns send for one query that needs answerCount answers. Once a gateway has shown saturation, the query
// opens only enough further connections to pass a faulty minority, because a refusal costs a sixth of the packets of a
// served wallet. While g backs off it opens one in all.
func limitDials[T any](g *Group, answerCount int, send Request[T]) Request[T] {
	dialLimit := int64(answerCount + trust.ComputeQuorumSize(g.Roster.OperatorCount) - 1)
	if g.overloadBackoff.IsFailing() {
		dialLimit = 1
	}
	var dialCount atomic.Int64
	var isSaturated atomic.Bool
	return func(ctx context.Context, endpoint *Endpoint) (value T, err error) {
		if endpoint.Socket != nil && !endpoint.Socket.IsOpen() && dialCount.Add(1) > dialLimit && isSaturated.Load() {
			return value, endpoints.ErrSkipped
		}
		if value, err = send(ctx, endpoint); endpoint.IsGateway() && isSaturation(endpoint, err) {
			isSaturated.Store(true)
		}
		return value, err
	}
}

// SkipUnreachable returns send for all attempts of one query. They wait for endpoints that lag, and must not dial
// every validator of a crashed ledger each time.
func SkipUnreachable[T any](send Request[T]) Request[T] {
	var unreachable sync.Map
	return func(ctx context.Context, endpoint *Endpoint) (value T, err error) {
		if _, isUnreachable := unreachable.Load(endpoint); isUnreachable {
			return value, endpoints.ErrSkipped
		}
		value, err = send(ctx, endpoint)
		if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" && !endpoint.IsGateway() && ctx.Err() == nil {
			unreachable.Store(endpoint, true)
		}
		return value, err
	}
}

// SleepFor is poll.Sleep, but returns ctx.Err() instead of the cause, so that callers can match context.Canceled.
func SleepFor(ctx context.Context, duration time.Duration) error {
	_ = poll.Sleep(ctx, duration)
	return ctx.Err()
}

// RecordLinkedSegment reports that an archive reader has followed the parent hashes of one more segment.
func (g *Group) RecordLinkedSegment() { g.linkCount.Add(1) }

// RepeatWhileLinking runs query until it is done, or no further parent hashes were followed meanwhile. Following them can take
// longer than any timeout of query, and continues where it stopped.
func (g *Group) RepeatWhileLinking(query func() (isDone bool)) {
	for {
		linkCount := g.linkCount.Load()
		if query() || g.linkCount.Load() == linkCount {
			return
		}
	}
}
