package waitrule

import "time"

func (w *Wait) handleTimer(event *Event, actions *Actions) {
	isDue := func(dueTime time.Time) bool { return !dueTime.IsZero() && !event.Time.Before(dueTime) }
	if isDue(w.copyTime) {
		w.copyTime = time.Time{}
		if actions.SendCopy = !w.config.ExpectsReceipt; !actions.SendCopy && w.hasPrimary && w.probe == probeAbsent {
			actions.StartProbe = true
			w.probe = probeStarted
		}
	}
	if isDue(w.pingTime) {
		actions.SendPing = w.hasPrimary
		w.schedulePing(event)
	}
	if isDue(w.getProbeTime()) {
		w.startProbe(event, actions)
	}
}

func (w *Wait) schedulePing(event *Event) {
	w.pingTime = GetNextSlotTime(w.config.getSlowerSchedule(), event.Time).Add(event.applyJitter(OverdueDelay))
}

func (w *Wait) startProbe(event *Event, actions *Actions) {
	if !event.Time.Before(w.dueTime) {
		w.markOverdue(event.Time)
	}
	if w.attempts.hasProbeAnswered || w.retryTime.IsZero() {
		// Earlier failures ended with an answer. Counting the time since then, each faulty operator would double the wait.
		w.attempts.failureTime = time.Time{}
	}
	w.attempts.hasProbeAnswered = false
	w.headerTimes.probe = time.Time{}
	actions.StartProbe = true
	w.probe = probeStarted
	w.retryTime = event.Time.Add(OverdueDelay + w.extendBackoff(event, w.getMaxBackoff(maxOverloadBackoff)))
	if w.hasPrimary && !event.Time.Before(w.dueTime) {
		// Two slow gateways suggest a congested network, in which the running watch reports sooner than a third.
		w.retryTime = selectLater(w.retryTime, w.slackEndTime)
	}
}

// markOverdue starts the first round, unless it has begun.
func (w *Wait) markOverdue(now time.Time) {
	if w.attempts.overdueTime.IsZero() {
		w.attempts.overdueTime = now
		w.attempts.roundTime = now
	}
}

// extendBackoff returns the delay before the next attempt, whose mean is at most maxDelay.
func (w *Wait) extendBackoff(event *Event, maxDelay time.Duration) time.Duration {
	if w.attempts.failureTime.IsZero() {
		w.attempts.failureTime = event.Time
	}
	delay := minBackoff + event.Time.Sub(w.attempts.failureTime)
	if w.stage != AwaitingInclusion || w.hasPrimary || event.Kind == EventTimer {
		return event.applyJitter(min(delay, maxDelay))
	}
	// No endpoint is known to hold the transaction. The wallets that a full ledger refuses accumulate, so they retry
	// rarely, but once per slot just before the expiry, even with the largest jitter.
	if event.Kind == EventOverload {
		delay += minRefusalBackoff - minBackoff
	}
	if remaining := w.startTime.Add(w.config.Validity).Sub(event.Time); remaining > 0 {
		slotDelay := w.config.Source.BlockInterval * 2 / 3
		if event.Kind == EventOverload {
			slotDelay = max(slotDelay, remaining/2)
		}
		maxDelay = min(maxDelay, slotDelay)
	}
	return event.applyJitter(min(delay, maxDelay))
}

func (w *Wait) getMaxBackoff(maxDelay time.Duration) time.Duration {
	if w.attempts.hasProof {
		return min(maxDelay, maxConfirmationBackoff)
	}
	return maxDelay
}

func (w *Wait) handleAnswer(event *Event, actions *Actions) {
	if event.Role == RolePrimary {
		w.attempts.hasPrimaryAnswered = true
		return
	}
	if w.probe != probeStarted {
		return
	}
	w.probe = probeAnswered
	w.attempts.hasProbeAnswered = true
	w.retryTime = time.Time{}
	actions.StartQuery = event.IsPastLastHeight
	if !w.hasPrimary {
		w.keepOnlyWatch(RoleProbe, actions)
		w.renewReceiptTimeout(event.Time)
	}
	if event.Time.Before(w.dueTime) {
		w.allowResponseTime(event.Time)
		return
	}
	w.countOverdueAnswer(event, actions)
}

// renewReceiptTimeout follows the replacement of a failed primary, whose successor may drop the transaction.
func (w *Wait) renewReceiptTimeout(now time.Time) {
	awaitsReceipt := w.config.ExpectsReceipt && !w.hasReceipt && w.stage == AwaitingInclusion
	if awaitsReceipt && w.copyTime.IsZero() && !w.hasRenewedReceiptTimeout {
		w.hasRenewedReceiptTimeout = true
		w.copyTime = w.config.computeCopyTime(now)
	}
}

// countOverdueAnswer schedules the probe that follows one whose endpoint lacks the overdue state too.
func (w *Wait) countOverdueAnswer(event *Event, actions *Actions) {
	w.markOverdue(event.Time)
	w.attempts.answerCount++
	roundLength := max(w.config.RoundLength, 1)
	if laterCount := w.attempts.answerCount - roundLength + 1; laterCount > 0 && laterCount%answersPerQuery == 0 {
		actions.StartQuery = true
	}
	if w.attempts.answerCount%roundLength == 0 {
		// A gateway gets a block a moment after its time.
		w.checkedTime = selectLater(w.checkedTime, w.attempts.roundTime.Add(-minBackoff))
		w.attempts.roundTime = event.Time
	}
	// With fewer answers, the primary may be one of many slow gateways, and the probe one that withholds the result.
	if 2*w.attempts.answerCount > roundLength && w.headerTimes.probe.After(w.headerTimes.primary) {
		w.keepOnlyWatch(RoleProbe, actions)
	}
	nextBlock := w.config.computeDeadline(w.stage, w.startTime, event.Time)
	switch {
	case event.IsValidator && w.stage == AwaitingInclusion:
		// A gateway sends the transaction again before each slot. Without one, the wallet must do that itself.
		w.deadline = nextBlock
	case w.attempts.answerCount < roundLength:
		w.retryTime = event.Time.Add(event.applyJitter(minBackoff))
	default:
		w.deadline = nextBlock
		w.dueTime = w.dueTime.Add(event.applyJitter(min(event.Time.Sub(w.attempts.overdueTime), w.getMaxBackoff(maxOverloadBackoff))))
		w.schedulePing(event)
		if w.probe != probeAbsent {
			w.keepOneWatch(actions)
		}
	}
}

// keepOneWatch prefers the primary if it responds. Such waits accumulate, so each may hold only one connection.
func (w *Wait) keepOneWatch(actions *Actions) {
	if w.attempts.hasPrimaryAnswered {
		w.keepOnlyWatch(RolePrimary, actions)
	} else {
		w.keepOnlyWatch(RoleProbe, actions)
	}
}

func (w *Wait) handleFailure(event *Event, actions *Actions) {
	w.attempts.hasProof = w.attempts.hasProof || event.Kind == EventUnconfirmed
	if event.Kind == EventUnproven {
		w.attempts.claimCount++
		actions.StartQuery = w.attempts.claimCount >= claimsPerQuery
	}
	isFirstFailure := !w.attempts.hasFailed
	w.attempts.hasFailed = true
	w.attempts.hasProbeAnswered = false
	if event.Role == RoleProbe {
		w.probe = probeAbsent
	} else if w.hasPrimary = false; w.probe != probeAbsent {
		w.continueWithProbe(event, actions)
		return
	}
	isClaim := event.Kind == EventUnproven || event.Kind == EventUnconfirmed
	actions.ReportOutage = !w.hasPrimary && !isClaim && w.stage == AwaitingInclusion
	if event.Kind == EventOverload && w.hasPrimary {
		return // A refusal is the same evidence as no answer, so the probe's deadline stands.
	}
	maxDelay := maxOutageBackoff
	if event.Kind == EventOverload || w.hasPrimary {
		maxDelay = maxOverloadBackoff
	}
	// The first failure costs no time, because it may be one endpoint's fault or lie.
	if w.retryTime = event.Time; !isFirstFailure {
		w.retryTime = w.retryTime.Add(w.extendBackoff(event, w.getMaxBackoff(maxDelay)))
	}
}

// continueWithProbe follows the failure of the primary.
func (w *Wait) continueWithProbe(event *Event, actions *Actions) {
	if w.probe == probeAnswered {
		retryTime := w.retryTime
		w.keepOnlyWatch(RoleProbe, actions)
		w.retryTime = retryTime
		w.renewReceiptTimeout(event.Time)
	} else if w.retryTime.IsZero() {
		w.retryTime = event.Time.Add(OverdueDelay)
	}
}
