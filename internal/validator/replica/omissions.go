package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/protocol"
)

// A valid block that omits pooled transfers delays them by a block interval, and another round takes a
// fraction of a second. A validator therefore prevotes nil for such a block. Like the limits of budget.go,
// this is no validity rule (journal/proposal-budget.md).
const (
	// dueLead is the time in which whatever one validator has pooled is expected to reach the proposer. It is below
	// the 1 s of the inclusion target, because a transaction must first reach enough voters for them to reject a block.
	dueLead = 900 * time.Millisecond
	// A proposal may omit one in duePerOmitted of the due transactions, and likewise of the due packets.
	duePerOmitted = 8
	// Above maxDueOperations, another round is slow, and bundles can be in transit for longer than dueLead.
	maxDueOperations = 200_000
	// maxOmissionRejections bounds the rounds that a peer wastes by sending its bundles to all but the proposer.
	maxOmissionRejections = 2
)

// dueWork is what the pools held dueLead before a slot.
type dueWork struct {
	parent           *ledger.State
	bundles          []*ledger.Bundle
	relays           []*ledger.Relay
	transactionCount int
	packetCount      int
}

// trackDueWork calls recordDueWork before each slot, until ctx ends.
func (r *Replica) trackDueWork(ctx context.Context) error {
	schedule := r.options.Genesis.Schedule
	if schedule.BlockInterval <= time.Second {
		return nil // The next block comes about as soon as the next round.
	}
	for {
		if err := ledgerclock.SleepUntilBeforeSlot(ctx, schedule, r.options.Now, dueLead); err != nil {
			return err
		}
		latest := r.options.Tip.Latest() // It is nil until RecoverState has loaded a state.
		// A late height or a late timer must not make due what arrived after an honest proposal was built.
		if latest != nil && schedule.GetNextSlotTime(latest.Time).Sub(r.options.Now()) >= dueLead/2 {
			r.recordDueWork(latest.State)
		}
	}
}

func (r *Replica) recordDueWork(parent *ledger.State) {
	due := &dueWork{
		parent: parent, bundles: r.options.Mempool.ListCandidates(), relays: r.options.RelayPool.ListCandidates(parent),
	}
	for _, bundle := range due.bundles {
		due.transactionCount += len(bundle.Transactions)
	}
	for _, relay := range due.relays {
		if relay.Body != nil {
			due.packetCount += relay.Message.Batch.PacketCount
		}
	}
	if parent.Version() == protocol.Version1 || due.transactionCount+due.packetCount > maxDueOperations {
		due = nil
	}
	r.due.Store(due)
}

// checkOmissions judges a valid proposal.
func (r *Replica) checkOmissions(executed *execution) error {
	due := r.due.Load()
	if due == nil || due.parent != r.state ||
		r.failures.checkedCount >= min(countByzantineProposers(r.state), maxOmissionRejections) {
		return nil
	}
	transactionCount := r.state.CountOmittedTransactions(executed.block, executed.result.State, due.bundles)
	packetCount := r.state.CountOmittedPackets(executed.block, executed.result.State, due.relays, r.drafts.options)
	if duePerOmitted*transactionCount <= due.transactionCount && duePerOmitted*packetCount <= due.packetCount {
		return nil
	}
	return fmt.Errorf("block omits too much of what was pooled before its slot: %d of %d transactions, and %d of %d packets",
		transactionCount, due.transactionCount, packetCount, due.packetCount)
}
