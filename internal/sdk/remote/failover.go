package remote

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

const (
	// RequestTimeout bounds one request to one endpoint, apart from its long poll.
	RequestTimeout = 10 * time.Second
	// HedgeDelay is how long a request runs alone before the next endpoint is asked too.
	HedgeDelay = time.Second
)

var (
	// DefaultTiming is for requests that have no reason for another one.
	DefaultTiming = endpoints.Timing{HedgeDelay: HedgeDelay, Timeout: RequestTimeout}
	// SmallRequestTiming is for requests of a few kilobytes, which are cheap to repeat and delay a payment. Its
	// hedge delay lets a wallet that starts a second before a slot pass a paused gateway in time.
	SmallRequestTiming = endpoints.Timing{HedgeDelay: HedgeDelay / 2, Timeout: RequestTimeout}
)

// Request asks one endpoint and verifies its answer.
type Request[T any] = endpoints.SendFunc[*Endpoint, T]

// QueryAny returns the first successful answer. Later requests start with the endpoint that gave it.
func QueryAny[T any](ctx context.Context, g *Group, timing endpoints.Timing, send Request[T]) (T, error) {
	answer := QueryInTurn(ctx, g, endpoints.Request[*Endpoint, T]{Timing: timing, Send: send})
	if answer.Err == nil {
		g.Pool.Prefer(answer.Endpoint)
	}
	return answer.Value, answer.Err
}

// QueryInTurn is QueryAny without a change of the preference.
func QueryInTurn[T any](
	ctx context.Context, g *Group, query endpoints.Request[*Endpoint, T],
) (answer endpoints.Response[*Endpoint, T]) {
	// A stalled ledger makes every long poll late, which must not use up the budget of the other requests.
	if query.PollDuration == 0 {
		query.Budget = g.RetryBudget
	}
	send := SkipUnreachable(query.Send)
	askEndpoints := func(ctx context.Context) error {
		query.Send = limitDials(g, 1, send)
		unavailable := &UnavailableError{Group: g}
		for answer = range endpoints.AskPool(ctx, g.Pool, query) {
			if answer.Err == nil {
				return nil
			}
			unavailable.AddFailure(answer.Endpoint, answer.Err)
		}
		return unavailable.SelectError(ctx)
	}
	var err error
	g.RepeatWhileLinking(func() bool {
		err = RetryQuery(ctx, func() error { return askEndpoints(ctx) })
		return err == nil
	})
	if err != nil {
		return endpoints.Response[*Endpoint, T]{Err: err}
	}
	return answer
}

// RotateEndpoint makes later requests start with another endpoint. Repeated calls reach each one in turn.
func (g *Group) RotateEndpoint() { g.Pool.Demote(g.Pool.GetFirst()) }
