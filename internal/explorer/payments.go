package explorer

import (
	"cmp"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// payment is a transfer or a send. Its block and its denom are those of its source. If that block is not
// indexed, it has no ID, and has the block of its credit.
type payment struct {
	ID    protocol.Hash  `json:"id,omitzero"`
	State txstatus.State `json:"state"`
	// IsDeclined is set for an unsettled transfer that the destination has declined.
	IsDeclined bool `json:"declined,omitempty"`
	statusreport.Milestone
	statusreport.Payment
	DisplayMemo string `json:"display_memo,omitempty"`
}

// timeline lists payments, newest first.
type timeline struct {
	Payments []payment `json:"payments"`
	// Truncated is set if there may be older payments within Coverage.
	Truncated bool        `json:"truncated"`
	Coverage  [2]coverage `json:"coverage"`
}

// newPayment describes a packet that this ledger saved at height for destination.
func (l *ledger) newPayment(height uint64, destination *ledger, packet *protocol.Packet) (payment, error) {
	blockTime, err := l.Index.GetBlockTime(height)
	return payment{
		Milestone: statusreport.Milestone{Ledger: l.ID(), Height: height, Time: blockTime},
		Payment: statusreport.Payment{
			Sender:   protocol.FormatAddress(l.ID(), packet.Sender),
			Receiver: protocol.FormatAddress(destination.ID(), packet.Receiver),
			Coin:     protocol.Coin{Denom: packet.Denom, Amount: packet.Amount},
			Memo:     packet.Memo,
		},
		DisplayMemo: protocol.EscapeText(packet.Memo),
	}, err
}

func (e *Explorer) listLatestPayments() (timeline, error) {
	payments := []payment{}
	for _, l := range e.ledgers {
		var latest []payment
		for _, height := range slices.Backward(l.tracker.ListPaymentHeights()) {
			added, err := l.listLastPayments(height, overview.LatestPaymentCount-len(latest))
			if err != nil && !errors.Is(err, eventlog.ErrPruned) {
				return timeline{}, err
			}
			latest = append(latest, added...)
		}
		payments = append(payments, latest...)
	}
	sortNewestFirst(payments)
	return timeline{
		Payments:  payments[:min(len(payments), overview.LatestPaymentCount)],
		Truncated: len(payments) >= overview.LatestPaymentCount,
		Coverage:  e.describeCoverage(),
	}, nil
}

func sortNewestFirst(payments []payment) {
	slices.SortStableFunc(payments, func(left, right payment) int { return right.Time.Compare(left.Time) })
}

// listLastPayments returns up to limit payments of the block at height, from its end.
func (l *ledger) listLastPayments(height uint64, limit int) (payments []payment, err error) {
	if limit == 0 {
		return nil, nil
	}
	_, events, err := l.Index.ReadEvents(height, protocol.EventTransactionsIncluded)
	for _, event := range slices.Backward(events) {
		for _, transaction := range slices.Backward(event.(*protocol.TransactionsIncluded).Transactions) {
			destination := l
			if transaction.Kind == protocol.OperationTransfer {
				destination = l.counterparty
			} else if transaction.Kind != protocol.OperationSend {
				continue
			}
			status, err := l.readStatus(transaction.ID)
			if status == nil {
				return payments, err
			}
			described, err := l.newPayment(height, destination, &status.Packet)
			described.ID = status.ID
			described.State = status.State
			described.IsDeclined = status.Declined
			if payments = append(payments, described); err != nil || len(payments) == limit {
				return payments, err
			}
		}
	}
	return payments, err
}

// readStatus returns nil if no indexed block of this ledger executed the transaction id.
func (l *ledger) readStatus(id protocol.Hash) (*txstatus.Status, error) {
	// The height is read first, so the transfer is known to have no credit at that height.
	destinationHeight := l.counterparty.Follower.GetTip().Height
	indexed, err := service.ReadIndexedState(l.Ledger, id)
	if indexed.Transaction == nil {
		return nil, err
	}
	status, _, err := l.convertTransaction(id, indexed)
	if err != nil {
		return nil, err
	}
	status.Refundable = destinationHeight >= status.Packet.TimeoutHeight
	l.markHiddenCredit(status, nil)
	return status, nil
}

// describeTransfer returns the payment of the transfer id, which this ledger saved at height.
func (l *ledger) describeTransfer(id protocol.Hash, height uint64, packet *protocol.Packet) (payment, error) {
	described, err := l.newPayment(height, l.counterparty, packet)
	if err != nil {
		return described, err
	}
	described.ID = id
	outcome, err := l.Index.FindSettlement(id)
	if described.State = transferStates[outcome]; described.State != "" || err != nil {
		return described, err
	}
	status, err := l.readStatus(id)
	if status == nil {
		return described, cmp.Or(err, eventlog.ErrPruned)
	}
	described.State = status.State
	described.IsDeclined = status.Declined
	return described, nil
}

// convertPayment describes a withdrawal or a deposit of this ledger.
func (l *ledger) convertPayment(row *index.Row) (payment, error) {
	packet := &protocol.Packet{
		Sender:  row.Address,
		Payment: protocol.Payment{Receiver: row.Counterparty, Denom: row.Denom, Amount: row.Amount, Memo: row.Memo},
	}
	if row.Kind == statement.KindDeposit {
		packet.Sender, packet.Receiver = packet.Receiver, packet.Sender
	}
	if !row.IsCrossLedger {
		described, err := l.newPayment(row.Height, l, packet)
		described.ID = row.TransactionID
		described.State = txstatus.StateExecuted
		return described, err
	}
	if !row.HasOrigin() {
		return l.describeTransfer(row.TransactionID, row.Height, packet)
	}
	packet.Denom = l.Source.Route().ConvertDenom(row.Denom)
	described, err := l.counterparty.describeTransfer(row.TransactionID, row.Origin.SourceHeight, packet)
	if errors.Is(err, eventlog.ErrPruned) {
		described.State = txstatus.StateCredited
		described.Milestone = statusreport.Milestone{Ledger: l.ID(), Height: row.Height, Time: row.Time}
		described.Denom = row.Denom
		return described, nil
	}
	return described, err
}
