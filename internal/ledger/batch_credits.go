package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// A block can credit millions of packets, and its relay messages run in series. The work per packet is
// therefore done when a body arrives, or in the shards.

// queuedDelivery is a batch whose credits wait for runShards.
type queuedDelivery struct {
	body *BatchBody
	// denoms has the local index of each of body.denoms.
	denoms   []bank.DenomIndex
	credited protocol.Bitmap
}

func (b *BatchBody) sumPayments() {
	totals := make([]incomingPayment, len(b.denoms))
	for index := range b.payments {
		payment := &b.payments[index]
		total := &totals[payment.denomOffset]
		amount, isAmountValid := total.amount.Add(payment.amount)
		fee, isFeeValid := total.fee.Add(payment.fee)
		if !isAmountValid || !isFeeValid {
			return
		}
		*total = incomingPayment{denomOffset: payment.denomOffset, amount: amount, fee: fee}
	}
	b.totals = totals
}

func (d *queuedDelivery) buildPayout(payment *incomingPayment) payout {
	key := bank.Key{Address: payment.receiver, Denom: d.denoms[payment.denomOffset]}
	return payout{key: key, amount: &payment.amount, fee: &payment.fee}
}

// appendPayouts appends payouts whose sums by denom are those of the credited packets.
func (d *queuedDelivery) appendPayouts(payouts []payout) []payout {
	if d.body.totals != nil && d.credited.Count() == len(d.body.payments) {
		for index := range d.body.totals {
			payouts = append(payouts, d.buildPayout(&d.body.totals[index]))
		}
		return payouts
	}
	for index := range d.body.payments {
		if d.credited.IsSet(index) {
			payouts = append(payouts, d.buildPayout(&d.body.payments[index]))
		}
	}
	return payouts
}

func (d *queuedDelivery) creditShard(balances *bank.Editor, shardIndex int) {
	for _, index := range d.body.receiverOrder.listIndexes(shardIndex) {
		if d.credited.IsSet(int(index)) {
			credited := d.buildPayout(&d.body.payments[index])
			balances.Credit(credited.key, *credited.amount)
		}
	}
}

func (e *execution) queueDelivery(delivery queuedDelivery) {
	e.deliveries = append(e.deliveries, delivery)
	e.countQueuedPackets(&delivery.body.receiverOrder)
}
