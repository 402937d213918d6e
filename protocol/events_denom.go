package protocol

// DenomListed records an ActionListDenom. It credits Supply, which is zero for a voucher, to Receiver.
type DenomListed struct {
	TransactionID Hash
	Denom         string
	Supply        Amount
	Receiver      Address
}

// Kind implements Event.
func (*DenomListed) Kind() EventKind { return EventDenomListed }

func (e *DenomListed) encodeBody() []byte {
	buffer := AppendBytes(appendHashes(nil, e.TransactionID), e.Denom)
	return append(AppendAmount(buffer, e.Supply), e.Receiver[:]...)
}

func (e *DenomListed) readBody(reader *Reader) {
	e.TransactionID = reader.ReadHash("transaction_id")
	e.Denom = reader.ReadString("denom", MaxDenomLength)
	e.Supply = reader.ReadAmount("supply")
	e.Receiver = reader.ReadAddress("receiver")
}
