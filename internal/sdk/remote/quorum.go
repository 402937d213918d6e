package remote

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
)

const (
	// QuorumGracePeriod is how long QueryQuorum waits for further answers once it has a quorum.
	QuorumGracePeriod = 500 * time.Millisecond
	// FullGracePeriod replaces it with AwaitAll.
	FullGracePeriod = 3 * time.Second
	// minValidatorSample makes it unlikely that all answers of a small ledger lack its newest block.
	minValidatorSample = 3
)

// QuorumAction tells QueryQuorum how many answers are worth waiting for.
type QuorumAction int

// The actions, in ascending order of the number of answers, and then the one that needs no more.
const (
	// AwaitSerialQuorum asks one endpoint at a time, for a caller that expects to stop after the first answer.
	AwaitSerialQuorum QuorumAction = iota - 1
	AwaitQuorum
	AwaitTwoThirds
	AwaitAll
	// AwaitAllProcesses is AwaitAll with every process of each operator, since they may retain different blocks.
	AwaitAllProcesses
	StopWaiting
)

// HasQuorum reports whether tally is assumed to include an honest party.
func (g *Group) HasQuorum(tally trust.Tally) bool { return g.Roster.IsQuorum(tally) }

// ListAllEndpoints returns a new slice with the gateways and then the validators.
func (g *Group) ListAllEndpoints() []*Endpoint { return slices.Concat(g.Gateways, g.Validators) }

// CountAwaitedAnswers returns how many parties satisfy action if the first endpoints of the pool answer.
func (g *Group) CountAwaitedAnswers(action QuorumAction) int {
	if action == AwaitSerialQuorum {
		return 1
	}
	if action == AwaitAllProcesses {
		return len(g.ListAllEndpoints())
	}
	if action >= AwaitAll {
		return g.Roster.CountParties()
	}
	countOfKind := func(listedCount int) int {
		if action == AwaitTwoThirds {
			return 2*listedCount/3 + 1
		}
		return trust.ComputeQuorumSize(listedCount)
	}
	if g.Roster.OperatorCount > 1 {
		return countOfKind(g.Roster.OperatorCount)
	}
	// A single operator is asked first, but the quorum is then one of validators.
	return min(g.Roster.CountParties(), max(minValidatorSample, g.Roster.OperatorCount+countOfKind(g.Roster.ValidatorCount)))
}

// QueryQuorum asks as many endpoints as action needs, and passes each successful answer to visit, whose
// result replaces action. It succeeds only if that is StopWaiting or a quorum answered, so that a dishonest
// minority cannot hide a block.
func QueryQuorum[T any](
	ctx context.Context, g *Group, action QuorumAction, send Request[T], visit func(T) QuorumAction,
) error {
	// Some callers count answers, so a retry must not show them an endpoint twice.
	var visited []*Endpoint
	visitOnce := func(endpoint *Endpoint, value T) QuorumAction {
		if !slices.Contains(visited, endpoint) {
			visited = append(visited, endpoint)
			action = visit(value)
		}
		return action
	}
	send = SkipUnreachable(send)
	var err error
	g.RepeatWhileLinking(func() bool {
		err = RetryQuery(ctx, func() error { return CollectQuorum(ctx, g, action, send, visitOnce) })
		return action == StopWaiting
	})
	return err
}

// CollectQuorum is one attempt of QueryQuorum.
func CollectQuorum[T any](
	ctx context.Context, g *Group, action QuorumAction, send Request[T], visit func(*Endpoint, T) QuorumAction,
) error {
	if err := g.checkOverloadBackoff(); err != nil {
		return err
	}
	start := time.Now()
	requestsCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	query := endpoints.Request[*Endpoint, T]{Timing: SmallRequestTiming}
	if action == AwaitSerialQuorum {
		// Gateways are slowest while they push a block's results, and the handshakes of hedges would prolong that.
		schedules := waitrule.Config{Source: g.schedule, Destination: g.sibling.schedule}
		query.HedgeDelay = max(query.HedgeDelay, schedules.ComputeBurstRemainder(start))
	}
	query.InitialCount = g.CountAwaitedAnswers(action)
	query.Send = limitDials(g, query.InitialCount, send)
	if g.overloadBackoff.IsFailing() {
		query.InitialCount = 1
	}
	query.Budget = g.RetryBudget
	unavailable := &UnavailableError{Group: g}
	var answered trust.Tally
	var quorumTime time.Time
	graceTimer := time.AfterFunc(2*RequestTimeout, cancel)
	defer graceTimer.Stop()
	for answer := range endpoints.AskPool(requestsCtx, g.Pool, query) {
		if answer.Err != nil {
			unavailable.AddFailure(answer.Endpoint, answer.Err)
			continue
		}
		unavailable.hasAnswer = true
		answered.Add(answer.Endpoint.Party)
		action = visit(answer.Endpoint, answer.Value)
		if action == StopWaiting || g.HasQuorum(answered) {
			g.overloadBackoff.RecordSuccess()
		}
		if action == StopWaiting {
			return nil
		}
		if !g.HasQuorum(answered) {
			continue
		}
		if answered.CountParties() >= g.CountAwaitedAnswers(action) {
			return nil
		}
		if quorumTime.IsZero() {
			quorumTime = time.Now()
		}
		gracePeriod := QuorumGracePeriod
		if action >= AwaitAll {
			gracePeriod = FullGracePeriod
		}
		graceTimer.Reset(gracePeriod - time.Since(quorumTime))
	}
	if g.HasQuorum(answered) {
		return ctx.Err()
	}
	// Saturated gateways do not fail the queries of a client that knows validators. A wallet that has submitted is
	// finished first, and its wait spaces the attempts.
	isAccepted := unavailable.hasAnswer && g.Connections.WaitCount.Load() > 0
	if len(g.Validators) == 0 && !isAccepted && unavailable.indicatesSaturation(time.Since(start)) {
		g.overloadBackoff.RecordFailure(endpoints.MaxOverloadBackoff)
	}
	return unavailable.SelectError(ctx)
}

// SearchProof looks for answers that prove something. It asks one endpoint first, since that usually
// suffices, and then a quorum, since absence has no proof. visit can see one endpoint several times.
func SearchProof[T any](ctx context.Context, g *Group, send Request[T], visit func(T) QuorumAction) error {
	value, err := QueryAny(ctx, g, DefaultTiming, send)
	if err != nil {
		return err
	}
	if action := visit(value); action != StopWaiting {
		return QueryQuorum(ctx, g, action, send, visit)
	}
	return nil
}
