package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
)

const (
	// requestTimeout bounds one request to one validator, apart from its long poll.
	requestTimeout = 10 * time.Second
	// hedgeDelay is how long a request runs alone before the next validator is asked too.
	hedgeDelay = time.Second
	// quorumGracePeriod is how long a broadcast waits for two thirds of the validators once more
	// than a third have answered.
	quorumGracePeriod = 500 * time.Millisecond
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

// unavailableError is ErrUnavailable with the failure of each validator.
type unavailableError struct {
	ledgerID string
	failures []error
}

func (e *unavailableError) Error() string {
	// The failure is quoted because a validator controls part of its text.
	return fmt.Sprintf("ledger %s is unavailable: %d validators failed, the first with %.400q", e.ledgerID, len(e.failures), e.failures[0].Error())
}

func (e *unavailableError) Is(target error) bool { return target == ErrUnavailable }

// countCode returns how many validators failed with code.
func (e *unavailableError) countCode(code connect.Code) (count int) {
	for _, failure := range e.failures {
		if connect.CodeOf(failure) == code {
			count++
		}
	}
	return count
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
func queryAny[T any](ctx context.Context, l *Ledger, timing failoverTiming, send request[T]) (value T, err error) {
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan response[T], len(l.endpoints))
	unavailable := &unavailableError{ledgerID: l.ID()}
	firstIndex := int(l.preferredIndex.Load())
	expectedTime := time.Now().Add(timing.expectedWait)
	for startedCount := 0; len(unavailable.failures) < len(l.endpoints); {
		if startedCount < len(l.endpoints) {
			startRequest(requestsCtx, l, (firstIndex+startedCount)%len(l.endpoints), timing.timeout, send, responses)
			startedCount++
		}
		select {
		case answer := <-responses:
			if answer.err == nil {
				l.preferredIndex.CompareAndSwap(int64(firstIndex), int64(answer.endpointIndex))
				return answer.value, nil
			}
			unavailable.failures = append(unavailable.failures, answer.err)
		case <-time.After(max(time.Until(expectedTime), 0) + timing.hedgeDelay):
		}
		if ctx.Err() != nil {
			return value, ctx.Err()
		}
	}
	return value, unavailable
}

// queryQuorum asks every validator and passes each successful answer to visit, until visit returns
// true or enough have answered. It succeeds only if visit returned true or more than a third of the
// validators answered, so that a dishonest minority cannot hide a block.
func queryQuorum[T any](ctx context.Context, l *Ledger, send request[T], visit func(value T) (done bool)) error {
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	total := len(l.endpoints)
	responses := make(chan response[T], total)
	for endpointIndex := range total {
		startRequest(requestsCtx, l, endpointIndex, requestTimeout, send, responses)
	}
	unavailable := &unavailableError{ledgerID: l.ID()}
	var graceTimeout <-chan time.Time
	for answerCount := 0; answerCount+len(unavailable.failures) < total; {
		select {
		case answer := <-responses:
			if answer.err != nil {
				unavailable.failures = append(unavailable.failures, answer.err)
				continue
			}
			answerCount++
			if visit(answer.value) || 3*answerCount > 2*total {
				return nil
			}
			if graceTimeout == nil && 3*answerCount > total {
				graceTimeout = time.After(quorumGracePeriod)
			}
		case <-graceTimeout:
			return nil
		}
	}
	if ctx.Err() != nil || graceTimeout != nil {
		return ctx.Err()
	}
	return unavailable
}

// provenResult is a verified answer at a height.
type provenResult interface {
	getHeight() uint64
}

// queryLatest returns the highest answer of a quorum. A proof shows that an answer was true at its
// height, but not that the height is recent.
func queryLatest[T provenResult](ctx context.Context, l *Ledger, send request[T]) (latest T, err error) {
	var latestHeight uint64
	err = queryQuorum(ctx, l, send, func(value T) bool {
		if height := value.getHeight(); height > latestHeight {
			latest, latestHeight = value, height
		}
		return false
	})
	if err != nil {
		var zero T
		return zero, err
	}
	return latest, nil
}

// rotateEndpoint makes later requests start with a validator drawn at random.
func (l *Ledger) rotateEndpoint() {
	l.preferredIndex.Store(rand.Int64N(int64(len(l.endpoints))))
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
