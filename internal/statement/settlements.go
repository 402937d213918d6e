package statement

import (
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// A BatchSettled event names no account or amount. From protocol version 4, the SettlementsPaid events of its block
// do, so its changes need no other block. The batch that was sent then only adds what identifies a refund: the
// transfer's ID, receiver and memo. Before version 4 that batch is also the only source of the amounts.

// Settlement is a BatchSettled event with its credits.
type Settlement struct {
	Event *protocol.BatchSettled
	// HasPayments means that the block lists the credits of its settlements, and Payments then has those of Event.
	HasPayments bool
	Payments    []protocol.SettlementPayment
}

// JoinSettlements returns the Settlement of each BatchSettled among the events of one block.
func JoinSettlements(events []protocol.Event) map[*protocol.BatchSettled]Settlement {
	var payments []protocol.SettlementPayment
	for _, event := range events {
		if paid, ok := event.(*protocol.SettlementsPaid); ok {
			payments = append(payments, paid.Payments...)
		}
	}
	hasPayments := len(payments) > 0
	settlements := make(map[*protocol.BatchSettled]Settlement)
	for _, event := range events {
		settled, ok := event.(*protocol.BatchSettled)
		if !ok {
			continue
		}
		// This can take the shares of the next event, but only if that has the same batch and the same fee receiver.
		count := min(settled.Refunded.Count(), len(payments))
		for count < len(payments) && !payments[count].IsRefund &&
			payments[count].BatchID == settled.Batch.BatchID && payments[count].Account == settled.FeeReceiver {
			count++
		}
		settlements[settled] = Settlement{Event: settled, HasPayments: hasPayments, Payments: payments[:count:count]}
		payments = payments[count:]
	}
	return settlements
}

// NeedsSentBatch reports whether settled can change the balance of an account.
func NeedsSentBatch(settled *protocol.BatchSettled, isFeeReceiver bool) bool {
	return settled.Refunded.Count() > 0 || (isFeeReceiver && settled.Acknowledged.Count() > 0)
}

// HasRefund reports whether s.Payments has a refund to an account that isListed selects.
func (s *Settlement) HasRefund(isListed func(protocol.Address) bool) bool {
	return slices.ContainsFunc(s.Payments, func(payment protocol.SettlementPayment) bool {
		return payment.IsRefund && isListed(payment.Account)
	})
}

// HasSettledPackets reports whether sent is the batch of settled, with each of its packets. In a copy from the ledger's
// state, a close marker stands for a packet that was settled earlier.
func HasSettledPackets(settled *protocol.BatchSettled, sent *protocol.BatchSent) bool {
	hasAll := sent.Batch == settled.Batch
	err := sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if packet.IsCloseMarker() && (settled.Refunded.IsSet(index) || settled.Acknowledged.IsSet(index)) {
			hasAll = false
		}
	})
	return hasAll && err == nil
}

// RemoveSettledPackets returns sent with a close marker for each packet that one of settlements has.
func RemoveSettledPackets(sent *protocol.BatchSent, settlements []*protocol.BatchSettled) (*protocol.BatchSent, error) {
	remaining := &protocol.BatchSent{Batch: sent.Batch}
	err := sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		hasPacket := func(settled *protocol.BatchSettled) bool {
			return settled.Batch == sent.Batch && (settled.Refunded.IsSet(index) || settled.Acknowledged.IsSet(index))
		}
		if slices.ContainsFunc(settlements, hasPacket) {
			packet = protocol.NewCloseMarker(0, 0)
		}
		remaining.Packets = protocol.AppendPacket(remaining.Packets, &packet)
	})
	return remaining, err
}

// VisitChanges visits the refunds and the relayer's income. sent is the settled batch, and may be nil if s.HasPayments.
// transactionIDs holds the concatenated ID of each packet's transfer, or is nil if those are unknown.
func (s *Settlement) VisitChanges(sent *protocol.BatchSent, transactionIDs []byte, visit Visitor) error {
	refunds := make(map[int]Change)
	var fees feeSums
	if sent != nil {
		var err error
		if fees, err = s.scanSentBatch(sent, transactionIDs, refunds); err != nil {
			return err
		}
	}
	if !s.HasPayments {
		for _, refund := range refunds {
			visit(&refund)
		}
		fees.visitIncome(s.Event.FeeReceiver, KindSettlementFeeIncome, visit)
		return nil
	}
	for index, payment := range s.Payments {
		change := Change{EntryIndex: index - s.Event.Refunded.Count(), Kind: KindSettlementFeeIncome}
		if payment.IsRefund {
			change = refunds[payment.PacketIndex]
			change.EntryIndex = payment.PacketIndex
			change.Kind = KindRefund
		}
		change.Address = payment.Account
		change.Denom = payment.Denom
		change.Amount, _ = payment.Amount.Add(payment.Fee) // The ledger credited this sum.
		visit(&change)
	}
	return nil
}

// scanSentBatch adds the refunds to refunds by packet index, and returns the settlement shares.
func (s *Settlement) scanSentBatch(sent *protocol.BatchSent, transactionIDs []byte, refunds map[int]Change) (fees feeSums, err error) {
	if transactionIDs == nil {
		transactionIDs = make([]byte, sent.Batch.PacketCount*protocol.HashSize)
	}
	if sent.Batch != s.Event.Batch || len(transactionIDs) != sent.Batch.PacketCount*protocol.HashSize {
		return nil, fmt.Errorf("the settlement of batch %v does not match the stored batch", s.Event.Batch.BatchID)
	}
	err = sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		isRefunded := s.Event.Refunded.IsSet(index)
		if isRefunded || s.Event.Acknowledged.IsSet(index) {
			fees.addFee(packet.Denom, packet.Fee)
		}
		if isRefunded {
			change := NewRefund(&packet, protocol.Hash(transactionIDs[index*protocol.HashSize:]))
			change.EntryIndex = index
			refunds[index] = change
		}
	})
	return fees, err
}
