package ledger

import (
	"iter"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// flow counts the tokens of a denom with a protocol.FlowLimit that crossed the ledger's boundary since
// startHeight: in the current fixed window at version 2, and in the current block from version 3. Each count
// includes the packets' delivery shares.
//
// Net outflow is sent - credited. Net inflow is credited - acknowledged, and not credited - sent: a hostile
// counterparty decides what is refunded, and could otherwise raise its quota with transfers that it later
// refunds to itself.
type flow struct {
	// startHeight is 0 without a limit.
	startHeight uint64
	// sent excludes the packets of this window that were refunded.
	sent         protocol.Amount
	credited     protocol.Amount
	acknowledged protocol.Amount
	// outflow and inflow hold the net flow before startHeight. They are empty at version 2.
	outflow flowHistory
	inflow  flowHistory
}

// isWithinLimit reports whether h.sum + count + added - opposite <= limit. A zero limit is none.
func (h *flowHistory) isWithinLimit(count, added, opposite, limit protocol.Amount) bool {
	// With a limit, count and h.sum passed this check together. Without one, h.sum is zero.
	used, _ := count.Add(h.sum)
	total, ok := used.Add(added)
	net, isPositive := total.Sub(opposite)
	return limit.IsZero() || (ok && (!isPositive || net.Cmp(limit) <= 0))
}

func (f *flow) allowsOutflow(limit *protocol.FlowLimit, amount protocol.Amount) bool {
	return f.outflow.isWithinLimit(f.sent, amount, f.credited, limit.MaxOutflow)
}

func (f *flow) allowsInflow(limit *protocol.FlowLimit, amount protocol.Amount) bool {
	return f.inflow.isWithinLimit(f.credited, amount, f.acknowledged, limit.MaxInflow)
}

// addFlow adds amount to count, one of the fields of f, if the denom has a limit. Tokens can cross many times,
// so a count can overflow; isWithinLimit refuses that where the count is limited.
func (f *flow) addFlow(count *protocol.Amount, amount protocol.Amount) {
	if sum, ok := count.Add(amount); ok && f.startHeight != 0 {
		*count = sum
	}
}

// undoOutflows takes back the refunded packets of one batch of sourceHeight. Those from an earlier window are not in sent.
func (f *flow) undoOutflows(sourceHeight uint64, amounts iter.Seq[protocol.Amount]) {
	if sourceHeight >= f.startHeight && !f.sent.IsZero() {
		for amount := range amounts {
			if remaining, ok := f.sent.Sub(amount); ok {
				f.sent = remaining
			}
		}
	}
	f.outflow = f.outflow.removePackets(sourceHeight, amounts)
}

func (m *metadata) checkOutflow(transaction *Transaction, denom bank.DenomIndex) error {
	limit := &m.table.Denoms[denom].FlowLimit
	current := &m.denomStates[denom].flow
	if limit.WindowSeconds == 0 || current.allowsOutflow(limit, transaction.getOutflow()) {
		return nil
	}
	return protocol.Rejectf(protocol.CodeFlowLimitExceeded, "amount", transaction.getAmount(),
		"the net outflow of %s would exceed %s within %d seconds", transaction.denom.Value(), limit.MaxOutflow, limit.WindowSeconds)
}

func (m *metadata) countWindowBlocks(limit *protocol.FlowLimit) uint64 {
	return m.parameters.view.Schedule.CountBlocks(time.Duration(limit.WindowSeconds) * time.Second)
}

// advanceFlows prepares the counts for the next block. Changing a limit keeps the used quota.
func (e *execution) advanceFlows() {
	if e.active.Version >= protocol.Version3 {
		e.advanceFlowHistories()
		return
	}
	nextHeight := e.height + 1
	for index := range e.denomStates {
		current := &e.denomStates[index].flow
		switch windowBlocks := e.countWindowBlocks(&e.table.Denoms[index].FlowLimit); {
		case windowBlocks == 0:
			*current = flow{}
		case current.startHeight == 0 || nextHeight-current.startHeight >= windowBlocks:
			*current = flow{startHeight: nextHeight}
		}
	}
}

func (m *metadata) hasOutflowLimit(transaction *Transaction) bool {
	denom := m.GetDebitKey(transaction).Denom
	return transaction.Kind == protocol.OperationTransfer && denom != unlistedDenom &&
		!m.table.Denoms[denom].FlowLimit.MaxOutflow.IsZero()
}

// canExceedOutflow reports whether bundles would exceed an outflow limit if all their transfers succeeded.
func (m *metadata) canExceedOutflow(bundles []*Bundle) bool {
	if !m.table.hasFlowLimits {
		return false
	}
	var outflows denomSums
	for _, bundle := range bundles {
		for index := range bundle.Transactions {
			transaction := &bundle.Transactions[index]
			if m.hasOutflowLimit(transaction) &&
				!outflows.addAmount(m.GetDebitKey(transaction).Denom, transaction.getOutflow()) {
				return true
			}
		}
	}
	for _, sum := range outflows {
		if !m.denomStates[sum.denom].flow.allowsOutflow(&m.table.Denoms[sum.denom].FlowLimit, sum.amount) {
			return true
		}
	}
	return false
}
