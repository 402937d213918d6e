package client

import (
	"context"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

const (
	// requestTimeout bounds one request to one endpoint, apart from its long poll.
	requestTimeout = 10 * time.Second
	// hedgeDelay is how long a request runs alone before the next endpoint is asked too.
	hedgeDelay = time.Second
)

var (
	defaultTiming = endpoints.Timing{HedgeDelay: hedgeDelay, Timeout: requestTimeout}
	// smallRequestTiming is for requests of a few kilobytes, which are cheap to repeat and delay a payment. Its
	// hedge delay lets a wallet that starts a second before a slot pass a paused gateway in time.
	smallRequestTiming = endpoints.Timing{HedgeDelay: hedgeDelay / 2, Timeout: requestTimeout}
)

// request asks one endpoint and verifies its answer.
type request[T any] = endpoints.SendFunc[*Endpoint, T]

// queryAny returns the first successful answer. Later requests start with the endpoint that gave it.
func queryAny[T any](ctx context.Context, l *Ledger, timing endpoints.Timing, send request[T]) (T, error) {
	answer := queryInTurn(ctx, l, endpoints.Request[*Endpoint, T]{Timing: timing, Send: send})
	if answer.Err == nil {
		l.pool.Prefer(answer.Endpoint)
	}
	return answer.Value, answer.Err
}

// queryInTurn is queryAny without a change of the preference.
func queryInTurn[T any](
	ctx context.Context, l *Ledger, query endpoints.Request[*Endpoint, T],
) (answer endpoints.Response[*Endpoint, T]) {
	// A stalled ledger makes every long poll late, which must not use up the budget of the other requests.
	if query.PollDuration == 0 {
		query.Budget = l.retryBudget
	}
	send := skipUnreachable(query.Send)
	askEndpoints := func(ctx context.Context) error {
		query.Send = limitDials(l, 1, send)
		unavailable := &unavailableError{ledger: l}
		for answer = range endpoints.AskPool(ctx, l.pool, query) {
			if answer.Err == nil {
				return nil
			}
			unavailable.addFailure(answer.Endpoint, answer.Err)
		}
		return unavailable.selectError(ctx)
	}
	var err error
	l.repeatWhileLinking(func() bool {
		err = retryQuery(ctx, func() error { return askEndpoints(ctx) })
		return err == nil
	})
	if err != nil {
		return endpoints.Response[*Endpoint, T]{Err: err}
	}
	return answer
}

// rotateEndpoint makes later requests start with another endpoint. Repeated calls reach each one in turn.
func (l *Ledger) rotateEndpoint() { l.pool.Demote(l.pool.GetFirst()) }
