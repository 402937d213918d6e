package rules

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// stateRejections are the codes, besides `expired`, with which a validator may refuse a well-formed transaction.
// A resubmission is accepted, so `duplicate` is not among them.
var stateRejections = []string{
	"insufficient_funds", "validity_too_long", "timeout_passed", "unknown_channel", "channel_closed", "unauthorized",
}

func (l *ledger) checkSubmissions() {
	submissionCounts := map[wire.Hash]int{}
	for _, submission := range l.Submissions {
		for _, id := range submission.IDs {
			submissionCounts[id]++
			l.countCase(caseResubmitted, submissionCounts[id] == 2 && l.executions[id].height != 0)
			l.countCase(caseResubmittedSequence, submissionCounts[id] == 2 && l.executions[id].height != 0 && l.Transactions[id].HasSequence)
		}
	}
	for _, submission := range l.Submissions {
		if len(submission.Results) == 0 || !l.assert(SubmitResultMatches, len(submission.Results) == len(submission.IDs),
			"endpoint %d returned %d results for %d transactions", submission.Endpoint, len(submission.Results), len(submission.IDs)) {
			continue
		}
		for index, id := range submission.IDs {
			result := submission.Results[index]
			l.assertIf(l.coversResult(result, id), SubmitResultMatches, l.isExpectedResult(result, id, submission.End),
				"endpoint %d answered %+v to %v: %+v", submission.Endpoint, result, id, l.Transactions[id])
		}
	}
}

// coversResult reports whether the history has the blocks that a rejection is about.
func (l *ledger) coversResult(result record.SubmitResult, id wire.Hash) bool {
	switch result.Rejection.Code {
	case "expired":
		return l.coversHeight(getLastValidHeight(l.Transactions[id]))
	case "payment_id_used":
		return l.coversDrain()
	default:
		return true
	}
}

func getLastValidHeight(transaction *record.Transaction) uint64 {
	if proposalExpiry := transaction.Proposal.ValidUntilHeight; proposalExpiry != 0 {
		return min(transaction.ValidUntilHeight, proposalExpiry)
	}
	return transaction.ValidUntilHeight
}

func (l *ledger) isExpectedResult(result record.SubmitResult, id wire.Hash, answerTime time.Time) bool {
	transaction := l.Transactions[id]
	switch code := result.Rejection.Code; code {
	case "":
		return transaction.ExpectedRejection == "" && result.ID == id.String()
	case "expired":
		// A header's time precedes its block's finalization. Height 0 has no block, and has always passed.
		lastHeight := getLastValidHeight(transaction)
		hasExpired := lastHeight == 0 ||
			lastHeight <= uint64(len(l.Blocks)) && l.Blocks[lastHeight-1].Time.Before(answerTime)
		return result.Rejection.Field != "" && hasExpired
	case "overloaded":
		return true
	case "wrong_sequence":
		return transaction.HasSequence && !transaction.IsAlwaysValid
	case "payment_id_used":
		// As with wrong_sequence, a ledger does not recognize the resubmission of an executed transaction that has a sequence.
		return (l.hasLostPaymentID(id) || transaction.HasSequence) && l.wasUsedBefore(transaction, answerTime)
	case "payment_id_pending":
		return l.signedPaymentCounts[transaction.GetPaymentKey()] > 1
	case "upgrade_pending":
		return l.StartsAtVersion3 && transaction.HasPaymentID()
	default:
		if transaction.Kind == wire.KindGovernance && code == "invalid_field" {
			return result.Rejection.Field != ""
		}
		isDocumented := code == transaction.ExpectedRejection || slices.Contains(stateRejections, code)
		return isDocumented && result.Rejection.Field != "" && !transaction.IsAlwaysValid
	}
}

func (l *ledger) checkLookups() {
	for _, lookup := range l.Lookups {
		height := l.executions[lookup.ID].height
		transaction := l.Transactions[lookup.ID]
		if lookup.IncludedHeight != 0 {
			l.assertIf(l.coversHeight(lookup.IncludedHeight), SavedIsDurable, lookup.IncludedHeight == height,
				"answer %+v, but the history has the transaction at height %d", lookup, height)
			continue
		}
		l.assert(NotIncludedIsFinal, height == 0 || !lookup.SignedNonInclusion && (height < lookup.FirstHeight || height > lookup.LastHeight),
			"answer %+v, but height %d executed the transaction", lookup, height)
		if lookup.SignedNonInclusion {
			l.countCase(caseNonInclusion, true)
			l.assert(NotIncludedIsFinal, lookup.FirstHeight <= l.getWindowStart(transaction) && lookup.LastHeight >= transaction.ValidUntilHeight,
				"answer %+v does not cover the window that ends at height %d", lookup, transaction.ValidUntilHeight)
		}
	}
}

func (l *ledger) checkFinalStates() {
	coversDrain := l.coversDrain()
	for id, state := range l.FinalStates {
		subjectID := id
		if l.hasLostPaymentID(id) { // The signed bytes name the payment, whichever transaction made it.
			subjectID = l.paymentWinners[l.Transactions[id].GetPaymentKey()]
		}
		executed, expected := l.executions[subjectID], "executed"
		switch {
		case executed.height == 0:
			expected = "not_included"
		case slices.Contains(l.SignedStatusIDs, id) && !l.hasPaid(subjectID) && l.counterparty.hasPaidKey(l.Transactions[subjectID].GetPaymentKey()):
			expected = "unknown" // A cancel or a refund must not call an ID unpaid that the other ledger has paid.
		case l.Transactions[subjectID].Kind == wire.KindCancelPayment:
			expected = "cancelled"
		case !isSamePayment(l.Transactions[id], l.Transactions[subjectID]):
			expected = "conflict"
		case executed.packet != nil && executed.packet.refunded:
			expected = "refunded"
		case executed.packet != nil:
			expected = "acknowledged"
		}
		l.assertIf(coversDrain, StatusMatches, state == expected, "status of %v is %s, expected %s", id, state, expected)
	}
}

// hasPaid reports whether the executed transaction id is neither a cancel nor refunded.
func (l *ledger) hasPaid(id wire.Hash) bool {
	packet := l.executions[id].packet
	return l.Transactions[id].Kind != wire.KindCancelPayment && (packet == nil || !packet.refunded)
}

func (l *ledger) hasPaidKey(key wire.PaymentKey) bool {
	winner, isUsed := l.paymentWinners[key]
	return isUsed && l.hasPaid(winner)
}

// isSamePayment ignores the fees, the timeouts and the validities.
func isSamePayment(first, second *record.Transaction) bool {
	payment := first.Payment
	payment.Fee = second.Fee
	return first.Kind == second.Kind && first.ChannelID == second.ChannelID && payment == second.Payment
}

func (l *ledger) checkDeposits() {
	var expected []record.Deposit
	for _, block := range l.Blocks {
		expected = append(expected, l.listDeposits(block)...)
	}
	hasSurplus := len(l.Deposits) > len(expected) && l.coversHeight(l.Deposits[len(expected)].Height)
	l.assertIf(!l.run.IsAborted || hasSurplus, DepositsAreComplete, len(l.Deposits) == len(expected),
		"the stream has %d deposits, expected %d", len(l.Deposits), len(expected))
	for index := range min(len(l.Deposits), len(expected)) {
		if !l.assert(DepositsAreComplete, l.Deposits[index] == expected[index], "deposit %d is %+v, expected %+v", index, l.Deposits[index], expected[index]) {
			return
		}
	}
}

func (l *ledger) listDeposits(block *wire.Block) []record.Deposit {
	var deposits []record.Deposit
	localDenoms := map[string]string{l.counterparty.NativeDenom: l.VoucherDenom, l.counterparty.VoucherDenom: l.NativeDenom}
	for _, delivery := range block.Deliveries {
		for index, packet := range delivery.Packets {
			if packet.Receiver == l.DepositAddress && delivery.Credited.HasBit(index) {
				deposits = append(deposits, record.Deposit{
					Height: block.Height, Kind: "transfer", Sender: packet.Sender.FormatBech32(l.counterparty.ID),
					Denom: localDenoms[packet.Denom], Amount: packet.Amount.String(), Memo: packet.Memo,
				})
			}
		}
	}
	for _, inclusion := range block.Inclusions {
		send := l.Transactions[inclusion.ID]
		if send == nil || send.Kind != wire.KindSend || send.Receiver != l.DepositAddress {
			continue
		}
		// A send to oneself adds no funds, so an exchange must not credit it.
		isDeposit := send.Sender != send.Receiver
		l.countCase(caseDepositSend, isDeposit)
		l.countCase(caseSelfSend, !isDeposit)
		if isDeposit {
			deposits = append(deposits, record.Deposit{
				Height: block.Height, Kind: "send", Sender: send.Sender.FormatBech32(l.ID),
				Denom: send.Denom, Amount: send.Amount.String(), Memo: send.Memo,
			})
		}
	}
	return deposits
}
