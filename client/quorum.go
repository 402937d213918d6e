package client

import (
	"context"
	"fmt"
	"time"
)

const (
	// quorumGracePeriod is how long queryQuorum waits for two thirds of the validators once more than
	// a third have answered. With awaitAll, it waits fullGracePeriod for the rest.
	quorumGracePeriod = 500 * time.Millisecond
	fullGracePeriod   = 3 * time.Second
	// maxStaleRounds is how often queryLatest asks validators that are behind a verified header.
	maxStaleRounds = 5
)

// quorumAction tells queryQuorum how many more answers are worth waiting for.
type quorumAction int

const (
	awaitTwoThirds quorumAction = iota
	awaitAll
	stopWaiting
)

// exceedsOneThird reports whether endpointCount endpoints must include an honest one.
func (l *Ledger) exceedsOneThird(endpointCount int) bool { return 3*endpointCount > len(l.endpoints) }

// queryQuorum asks every validator and passes each successful answer to visit, whose latest result
// decides when to return. It succeeds only if that is stopWaiting or more than a third of the
// validators answered, so that a dishonest minority cannot hide a block.
func queryQuorum[T any](ctx context.Context, l *Ledger, send request[T], visit func(value T) quorumAction) error {
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	total := len(l.endpoints)
	responses := make(chan response[T], total)
	for endpointIndex := range total {
		startRequest(requestsCtx, l, endpointIndex, requestTimeout, send, responses)
	}
	unavailable := &unavailableError{ledger: l}
	// graceTimeouts is nil, and so yields nil channels, until more than a third have answered.
	var graceTimeouts map[quorumAction]<-chan time.Time
	var action quorumAction
	for answerCount := 0; answerCount+len(unavailable.failures) < total; {
		select {
		case answer := <-responses:
			if answer.err != nil {
				unavailable.failures = append(unavailable.failures, answer.err)
				continue
			}
			answerCount++
			if action = visit(answer.value); action == stopWaiting || (action == awaitTwoThirds && 3*answerCount > 2*total) {
				return nil
			}
			if graceTimeouts == nil && l.exceedsOneThird(answerCount) {
				graceTimeouts = map[quorumAction]<-chan time.Time{awaitTwoThirds: time.After(quorumGracePeriod), awaitAll: time.After(fullGracePeriod)}
			}
		case <-graceTimeouts[action]:
			return nil
		}
	}
	if ctx.Err() != nil || graceTimeouts != nil {
		return ctx.Err()
	}
	return unavailable.detectWrongNetwork()
}

// searchProof looks for answers that prove something. It asks one validator first, since that usually
// suffices, and then a quorum, since absence has no proof. visit can see one validator several times.
func searchProof[T any](ctx context.Context, l *Ledger, send request[T], visit func(value T) quorumAction) error {
	return retryOnOverload(ctx, func() error {
		value, err := queryAny(ctx, l, defaultTiming, send)
		if err != nil || visit(value) == stopWaiting {
			return err
		}
		return queryQuorum(ctx, l, send, visit)
	})
}

// provenResult is a verified answer at a height.
type provenResult interface {
	getHeight() uint64
}

// queryLatest returns the highest answer of a quorum. A proof shows that an answer was true at its
// height, but not that the height is recent. The result is never below a header that the client
// verified before the call, so a balance reflects every transfer that the caller has seen.
func queryLatest[T provenResult](ctx context.Context, l *Ledger, send request[T]) (T, error) {
	var latest, zero T
	var latestHeight uint64
	minimumHeight := l.trust.getVerifiedHeight()
	for round := 1; ; round++ {
		err := queryQuorum(ctx, l, send, func(value T) quorumAction {
			if height := value.getHeight(); height > latestHeight {
				latest, latestHeight = value, height
			}
			if latestHeight < minimumHeight {
				return awaitAll
			}
			return awaitTwoThirds
		})
		switch {
		case err != nil:
			return zero, err
		case latestHeight >= minimumHeight:
			return latest, nil
		case round == maxStaleRounds:
			return zero, fmt.Errorf("%w: the validators of %s report height %d, below the verified height %d", ErrUnavailable, l.ID(), latestHeight, minimumHeight)
		}
		if err := sleepFor(ctx, retryInterval); err != nil {
			return zero, err
		}
	}
}
