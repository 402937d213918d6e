package client

import (
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// A gateway may announce any heartbeat interval within these bounds. A false one gains it nothing, since it
	// could as well send heartbeats: the overdue time bounds both.
	minHeartbeatInterval = time.Second
	maxHeartbeatInterval = 15 * time.Second
	// heartbeatTimeout ends a stream that has missed a heartbeat of minHeartbeatInterval.
	heartbeatTimeout = 1800 * time.Millisecond
	// maxWatchRetryDelay bounds the delay that a gateway can ask for, before backoff.
	maxWatchRetryDelay = time.Second
	// maxResubmissionDelay bounds the mean backoff of a transaction that can still expire.
	maxResubmissionDelay = 4 * time.Second
)

// applyBackoff doubles timeout, up to 32 times its value, for each expiry after the first. One expiry suggests a
// faulty endpoint. More suggest an overload, in which abandoning nearly finished requests would stop all progress.
func applyBackoff(timeout time.Duration, expiryCount int) time.Duration {
	const maxDoublingCount = 5
	return timeout << min(max(expiryCount-1, 0), maxDoublingCount)
}

// applyJitter returns between 0.5 and 1.5 times delay.
func applyJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay+1) }

// computeSilenceTimeout returns how long a stream may be silent after a message that announced intervalMs.
func computeSilenceTimeout(intervalMs uint32, failureCount int) time.Duration {
	interval := min(time.Duration(intervalMs)*time.Millisecond, maxHeartbeatInterval)
	ratio := float64(interval) / float64(minHeartbeatInterval)
	return max(time.Duration(ratio*float64(heartbeatTimeout)), applyBackoff(heartbeatTimeout, failureCount))
}

// computeRelayOverdueDelay replaces overdueDelay for an included transfer that is watched at gateways. If the
// second gateway lacks the next state too, relaying has probably stopped. Every waiting wallet then counts from the
// same slot, and without jitter all would reconnect at the same instant.
func computeRelayOverdueDelay(overdueCount int) time.Duration {
	if overdueCount == 0 {
		return overdueDelay
	}
	return applyJitter(applyBackoff(overdueDelay, 2*overdueCount+1))
}

func isStreamOverload(err error) bool {
	return hasOverloadRefusal(err) || errors.Is(err, errNoHeartbeat)
}

// recordQueryFailure returns how long to wait after a status query that took queryDuration to fail with err, and
// whether to repeat it then. A failed query has asked every gateway, whereas a stream is one request.
func (w *waiter) recordQueryFailure(err error, queryDuration time.Duration) (delay time.Duration, needsQuorum bool) {
	isOverloaded := len(w.ledger.validators) == 0 && hasOverloadRefusal(err)
	switch {
	case isOverloaded && w.isIncluded():
		w.overloadCount++
		w.hasCheckedTimeout = false
		return applyJitter(applyBackoff(hedgeDelay, w.overloadCount)), false
	case isOverloaded:
		w.overloadCount++
		return applyJitter(min(applyBackoff(hedgeDelay, w.overloadCount), maxResubmissionDelay)), true
	case !w.isIncluded() && errors.Is(err, errLagging):
		return hedgeDelay - queryDuration, true
	default:
		return hedgeDelay, true
	}
}

// recordStreamFailure returns how long to wait before the next stream. The first sign of an overload costs no
// time, because it may be one gateway's fault or lie.
func (w *waiter) recordStreamFailure(err error) time.Duration {
	w.failureCount++
	if !isStreamOverload(err) {
		return 0
	}
	if w.overloadCount++; w.overloadCount == 1 {
		return 0
	}
	delay, _ := GetRetryDelay(err)
	if delay == 0 && hasOverloadRefusal(err) {
		delay = maxWatchRetryDelay
	}
	return applyJitter(applyBackoff(min(max(delay, retryInterval), maxWatchRetryDelay), w.overloadCount-1))
}
