package protocol

// FeePayment is one validator's part of a block's fees in one denom.
type FeePayment struct {
	Receiver Address
	Coin
}

// ValidatorFeesPaid lists up to MaxEventEntries nonzero credits by which a version 2 block divided the
// validators' share of the fees.
type ValidatorFeesPaid struct {
	Payments []FeePayment
}

// Kind implements Event.
func (*ValidatorFeesPaid) Kind() EventKind { return EventValidatorFeesPaid }

func (e *ValidatorFeesPaid) encodeBody() []byte {
	buffer := AppendUvarint(nil, uint64(len(e.Payments)))
	for _, payment := range e.Payments {
		buffer = AppendAmount(AppendBytes(append(buffer, payment.Receiver[:]...), payment.Denom), payment.Amount)
	}
	return buffer
}

func (e *ValidatorFeesPaid) readBody(reader *Reader) {
	e.Payments = make([]FeePayment, reader.ReadListCount("payments", MaxEventEntries, AddressSize))
	for index := range e.Payments {
		e.Payments[index] = FeePayment{
			Receiver: reader.ReadAddress("receiver"),
			Coin:     Coin{Denom: reader.ReadString("denom", MaxDenomLength), Amount: reader.ReadAmount("amount")},
		}
	}
}
