package waitrule

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// submissionLeadTime is how long before a slot a submission reliably reaches that slot's block. The copy follows
	// the first submission by as much, so that validators drop it as a duplicate without verifying or forwarding it.
	submissionLeadTime = 500 * time.Millisecond
	// minReceiptTimeout covers a round trip to the gateway, its batching, and a round trip between operators.
	minReceiptTimeout = 350 * time.Millisecond
	// maxReceiptTimeout keeps the connections of the probes about as evenly spaced as the submissions.
	maxReceiptTimeout = 2 * time.Second
	// maxDeferredReceiptTimeout replaces it if only the credit matters. It outlasts the bursts of both ledgers' results.
	maxDeferredReceiptTimeout = 4 * time.Second
	// slackDivisor spreads the deadlines of one block's wallets over a quarter of the time in which they arrived.
	slackDivisor = 4
	// outageDivisor gives the gateways an eighth of an outage's duration to push the results that it has held back.
	outageDivisor = 8
)

// Config has the constant inputs of a Wait.
type Config struct {
	// Source executes the transaction.
	Source, Destination protocol.Schedule
	// Validity is for about how long a block can include the transaction, or zero if the wait does not submit it.
	Validity time.Duration
	// ExpectsReceipt means that the first watch submits the transaction with a challenge.
	ExpectsReceipt bool
	// DefersSaved means that the first watch, once it has sent a receipt, reports the inclusion only with the credit.
	DefersSaved bool
	// RoundLength is the number of other endpoints that are asked about an overdue state without a backoff.
	RoundLength int
}

// deadline says when the result of one block is overdue.
//
// A block releases all its wallets at once, and a gateway pushes the oldest first. The younger ones wait longer, so
// that their new connections neither delay those pushes nor arrive together.
type deadline struct {
	dueTime time.Time
	// slackEndTime is when this wallet has waited as long as the oldest one of its block at its dueTime.
	slackEndTime time.Time
}

// computeDeadline returns the deadline of the first block after blockAfter that can end stage, for a wait that began at startTime.
func (c *Config) computeDeadline(stage Stage, startTime, blockAfter time.Time) deadline {
	slotTime := GetNextSlotTime(c.Source, blockAfter)
	// slack is by how much this wallet is younger than the oldest of that slot.
	var slack time.Duration
	switch stage {
	case AwaitingInclusion:
		slotTime = c.findInclusionSlot(blockAfter)
		// There is none on the faster ledger, where a second submission needs all of the time until the next slot.
		slack = startTime.Add(c.Source.BlockInterval - c.Destination.BlockInterval).Sub(slotTime)
	case AwaitingCredit:
		slotTime = GetNextSlotTime(c.Destination, blockAfter)
		slack = startTime.Add(c.Source.BlockInterval + c.Destination.BlockInterval).Sub(slotTime)
	default:
	}
	return deadline{
		dueTime:      slotTime.Add(OverdueDelay + max(slack, 0)/slackDivisor),
		slackEndTime: slotTime.Add(OverdueDelay + slack),
	}
}

// measureOutage returns the longer of the stall that the evidence of event shows and of the time by which the wait
// exceeds a normal one. An operator whose clock is ahead cannot lengthen it.
func (c *Config) measureOutage(stage Stage, startTime time.Time, event *Event) time.Duration {
	normalEndTime := startTime.Add(c.Source.BlockInterval + c.Destination.BlockInterval)
	stallDuration := selectEarlier(event.SignedTime, event.Time).Sub(GetNextSlotTime(c.getSchedule(stage), event.BlockTime))
	return max(event.Time.Sub(normalEndTime), stallDuration)
}

// computeTolerance returns for how long after the expiry of its evidence a wallet starts no probe. Wallets that share
// evidence must not all start theirs at once. The end of an outage releases all wallets that arrived during it, and
// their probes would take the processors from those results.
func (c *Config) computeTolerance(event *Event, outageDuration time.Duration) time.Duration {
	releaseDuration := min(outageDuration/outageDivisor, c.getSlowerSchedule().BlockInterval/2)
	return max(time.Duration(event.Jitter*float64(OverdueDelay)), event.applyJitter(releaseDuration))
}

func (c *Config) findInclusionSlot(submitTime time.Time) time.Time {
	return GetNextSlotTime(c.Source, submitTime.Add(submissionLeadTime))
}

// computeDeferredDeadline returns the deadline of the credit of a transfer that is submitted at startTime.
func (c *Config) computeDeferredDeadline(startTime time.Time) deadline {
	return c.computeDeadline(AwaitingCredit, startTime, c.findInclusionSlot(startTime))
}

// ComputeCreditDueTime returns when the credit of a transfer that is submitted at startTime is overdue.
func (c *Config) ComputeCreditDueTime(startTime time.Time) time.Time {
	return c.computeDeferredDeadline(startTime).dueTime
}

// computeCopyTime lets a second submission reach the same block as the first. That may have been accepted and
// dropped, which nothing else reveals before the slot is lost.
func (c *Config) computeCopyTime(startTime time.Time) time.Time {
	if !c.ExpectsReceipt {
		return startTime.Add(min(submissionLeadTime, GetNextSlotTime(c.Source, startTime).Sub(startTime)-submissionLeadTime))
	}
	// Two thirds of the time until the slot are left for the probe and its handshakes. The timeout is no shorter,
	// because each receipt that is merely late adds a connection to gateways that are already slow.
	slotTime, maxTimeout := GetNextSlotTime(c.Source, startTime.Add(minReceiptTimeout)), maxReceiptTimeout
	if c.DefersSaved {
		// Any slot before that of the credit is early enough.
		lastSlotTime := c.Source.GetSlotTime(c.Source.GetSlot(GetNextSlotTime(c.Destination, slotTime).Add(-time.Millisecond)))
		if !startTime.Before(c.Source.GenesisTime) {
			slotTime = selectLater(slotTime, lastSlotTime)
		}
		maxTimeout = maxDeferredReceiptTimeout
	}
	return startTime.Add(min(max(slotTime.Sub(startTime)/3, minReceiptTimeout), maxTimeout))
}

// ComputeBurstRemainder returns for how long after now the gateways may still be pushing the results of the slower
// ledger's block. Its own credits come first, and those of the transfers that it saved follow one faster block later.
// A delay by that much costs a new transfer no slot of the slower ledger.
func (c *Config) ComputeBurstRemainder(now time.Time) time.Duration {
	slower := c.getSlowerSchedule()
	fasterInterval := min(c.Source.BlockInterval, c.Destination.BlockInterval)
	sinceSlot := slower.BlockInterval - GetNextSlotTime(slower, now).Sub(now)
	return max(min(fasterInterval+time.Second, slower.BlockInterval/4)-sinceSlot, 0)
}

// getSchedule returns that of the ledger whose block ends stage.
func (c *Config) getSchedule(stage Stage) protocol.Schedule {
	if stage == AwaitingCredit {
		return c.Destination
	}
	return c.Source
}

func (c *Config) getSlowerSchedule() protocol.Schedule {
	if c.Destination.BlockInterval > c.Source.BlockInterval {
		return c.Destination
	}
	return c.Source
}

func selectLater(left, right time.Time) time.Time {
	if right.After(left) {
		return right
	}
	return left
}

func selectEarlier(left, right time.Time) time.Time {
	if right.Before(left) {
		return right
	}
	return left
}

// applyJitter returns between 0.5 and 1.5 times meanDelay.
func (e *Event) applyJitter(meanDelay time.Duration) time.Duration {
	return time.Duration((0.5 + e.Jitter) * float64(meanDelay))
}
