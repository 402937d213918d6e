package tracker

import (
	"cmp"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/protocol"
)

// Reasons in Result.RejectedByReason, besides the codes of protocol.Rejection.
const (
	// ReasonOverloaded is a refusal for overload that was not retried.
	ReasonOverloaded protocol.Code = "overloaded"
	// ReasonUnresolved is a transfer that was neither saved nor rejected when the run ended.
	ReasonUnresolved protocol.Code = "unresolved"
)

const (
	// reorderingMargin is how much later than a submission another one must have been accepted for
	// its inclusion to suggest that the first was lost.
	reorderingMargin = 250 * time.Millisecond
	// proposalMargin is how long before its commit a block is assumed to have been proposed.
	proposalMargin = time.Second
	// maxResubmitGap caps the number of blocks between two deliveries of one submission.
	maxResubmitGap = 4
)

// Transfer is one signed transfer.
type Transfer struct {
	ID     protocol.Hash
	Signed protocol.SignedTransaction
	// Sender is the index of the account that signed.
	Sender uint64
	Record Record
	// Repeats are further transactions with the payment ID of Signed.
	Repeats []Repeat

	submission *Submission
	// isResolved is set once the transfer is saved or finally rejected.
	isResolved bool
	// mayBePooled is set once a validator has accepted the transfer or failed to answer.
	mayBePooled bool
	// rejection is a confirmed rejection that is not final yet.
	rejection protocol.Code
}

// Repeat is a further transaction of a Transfer.
type Repeat struct {
	ID protocol.Hash
	// Signed is nil if a wallet submits it.
	Signed protocol.SignedTransaction
	// PacketDigest replaces that of the Record if this transaction executes.
	PacketDigest uint64
}

// Submission is the transfers of one request. All have the same source and validity.
type Submission struct {
	SourceIndex      int
	ValidUntilHeight uint64
	Transfers        []Transfer
	// EndpointIndex belongs to the deliverer: it is the validator of the latest attempt.
	EndpointIndex int

	unresolvedCount int
	// deliveredAt is when the latest delivery finished. It is zero while one is in progress.
	deliveredAt        time.Time
	resubmitCount      uint64
	nextResubmitHeight uint64
}

// Add counts the transfers of submission as offered. The caller then delivers them, and calls
// FinishDelivery.
func (t *Tracker) Add(submission *Submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addSubmission(submission)
	for index := range submission.Transfers {
		t.getGroup(submission.SourceIndex, &submission.Transfers[index].Record).Offered++
	}
}

func (t *Tracker) addSubmission(submission *Submission) {
	source := &t.directions[submission.SourceIndex]
	source.submissions = append(source.submissions, submission)
	submission.unresolvedCount = len(submission.Transfers)
	for index := range submission.Transfers {
		transfer := &submission.Transfers[index]
		transfer.submission = submission
		source.unsaved[transfer.ID] = transfer
		for _, repeat := range transfer.Repeats {
			source.unsaved[repeat.ID] = transfer
			transfer.mayBePooled = true // Nothing reports the answer to a repeat.
		}
	}
}

// ListDeliverable returns the transfers of submission that are neither saved nor rejected.
func (t *Tracker) ListDeliverable(submission *Submission) []*Transfer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	deliverable := make([]*Transfer, 0, submission.unresolvedCount)
	for index := range submission.Transfers {
		if transfer := &submission.Transfers[index]; transfer.isDeliverable() {
			deliverable = append(deliverable, transfer)
		}
	}
	return deliverable
}

func (t *Transfer) isDeliverable() bool { return !t.isResolved && t.rejection == "" }

// MarkPossiblyPooled records that a validator accepted transfers, or may have.
func (t *Tracker) MarkPossiblyPooled(transfers []*Transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, transfer := range transfers {
		transfer.mayBePooled = true
	}
}

// Reject records that transfer will not be submitted again. That is final at once only if no
// validator can hold it.
func (t *Tracker) Reject(transfer *Transfer, reason protocol.Code) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transfer.rejection = reason
	if !transfer.mayBePooled {
		t.finalizeRejection(transfer, reason)
	}
}

// FinishDelivery records that, at the time now, each transfer of submission is accepted or rejected.
func (t *Tracker) FinishDelivery(submission *Submission, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	submission.deliveredAt = now
}

func (t *Tracker) resolveTransfer(transfer *Transfer) {
	transfer.isResolved = true
	transfer.submission.unresolvedCount--
	unsaved := t.directions[transfer.submission.SourceIndex].unsaved
	delete(unsaved, transfer.ID)
	for _, repeat := range transfer.Repeats {
		delete(unsaved, repeat.ID)
	}
}

// selectTransaction makes t describe its transaction with the given ID, which has executed.
func (t *Transfer) selectTransaction(id protocol.Hash) {
	if index := slices.IndexFunc(t.Repeats, func(repeat Repeat) bool { return repeat.ID == id }); index >= 0 {
		t.ID = id
		t.Record.PacketDigest = t.Repeats[index].PacketDigest
	}
}

func (t *Tracker) finalizeRejection(transfer *Transfer, defaultReason protocol.Code) {
	if transfer.isResolved {
		return
	}
	t.resolveTransfer(transfer)
	t.countRejection(transfer.submission.SourceIndex, &transfer.Record, cmp.Or(transfer.rejection, defaultReason))
}

func (t *Tracker) countRejection(sourceIndex int, record *Record, reason protocol.Code) {
	t.getGroup(sourceIndex, record).Rejected++
	t.rejectedByReason[string(reason)]++
	// A block that the tracker has not applied may have executed an unresolved transfer, so a wallet that
	// verified its credit contradicts nothing.
	if reason != ReasonUnresolved {
		t.recordOutcome(record, Outcome{Kind: OutcomeNotIncluded})
	}
}

// applyInclusions marks transfers as saved, and raises newestAcceptance to their delivery times.
func (t *Tracker) applyInclusions(source *direction, block *follower.ObservedBlock, event *protocol.TransactionsIncluded, newestAcceptance *time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	saved := t.describeStep(block)
	for index := range event.Transactions {
		included := &event.Transactions[index]
		if included.Kind != protocol.OperationTransfer {
			continue
		}
		transfer := source.unsaved[included.ID]
		if transfer == nil {
			continue // applySent decides whether another client may have sent it.
		}
		t.resolveTransfer(transfer)
		transfer.selectTransaction(included.ID)
		if included.Fee != transfer.Record.Fee {
			t.violations.Addf("P1", "transfer %s paid the fee %s at height %d, but its sender signed %s",
				included.ID, included.Fee, block.Height(), transfer.Record.Fee)
		}
		source.addPacket(included, transfer.Record, block.CommitTime, saved)
		group := t.getGroup(source.sourceIndex, &transfer.Record)
		group.Saved++
		if t.hasMissedSlot(&transfer.Record, block) {
			group.MissedSlots++
		}
		group.SaveLatency.Record(block.SeenAt.Sub(t.start) - transfer.Record.Offset)
		if transfer.submission.resubmitCount == 0 && transfer.submission.deliveredAt.After(*newestAcceptance) {
			*newestAcceptance = transfer.submission.deliveredAt
		}
	}
}

// sweepSubmissions finalizes the rejections that block makes final, and reports the submissions that
// it should have included. A block that is merely full includes the oldest submissions first, so it
// causes no resubmission.
func (t *Tracker) sweepSubmissions(source *direction, block *follower.ObservedBlock, newestAcceptance time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	overdueBefore := block.CommitTime.Add(-proposalMargin)
	if !newestAcceptance.IsZero() {
		overdueBefore = newestAcceptance.Add(-reorderingMargin)
	}
	source.submissions = slices.DeleteFunc(source.submissions, func(submission *Submission) bool {
		if submission.unresolvedCount == 0 {
			return true
		}
		hasDeliverable := t.finalizeRejections(submission, block)
		if hasDeliverable && submission.wasDeliveredBefore(overdueBefore) && block.Height() >= submission.nextResubmitHeight {
			submission.resubmitCount++
			submission.nextResubmitHeight = block.Height() + min(submission.resubmitCount, maxResubmitGap)
			submission.deliveredAt = time.Time{}
			t.listener.HandleOverdue(submission)
		}
		return submission.unresolvedCount == 0
	})
}

// ResubmitDelivered reports every unsaved submission of the ledger sourceIndex that the endpoint at endpointIndex
// accepted.
func (t *Tracker) ResubmitDelivered(sourceIndex, endpointIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, submission := range t.directions[sourceIndex].submissions {
		if submission.unresolvedCount > 0 && !submission.deliveredAt.IsZero() && submission.EndpointIndex == endpointIndex {
			submission.deliveredAt = time.Time{}
			t.listener.HandleOverdue(submission)
		}
	}
}

func (s *Submission) wasDeliveredBefore(instant time.Time) bool {
	return !s.deliveredAt.IsZero() && s.deliveredAt.Before(instant)
}

// finalizeRejections rejects the transfers of submission that no block after block can execute.
func (t *Tracker) finalizeRejections(submission *Submission, block *follower.ObservedBlock) (hasDeliverable bool) {
	isExpired := block.Height() >= submission.ValidUntilHeight
	// A block committed after a rejection is at least as high as the state that caused it.
	followsRejections := submission.wasDeliveredBefore(block.CommitTime)
	for index := range submission.Transfers {
		transfer := &submission.Transfers[index]
		isPermanent := transfer.rejection == protocol.CodeChannelClosed || transfer.rejection == protocol.CodeTimeoutPassed
		if isExpired || (isPermanent && followsRejections) {
			t.finalizeRejection(transfer, protocol.CodeExpired)
		}
		hasDeliverable = hasDeliverable || transfer.isDeliverable()
	}
	return hasDeliverable
}
