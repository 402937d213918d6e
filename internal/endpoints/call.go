package endpoints

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"connectrpc.com/connect"
)

// ErrSkipped is the result of a SendFunc that did not contact its endpoint, which is therefore not suspended.
var ErrSkipped = errors.New("the endpoint was not asked")

var errOvertaken = errors.New("an endpoint that was asked later answered first")

// Request is an idempotent operation that any endpoint of a Pool can serve.
type Request[E comparable, T any] struct {
	Timing
	// Preferred is asked first, unless it is the zero value or suspended.
	Preferred E
	Send      SendFunc[E, T]
}

// ExhaustedError means that every endpoint failed.
type ExhaustedError struct {
	// Failures has one entry per endpoint, in order of arrival. Each starts with the endpoint's %v form.
	Failures []error
}

func (e *ExhaustedError) Error() string {
	// The failure is quoted because an endpoint controls part of its text.
	return fmt.Sprintf("all %d endpoints failed, the last with %.400q", len(e.Failures), e.Unwrap().Error())
}

// Unwrap returns the last failure.
func (e *ExhaustedError) Unwrap() error { return e.Failures[len(e.Failures)-1] }

// Call returns the first successful answer to request and the endpoint that gave it. Its error is
// ctx.Err() or an *ExhaustedError.
func Call[E comparable, T any](
	ctx context.Context, pool *Pool[E], request Request[E, T],
) (value T, responder E, err error) {
	var failures []error
	for response := range AskPool(ctx, pool, request) {
		if response.Err == nil {
			return response.Value, response.Endpoint, nil
		}
		failures = append(failures, fmt.Errorf("%v: %w", response.Endpoint, response.Err))
	}
	if ctx.Err() != nil {
		return value, responder, ctx.Err()
	}
	return value, responder, &ExhaustedError{Failures: failures}
}

// AskPool is Ask in the order of pool. It suspends each endpoint that fails, or that is still silent when
// the caller stops although one that was asked later has answered.
func AskPool[E comparable, T any](ctx context.Context, pool *Pool[E], request Request[E, T]) iter.Seq[Response[E, T]] {
	return func(yield func(Response[E, T]) bool) {
		order := pool.ListInOrder(request.Preferred)
		hasResponded := make([]bool, len(order))
		overtakingIndex := 0
		for response := range Ask(ctx, order, request.Timing, request.Send) {
			hasResponded[response.index] = true
			if response.Err == nil {
				pool.recordSuccess(response.Endpoint)
				if response.index >= request.InitialCount {
					overtakingIndex = max(overtakingIndex, response.index)
				}
			} else if !IsRefusal(response.Err) && !errors.Is(response.Err, ErrSkipped) {
				pool.Suspend(response.Endpoint, response.Err)
			}
			if !yield(response) {
				break
			}
		}
		// Up to InitialCount attempts start together, and those do not overtake each other.
		overtakenCount := max(overtakingIndex+1-max(request.InitialCount, 1), min(overtakingIndex, request.InitialCount))
		for index, endpoint := range order[:overtakenCount] {
			if !hasResponded[index] {
				pool.Suspend(endpoint, errOvertaken)
			}
		}
	}
}

// IsRefusal reports whether an endpoint answered that it does not have the requested height. That must
// not suspend it, because the height may be another endpoint's lie.
func IsRefusal(err error) bool {
	code := connect.CodeOf(err)
	return connect.IsWireError(err) &&
		(code == connect.CodeUnavailable || code == connect.CodeOutOfRange || code == connect.CodeNotFound)
}
