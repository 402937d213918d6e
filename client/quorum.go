package client

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

const (
	// quorumGracePeriod is how long queryQuorum waits for further answers once it has a quorum. With
	// awaitAll, it waits fullGracePeriod.
	quorumGracePeriod = 500 * time.Millisecond
	fullGracePeriod   = 3 * time.Second
	// minValidatorSample makes it unlikely that all answers of a small ledger lack its newest block.
	minValidatorSample = 3
)

// quorumAction tells queryQuorum how many answers are worth waiting for.
type quorumAction int

const (
	awaitQuorum quorumAction = iota
	awaitTwoThirds
	awaitAll
	stopWaiting
)

// endpointTally counts distinct endpoints.
type endpointTally struct {
	gatewayCount   int
	validatorCount int
}

func (t endpointTally) addEndpoint(endpoint *Endpoint) endpointTally {
	if endpoint.IsGateway() {
		t.gatewayCount++
	} else {
		t.validatorCount++
	}
	return t
}

func (t endpointTally) countAll() int { return t.gatewayCount + t.validatorCount }

// isQuorum reports whether tally is assumed to include an honest endpoint: it has more than a third of the
// gateways or of the validators, and is not a single endpoint unless the client knows no other.
func (l *Ledger) isQuorum(tally endpointTally) bool {
	exceedsOneThird := tally.gatewayCount >= endpoints.CountOverOneThird(len(l.gateways)) ||
		tally.validatorCount >= endpoints.CountOverOneThird(len(l.validators))
	return exceedsOneThird && tally.countAll() >= min(2, len(l.gateways)+len(l.validators))
}

// countAwaitedAnswers returns how many answers satisfy action if the first endpoints of the pool give them.
func (l *Ledger) countAwaitedAnswers(action quorumAction) int {
	totalCount := len(l.gateways) + len(l.validators)
	primaryCount := len(l.listPrimaryEndpoints())
	minimumCount := 2
	if len(l.gateways) == 0 {
		minimumCount = minValidatorSample
	}
	switch action {
	case awaitQuorum:
		return min(totalCount, max(minimumCount, endpoints.CountOverOneThird(primaryCount)))
	case awaitTwoThirds:
		return min(totalCount, max(minimumCount, 2*primaryCount/3+1))
	default:
		return totalCount
	}
}

// queryQuorum asks as many endpoints as action needs, and passes each successful answer to visit, whose
// result replaces action. It succeeds only if that is stopWaiting or a quorum answered, so that a dishonest
// minority cannot hide a block.
func queryQuorum[T any](
	ctx context.Context, l *Ledger, action quorumAction, send request[T], visit func(T) quorumAction,
) error {
	// Some callers count answers, so a retry must not show them an endpoint twice.
	var visited []*Endpoint
	visitOnce := func(endpoint *Endpoint, value T) quorumAction {
		if !slices.Contains(visited, endpoint) {
			visited = append(visited, endpoint)
			action = visit(value)
		}
		return action
	}
	return retryOnLag(ctx, func() error {
		return l.runWithBackoff(ctx, func() error { return collectQuorum(ctx, l, action, send, visitOnce) })
	})
}

func collectQuorum[T any](
	ctx context.Context, l *Ledger, action quorumAction, send request[T], visit func(*Endpoint, T) quorumAction,
) error {
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	query := endpoints.Request[*Endpoint, T]{Timing: smallRequestTiming, Send: send}
	query.InitialCount = l.countAwaitedAnswers(action)
	unavailable := &unavailableError{ledger: l}
	var answered endpointTally
	var quorumTime time.Time
	graceTimer := time.AfterFunc(2*requestTimeout, cancel)
	defer graceTimer.Stop()
	for answer := range endpoints.AskPool(requestsCtx, l.pool, query) {
		if answer.Err != nil {
			unavailable.addFailure(answer.Endpoint, answer.Err)
			continue
		}
		answered = answered.addEndpoint(answer.Endpoint)
		action = visit(answer.Endpoint, answer.Value)
		if action == stopWaiting {
			return nil
		}
		if !l.isQuorum(answered) {
			continue
		}
		if answered.countAll() >= l.countAwaitedAnswers(action) {
			return nil
		}
		if quorumTime.IsZero() {
			quorumTime = time.Now()
		}
		gracePeriod := quorumGracePeriod
		if action == awaitAll {
			gracePeriod = fullGracePeriod
		}
		graceTimer.Reset(gracePeriod - time.Since(quorumTime))
	}
	if l.isQuorum(answered) {
		return ctx.Err()
	}
	return unavailable.selectError(ctx)
}

// searchProof looks for answers that prove something. It asks one endpoint first, since that usually
// suffices, and then a quorum, since absence has no proof. visit can see one endpoint several times.
func searchProof[T any](ctx context.Context, l *Ledger, send request[T], visit func(T) quorumAction) error {
	return retryOnOverload(ctx, func() error {
		value, err := queryAny(ctx, l, defaultTiming, send)
		if err != nil {
			return err
		}
		if action := visit(value); action != stopWaiting {
			return queryQuorum(ctx, l, action, send, visit)
		}
		return nil
	})
}
