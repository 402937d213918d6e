package index

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// ProvePayment returns the entry of the payment id of sender in the PaymentsRecorded event at position, with its proof
// under that block's header. Both are nil if the event lacks it.
func (x *Index) ProvePayment(
	position eventlog.EventPosition, sender protocol.Address, id protocol.PaymentID,
) (*protocol.RecordedPayment, *protocol.EntryProof, error) {
	recorded, err := readTypedEvent[*protocol.PaymentsRecorded](x, position)
	if err != nil {
		return nil, nil, err
	}
	entryIndex := slices.IndexFunc(recorded.Payments, func(record protocol.RecordedPayment) bool {
		return record.Sender == sender && record.PaymentID == id
	})
	if entryIndex < 0 {
		return nil, nil, nil
	}
	event, err := x.loadEvent(position)
	if err != nil {
		return nil, nil, err
	}
	return new(recorded.Payments[entryIndex]), event.trees.ProveEntry(entryIndex), nil
}
