package ledger

import (
	"sort"
	"sync"

	"github.com/proofrelay/proofrelay/protocol"
)

// settlementLog holds the entries of a block's SettlementsPaid events in the compact form of their tallies. Each event
// is built only for its encoding, so a block of refunds never has all of them in memory.
type settlementLog struct {
	settlements []loggedSettlement
	entryCount  int
}

// loggedSettlement stands for the entries of refunds, followed by those of fees.
type loggedSettlement struct {
	firstEntryIndex int
	table           *parameterTable
	batchID         protocol.BatchID
	refunds         []refundedPacket
	feeReceiver     protocol.Address
	fees            denomSums
}

var settlementEventPool = sync.Pool{New: func() any { return new(protocol.SettlementsPaid) }}

func (l *settlementLog) addSettlement(table *parameterTable, tally *settlementTally, feeReceiver protocol.Address) {
	logged := loggedSettlement{
		firstEntryIndex: l.entryCount, table: table, batchID: tally.settlement.Batch.BatchID, refunds: tally.refunds, feeReceiver: feeReceiver,
	}
	for _, fee := range tally.fees {
		if !fee.amount.IsZero() {
			logged.fees = append(logged.fees, fee)
		}
	}
	if entryCount := len(logged.refunds) + len(logged.fees); entryCount > 0 {
		l.settlements = append(l.settlements, logged)
		l.entryCount += entryCount
	}
}

func (l *settlementLog) countEvents() int {
	return (l.entryCount + protocol.MaxEventEntries - 1) / protocol.MaxEventEntries
}

// fillEvent makes event the one at eventIndex. It reuses the memory of event.
func (l *settlementLog) fillEvent(event *protocol.SettlementsPaid, eventIndex int) {
	start := eventIndex * protocol.MaxEventEntries
	next := sort.Search(len(l.settlements), func(index int) bool { return l.settlements[index].firstEntryIndex > start })
	event.Payments = event.Payments[:0]
	for entryIndex := start; entryIndex < min(start+protocol.MaxEventEntries, l.entryCount); entryIndex++ {
		if next < len(l.settlements) && l.settlements[next].firstEntryIndex == entryIndex {
			next++
		}
		logged := &l.settlements[next-1]
		event.Payments = append(event.Payments, logged.buildEntry(entryIndex-logged.firstEntryIndex))
	}
}

func (s *loggedSettlement) buildEntry(index int) protocol.SettlementPayment {
	if index >= len(s.refunds) {
		fee := &s.fees[index-len(s.refunds)]
		return protocol.SettlementPayment{BatchID: s.batchID, Account: s.feeReceiver, Denom: s.table.Denoms[fee.denom].Name, Fee: fee.amount}
	}
	refund := &s.refunds[index]
	return protocol.SettlementPayment{
		BatchID: s.batchID, IsRefund: true, PacketIndex: int(refund.packetIndex),
		Account: refund.sender, Denom: s.table.Denoms[refund.denom].Name, Amount: refund.amount, Fee: refund.fee,
	}
}
