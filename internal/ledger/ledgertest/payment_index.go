package ledgertest

import "github.com/proofrelay/proofrelay/internal/ledger/paymentlog"

// PaymentIndex is a paymentlog.Index in memory.
type PaymentIndex map[paymentlog.Key]uint64

// CountRecords implements paymentlog.Index.
func (x PaymentIndex) CountRecords() uint64 { return uint64(len(x)) }

// FindRecord implements paymentlog.Index.
func (x PaymentIndex) FindRecord(key paymentlog.Key) (height uint64, found bool) {
	height, found = x[key]
	return height, found
}

// BuildPaymentIndex returns an index of the payment IDs that the ledger's blocks have used so far.
func (l *Ledger) BuildPaymentIndex() PaymentIndex {
	index := PaymentIndex{}
	for _, block := range l.blocks {
		for _, record := range block.PaymentRecords {
			index[record.Key()] = record.Height()
		}
	}
	return index
}
