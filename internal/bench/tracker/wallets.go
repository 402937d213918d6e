package tracker

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// maxWalletErrors is the number of failed wallets whose error is kept.
const maxWalletErrors = 20

// ReasonWalletError is a transfer that was never saved because its wallet got an error.
const ReasonWalletError protocol.Code = "wallet_error"

// OutcomeKind is how a transfer ended.
type OutcomeKind string

// Outcome kinds.
const (
	OutcomeCredited OutcomeKind = "credited"
	OutcomeRefunded OutcomeKind = "refunded"
	// OutcomeNotIncluded means that no block has executed the transfer, and none can.
	OutcomeNotIncluded OutcomeKind = "not included"
	// OutcomeRejected is a rejection that a wallet received. The SDK does not promise that it is final.
	OutcomeRejected OutcomeKind = "rejected"
)

// Outcome is the end of a transfer.
type Outcome struct {
	Kind OutcomeKind
	// Height is that of the block with the credit or the refund, or 0 if it is unknown.
	Height uint64
}

// WalletSignature holds the values that a wallet's SDK chose for its transaction.
type WalletSignature struct {
	ID                              protocol.Hash
	ValidUntilHeight, TimeoutHeight uint64
	SignedAt                        time.Time
	// HasPaymentID means that the wallet may sign further transactions for its transfer, until it has a result.
	HasPaymentID bool
}

// WalletResult is what a wallet reports when it disconnects.
type WalletResult struct {
	// Outcome is zero if the wallet got an error instead. VerifiedAt is when it had either.
	Outcome    Outcome
	VerifiedAt time.Time
	// Rejection is the code of OutcomeRejected.
	Rejection  protocol.Code
	WasRetried bool
	Error      string
}

// WalletCounts compares the wallets' results with the blocks.
type WalletCounts struct {
	Completed, Failed, Retried uint64
	// Errors describes the earliest failures.
	Errors []string
}

// wallet is tracked until both its own result and the outcome in the blocks are known.
type wallet struct {
	sourceIndex int
	record      Record
	// packet is the requested payment. The signature supplies only its timeout height, so an SDK that
	// signed anything else is detected.
	packet protocol.Packet
	// transfer is nil until the wallet has signed.
	transfer *Transfer
	result   *WalletResult
	outcome  Outcome
	signedAt time.Time
	// validUntilHeight is the highest of the wallet's transactions.
	validUntilHeight uint64
	// history is nil until a block has credited the transfer.
	history *History
	// timeoutTime is when the destination committed the block at the timeout height of a refunded transfer, or zero.
	timeoutTime time.Time
}

// AddWallet counts a transfer of packet as offered, and returns the ID of the wallet that must send it.
func (t *Tracker) AddWallet(sourceIndex int, packet protocol.Packet, record Record) (walletID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastWalletID++
	t.runningWalletCount++
	record.walletID = t.lastWalletID
	t.wallets[record.walletID] = &wallet{sourceIndex: sourceIndex, record: record, packet: packet}
	t.getGroup(sourceIndex, &record).Offered++
	return record.walletID
}

// CountRunningWallets returns the number of wallets that have not reported a result.
func (t *Tracker) CountRunningWallets() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.runningWalletCount
}

// RecordWalletSignature must precede the block that executes the wallet's transaction.
func (t *Tracker) RecordWalletSignature(walletID uint64, signature WalletSignature) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.wallets[walletID]
	if tracked == nil {
		return // The run has finished.
	}
	tracked.packet.TimeoutHeight = signature.TimeoutHeight
	tracked.validUntilHeight = max(tracked.validUntilHeight, signature.ValidUntilHeight)
	if transfer := tracked.transfer; transfer != nil {
		if !transfer.isResolved {
			transfer.Repeats = append(transfer.Repeats, Repeat{ID: signature.ID, PacketDigest: DigestPacket(tracked.packet)})
			t.directions[tracked.sourceIndex].unsaved[signature.ID] = transfer
		}
		return
	}
	tracked.signedAt = signature.SignedAt
	tracked.record.PacketDigest = DigestPacket(tracked.packet)
	// The delivery stays in progress until the result, so the harness never resubmits for a wallet.
	submission := &Submission{
		SourceIndex: tracked.sourceIndex, ValidUntilHeight: signature.ValidUntilHeight,
		Transfers: []Transfer{{ID: signature.ID, Record: tracked.record, mayBePooled: true}},
	}
	if signature.HasPaymentID {
		submission.ValidUntilHeight = math.MaxUint64
	}
	tracked.transfer = &submission.Transfers[0]
	t.addSubmission(submission)
}

// RecordWalletResult records the latency of a wallet, and judges its result once the blocks have decided.
func (t *Tracker) RecordWalletResult(walletID uint64, result WalletResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked := t.wallets[walletID]
	if tracked == nil {
		return // The run has finished.
	}
	t.runningWalletCount--
	tracked.result = &result
	if result.WasRetried {
		t.walletCounts.Retried++
	}
	if result.Outcome.Kind == OutcomeCredited {
		t.recordCredit(t.getGroup(tracked.sourceIndex, &tracked.record), &tracked.record, result.VerifiedAt.Sub(t.start))
	}
	reason := cmp.Or(result.Rejection, ReasonWalletError)
	if tracked.transfer == nil {
		t.countRejection(tracked.sourceIndex, &tracked.record, reason)
		return
	}
	tracked.transfer.submission.ValidUntilHeight = tracked.validUntilHeight
	if result.Outcome.Kind == OutcomeRejected || result.Outcome.Kind == "" {
		tracked.transfer.rejection = reason
		tracked.transfer.submission.deliveredAt = result.VerifiedAt
	}
	t.validateWalletResult(tracked)
}

// recordOutcome records what the blocks show for record. It has no effect unless a wallet sent it.
func (t *Tracker) recordOutcome(record *Record, outcome Outcome) {
	if tracked := t.wallets[record.walletID]; tracked != nil {
		tracked.outcome = outcome
		t.validateWalletResult(tracked)
	}
}

func (t *Tracker) validateWalletResult(tracked *wallet) {
	if tracked.result == nil || tracked.outcome.Kind == "" {
		return
	}
	delete(t.wallets, tracked.record.walletID)
	claimed := tracked.result.Outcome
	actual := tracked.outcome
	if claimed.Kind == OutcomeCredited && actual.Kind == OutcomeCredited {
		t.rankCredit(Credit{
			ID: tracked.transfer.ID, SourceIndex: tracked.sourceIndex, History: tracked.history, ScheduledOffset: tracked.record.Offset,
			SignedOffset: tracked.signedAt.Sub(t.start), VerifiedOffset: tracked.result.VerifiedAt.Sub(t.start),
		})
	}
	if claimed.Kind == OutcomeRefunded && !tracked.timeoutTime.IsZero() {
		t.getGroup(tracked.sourceIndex, &tracked.record).RefundLatency.Record(tracked.result.VerifiedAt.Sub(tracked.timeoutTime))
	}
	switch {
	case claimed.Kind == OutcomeRejected && actual.Kind != OutcomeNotIncluded:
		t.countFailedWallet(fmt.Sprintf("transfer %s was rejected with %s, and then %s",
			tracked.transfer.ID, tracked.result.Rejection, actual.Kind))
	case claimed.isVerified() && (claimed.Kind != actual.Kind || cmp.Or(claimed.Height, actual.Height) != actual.Height):
		evidence := fmt.Sprintf("a wallet verified that transfer %s was %s at height %d, but it was %s at height %d",
			tracked.transfer.ID, claimed.Kind, claimed.Height, actual.Kind, actual.Height)
		t.violations.Addf("P5", "%s", evidence)
		t.countFailedWallet(evidence)
	case tracked.result.Error != "":
		t.countFailedWallet(tracked.result.Error)
	default:
		t.walletCounts.Completed++
	}
}

func (o Outcome) isVerified() bool { return o.Kind != "" && o.Kind != OutcomeRejected }

func (t *Tracker) countFailedWallet(description string) {
	if t.walletCounts.Failed++; t.walletCounts.Failed <= maxWalletErrors {
		t.walletCounts.Errors = append(t.walletCounts.Errors, description)
	}
}

// failRemainingWallets counts the wallets whose result is missing or unconfirmed at the end of the run.
func (t *Tracker) failRemainingWallets() {
	for _, tracked := range t.wallets {
		if tracked.transfer == nil {
			t.countRejection(tracked.sourceIndex, &tracked.record, ReasonUnresolved)
		} else if tracked.result != nil {
			t.checkUnconfirmedOutcome(tracked)
		}
		t.countFailedWallet(fmt.Sprintf("the wallet of offset %s had the result %+v and the outcome %+v when the drain ended",
			tracked.record.Offset, tracked.result, tracked.outcome))
	}
	clear(t.wallets)
}

// checkUnconfirmedOutcome reports a verified outcome whose block is applied and lacks it. Blocks arrive in causal
// order, so a lag on the other ledger cannot explain that.
func (t *Tracker) checkUnconfirmedOutcome(tracked *wallet) {
	claimed := tracked.result.Outcome
	ledgerIndex := tracked.sourceIndex
	if claimed.Kind == OutcomeCredited {
		ledgerIndex = 1 - ledgerIndex
	}
	if claimed.Height != 0 && claimed.Height <= t.directions[ledgerIndex].appliedHeight {
		t.violations.Addf("P5", "a wallet verified that transfer %s was %s at height %d, but that block lacks the outcome",
			tracked.transfer.ID, claimed.Kind, claimed.Height)
	}
}
