package wait

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// OverdueDelay is how long the result of a block may take after its slot, and an endpoint's answer after a
	// request. It is the delay that an endpoint can cause by withholding a result.
	OverdueDelay = time.Second
	// submissionLeadTime is how long before a slot a submission reliably reaches that slot's block. The copy follows
	// the first submission by as much, so that validators drop it as a duplicate without verifying or forwarding it.
	submissionLeadTime = 500 * time.Millisecond
	// maxConfirmationBackoff applies once a proof lacks only its confirmation. All wallets of a backlog need one at
	// once, and that overload ends within seconds.
	maxConfirmationBackoff = 4 * time.Second
	// pingTimeout is the longest with which a wallet leaves a silent endpoint within 5 s of a slot.
	pingTimeout = 3 * time.Second
)

// Timing has the inputs of a wait's deadlines.
type Timing struct {
	// Source executes the transaction.
	Source, Destination protocol.Schedule
	// ResendDuration is for how long a transaction that every endpoint refuses is sent before each slot.
	ResendDuration time.Duration
	// DrawJitter is that of endpoints.Backoff.
	DrawJitter func() float64
}

// GetNextSlotTime is at most one block interval after instant, even if a wrong clock puts that before the genesis.
func GetNextSlotTime(schedule protocol.Schedule, instant time.Time) time.Time {
	if instant.Before(schedule.GenesisTime) {
		return instant.Add(schedule.BlockInterval)
	}
	return schedule.GetNextSlotTime(instant)
}

// computeCopyDelay lets the copy reach the same block as the first submission. That may have been accepted and
// dropped, which nothing reveals before the slot is lost.
func (t Timing) computeCopyDelay() time.Duration {
	return min(submissionLeadTime, time.Until(GetNextSlotTime(t.Source, time.Now()))-submissionLeadTime)
}

// deadline says when a wait starts its next watch.
type deadline struct {
	Timing
	startTime time.Time
	stage     Stage
	// overdueTime is when the next state should have arrived.
	overdueTime time.Time
	// slackEndTime is when this wallet has waited as long as the oldest one of its block at its overdueTime.
	slackEndTime time.Time
	// retryTime replaces overdueTime from a failure or a replacement until the next answer, and is otherwise zero.
	retryTime time.Time

	// These start over with each stage.
	backoff endpoints.Backoff
	// extension lengthens the deadlines of the latest replacement.
	extension  time.Duration
	wasOverdue bool
	hasFailed  bool
	hasProof   bool
}

func (d *deadline) start(timing Timing) {
	d.Timing = timing
	d.backoff.DrawJitter = timing.DrawJitter
	d.startTime = time.Now()
	d.awaitBlockAfter(d.startTime)
}

func (d *deadline) getDelay() time.Duration {
	if d.retryTime.IsZero() {
		return time.Until(d.overdueTime)
	}
	return time.Until(d.retryTime)
}

// awaitBlockAfter sets the deadlines for the result of the first block after start.
func (d *deadline) awaitBlockAfter(start time.Time) {
	slotTime := GetNextSlotTime(d.Source, start)
	// slack is by how much this wallet is younger than the oldest of that slot.
	var slack time.Duration
	switch d.stage {
	case AwaitingInclusion:
		slotTime = GetNextSlotTime(d.Source, start.Add(submissionLeadTime))
		// There is none on the faster ledger, where a second submission needs all of the time until the next slot.
		slack = d.startTime.Add(d.Source.BlockInterval - d.Destination.BlockInterval).Sub(slotTime)
	case AwaitingCredit:
		slotTime = GetNextSlotTime(d.Destination, start)
		slack = d.startTime.Add(d.Source.BlockInterval + d.Destination.BlockInterval).Sub(slotTime)
	default:
	}
	// A block releases all its wallets at once, and a gateway pushes the oldest first. The younger ones wait longer, so
	// that their new connections neither delay those pushes nor arrive together.
	d.overdueTime = slotTime.Add(OverdueDelay + max(slack, 0)/4)
	d.slackEndTime = slotTime.Add(OverdueDelay + slack)
}

// computePingDelay returns the time until the result of the slower ledger's next block is overdue.
func (d *deadline) computePingDelay() time.Duration {
	slower := d.Source
	if d.Destination.BlockInterval > slower.BlockInterval {
		slower = d.Destination
	}
	return time.Until(GetNextSlotTime(slower, time.Now())) + d.backoff.ApplyJitter(OverdueDelay)
}

// recordStage starts a stage. isWatched means that a running watch proved it.
func (d *deadline) recordStage(stage Stage, includedTime time.Time, isWatched bool) {
	d.stage = stage
	d.backoff.RecordSuccess()
	d.extension = 0
	d.wasOverdue = false
	d.hasFailed = false
	d.hasProof = false
	if isWatched {
		d.retryTime = time.Time{}
	}
	start := time.Now()
	// Counting from the block, an endpoint cannot postpone the credit's deadline by reporting that block late.
	if stage == AwaitingCredit && includedTime.Before(start) {
		start = includedTime
	}
	d.awaitBlockAfter(start)
	d.allowResponseTime()
}

// allowResponseTime lets a watch report a state that its endpoint already has.
func (d *deadline) allowResponseTime() {
	if time.Until(d.overdueTime) < OverdueDelay {
		d.overdueTime = time.Now().Add(OverdueDelay)
	}
}

// recordReplacement starts the wait for the answer of a new watch. isWatched means that an overdue one is still running.
func (d *deadline) recordReplacement(isGateway, isWatched bool) {
	if d.retryTime.IsZero() && !d.wasOverdue {
		// Earlier failures ended with an answer, and say nothing about this delay.
		d.backoff.RecordSuccess()
		d.wasOverdue = true
	}
	d.extension = d.backoff.RecordFailure(endpoints.MaxOverloadBackoff)
	if !isGateway {
		// A gateway sends the transaction again before each slot. Without one, the wallet must do that itself.
		d.extension = 0
	}
	d.retryTime = time.Now().Add(OverdueDelay + d.extension)
	if isGateway && isWatched && d.retryTime.Before(d.slackEndTime) {
		// Two slow gateways suggest a congested network, in which the running watch reports sooner than a third.
		d.retryTime = d.slackEndTime
	}
}

// recordAnswer reports whether the next replacement is postponed because relaying has stopped.
func (d *deadline) recordAnswer() (isPostponed bool) {
	d.retryTime = time.Time{}
	if now := time.Now(); !now.Before(d.overdueTime) {
		if isPostponed = d.stage != AwaitingInclusion; isPostponed {
			// If a second operator lacks the state too, relaying has stopped. All wallets then accumulate here, and each
			// replacement costs a handshake.
			d.extension = d.backoff.ApplyJitter(endpoints.MaxOverloadBackoff)
		}
		d.awaitBlockAfter(now)
		d.overdueTime = d.overdueTime.Add(d.extension)
	}
	d.allowResponseTime()
	return isPostponed
}

// recordFailure schedules the next watch. isWatched means that an overdue one is still running.
func (d *deadline) recordFailure(isOverloaded, isWatched bool) {
	if isOverloaded && isWatched {
		return // A refusal is the same evidence as no answer, so the replacement's deadline stands.
	}
	maxDelay := endpoints.MaxOutageBackoff
	if isOverloaded || isWatched {
		maxDelay = endpoints.MaxOverloadBackoff
	}
	if d.stage == AwaitingInclusion && !isWatched && time.Since(d.startTime) < d.ResendDuration {
		// No endpoint is known to hold the transaction. With the largest jitter, it is still sent once per slot.
		maxDelay = min(maxDelay, d.Source.BlockInterval*2/3)
	}
	if d.hasProof {
		maxDelay = min(maxDelay, maxConfirmationBackoff)
	}
	d.retryTime = time.Now()
	// The first failure costs no time, because it may be one endpoint's fault or lie.
	if d.hasFailed {
		d.retryTime = d.retryTime.Add(d.backoff.RecordFailure(maxDelay))
	}
	d.hasFailed = true
}
