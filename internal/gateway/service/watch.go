package service

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/submit"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/gateway/watch"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// A watch may never finish: its ID can be invented, or no relayer may run. It then
// ends at these ages, and a client that still waits repeats it. The age restarts while the watch is kept through a
// lag. Otherwise the first block after a long halt would end all watches at once, just before their results.
const (
	maxUnknownAge = 2 * time.Minute
	maxWatchAge   = time.Hour
)

// Sink receives the results of a Watch, one call at a time. Its methods must neither block nor call the Watch.
type Sink interface {
	// SendUpdate passes a state after which the watch continues.
	SendUpdate(update Update)
	// Finish is the last call. It has either the last state or an error.
	Finish(update Update, err error)
	// IsBacklogged reports whether the client reads too slowly for updates that it can do without.
	IsBacklogged() bool
}

// Watch is one client's wait for one transaction, on any transport. It has no goroutine: blocks and the timer of its
// explanation schedule its tasks, and Gateway.Run checks its progress.
type Watch struct {
	gateway           *Gateway
	ctx               context.Context
	sink              Sink
	task, releaseTask *watch.Task
	untilState        proofrelayv1.TransactionState
	challenge         []byte

	mutex sync.Mutex
	tracker
	// ageStartTime is when the watch started, or was last kept through a lag.
	ageStartTime time.Time
	// knownState is the latest state that the client does not need. sentState is the latest one that it was sent, and
	// sentRejection the reason that came with that.
	knownState, sentState proofrelayv1.TransactionState
	sentRejection         protocol.Code
	// explanation is nil unless the client has asked for evidence.
	explanation *explanation
	// held is nil unless a stalled ledger has refused the submission.
	held *heldSubmission
	// isEvidenceDue asks the end of the running step for evidence.
	isEvidenceDue bool
	// unsubscribers end the subscription to the execution or, once followsBatch is set, those to the outcome.
	unsubscribers []func()
	followsBatch  bool
	// isProving is set while the validators are asked for attestations.
	isProving bool
	// isProvingDecline is set from the start of awaitDecline until the client has its result.
	isProvingDecline bool
	isFinished       bool
}

// NewWatch returns a watch for the client of ctx, which does nothing until Start.
func (g *Gateway) NewWatch(ctx context.Context, query *proofrelayv1.WatchTransactionRequest, sink Sink) (*Watch, error) {
	ledger, err := g.ledgers.GetLedger(query.GetLedgerId())
	if err != nil {
		return nil, err
	}
	reference, err := identifyTransaction(query, ledger.Source.Schedule())
	if err != nil {
		return nil, err
	}
	if err := checkChallenge(query.GetChallenge()); err != nil {
		return nil, err
	}
	w := &Watch{
		gateway:      g,
		ctx:          ctx,
		sink:         sink,
		ageStartTime: time.Now(),
		untilState:   cmp.Or(query.GetUntil(), stateRefunded),
		challenge:    query.GetChallenge(),
		tracker:      tracker{ledger: ledger, reference: reference},
		knownState:   query.GetKnownState(),
	}
	if len(query.GetTransaction()) > 0 {
		w.firstSignedHeight = reference.FirstValidHeight
	}
	if query.ExplainAfterMs != nil {
		w.explanation = &explanation{dueTime: time.Now().Add(time.Duration(query.GetExplainAfterMs()) * time.Millisecond)}
		if w.knownState == stateSaved && len(query.GetTransaction()) > 0 {
			w.explanation.defersSaved = true
			w.knownState = statePending
		}
	}
	w.task = g.pushQueue.NewTask(w.refresh)
	w.releaseTask = g.releaseQueue.NewTask(w.refresh)
	return w, nil
}

// refresh is the work of the watch's tasks.
func (w *Watch) refresh() {
	w.applyStep(func() error {
		w.isEvidenceDue = w.checkExplanation()
		return w.readIndex()
	})
}

// selectExecutionTask returns the task that the transaction's block schedules.
func (w *Watch) selectExecutionTask() *watch.Task {
	switch {
	case w.ledger.Source.Schedule().BlockInterval <= w.ledger.Counterparty.Source.Schedule().BlockInterval:
		// On the faster ledger, a wallet that learns of its inclusion a second late submits again.
		return w.task
	case w.explanation != nil && w.explanation.defersSaved:
		// The same block releases credits, and this watch normally only has to subscribe to its batch.
		return w.gateway.backgroundQueue.NewTask(func() {
			w.gateway.YieldToResults()
			w.refresh()
		})
	default:
		return w.releaseTask
	}
}

func identifyTransaction(
	query *proofrelayv1.WatchTransactionRequest,
	schedule protocol.Schedule,
) (upstream.Reference, error) {
	signed := protocol.SignedTransaction(query.GetTransaction())
	if len(signed) == 0 {
		return parseReference(query)
	}
	decoded, err := protocol.DecodeTransaction(signed)
	if err != nil {
		return upstream.Reference{}, err
	}
	return upstream.Reference{
		ID: signed.ID(), FirstValidHeight: decoded.GetFirstValidHeight(schedule.BlockInterval), ValidUntilHeight: decoded.ValidUntilHeight,
	}, nil
}

// readsHistory reports whether Start may have to search the whole index, or to load and hash stored events. Only a
// transaction that can still execute, and has not, needs neither.
func (w *Watch) readsHistory() bool {
	return w.firstSignedHeight == 0 || w.reference.HasExpired(w.ledger.Follower.GetTip().Height) ||
		w.ledger.Index.HasTransactionSince(w.reference.ID, w.firstSignedHeight)
}

// Start sends the current state, or submits signed unless that is empty or executed. It may first wait for its client's
// turn to read history.
func (w *Watch) Start(signed []byte) {
	if w.readsHistory() {
		if err := admission.BeginRead(w.ctx); err != nil {
			w.Abort(err)
			return
		}
		defer admission.EndRead(w.ctx)
	}
	w.applyStep(func() error {
		w.gateway.watches.addWatch(w)
		if w.isEvidenceDue = w.checkExplanation(); w.explanation != nil && !w.isEvidenceDue {
			w.scheduleExplanation(w.explanation.dueTime)
		}
		w.unsubscribers = append(w.unsubscribers, w.ledger.Hub.Executions.Subscribe(w.reference.ID, w.selectExecutionTask()))
		if err := w.readIndex(); err != nil {
			return err
		}
		if w.state == stateSaved {
			return w.checkSettlementVisible()
		} else if w.transaction != nil {
			return nil
		}
		if err := w.checkProgress(checkCurrent, w.canHoldSubmission(signed)); err != nil {
			return err
		}
		// The submission of an expired transaction would replace its proven result by an unproven rejection.
		if len(signed) > 0 && !w.isProving {
			w.knownState = max(w.knownState, stateUnknown)
			w.submitTransaction(signed)
		}
		return nil
	})
}

// Abort finishes the watch with cause, unless it has finished.
func (w *Watch) Abort(cause error) { w.applyStep(func() error { return cause }) }

// applyStep runs step, which may change the state, and tells the sink what the client lacks.
func (w *Watch) applyStep(step func() error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isFinished {
		return
	}
	err := step()
	if err == nil && w.state == stateAcknowledged && w.knownState < stateCredited {
		if err = w.sendSkippedCredit(); w.isFinished {
			return
		}
	}
	switch rejection := protocol.GetRejectionCode(w.rejection); {
	case err != nil:
		w.finishWatch(Update{}, err)
	case w.declined != nil && w.decline == nil:
		if !w.isProvingDecline {
			w.isProvingDecline = true
			go w.awaitDecline(w.declined)
		}
	case w.isComplete():
		w.finishWatch(w.describeState(), nil)
	case w.state > w.knownState || rejection != w.sentRejection || w.isProvingDecline:
		w.isProvingDecline = false
		w.knownState = max(w.knownState, w.state)
		w.sentState = w.state
		w.sentRejection = rejection
		w.sink.SendUpdate(w.describeState())
		w.isEvidenceDue = w.explanation != nil && w.explanation.isStarted
	}
	if w.isEvidenceDue && !w.isFinished {
		w.isEvidenceDue = false
		w.explainWait()
	}
}

func (w *Watch) isComplete() bool { return w.isFinal() || w.state >= w.untilState }

func (w *Watch) finishWatch(update Update, err error) {
	w.isFinished = true
	w.endSubscriptions()
	if w.explanation != nil {
		w.explanation.stopWaiting()
	}
	w.gateway.watches.removeWatch(w)
	w.sink.Finish(update, err)
}

func (w *Watch) endSubscriptions() {
	for _, unsubscribe := range w.unsubscribers {
		unsubscribe()
	}
	w.unsubscribers = nil
}

func (w *Watch) readIndex() error {
	if err := w.refreshState(); err != nil || w.transaction == nil || w.followsBatch || w.isComplete() {
		return err
	}
	w.followsBatch = true
	w.endSubscriptions()
	batchID := w.transaction.BatchID()
	w.unsubscribers = []func(){
		w.ledger.Counterparty.Hub.Deliveries.Subscribe(batchID, w.releaseTask),
		w.ledger.Hub.Settlements.Subscribe(batchID, w.releaseTask),
	}
	// The outcome may have arrived before these subscriptions.
	return w.refreshState()
}

func checkCurrent(ledger *mirror.Ledger) error { return ledger.Follower.CheckCurrent() }

// checkProgress fails if the ledger that decides the next state is lost, so that the client moves to another gateway.
// toleratesLag keeps the watch meanwhile.
func (w *Watch) checkProgress(checkCurrent func(*mirror.Ledger) error, toleratesLag bool) error {
	deciding := w.ledger
	if w.state == stateSaved && (checkCurrent(w.ledger) == nil || !w.awaitsRefund()) {
		deciding = w.ledger.Counterparty
	}
	lagErr := checkCurrent(deciding)
	if err := w.checkLagAndAge(lagErr, toleratesLag); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	if lagErr != nil {
		return nil
	}
	if w.transaction != nil {
		return w.checkGap()
	}
	w.refreshPoolState()
	if !w.isProving && w.reference.HasExpired(w.ledger.Follower.GetTip().Height) {
		w.isProving = true
		go w.awaitNonInclusion(w.tracker)
	}
	return nil
}

// checkGap fails if the index has skipped blocks that may have the transfer's settlement.
func (w *Watch) checkGap() error {
	if w.transaction.Height() >= w.ledger.Index.GetLatestRange().First {
		return nil
	}
	if err := w.refreshState(); err != nil {
		return err
	}
	return w.checkSettlementVisible()
}

func (w *Watch) checkLagAndAge(lagErr error, toleratesLag bool) error {
	if lagErr != nil && toleratesLag {
		w.ageStartTime = time.Now()
		return nil
	}
	return cmp.Or(lagErr, checkWatchAge(w.state, time.Since(w.ageStartTime)))
}

func checkWatchAge(state proofrelayv1.TransactionState, age time.Duration) error {
	if state == stateUnknown && age > maxUnknownAge {
		return fmt.Errorf("the transaction is still unknown after %s; repeat the request to wait longer", maxUnknownAge)
	}
	if age > maxWatchAge {
		return fmt.Errorf("the watch has not finished within %s; repeat the request to wait longer", maxWatchAge)
	}
	return nil
}

// awaitNonInclusion works on a copy of the tracker, so that the mutex is free meanwhile.
func (w *Watch) awaitNonInclusion(proving tracker) {
	err := proving.proveNonInclusion(w.ctx)
	w.applyStep(func() error {
		w.isProving = false
		if proving.state == stateNotIncluded && w.transaction == nil {
			w.tracker = proving
		}
		if connect.CodeOf(err) == connect.CodeOutOfRange && w.transaction == nil {
			return err
		}
		return nil // After any other failure, the next checkProgress tries again.
	})
}

func (w *Watch) awaitDecline(declined *index.DeclinedPacket) {
	decline := w.ledger.ProveDecline(w.ctx, declined)
	w.applyStep(func() error {
		w.decline = decline
		return nil
	})
}

func (w *Watch) submitTransaction(signed []byte) {
	// The transactions of one batch share a worker, which costs less than a goroutine each.
	w.ledger.Submitter.SubmitWithCallback(caller.FromContext(w.ctx).Address, [][]byte{signed}, func(submission *submit.Submission) {
		w.gateway.pushQueue.NewTask(func() {
			if submission.Results[0].IsNew {
				w.requestReceipt(signed)
			}
			w.applyStep(func() error { return w.holdSubmission(signed, w.readSubmission(submission)) })
		}).Schedule()
	})
}

func (w *Watch) readSubmission(submission *submit.Submission) error {
	result := submission.Results[0]
	if submission.Err == nil && result.Rejection == nil {
		w.state = max(w.state, statePending)
		return nil
	}
	// Validators refuse some transactions because they have just executed them.
	if err := w.readIndex(); err != nil || w.transaction != nil {
		return err
	}
	switch {
	case submission.Err != nil:
		return submission.Err
	case result.RetryDelay > 0:
		return admission.NewRetryError(result.Rejection, result.RetryDelay)
	}
	w.state = stateRejected
	w.rejection = result.Rejection
	return nil
}

// sendSkippedCredit gives the client the destination's block, which an acknowledgement does not name. If the client
// waits only for that, it finishes the watch. The client would otherwise abandon the watch, which closes its connection.
func (w *Watch) sendSkippedCredit() error {
	credit := tracker{ledger: w.ledger, state: stateCredited, transaction: new(*w.transaction)}
	if err := credit.transaction.SelectCredit(); err != nil || credit.transaction.Outcome != lightclient.OutcomeCredited {
		return err
	}
	if w.untilState == stateCredited {
		w.finishWatch(credit.describeState(), nil)
	} else {
		w.sink.SendUpdate(credit.describeState())
	}
	return nil
}
