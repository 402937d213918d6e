package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// requestTimeout bounds one request to one validator, apart from its long poll.
	requestTimeout = 10 * time.Second
	// hedgeDelay is how long a request runs alone before the next validator is asked too.
	hedgeDelay = time.Second
	// retryInterval separates rounds in which every validator failed.
	retryInterval = 250 * time.Millisecond
)

// request asks one validator and verifies its answer.
type request[T any] func(ctx context.Context, endpoint *Endpoint) (T, error)

type response[T any] struct {
	endpointIndex int
	value         T
	err           error
}

func startRequest[T any](ctx context.Context, l *Ledger, endpointIndex int, timeout time.Duration, send request[T], responses chan<- response[T]) {
	go func() {
		requestCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		endpoint := l.endpoints[endpointIndex]
		value, err := send(requestCtx, endpoint)
		if err != nil {
			err = fmt.Errorf("%s: %w", endpoint.URL, err)
		}
		responses <- response[T]{endpointIndex, value, err}
	}()
}

// failoverTiming adapts queryAny to a request.
type failoverTiming struct {
	// expectedWait delays the first hedge, for a request that waits for a block.
	expectedWait time.Duration
	hedgeDelay   time.Duration
	timeout      time.Duration
}

var defaultTiming = failoverTiming{hedgeDelay: hedgeDelay, timeout: requestTimeout}

// queryAny returns the first successful answer. It starts with the preferred validator, and adds
// the next one whenever a request fails or the hedge delay passes.
func queryAny[T any](ctx context.Context, l *Ledger, timing failoverTiming, send request[T]) (T, error) {
	firstIndex := l.preferredIndex.Load()
	answer := queryInTurn(ctx, l, int(firstIndex), timing, send)
	if answer.err == nil {
		l.preferredIndex.CompareAndSwap(firstIndex, int64(answer.endpointIndex))
	}
	return answer.value, answer.err
}

// queryInTurn is queryAny from the validator at firstIndex, modulo their count. It changes no preference.
func queryInTurn[T any](ctx context.Context, l *Ledger, firstIndex int, timing failoverTiming, send request[T]) response[T] {
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan response[T], len(l.endpoints))
	unavailable := &unavailableError{ledger: l}
	expectedTime := time.Now().Add(timing.expectedWait)
	for startedCount := 0; len(unavailable.failures) < len(l.endpoints); {
		if startedCount < len(l.endpoints) {
			startRequest(requestsCtx, l, (firstIndex+startedCount)%len(l.endpoints), timing.timeout, send, responses)
			startedCount++
		}
		select {
		case answer := <-responses:
			if answer.err == nil {
				return answer
			}
			unavailable.failures = append(unavailable.failures, answer.err)
		case <-time.After(max(time.Until(expectedTime), 0) + timing.hedgeDelay):
		}
		if ctx.Err() != nil {
			return response[T]{err: ctx.Err()}
		}
	}
	return response[T]{err: unavailable.detectWrongNetwork()}
}

// rotateEndpoint makes later requests start with a validator drawn at random.
func (l *Ledger) rotateEndpoint() {
	l.preferredIndex.Store(rand.Int64N(int64(len(l.endpoints))))
}

// sleepFor is poll.Sleep, but returns ctx.Err() instead of the cause, so that callers can match context.Canceled.
func sleepFor(ctx context.Context, duration time.Duration) error {
	_ = poll.Sleep(ctx, duration)
	return ctx.Err()
}
