package index

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Milestone is a block in which a transaction changed state.
type Milestone struct {
	Height uint64
	Time   time.Time
	// FeeReceiver is the relayer that a credit or a settlement paid.
	FeeReceiver protocol.Address
}

// Details is the decoded history of a transaction, of either protocol version.
type Details struct {
	protocol.IncludedTransaction
	// Packet holds the payment of a transfer or a send. The Fee of a transfer is its delivery share.
	Packet protocol.Packet
	Batch  protocol.BatchHeader

	Included *Milestone
	// Credited and Settled are nil unless their block is indexed.
	Credited *Milestone
	Settled  *Milestone
}

// ReadDetails decodes the transaction's events.
func (t *Transaction) ReadDetails() (*Details, error) {
	included, err := readTypedEvent[*protocol.TransactionsIncluded](t.index, t.inclusion.position)
	if err != nil {
		return nil, err
	}
	details := &Details{IncludedTransaction: included.Transactions[t.location.inclusion.entryIndex]}
	if err := t.readPayment(details); err != nil {
		return nil, err
	}
	if details.Included, err = t.index.describeMilestone(t.inclusion); err != nil {
		return nil, err
	}
	if details.Credited, err = t.findMilestone(t.index.counterparty, protocol.EventBatchReceived); err != nil {
		return nil, err
	}
	details.Settled, err = t.findMilestone(t.index, protocol.EventBatchSettled)
	return details, err
}

// ReadPacket decodes the packet of a transfer from memory.
func (t *Transaction) ReadPacket() (_ protocol.Packet, isOrdered bool, _ error) {
	entryIndex := t.location.payment.entryIndex
	packet, err := t.payment.batch.VerifyPacket(entryIndex, t.payment.trees.Packets.ProveLeaf(entryIndex))
	return packet, t.payment.batch.Ordered, err
}

func (t *Transaction) readPayment(details *Details) (err error) {
	switch entryIndex := t.location.payment.entryIndex; t.Kind {
	case protocol.OperationTransfer:
		details.Batch = t.payment.batch
		details.Packet, _, err = t.ReadPacket()
	case protocol.OperationSend:
		executed, err := readTypedEvent[*protocol.SendsExecuted](t.index, t.payment.position)
		if err != nil {
			return err
		}
		send := executed.Sends[entryIndex]
		details.Packet = protocol.Packet{Sender: send.Sender, Payment: send.Payment}
		details.Fee = send.Fee
	}
	return err
}

func (t *Transaction) findMilestone(ledger *Index, kind protocol.EventKind) (*Milestone, error) {
	event, err := t.findOutcome(ledger, kind)
	if event == nil {
		return nil, err
	}
	return ledger.describeMilestone(event)
}

func (x *Index) describeMilestone(event *provableEvent) (*Milestone, error) {
	stamp, err := x.readStamp(event.position.Height)
	return &Milestone{Height: event.position.Height, Time: stamp.time, FeeReceiver: event.feeReceiver}, err
}
