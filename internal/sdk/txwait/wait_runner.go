package txwait

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/runqueue"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxRoundLength bounds the operators that a wallet asks at once about an overdue state, in a network with many.
const maxRoundLength = 10

// Errors of a watch, which select the kind of its waitrule.Event.
var (
	errUnproven        = errors.New("the state has no transfer proof")
	errWatchOverloaded = errors.New("the endpoint is overloaded")
	errUnconfirmed     = errors.New("the proof is not confirmed")
)

// waitTask is a running watch or query.
type waitTask struct {
	ctx    context.Context
	cancel context.CancelFunc
	runner *waitRunner
	// endpoint is nil for a query.
	endpoint *remote.Endpoint
	// isProbe means that the watch began as one, and must answer at once. Otherwise it has until explainDelay.
	isProbe      bool
	explainDelay time.Duration
}

// taskReport is an event, a status, or both with the error that has ended task.
type taskReport struct {
	task   *waitTask
	event  waitrule.Event
	status *txstatus.Status
	err    error
}

// waitRunner performs the actions of a waitrule.Wait. Only the goroutine of runWatches accesses its tasks.
type waitRunner struct {
	*waiter
	ctx     context.Context
	config  waitrule.Config
	rule    *waitrule.Wait
	reports chan taskReport

	// Each task is nil unless it is running.
	primary, probe, query *waitTask
	lastEndpoint          *remote.Endpoint
	// latestBlockTime is that of the newest header in evidence, which first arrived at latestBlockArrival.
	latestBlockTime, latestBlockArrival time.Time
}

// runWatches follows the transaction until its stage is waitrule.Done, a query fails or ctx ends.
func (w *waiter) runWatches(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &waitRunner{waiter: w, ctx: ctx, reports: make(chan taskReport, 1), lastEndpoint: w.ledger.Pool.GetFirst()}
	r.config = w.buildRuleConfig(ctx, r.lastEndpoint)
	initial := w.status.Load()
	r.rule = waitrule.NewWait(r.config, time.Now(), w.getStage(initial), w.getStageTime(initial))
	r.primary = r.startWatch(false)
	timer := runqueue.NewTimer(time.Until(r.rule.GetWakeTime()))
	defer timer.Stop()
	for r.rule.GetStage() != waitrule.Done {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
			if !timer.HasExpired() {
				continue
			}
			r.applyEvent(waitrule.Event{Kind: waitrule.EventTimer})
		case report := <-r.reports:
			if err := r.handleReport(report); err != nil && r.rule.GetStage() != waitrule.Done {
				return err
			}
		}
		timer.Reset(time.Until(r.rule.GetWakeTime()))
	}
	return nil
}

func (w *waiter) buildRuleConfig(ctx context.Context, first *remote.Endpoint) waitrule.Config {
	roster := w.ledger.Roster
	config := waitrule.Config{
		Source: w.ledger.Schedule(), Destination: w.ledger.Counterparty().Schedule(), RoundLength: min(roster.OperatorCount-1, maxRoundLength),
	}
	if roster.OperatorCount < 2 {
		config.RoundLength = min(roster.CountParties()-1, trust.ComputeQuorumSize(roster.ValidatorCount))
	}
	if w.signed == nil {
		return config
	}
	config.Validity = w.estimateValidity()
	config.ExpectsReceipt = w.ledger.UsesRelayedQuorums() && first.IsGateway()
	// A caller whose deadline ends the wait before the credit gets the last known state.
	deadline, hasDeadline := ctx.Deadline()
	// The waits for a sender's later account sequences depend on this inclusion.
	needsSaved := w.options.OnProgress != nil || w.options.Until == txstatus.StateSaved || w.senderWaits != nil
	config.DefersSaved = config.ExpectsReceipt && !needsSaved &&
		txstatus.DecodeTransaction(w.reference).Operation.Kind() == protocol.OperationTransfer && (!hasDeadline || deadline.After(config.ComputeCreditDueTime(time.Now())))
	return config
}

// estimateValidity returns the time until the transaction expires, or protocol.MaxValidity if that is shorter.
func (w *waiter) estimateValidity() time.Duration {
	blockCount := w.reference.ValidUntilHeight - min(w.ledger.GetKnownHeight(), w.reference.ValidUntilHeight)
	return time.Duration(min(blockCount+1, w.ledger.Schedule().CountBlocks(protocol.MaxValidity))) * w.ledger.Schedule().BlockInterval
}

// getStageTime returns the time of the block that started the stage of status, or zero if that is not known.
func (w *waiter) getStageTime(status *txstatus.Status) time.Time {
	if w.getStage(status) == waitrule.AwaitingCredit {
		return status.Included.Time
	}
	return time.Time{}
}

// handleReport returns the error of a query.
func (r *waitRunner) handleReport(report taskReport) error {
	if report.task.ctx.Err() != nil {
		return nil
	}
	event := report.event
	switch report.task {
	case r.primary:
		event.Role = waitrule.RolePrimary
	case r.probe:
		event.Role = waitrule.RoleProbe
	default:
		cancelTask(&r.query)
	}
	if report.status != nil {
		r.mergeStatus(report.status, report.task.endpoint)
		if known := r.status.Load(); r.getStage(known) > r.rule.GetStage() {
			// The result of a running query would be about the previous stage.
			cancelTask(&r.query)
			r.applyEvent(waitrule.Event{Kind: waitrule.EventProgress, Role: event.Role, Stage: r.getStage(known), BlockTime: r.getStageTime(known)})
		}
		return report.err
	}
	if event.Kind == waitrule.EventEvidence && r.rule.GetStage() == waitrule.AwaitingInclusion {
		r.reportStall(event)
	}
	if event.Kind >= waitrule.EventFailure && event.Role == waitrule.RolePrimary {
		cancelTask(&r.primary)
	} else if event.Kind >= waitrule.EventFailure {
		cancelTask(&r.probe)
	}
	if r.applyEvent(event).ReportOutage {
		r.lastOutage = report.err
		ReportRetry(r.options, report.err)
		if event.Kind == waitrule.EventOverload {
			r.ledger.Connections.CloseSpare(nil)
		}
	}
	return nil
}

// reportStall calls OnRetry if evidence shows that the next block is overdue. A gateway then keeps the submission, and
// returns no error. The stall is measured on one clock at a time, since the local clock can be wrong.
func (r *waitRunner) reportStall(evidence waitrule.Event) {
	if evidence.BlockTime.Before(r.latestBlockTime) {
		return
	}
	if evidence.BlockTime.After(r.latestBlockTime) {
		r.latestBlockTime, r.latestBlockArrival = evidence.BlockTime, time.Now()
	}
	if duration := max(evidence.SignedTime.Sub(evidence.BlockTime), time.Since(r.latestBlockArrival)); duration > r.ledger.GetOverdueDuration() {
		ReportRetry(r.options, fmt.Errorf("%w: %s is stalled, and has finalized no block for at least %s",
			sdkerr.ErrUnavailable, r.ledger.ID(), duration.Truncate(time.Second)))
	}
}

func cancelTask(task **waitTask) {
	if *task != nil {
		(*task).cancel()
		*task = nil
	}
}

func (r *waitRunner) applyEvent(event waitrule.Event) waitrule.Actions {
	event.Time = time.Now()
	event.Jitter = rand.Float64()
	actions := r.rule.HandleEvent(event)
	if actions.PromoteProbe {
		cancelTask(&r.primary)
		r.primary, r.probe = r.probe, nil
	}
	if actions.CancelProbe || actions.StartProbe {
		cancelTask(&r.probe)
	}
	if actions.StartProbe {
		r.lastEndpoint = r.selectProbeEndpoint(r.lastEndpoint, r.primary)
		r.probe = r.startWatch(true)
	} else if r.primary != nil && (actions.PromoteProbe || actions.CancelProbe) {
		preferEndpoint(r.ledger, r.primary.endpoint)
	}
	if actions.SendCopy {
		go r.sendCopy(r.ctx, r.lastEndpoint)
	}
	if actions.SendPing {
		go r.pingEndpoint(r.primary)
	}
	if actions.StartQuery && r.query == nil {
		r.query = r.startTask(nil, func(query *waitTask) (report taskReport) {
			report.status, report.err = r.queryQuorumStatus(query.ctx)
			return report
		})
	}
	return actions
}

func (r *waitRunner) startTask(endpoint *remote.Endpoint, run func(*waitTask) taskReport) *waitTask {
	task := &waitTask{runner: r, endpoint: endpoint}
	task.ctx, task.cancel = context.WithCancel(r.ctx)
	go func() {
		parallel.GrowStack()
		task.sendReport(run(task))
	}()
	return task
}

func (r *waitRunner) startWatch(isProbe bool) *waitTask {
	var explainDelay time.Duration
	if !isProbe {
		explainDelay = r.rule.GetExplainDelay()
	}
	return r.startTask(r.lastEndpoint, func(watch *waitTask) taskReport {
		watch.isProbe, watch.explainDelay = isProbe, explainDelay
		run := r.watchValidator
		if watch.endpoint.IsGateway() {
			run = r.watchGateway
		}
		report := taskReport{event: waitrule.Event{Kind: waitrule.EventFailure}, err: run(watch.ctx, watch)}
		switch {
		// An error that no retry ends must reach a quorum too, since only that can end the wait with it.
		case errors.Is(report.err, errUnproven) || remote.IsOutOfRange(report.err) || remote.IsNetworkMismatch(report.err):
			r.hasUnprovenClaim.Store(true)
			report.event.Kind = waitrule.EventUnproven
		case errors.Is(report.err, errUnconfirmed):
			report.event.Kind = waitrule.EventUnconfirmed
		case errors.Is(report.err, errWatchOverloaded):
			report.event.Kind = waitrule.EventOverload
		}
		return report
	})
}

func (t *waitTask) sendReport(report taskReport) {
	report.task = t
	select {
	case t.runner.reports <- report:
	case <-t.ctx.Done():
	}
}

func (t *waitTask) sendEvent(event waitrule.Event) { t.sendReport(taskReport{event: event}) }

func (t *waitTask) sendStatus(status *txstatus.Status) { t.sendReport(taskReport{status: status}) }
