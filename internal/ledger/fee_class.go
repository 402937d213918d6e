package ledger

import "github.com/proofrelay/proofrelay/protocol"

// GetFeeClass returns the class of the fee of transaction, which is 0 if it pays none or its denom is unlisted.
// Execution does not use it.
func (m *metadata) GetFeeClass(transaction *Transaction) protocol.FeeClass {
	denom := m.GetDebitKey(transaction).Denom
	if denom == unlistedDenom {
		return 0
	}
	feeCount := protocol.CountMinimumFees(transaction.SignatureCount(), transaction.PaymentKey() != nil)
	return protocol.ClassifyFee(transaction.fee, m.table.Denoms[denom].MinimumFee, feeCount)
}
