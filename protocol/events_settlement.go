package protocol

const minSettlementPaymentSize = 3 + AddressSize + 3

// SettlementPayment is one credit of a settling relay message: a packet's refund, or the message's settlement shares
// in one denom.
type SettlementPayment struct {
	BatchID BatchID
	// IsRefund means that Account is the sender of the packet at PacketIndex. Otherwise Account is the message's fee
	// receiver, and PacketIndex and Amount are zero.
	IsRefund    bool
	PacketIndex int
	Account     Address
	// Denom is the name on this ledger.
	Denom string
	// Account is credited with Amount plus Fee. Fee is a refund's returned delivery share, or else the sum of the
	// settlement shares.
	Amount Amount
	Fee    Amount
}

func appendSettlementPayment(buffer []byte, payment *SettlementPayment) []byte {
	buffer = AppendBool(AppendBatchID(buffer, payment.BatchID), payment.IsRefund)
	if payment.IsRefund {
		buffer = AppendUvarint(buffer, uint64(payment.PacketIndex))
	}
	buffer = AppendBytes(append(buffer, payment.Account[:]...), payment.Denom)
	return AppendAmount(AppendAmount(buffer, payment.Amount), payment.Fee)
}

func (r *Reader) readSettlementPayment() SettlementPayment {
	payment := SettlementPayment{BatchID: r.ReadBatchID(), IsRefund: r.ReadBool("has_packet_index")}
	if payment.IsRefund {
		index := r.ReadUvarint("packet_index")
		if index >= MaxBatchPackets {
			r.Failf("packet_index", "is %d, expected less than %d", index, MaxBatchPackets)
		}
		payment.PacketIndex = int(index)
	}
	payment.Account = r.ReadAddress("account")
	payment.Denom = r.ReadString("denom", MaxDenomLength)
	payment.Amount = r.ReadAmount("amount")
	payment.Fee = r.ReadAmount("fee")
	return payment
}

// SettlementsPaid lists up to MaxEventEntries credits of a block's BatchSettled events, in their order. Each of those
// contributes its refunds by packet index, and then its settlement shares by denom index.
type SettlementsPaid struct {
	Payments []SettlementPayment
}

// Kind implements Event.
func (*SettlementsPaid) Kind() EventKind { return EventSettlementsPaid }

func (e *SettlementsPaid) encodeBody() []byte {
	return encodeList(e.Payments, minSettlementPaymentSize, appendSettlementPayment)
}

func (e *SettlementsPaid) scanEntries(visit func(entry []byte)) {
	scanList(e.Payments, appendSettlementPayment, visit)
}

func (e *SettlementsPaid) readBody(reader *Reader) {
	e.Payments = make([]SettlementPayment, reader.ReadListCount("payments", MaxEventEntries, minSettlementPaymentSize))
	for index := range e.Payments {
		e.Payments[index] = reader.readSettlementPayment()
	}
}
