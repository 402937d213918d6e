// Package waitrule decides when a waiting wallet asks another endpoint. It reads no network and no clock. The
// TypeScript client has the same rule, and testdata/cases.json holds the cases that both must pass.
//
// A wallet keeps one watch, the primary, which submits the transaction and reports each proven state. The block
// schedule says when the next state is due. A missing state looks the same whether the endpoint withholds it or the
// network is late, so the wallet draws no conclusion from silence. It moves its deadline only for evidence:
//
//   - A receipt shows that a quorum of operators has the transaction. Without one, a second operator gets it too.
//   - A signed header explains the wait until the next slot, if no block up to it can have the next state. A quorum's
//     signed tips extend that through a stall.
//
// A wallet whose deadline passes keeps its primary, and starts a probe at each other operator in turn. The first watch
// that has a new state or evidence becomes the primary. After one round of answers without either, it backs off.
// In the second half of that round and later, a probe also replaces a primary that has an older header.
//
// A wait has at most two watches. An endpoint that is silent or refuses work only lengthens the delay before the next
// probe, so an overload causes few requests. An answer ends that backoff, so a few faulty operators cost seconds however
// long the wait has lasted. Nothing here decides a result: only proofs and quorums do.
package waitrule

import "time"

const (
	// minBackoff follows the first failure. It also gives a probe that has answered time to send its evidence.
	minBackoff = 250 * time.Millisecond
	// minRefusalBackoff follows the second refusal of a transaction.
	minRefusalBackoff = time.Second
	// maxOutageBackoff suits endpoints that are down or behind, because a retry costs them little.
	maxOutageBackoff = time.Second
	// maxOverloadBackoff suits endpoints that are slow or refuse work, which every retry prolongs.
	maxOverloadBackoff = 32 * time.Second
	// maxConfirmationBackoff applies once a proof lacks only its confirmation. All wallets of a backlog need one at
	// once, and that overload ends within seconds.
	maxConfirmationBackoff = 4 * time.Second
	// answersPerQuery is how many probes answer without progress, from the last of the first round on, before a quorum is asked for the reason.
	answersPerQuery = 6
	// claimsPerQuery is how many watches end with EventUnproven before a quorum is asked. One may be a lie.
	claimsPerQuery = 2
)

type probeState int

const (
	probeAbsent probeState = iota
	probeStarted
	probeAnswered
)

// Wait is the state of one wallet's wait for one transaction.
type Wait struct {
	config    Config
	startTime time.Time
	stage     Stage
	deadline
	// checkedTime is a block time up to which no block has the next state.
	checkedTime time.Time
	// clockLag is the most by which a signed time has been ahead of the wallet's clock. Without it, a gateway could explain
	// the wait of a wallet whose clock is an hour behind with evidence that is an hour old.
	clockLag time.Duration
	// outageDuration is the longest delay of a ledger or of the relayers that evidence has shown.
	outageDuration time.Duration

	hasPrimary bool
	hasReceipt bool
	probe      probeState
	// copyTime is when a second operator gets the transaction, and pingTime when the primary is tested. Each may be zero.
	copyTime, pingTime time.Time
	// hasRenewedReceiptTimeout limits a wait to one further copyTime, so that slow refusals cannot bypass the backoff.
	hasRenewedReceiptTimeout bool
	// retryTime replaces dueTime while a probe has not answered or after a failure, and is otherwise zero.
	retryTime time.Time

	headerTimes headerTimes
	attempts    attempts
}

// headerTimes has the block time of each watch's latest evidence in the current stage, or zero.
type headerTimes struct {
	primary, probe time.Time
}

// attempts describes the requests since the wait last made progress or was explained.
type attempts struct {
	// overdueTime is when the deadline first passed, and roundTime when the latest round of probes began.
	overdueTime, roundTime time.Time
	// failureTime starts the current backoff. Each delay is as long as the consecutive failures have lasted.
	failureTime time.Time
	answerCount int
	claimCount  int
	hasFailed   bool
	hasProof    bool
	// hasProbeAnswered means that the latest probe has answered, and that no watch has failed since.
	hasProbeAnswered bool
	// hasPrimaryAnswered means that the primary has responded since the last round.
	hasPrimaryAnswered bool
}

// NewWait returns a wait whose primary watch starts at now, in stage. blockTime is as in Event.
func NewWait(config Config, now time.Time, stage Stage, blockTime time.Time) *Wait {
	w := &Wait{config: config, startTime: now, hasPrimary: true}
	w.startStage(now, stage, blockTime)
	if stage == AwaitingInclusion {
		w.copyTime = config.computeCopyTime(now)
	}
	if stage == AwaitingInclusion && config.DefersSaved {
		w.deadline = config.computeDeadline(stage, now, selectLater(now, w.copyTime.Add(-submissionLeadTime)))
	}
	return w
}

// GetStage returns the latest stage.
func (w *Wait) GetStage() Stage { return w.stage }

// GetExplainDelay returns when the first watch must explain the wait, counted from its start.
func (w *Wait) GetExplainDelay() time.Duration {
	dueTime := w.dueTime
	if w.config.DefersSaved {
		dueTime = w.config.ComputeCreditDueTime(w.startTime)
	}
	return dueTime.Sub(w.startTime) - EvidenceLeadTime
}

// GetWakeTime returns when the caller must pass EventTimer.
func (w *Wait) GetWakeTime() time.Time {
	wakeTime := w.getProbeTime()
	for _, other := range []time.Time{w.copyTime, w.pingTime} {
		if !other.IsZero() {
			wakeTime = selectEarlier(wakeTime, other)
		}
	}
	return wakeTime
}

func (w *Wait) getProbeTime() time.Time {
	if w.retryTime.IsZero() {
		return w.dueTime
	}
	return w.retryTime
}

// HandleEvent advances the wait. The caller must pass no event of a watch that has ended.
func (w *Wait) HandleEvent(event Event) (actions Actions) {
	switch event.Kind {
	case EventTimer:
		w.handleTimer(&event, &actions)
	case EventAnswer:
		w.handleAnswer(&event, &actions)
	case EventReceipt:
		w.handleReceipt(&event, &actions)
	case EventProgress:
		w.handleProgress(&event, &actions)
	case EventEvidence:
		w.handleEvidence(&event, &actions)
	case EventSilence:
		w.dueTime = event.Time
		w.attempts.hasPrimaryAnswered = false
	default:
		w.handleFailure(&event, &actions)
	}
	return actions
}

func (w *Wait) startStage(now time.Time, stage Stage, blockTime time.Time) {
	w.stage = stage
	w.headerTimes, w.attempts = headerTimes{}, attempts{}
	w.copyTime, w.pingTime = time.Time{}, time.Time{}
	// Counting from the block, an endpoint cannot postpone a deadline by reporting that block late.
	if w.checkedTime = now; !blockTime.IsZero() {
		w.recordSignedTime(now, blockTime)
		w.checkedTime = blockTime
	}
	w.deadline = w.config.computeDeadline(stage, w.startTime, selectEarlier(w.checkedTime, now))
	w.allowResponseTime(now)
}

// recordSignedTime takes a time that validators or a quorum of operators have signed, which is therefore in the past.
func (w *Wait) recordSignedTime(now, signedTime time.Time) {
	w.clockLag = max(w.clockLag, signedTime.Sub(now))
}

// allowResponseTime lets a watch report a state that its endpoint already has.
func (w *Wait) allowResponseTime(now time.Time) {
	w.dueTime = selectLater(w.dueTime, now.Add(OverdueDelay))
}

// keepOnlyWatch makes the watch of role the primary, and ends the other.
func (w *Wait) keepOnlyWatch(role Role, actions *Actions) {
	actions.PromoteProbe = role == RoleProbe
	actions.CancelProbe = role == RolePrimary && w.probe != probeAbsent
	if role == RoleProbe {
		w.headerTimes.primary = w.headerTimes.probe
		w.attempts.hasPrimaryAnswered = true
	}
	w.hasPrimary = true
	w.probe = probeAbsent
	w.retryTime = time.Time{}
}

func (w *Wait) handleProgress(event *Event, actions *Actions) {
	if event.Stage <= w.stage {
		return
	}
	// A backoff of the previous stage must not outlast it.
	switch {
	case event.Role != RoleQuery:
		w.keepOnlyWatch(event.Role, actions)
	case w.hasPrimary:
		w.retryTime = time.Time{}
	default:
		w.retryTime = selectEarlier(w.retryTime, event.Time.Add(OverdueDelay))
	}
	w.startStage(event.Time, event.Stage, event.BlockTime)
}

func (w *Wait) handleReceipt(event *Event, actions *Actions) {
	if w.hasReceipt || w.stage != AwaitingInclusion {
		return
	}
	w.hasReceipt = true
	w.attempts.failureTime, w.attempts.hasFailed = time.Time{}, false
	w.copyTime = time.Time{}
	if deferred := w.config.computeDeferredDeadline(w.startTime); w.config.DefersSaved && deferred.dueTime.After(w.dueTime) {
		w.deadline = deferred
		w.attempts.overdueTime = time.Time{}
	}
	if event.Time.Before(w.dueTime) {
		w.keepOnlyWatch(event.Role, actions)
	}
}

func (w *Wait) handleEvidence(event *Event, actions *Actions) {
	w.recordSignedTime(event.Time, event.BlockTime)
	if event.Role == RoleProbe {
		w.headerTimes.probe = event.BlockTime
	} else {
		w.headerTimes.primary = event.BlockTime
	}
	if event.ProvesAbsence {
		w.checkedTime = selectLater(w.checkedTime, event.BlockTime)
	}
	signedTime := selectEarlier(event.SignedTime, event.Time.Add(w.clockLag))
	expiry := ComputeEvidenceExpiry(w.config.getSchedule(w.stage), event.BlockTime, signedTime).Add(-w.clockLag)
	// If an operator's clock is ahead, its signatures must not count as new ones until that time has come.
	w.recordSignedTime(event.Time, event.SignedTime)
	if event.BlockTime.After(w.checkedTime) || !expiry.After(selectLater(event.Time, w.getExplainedTime())) {
		return
	}
	w.outageDuration = max(w.outageDuration, w.config.measureOutage(w.stage, w.startTime, event))
	w.dueTime = expiry.Add(w.config.computeTolerance(event, w.outageDuration))
	w.slackEndTime = time.Time{}
	w.pingTime = time.Time{}
	w.attempts = attempts{claimCount: w.attempts.claimCount, hasProof: w.attempts.hasProof}
	w.keepOnlyWatch(event.Role, actions)
}

// getExplainedTime returns until when the wait needs no evidence, or zero if it is overdue.
func (w *Wait) getExplainedTime() time.Time {
	if w.attempts.overdueTime.IsZero() {
		return w.dueTime.Add(-OverdueDelay / 2)
	}
	return time.Time{}
}
