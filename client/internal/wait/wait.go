// Package wait decides when a wallet sends its transaction, and at which endpoint it waits for the result.
//
// There is one rule: send, copy once to a second endpoint, and send again at another endpoint whenever the block
// schedule says that the next state is overdue. A watch is one such attempt. It submits the transaction unless that
// is included, and then reports each proven state.
//
// A missing state looks the same whether an endpoint is faulty or the whole network is slow, and all wallets miss it
// at once. So a watch keeps running until its replacement has answered, which keeps an overload from costing a
// wallet the connection that it has, and one endpoints.Backoff spaces the replacements. While those are rare, a ping
// on the open connection reveals an endpoint that has gone silent.
//
// testdata/cases.json specifies the rule, also for the TypeScript client.
package wait

import (
	"context"
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// overlapDuration is how long the watch of a transaction that is not included outlasts the answer of its
	// replacement. Its block is usually just late, and the replacement may be at a stale endpoint.
	overlapDuration = 3 * time.Second
	// answersPerQuery is how many replacements answer without progress before a quorum is asked for the reason.
	answersPerQuery = 6
	// claimsPerQuery is how many watches end with ErrUnproven before a quorum is asked. One may be a lie.
	claimsPerQuery = 2
)

// Errors of a watch that affect the next attempt.
var (
	// ErrUnproven means that the endpoint claims a state without a proof, such as a rejection.
	ErrUnproven = errors.New("the state has no transfer proof")
	// ErrOverloaded means that the endpoint refuses work for now.
	ErrOverloaded = errors.New("the endpoint is overloaded")
	// ErrUnconfirmed means that the endpoint has a proof, but no quorum could be asked for the validator set.
	ErrUnconfirmed = errors.New("the proof is not confirmed")
)

// Stage says which ledger's block changes the state of a transaction next.
type Stage int

// Stages, in the order in which a transfer passes them.
const (
	AwaitingInclusion Stage = iota
	AwaitingCredit
	AwaitingSettlement
	Done
)

// Endpoint is a gateway or a validator. Its zero value means none.
type Endpoint interface {
	comparable
	IsGateway() bool
}

// Observer receives the results of a watch.
type Observer[S any] interface {
	// ReportAnswer says that the endpoint of a replacement responds. needsQuery means that it claims a height at
	// which the transaction has expired or timed out.
	ReportAnswer(needsQuery bool)
	// ReportStatus passes on a status that may be new.
	ReportStatus(status S)
}

// Transaction makes the requests of one wait, whose statuses have type S. Watch, Ping, SendCopy and Query run
// concurrently. The other methods are called by the goroutine of Run.
type Transaction[E Endpoint, S any] interface {
	// SelectEndpoint returns the endpoint to try after previous.
	SelectEndpoint(previous E) E
	// Watch runs until it fails or ctx ends. A replacement must call ReportAnswer first.
	Watch(ctx context.Context, endpoint E, isReplacement bool, observer Observer[S]) error
	// Ping returns once the endpoint of a running watch has responded in any way, or when ctx ends.
	Ping(ctx context.Context, watched E)
	// SendCopy submits the transaction to an endpoint of another operator than that of watched.
	SendCopy(ctx context.Context, watched E)
	// Query returns the status that a quorum gives. An error ends the wait.
	Query(ctx context.Context) (S, error)
	// RecordStatus merges status, which source or else a query gave. It returns the resulting stage, and the time
	// of the block that included the transaction.
	RecordStatus(status S, source E) (_ Stage, includedTime time.Time)
	// RecordOutage gets the error of a watch that leaves the transaction without an inclusion and without a running watch.
	RecordOutage(err error)
}

// task is a running watch or query.
type task[E Endpoint, S any] struct {
	ctx      context.Context
	cancel   context.CancelFunc
	runner   *runner[E, S]
	endpoint E
}

// runner is the state of one Run. Only that goroutine accesses it: tasks send it functions to call.
type runner[E Endpoint, S any] struct {
	ctx         context.Context
	transaction Transaction[E, S]
	deadline    deadline
	events      chan func()
	err         error

	// current is the latest watch that has answered, or the first one. replacement has not answered yet. Each
	// task is nil unless it is running.
	current, replacement, query *task[E, S]
	lastEndpoint                E
	// answerCount and claimCount count within the current stage.
	answerCount int
	claimCount  int
}

// Run follows transaction until its stage is Done, a query fails or ctx ends. It records initial first.
func Run[E Endpoint, S any](ctx context.Context, transaction Transaction[E, S], initial S, timing Timing) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &runner[E, S]{ctx: ctx, transaction: transaction, events: make(chan func(), 1)}
	r.deadline.start(timing)
	if r.recordStatus(new(task[E, S]), initial); r.deadline.stage == Done {
		return nil
	}
	r.current = r.startWatch(false)
	copyTimer := time.NewTimer(timing.computeCopyDelay())
	defer copyTimer.Stop()
	timer := time.NewTimer(r.deadline.getDelay())
	defer timer.Stop()
	for r.deadline.stage != Done {
		if r.err != nil {
			return r.err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case handleEvent := <-r.events:
			handleEvent()
		case <-timer.C:
			r.replaceWatch()
		case <-copyTimer.C:
			if r.deadline.stage == AwaitingInclusion {
				go transaction.SendCopy(ctx, r.lastEndpoint)
			}
		}
		timer.Reset(r.deadline.getDelay())
	}
	return nil
}

func (r *runner[E, S]) newTask() *task[E, S] {
	ctx, cancel := context.WithCancel(r.ctx)
	return &task[E, S]{ctx: ctx, cancel: cancel, runner: r}
}

// sendEvent makes the goroutine of Run call handleEvent, unless t is canceled before.
func (t *task[E, S]) sendEvent(handleEvent func()) {
	select {
	case <-t.ctx.Done():
	case t.runner.events <- func() {
		if t.ctx.Err() == nil {
			handleEvent()
		}
	}:
	}
}

func (t *task[E, S]) ReportAnswer(needsQuery bool) {
	t.sendEvent(func() { t.runner.recordAnswer(t, needsQuery) })
}

func (t *task[E, S]) ReportStatus(status S) {
	t.sendEvent(func() { t.runner.recordStatus(t, status) })
}

func (r *runner[E, S]) startWatch(isReplacement bool) *task[E, S] {
	watch := r.newTask()
	watch.endpoint = r.transaction.SelectEndpoint(r.lastEndpoint)
	r.lastEndpoint = watch.endpoint
	go func() {
		err := r.transaction.Watch(watch.ctx, watch.endpoint, isReplacement, watch)
		watch.sendEvent(func() { r.recordFailure(watch, err) })
	}()
	return watch
}

func (r *runner[E, S]) replaceWatch() {
	if r.replacement != nil {
		r.replacement.cancel()
	}
	r.replacement = r.startWatch(true)
	r.deadline.recordReplacement(r.lastEndpoint.IsGateway(), r.current != nil)
}

func (r *runner[E, S]) startQuery() {
	if r.query != nil {
		return
	}
	query := r.newTask()
	r.query = query
	go func() {
		status, err := r.transaction.Query(query.ctx)
		query.sendEvent(func() {
			query.cancel()
			r.query = nil
			r.err = err
			r.recordStatus(query, status)
		})
	}()
}

func (r *runner[E, S]) recordAnswer(watch *task[E, S], needsQuery bool) {
	switch replaced := r.current; {
	case replaced == nil:
	case r.deadline.stage == AwaitingInclusion:
		endOverlap := func() {
			if replaced != r.current {
				replaced.cancel()
			}
		}
		time.AfterFunc(overlapDuration, func() { replaced.sendEvent(endOverlap) })
	default:
		// Saved transfers accumulate while relaying is stopped, and an overlap would double their watches.
		replaced.cancel()
	}
	r.current = watch
	r.replacement = nil
	if r.deadline.recordAnswer() {
		go r.pingUntilSilent(watch)
	}
	r.answerCount++
	if needsQuery || r.answerCount%answersPerQuery == 0 {
		r.startQuery()
	}
}

// pingUntilSilent makes the next state overdue once the endpoint of watch misses a ping.
func (r *runner[E, S]) pingUntilSilent(watch *task[E, S]) {
	for isSilent := false; !isSilent && poll.Sleep(watch.ctx, r.deadline.computePingDelay()) == nil; {
		ctx, cancel := context.WithTimeout(watch.ctx, pingTimeout)
		r.transaction.Ping(ctx, watch.endpoint)
		isSilent = ctx.Err() != nil
		cancel()
	}
	watch.sendEvent(func() { r.deadline.overdueTime = time.Now() })
}

func (r *runner[E, S]) recordFailure(watch *task[E, S], err error) {
	watch.cancel()
	r.deadline.hasProof = r.deadline.hasProof || errors.Is(err, ErrUnconfirmed)
	if errors.Is(err, ErrUnproven) {
		if r.claimCount++; r.claimCount >= claimsPerQuery {
			r.startQuery()
		}
	}
	switch watch {
	case r.current:
		r.current = nil
	case r.replacement:
		r.replacement = nil
	default:
		return
	}
	if r.replacement == nil {
		r.deadline.recordFailure(errors.Is(err, ErrOverloaded), r.current != nil)
		isClaim := errors.Is(err, ErrUnproven) || errors.Is(err, ErrUnconfirmed)
		if err != nil && !isClaim && r.current == nil && r.deadline.stage == AwaitingInclusion {
			r.transaction.RecordOutage(err)
		}
	}
}

func (r *runner[E, S]) recordStatus(source *task[E, S], status S) {
	stage, includedTime := r.transaction.RecordStatus(status, source.endpoint)
	if stage == r.deadline.stage {
		return
	}
	r.answerCount = 0
	r.claimCount = 0
	// The result of a running query would be about the previous stage.
	if r.query != nil {
		r.query.cancel()
		r.query = nil
	}
	var noEndpoint E
	if source.endpoint != noEndpoint {
		r.keepOnlyWatch(source)
	}
	r.deadline.recordStage(stage, includedTime, source == r.current)
}

// keepOnlyWatch continues with the watch that proved a state first, even if it was replaced.
func (r *runner[E, S]) keepOnlyWatch(kept *task[E, S]) {
	for _, watch := range []*task[E, S]{r.current, r.replacement} {
		if watch != nil && watch != kept {
			watch.cancel()
		}
	}
	r.current = kept
	r.replacement = nil
	r.lastEndpoint = kept.endpoint
}
