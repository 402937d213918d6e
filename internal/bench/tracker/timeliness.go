package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// inclusionLeadTime is how long before a slot a transfer must be scheduled to be due in that slot's block.
	inclusionLeadTime = time.Second
	// SlowestCount is the maximum length of Result.Slowest.
	SlowestCount = 20
)

// Step is the block in which a transfer reached a state. Its times are offsets from the start of the load.
type Step struct {
	// Height is 0 if the state was not reached.
	Height                   uint64
	SlotOffset, CommitOffset time.Duration
}

// History holds the steps that the credited transfers of one batch share.
type History struct {
	Saved, Credited, Acknowledged Step
}

// Credit describes one credited transfer.
type Credit struct {
	ID          protocol.Hash
	SourceIndex int
	// ScheduledOffset and VerifiedOffset delimit the latency. SignedOffset is set only for a wallet.
	ScheduledOffset, SignedOffset, VerifiedOffset time.Duration
	*History
}

func (c Credit) getLatency() time.Duration { return c.VerifiedOffset - c.ScheduledOffset }

func (t *Tracker) describeStep(block *follower.ObservedBlock) Step {
	return Step{Height: block.Height(), SlotOffset: block.SlotTime.Sub(t.start), CommitOffset: block.CommitTime.Sub(t.start)}
}

// hasMissedSlot reports whether record was due in the slot before that of block, or in an earlier one.
func (t *Tracker) hasMissedSlot(record *Record, block *follower.ObservedBlock) bool {
	return record.Offset+inclusionLeadTime <= block.SlotTime.Sub(t.start)-block.BlockInterval
}

// rankCredit keeps credit if it is among the slowest so far.
func (t *Tracker) rankCredit(credit Credit) {
	if len(t.slowest) == SlowestCount && credit.getLatency() <= t.slowest[SlowestCount-1].getLatency() {
		return
	}
	t.slowest = append(t.slowest, credit)
	slices.SortFunc(t.slowest, func(left, right Credit) int { return cmp.Compare(right.getLatency(), left.getLatency()) })
	t.slowest = t.slowest[:min(len(t.slowest), SlowestCount)]
}

// listSlowest copies the histories, which later blocks still modify.
func (t *Tracker) listSlowest() []Credit {
	credits := slices.Clone(t.slowest)
	for index := range credits {
		credits[index].History = new(*credits[index].History)
	}
	return credits
}
