package protocol

// PaymentContent holds the fields in which two transactions with one payment ID must agree to be the same payment. The
// fee and the timeout are not among them.
type PaymentContent struct {
	Kind      OperationKind
	ChannelID uint64
	Receiver  Address
	Denom     string
	Amount    Amount
	Memo      string
}

// NewPaymentContent returns the content of a transfer or a send. A send has channelID 0.
func NewPaymentContent(kind OperationKind, channelID uint64, payment *Payment) PaymentContent {
	return PaymentContent{
		Kind: kind, ChannelID: channelID, Receiver: payment.Receiver, Denom: payment.Denom, Amount: payment.Amount, Memo: payment.Memo,
	}
}

// GetPaymentContent returns the content of operation. That of any other than a transfer or a send has only its kind.
func GetPaymentContent(operation Operation) PaymentContent {
	switch operation := operation.(type) {
	case *Transfer:
		return NewPaymentContent(operation.Kind(), operation.ChannelID, &operation.Payment)
	case *Send:
		return NewPaymentContent(operation.Kind(), 0, &operation.Payment)
	default:
		return PaymentContent{Kind: operation.Kind()}
	}
}

// ConflictsWith reports whether winner, which used the payment ID of c, pays something else. A cancel pays nothing.
func (c PaymentContent) ConflictsWith(winner PaymentContent) bool {
	return winner.Kind != OperationCancelPayment && c != winner
}
