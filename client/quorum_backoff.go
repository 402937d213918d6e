package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

const (
	// maxQuorumDelay is the longest mean delay between failed quorum queries.
	maxQuorumDelay = 32 * time.Second
	// probeInterval is the mean delay between the probes that can end a longer one.
	probeInterval = time.Second
	// probeTimeout is short, so that an overloaded gateway does not count as recovered.
	probeTimeout = time.Second
)

// quorumBackoff spaces a ledger's quorum queries while they fail. A failed query has asked every gateway, so
// wallets that repeat theirs at a fixed interval keep the gateways overloaded forever. The delay is half of the
// time that the failures have taken. A probe, which is one small request, ends it when the outage ends.
type quorumBackoff struct {
	mutex          sync.Mutex
	outageDuration time.Duration
	retryTime      time.Time
	probeTime      time.Time
	lastFailure    error
	// isOverloaded means that a gateway has refused a query or a probe for overload since the last success. It
	// disables probes: a refusal costs about as much as an answer, so those of all wallets would sustain the overload.
	isOverloaded bool
	// isSlow means that the latest query or probe took probeTimeout to fail, as during an overload. It disables probes
	// until the next query.
	isSlow bool
}

// waitForRetry returns at retryTime, or once probe, which may be nil, succeeds. Concurrent callers share the probes.
// A caller that has disabled retries gets the last failure instead of waiting.
func (b *quorumBackoff) waitForRetry(ctx context.Context, probe func(context.Context) error) error {
	for {
		delay, isProbeDue := b.claimProbe(time.Now(), probe != nil)
		if delay <= 0 {
			return nil
		}
		if isProbeDue && b.runProbe(ctx, probe) {
			return nil
		}
		if isLagRetryDisabled(ctx) {
			return b.describeOutage()
		}
		if err := sleepFor(ctx, min(delay, retryInterval)); err != nil {
			return err
		}
	}
}

// claimProbe returns the time until retryTime, and whether the caller must send the next probe.
func (b *quorumBackoff) claimProbe(now time.Time, canProbe bool) (delay time.Duration, isProbeDue bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isProbeDue = canProbe && !b.isOverloaded && !b.isSlow && !now.Before(b.probeTime); isProbeDue {
		b.probeTime = now.Add(probeTimeout + probeInterval)
	}
	return b.retryTime.Sub(now), isProbeDue
}

func (b *quorumBackoff) describeOutage() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return fmt.Errorf("%w: queries are delayed after the failure %.500q", errLagging, b.lastFailure.Error())
}

// runProbe keeps outageDuration, since one gateway's answer does not show that a quorum has recovered.
func (b *quorumBackoff) runProbe(ctx context.Context, probe func(context.Context) error) (hasSucceeded bool) {
	start := time.Now()
	err := probe(ctx)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.probeTime = time.Now().Add(applyJitter(probeInterval))
	b.isSlow = time.Since(start) >= probeTimeout
	b.isOverloaded = b.isOverloaded || hasOverloadRefusal(err)
	if err == nil {
		b.retryTime = time.Time{}
	}
	return err == nil
}

func (b *quorumBackoff) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.outageDuration = 0
	b.isOverloaded = false
	b.retryTime = time.Time{}
}

// recordFailure counts concurrent queries once.
func (b *quorumBackoff) recordFailure(failure error, start, end time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if start.Before(b.retryTime) {
		return
	}
	b.outageDuration += max(end.Sub(start), hedgeDelay)
	delay := min(b.outageDuration/2, maxQuorumDelay)
	b.outageDuration += delay
	b.retryTime = end.Add(applyJitter(delay))
	b.lastFailure = failure
	b.isSlow = end.Sub(start) >= probeTimeout
	b.isOverloaded = b.isOverloaded || hasOverloadRefusal(failure)
	b.probeTime = end.Add(applyJitter(probeInterval))
}

// runWithBackoff runs a quorum query. A client that knows validators has no backoff, because overloaded gateways
// do not make its queries fail.
func (l *Ledger) runWithBackoff(ctx context.Context, query func() error) error {
	if len(l.validators) > 0 {
		return query()
	}
	probe := l.probeGateway
	if isRelayWait(ctx) {
		probe = nil
	}
	if err := l.backoff.waitForRetry(ctx, probe); err != nil {
		return err
	}
	start := time.Now()
	err := query()
	if err == nil {
		l.backoff.recordSuccess()
	} else if time.Since(start) >= hedgeDelay || isOutage(err) {
		l.backoff.recordFailure(err, start, time.Now())
	}
	return err
}

// probeGateway returns nil if the first gateway that answers is current. It starts with a random one.
func (l *Ledger) probeGateway(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	firstIndex := rand.N(len(l.gateways))
	order := slices.Concat(l.gateways[firstIndex:], l.gateways[:firstIndex])
	for answer := range endpoints.Ask(ctx, order, endpoints.Timing{HedgeDelay: requestTimeout}, l.newClaimRequest(time.Now())) {
		if answer.Err == nil || connect.IsWireError(answer.Err) {
			return answer.Err
		}
	}
	return ErrUnavailable
}

// hasOverloadRefusal reports whether err, or the failure of any endpoint in it, asks for a delay.
func hasOverloadRefusal(err error) bool {
	if unavailable, ok := errors.AsType[*unavailableError](err); ok {
		return slices.ContainsFunc(unavailable.failures, func(failure endpointFailure) bool { return failure.isOverloaded })
	}
	_, hasRetryDelay := GetRetryDelay(err)
	connectErr, isConnectErr := errors.AsType[*connect.Error](err)
	return hasRetryDelay || (isConnectErr && connectErr.Meta().Get("Retry-After") != "")
}

// isOutage reports whether a quorum failed for a reason that is not specific to the query, as a quota or a
// pruned height is.
func isOutage(err error) bool {
	unavailable, ok := errors.AsType[*unavailableError](err)
	if !ok {
		return false
	}
	tally, _ := unavailable.countFailures(func(failure error) bool {
		return connect.CodeOf(failure) == connect.CodeUnavailable
	})
	return unavailable.ledger.isQuorum(tally)
}
