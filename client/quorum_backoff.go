package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
)

// maxQuorumDelay is the longest mean delay between failed quorum queries.
const maxQuorumDelay = 32 * time.Second

// quorumBackoff spaces a ledger's quorum queries while they fail. A failed query has asked every gateway, so
// wallets that repeat theirs at a fixed interval keep the gateways overloaded forever. The delay is half of the
// time that the failures have taken, so a short outage ends with a short delay.
type quorumBackoff struct {
	mutex          sync.Mutex
	outageDuration time.Duration
	retryTime      time.Time
}

func (b *quorumBackoff) getDelay(now time.Time) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(b.retryTime.Sub(now), 0)
}

func (b *quorumBackoff) recordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.outageDuration = 0
	b.retryTime = time.Time{}
}

// recordFailure counts concurrent queries once.
func (b *quorumBackoff) recordFailure(start, end time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if start.Before(b.retryTime) {
		return
	}
	b.outageDuration += max(end.Sub(start), hedgeDelay)
	delay := min(b.outageDuration/2, maxQuorumDelay)
	b.outageDuration += delay
	b.retryTime = end.Add(applyJitter(delay))
}

// runWithBackoff runs a quorum query. A client that knows validators has no backoff, because overloaded gateways
// do not make its queries fail.
func (l *Ledger) runWithBackoff(ctx context.Context, query func() error) error {
	if len(l.validators) > 0 {
		return query()
	}
	if delay := l.backoff.getDelay(time.Now()); delay > 0 {
		if err := sleepFor(ctx, delay); err != nil {
			return err
		}
	}
	start := time.Now()
	err := query()
	if err == nil {
		l.backoff.recordSuccess()
	} else if time.Since(start) >= hedgeDelay || isOutage(err) {
		l.backoff.recordFailure(start, time.Now())
	}
	return err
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
