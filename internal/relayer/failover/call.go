package failover

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

const (
	// RequestTimeout bounds one attempt, apart from its long poll.
	RequestTimeout = 30 * time.Second
	// minHedgeDelay exceeds a connection setup and a request between sites 80 ms apart.
	minHedgeDelay = 250 * time.Millisecond
	// hedgeDelayPerByte corresponds to 8 MB/s.
	hedgeDelayPerByte = 125 * time.Nanosecond
)

var errOvertaken = errors.New("a validator that was asked later answered first")

// Latency is the moving average duration of one kind of request. The zero value is ready for use.
type Latency struct {
	nanoseconds atomic.Int64
}

func (l *Latency) addSample(duration time.Duration) {
	l.nanoseconds.Add((int64(max(duration, 0)) - l.nanoseconds.Load()) / 4)
}

// Request is an idempotent operation that any validator can serve.
type Request[T any] struct {
	// Preferred is asked first, unless it is nil or suspended.
	Preferred *Validator
	// Latency lengthens the hedge delay when every validator is slow, so that hedging does not
	// multiply the load on a saturated network.
	Latency *Latency
	// PollDuration is how long an honest validator may wait before it answers.
	PollDuration time.Duration
	// Size is the expected number of bytes to transfer.
	Size int
	// Send performs one attempt and verifies the answer. Attempts may overlap.
	Send func(ctx context.Context, validator *Validator) (T, error)
}

type attempt[T any] struct {
	index    int
	value    T
	err      error
	duration time.Duration
}

// Call returns the first successful answer to request and the validator that gave it. It asks one
// more validator whenever an attempt fails or the hedge delay, which doubles each time, has passed.
func Call[T any](ctx context.Context, pool *Pool, request Request[T]) (value T, responder *Validator, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	validators := pool.orderValidators(request.Preferred)
	attempts := make(chan attempt[T], len(validators))
	hasFailed := make([]bool, len(validators))
	pollEnd := time.Now().Add(request.PollDuration)
	hedgeDelay := minHedgeDelay + time.Duration(request.Size)*hedgeDelayPerByte + 2*time.Duration(request.Latency.nanoseconds.Load())
	for startedCount, failedCount := 0, 0; failedCount < len(validators); {
		if startedCount < len(validators) {
			go request.runAttempt(ctx, validators[startedCount], startedCount, attempts)
			startedCount++
		}
		select {
		case <-time.After(max(time.Until(pollEnd), 0) + hedgeDelay):
			hedgeDelay *= 2
		case result := <-attempts:
			validator := validators[result.index]
			if ctx.Err() != nil {
				return value, nil, ctx.Err()
			}
			if result.err == nil {
				request.Latency.addSample(result.duration - request.PollDuration)
				pool.recordSuccess(validator)
				pool.suspendOvertaken(validators[:result.index], hasFailed)
				return result.value, validator, nil
			}
			if !isRefusal(result.err) {
				pool.Suspend(validator, result.err)
			}
			hasFailed[result.index] = true
			failedCount++
			err = fmt.Errorf("every validator of ledger %s failed, the last at %s: %w", pool.Ledger.ID(), validator.URL, result.err)
		}
	}
	return value, nil, err
}

func (r *Request[T]) runAttempt(ctx context.Context, validator *Validator, index int, attempts chan<- attempt[T]) {
	ctx, cancel := context.WithTimeout(ctx, r.PollDuration+RequestTimeout)
	defer cancel()
	start := time.Now()
	value, err := r.Send(ctx, validator)
	attempts <- attempt[T]{index: index, value: value, err: err, duration: time.Since(start)}
}

func (p *Pool) suspendOvertaken(validators []*Validator, hasFailed []bool) {
	for index, validator := range validators {
		if !hasFailed[index] {
			p.Suspend(validator, errOvertaken)
		}
	}
}

// isRefusal reports whether a validator answered that it does not have the requested height. That
// must not suspend it, because the height may be another validator's lie.
func isRefusal(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) && (code == connect.CodeUnavailable || code == connect.CodeOutOfRange || code == connect.CodeNotFound)
}
