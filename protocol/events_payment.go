package protocol

const minRecordedPaymentSize = AddressSize + PaymentIDSize + HashSize + 1

// RecordedPayment says which transaction used a payment ID.
type RecordedPayment struct {
	Sender        Address
	PaymentID     PaymentID
	TransactionID Hash
	// Kind is OperationTransfer, OperationSend or OperationCancelPayment.
	Kind OperationKind
	// Cancel is set only for OperationCancelPayment, whose fee is in no other event.
	Cancel CancelPayment
}

func appendRecordedPayment(buffer []byte, payment *RecordedPayment) []byte {
	buffer = append(append(buffer, payment.Sender[:]...), payment.PaymentID[:]...)
	buffer = append(append(buffer, payment.TransactionID[:]...), byte(payment.Kind))
	if payment.Kind == OperationCancelPayment {
		return payment.Cancel.appendFields(buffer)
	}
	return buffer
}

func (r *Reader) readRecordedPayment() RecordedPayment {
	payment := RecordedPayment{
		Sender:        r.ReadAddress("sender"),
		PaymentID:     r.readPaymentID(),
		TransactionID: r.ReadHash("transaction_id"),
		Kind:          OperationKind(r.ReadUint8("operation")),
	}
	if !payment.Kind.AcceptsPaymentID() {
		r.Failf("operation", "kind %d cannot have a payment_id", payment.Kind)
	}
	if payment.Kind == OperationCancelPayment {
		payment.Cancel = r.readCancelPayment()
	}
	return payment
}

// PaymentsRecorded lists up to MaxEventEntries executed transactions that have a payment ID, in execution order.
type PaymentsRecorded struct {
	Payments []RecordedPayment
}

// Kind implements Event.
func (*PaymentsRecorded) Kind() EventKind { return EventPaymentsRecorded }

func (e *PaymentsRecorded) encodeBody() []byte {
	return encodeList(e.Payments, minRecordedPaymentSize, appendRecordedPayment)
}

func (e *PaymentsRecorded) scanEntries(visit func(entry []byte)) {
	scanList(e.Payments, appendRecordedPayment, visit)
}

func (e *PaymentsRecorded) readBody(reader *Reader) {
	e.Payments = make([]RecordedPayment, reader.ReadListCount("payments", MaxEventEntries, minRecordedPaymentSize))
	for index := range e.Payments {
		e.Payments[index] = reader.readRecordedPayment()
	}
}
