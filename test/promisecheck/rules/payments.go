package rules

import (
	"math/big"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// checkPayments finds the transaction that used each payment ID. It reads the blocks' inclusions and the signed
// transactions, so it relies neither on the payment log nor on the payments_recorded events, which it checks.
func (l *ledger) checkPayments() {
	for _, block := range l.Blocks {
		var expected []wire.RecordedPayment
		for _, inclusion := range block.Inclusions {
			if transaction := l.Transactions[inclusion.ID]; transaction != nil && transaction.HasPaymentID() {
				expected = append(expected, l.addPayment(block.Height, inclusion.ID, transaction))
			}
		}
		l.assert(PaymentIsRecorded, slices.Equal(block.Payments, expected), "height %d recorded the payments %+v, expected %+v", block.Height, block.Payments, expected)
	}
	for id, transaction := range l.Transactions {
		if transaction.HasPaymentID() {
			l.signedPaymentCounts[transaction.GetPaymentKey()]++
			l.countCase(caseLostPaymentID, l.hasLostPaymentID(id))
		}
	}
	for _, attestation := range l.Attestations {
		l.checkAttestation(attestation)
	}
}

func (l *ledger) addPayment(height uint64, id wire.Hash, transaction *record.Transaction) wire.RecordedPayment {
	key := transaction.GetPaymentKey()
	winner, isUsed := l.paymentWinners[key]
	if l.assert(OncePerPaymentID, !isUsed, "%v at height %d and %v at height %d both used payment ID %x of %v",
		winner, l.executions[winner].height, id, height, key.PaymentID, key.Sender) {
		l.paymentWinners[key] = id
	}
	l.assert(ExecuteOnlyValid, l.acceptsPaymentIDs(height), "height %d executed %v, which has a payment ID, too soon after the upgrade", height, id)
	payment := wire.RecordedPayment{PaymentKey: key, TransactionID: id, Kind: transaction.Kind}
	if transaction.Kind == wire.KindCancelPayment {
		payment.Denom = transaction.Denom
		payment.Fee = transaction.Fee
	}
	l.countCase(caseCancel, transaction.Kind == wire.KindCancelPayment)
	l.countCase(caseIdentifiedPayment, transaction.Kind != wire.KindCancelPayment)
	return payment
}

func (l *ledger) acceptsPaymentIDs(height uint64) bool {
	return !l.StartsAtVersion3 || l.activationHeight != 0 && height >= l.activationHeight+uint64(maxValidity/l.BlockInterval)
}

// getUseHeight returns the height that used key, or 0.
func (l *ledger) getUseHeight(key wire.PaymentKey) uint64 {
	return l.executions[l.paymentWinners[key]].height
}

// hasLostPaymentID reports whether another transaction used the payment ID of the transaction id.
func (l *ledger) hasLostPaymentID(id wire.Hash) bool {
	winner, isUsed := l.paymentWinners[l.Transactions[id].GetPaymentKey()]
	return isUsed && winner != id
}

// wasUsedBefore reports whether the payment ID of transaction was used by answerTime. A header's time precedes its finalization.
func (l *ledger) wasUsedBefore(transaction *record.Transaction, answerTime time.Time) bool {
	height := l.getUseHeight(transaction.GetPaymentKey())
	return height != 0 && l.Blocks[height-1].Time.Before(answerTime)
}

func (l *ledger) checkAttestation(attestation record.PaymentAttestation) {
	for _, use := range attestation.Uses {
		expected := wire.PaymentUse{PaymentID: use.PaymentID}
		if height := l.getUseHeight(wire.PaymentKey{Sender: attestation.Sender, PaymentID: use.PaymentID}); height != 0 && height <= attestation.Height {
			expected.Used = true
			expected.Height = height
		}
		l.assertIf(l.coversHeight(attestation.Height), AttestationIsTrue, use == expected,
			"endpoint %d attested %+v for %v at height %d, expected %+v", attestation.Endpoint, use, attestation.Sender, attestation.Height, expected)
		l.countCase(caseUsedAttestation, use.Used)
		l.countCase(caseUnusedAttestation, !use.Used)
	}
}

// checkSettlementPayments compares each settlements_paid event with the credits that applySettlements makes in the
// balance model. The native denom has the lower index.
func (l *ledger) checkSettlementPayments() {
	for _, block := range l.Blocks {
		var expected []wire.SettlementPayment
		for _, settlement := range block.Settlements {
			if sent := l.batches[settlement.BatchID]; sent != nil && l.isVersion4(block.Height) {
				expected = append(expected, l.listSettlementPayments(settlement, sent)...)
			}
		}
		l.assert(SettlementsAreItemized, slices.Equal(block.SettlementPayments, expected),
			"height %d has the settlement payments %+v, expected %+v", block.Height, block.SettlementPayments, expected)
	}
}

// listSettlementPayments returns the refunds of settlement, and then the relayer's income per denom.
func (l *ledger) listSettlementPayments(settlement wire.Settlement, sent *batch) (payments []wire.SettlementPayment) {
	incomes := map[string]*big.Int{l.NativeDenom: {}, l.VoucherDenom: {}}
	for index, packet := range sent.Packets {
		isRefunded := settlement.Refunded.HasBit(index)
		if income := incomes[packet.Denom]; income != nil && (isRefunded || settlement.Acknowledged.HasBit(index)) {
			addAmount(income, packet.Fee.Int())
		}
		if isRefunded {
			payments = append(payments, wire.SettlementPayment{
				Batch: sent.BatchID, IsRefund: true, PacketIndex: uint64(index),
				Account: packet.Sender, Denom: packet.Denom, Amount: packet.Amount, Fee: packet.Fee,
			})
		}
	}
	for _, denom := range []string{l.NativeDenom, l.VoucherDenom} {
		if incomes[denom].Sign() > 0 {
			payments = append(payments, wire.SettlementPayment{Batch: sent.BatchID, Account: settlement.FeeReceiver, Denom: denom, Fee: wire.NewAmount(incomes[denom])})
		}
	}
	return payments
}
