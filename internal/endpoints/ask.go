// Package endpoints sends an idempotent request to several equivalent, untrusted servers.
//
// Ask is the only scheduler: it starts some attempts, adds more when one fails or is slow, and yields
// the responses. Asking everyone (AskAll), a quorum (FindAgreement) and failover (Call) differ only in
// how many attempts start at once and in when the caller stops reading. A Pool remembers which servers
// caused delays, so that later requests try them last.
//
// Slowness must not create work. A RetryBudget bounds the attempts that a late answer adds to a request, and a
// Backoff spaces the repetitions of a request that has failed everywhere.
package endpoints

import (
	"context"
	"iter"
	"time"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/runqueue"
)

// SendFunc performs one attempt and verifies its answer. Attempts may overlap, and one may still be
// running, with a canceled ctx, after its request has returned.
type SendFunc[E, T any] func(ctx context.Context, endpoint E) (T, error)

// Response is the result of one attempt.
type Response[E, T any] struct {
	Endpoint E
	Value    T
	Err      error
	// index is the position of Endpoint in the order of the request.
	index   int
	isHedge bool
}

// Ask yields the response of each endpoint as it arrives, until the caller stops, ctx ends or all have
// responded. It starts with timing.InitialCount endpoints. It asks the next one when an attempt fails,
// and up to InitialCount more when the hedge delay passes or the caller has read every response.
func Ask[E, T any](ctx context.Context, order []E, timing Timing, send SendFunc[E, T]) iter.Seq[Response[E, T]] {
	return func(yield func(Response[E, T]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		responses := make(chan Response[E, T], len(order))
		var startedCount, runningCount, hedgeCount int
		startAttempts := func(count int, isHedge bool) {
			for range min(count, len(order)-startedCount) {
				response := Response[E, T]{Endpoint: order[startedCount], index: startedCount, isHedge: isHedge}
				go func() {
					parallel.GrowStack()
					response.Value, response.Err = runAttempt(ctx, response.Endpoint, timing, send)
					responses <- response
				}()
				startedCount++
				runningCount++
			}
		}
		initialCount := max(timing.InitialCount, 1)
		hedgeDelay := timing.computeHedgeDelay()
		hedgeTimer := runqueue.NewTimer(timing.PollDuration + hedgeDelay)
		defer hedgeTimer.Stop()
		for startAttempts(initialCount, false); runningCount > 0; {
			select {
			case <-ctx.Done():
				return
			case <-hedgeTimer.C:
				if !hedgeTimer.HasExpired() {
					continue
				}
				startAttempts(timing.Budget.TakeHedges(min(runningCount, initialCount, len(order)-startedCount)), true)
				hedgeCount++
				hedgeDelay = timing.computeNextHedgeDelay(hedgeDelay, hedgeCount)
				hedgeTimer.Reset(hedgeDelay)
			case response := <-responses:
				runningCount--
				if response.Err == nil {
					timing.Budget.RecordAnswer(response.isHedge)
				}
				if ctx.Err() != nil || !yield(response) {
					return
				}
				if response.Err != nil {
					startAttempts(1, response.isHedge)
				} else if runningCount == 0 {
					startAttempts(initialCount, false)
				}
			}
		}
	}
}

func runAttempt[E, T any](ctx context.Context, endpoint E, timing Timing, send SendFunc[E, T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.computeTimeout())
	defer cancel()
	start := time.Now()
	value, err := send(ctx, endpoint)
	if err == nil && timing.Latency != nil {
		timing.Latency.addSample(time.Since(start) - timing.PollDuration)
	}
	return value, err
}
