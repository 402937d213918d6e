package ledgertest

import "github.com/proofrelay/proofrelay/protocol"

// PaymentFee is the minimum fee of a single key's transaction with a payment ID.
const PaymentFee = 2 * MinimumFee

// BuildPayment is BuildTransfer with PaymentFee.
func (l *Ledger) BuildPayment(amount uint64) *protocol.Transfer {
	transfer := l.BuildTransfer(amount)
	transfer.Fee = protocol.NewAmount(PaymentFee)
	return transfer
}

// BuildCancel returns a cancel with PaymentFee in the ledger's first denom.
func (l *Ledger) BuildCancel() *protocol.CancelPayment {
	return &protocol.CancelPayment{FeeDenom: l.Parameters.Denoms[0].Name, Fee: protocol.NewAmount(PaymentFee)}
}

// SignPayment is SignOperation with the payment ID of identifier.
func (l *Ledger) SignPayment(accountIndex int, identifier string, operation protocol.Operation) protocol.SignedTransaction {
	transaction := l.BuildTransaction(operation)
	transaction.PaymentID = protocol.DerivePaymentID(identifier)
	return transaction.Sign(DeriveAccountKey(accountIndex))
}
