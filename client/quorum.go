package client

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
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
	// awaitSerialQuorum asks one endpoint at a time, for a caller that expects to stop after the first answer.
	awaitSerialQuorum quorumAction = iota - 1
	awaitQuorum
	awaitTwoThirds
	awaitAll
	// awaitAllProcesses is awaitAll with every process of each operator, since they may retain different blocks.
	awaitAllProcesses
	stopWaiting
)

// isQuorum reports whether tally is assumed to include an honest party.
func (l *Ledger) isQuorum(tally trust.Tally) bool { return l.roster.IsQuorum(tally) }

func (l *Ledger) listAllEndpoints() []*Endpoint { return slices.Concat(l.gateways, l.validators) }

// countAwaitedAnswers returns how many parties satisfy action if the first endpoints of the pool answer.
func (l *Ledger) countAwaitedAnswers(action quorumAction) int {
	if action == awaitSerialQuorum {
		return 1
	}
	if action == awaitAllProcesses {
		return len(l.listAllEndpoints())
	}
	if action >= awaitAll {
		return l.roster.CountParties()
	}
	countOfKind := func(listedCount int) int {
		if action == awaitTwoThirds {
			return 2*listedCount/3 + 1
		}
		return trust.ComputeQuorumSize(listedCount)
	}
	if l.roster.OperatorCount > 1 {
		return countOfKind(l.roster.OperatorCount)
	}
	// A single operator is asked first, but the quorum is then one of validators.
	return min(l.roster.CountParties(), max(minValidatorSample, l.roster.OperatorCount+countOfKind(l.roster.ValidatorCount)))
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
	send = skipUnreachable(send)
	var err error
	l.repeatWhileLinking(func() bool {
		err = retryQuery(ctx, func() error { return collectQuorum(ctx, l, action, send, visitOnce) })
		return action == stopWaiting
	})
	return err
}

// collectQuorum is one attempt of queryQuorum.
func collectQuorum[T any](
	ctx context.Context, l *Ledger, action quorumAction, send request[T], visit func(*Endpoint, T) quorumAction,
) error {
	if err := l.checkOverloadBackoff(); err != nil {
		return err
	}
	start := time.Now()
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	query := endpoints.Request[*Endpoint, T]{Timing: smallRequestTiming}
	if action == awaitSerialQuorum {
		// Gateways are slowest while they push a block's results, and the handshakes of hedges would prolong that.
		schedules := waitrule.Config{Source: l.schedule, Destination: l.counterparty.schedule}
		query.HedgeDelay = max(query.HedgeDelay, schedules.ComputeBurstRemainder(start))
	}
	query.InitialCount = l.countAwaitedAnswers(action)
	query.Send = limitDials(l, query.InitialCount, send)
	if l.overloadBackoff.IsFailing() {
		query.InitialCount = 1
	}
	query.Budget = l.retryBudget
	unavailable := &unavailableError{ledger: l}
	var answered trust.Tally
	var quorumTime time.Time
	graceTimer := time.AfterFunc(2*requestTimeout, cancel)
	defer graceTimer.Stop()
	for answer := range endpoints.AskPool(requestsCtx, l.pool, query) {
		if answer.Err != nil {
			unavailable.addFailure(answer.Endpoint, answer.Err)
			continue
		}
		unavailable.hasAnswer = true
		answered.Add(answer.Endpoint.party)
		action = visit(answer.Endpoint, answer.Value)
		if action == stopWaiting || l.isQuorum(answered) {
			l.overloadBackoff.RecordSuccess()
		}
		if action == stopWaiting {
			return nil
		}
		if !l.isQuorum(answered) {
			continue
		}
		if answered.CountParties() >= l.countAwaitedAnswers(action) {
			return nil
		}
		if quorumTime.IsZero() {
			quorumTime = time.Now()
		}
		gracePeriod := quorumGracePeriod
		if action >= awaitAll {
			gracePeriod = fullGracePeriod
		}
		graceTimer.Reset(gracePeriod - time.Since(quorumTime))
	}
	if l.isQuorum(answered) {
		return ctx.Err()
	}
	// Saturated gateways do not fail the queries of a client that knows validators. A wallet that has submitted is
	// finished first, and its wait spaces the attempts.
	isAccepted := unavailable.hasAnswer && l.client.connections.waitCount.Load() > 0
	if len(l.validators) == 0 && !isAccepted && unavailable.indicatesSaturation(time.Since(start)) {
		l.overloadBackoff.RecordFailure(endpoints.MaxOverloadBackoff)
	}
	return unavailable.selectError(ctx)
}

// searchProof looks for answers that prove something. It asks one endpoint first, since that usually
// suffices, and then a quorum, since absence has no proof. visit can see one endpoint several times.
func searchProof[T any](ctx context.Context, l *Ledger, send request[T], visit func(T) quorumAction) error {
	value, err := queryAny(ctx, l, defaultTiming, send)
	if err != nil {
		return err
	}
	if action := visit(value); action != stopWaiting {
		return queryQuorum(ctx, l, action, send, visit)
	}
	return nil
}
