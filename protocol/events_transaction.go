package protocol

// IncludedTransaction is the result of one executed transaction.
type IncludedTransaction struct {
	ID   Hash
	Kind OperationKind
	// BatchID holds the packet of an OperationTransfer. For OperationOpenChannel its ChannelID is
	// the new channel. It is otherwise zero.
	BatchID
	// PacketIndex is the index of the packet of an OperationTransfer in its batch.
	PacketIndex int
}

// TransactionsIncluded lists up to MaxEventEntries executed transactions, in execution order.
type TransactionsIncluded struct {
	Transactions []IncludedTransaction
}

// Kind implements Event.
func (*TransactionsIncluded) Kind() EventKind { return EventTransactionsIncluded }

func (e *TransactionsIncluded) encodeBody() []byte {
	const typicalEntrySize = HashSize + 8
	buffer := AppendUvarint(make([]byte, 0, 2+typicalEntrySize*len(e.Transactions)), uint64(len(e.Transactions)))
	for index := range e.Transactions {
		entry := &e.Transactions[index]
		buffer = append(append(buffer, entry.ID[:]...), byte(entry.Kind))
		buffer = AppendUvarint(AppendBatchID(buffer, entry.BatchID), uint64(entry.PacketIndex))
	}
	return buffer
}

func (e *TransactionsIncluded) readBody(reader *Reader) {
	e.Transactions = make([]IncludedTransaction, reader.ReadCount("transactions", MaxEventEntries))
	for index := range e.Transactions {
		entry := &e.Transactions[index]
		entry.ID = reader.ReadHash("id")
		entry.Kind = OperationKind(reader.ReadUint8("operation"))
		entry.BatchID = reader.ReadBatchID()
		packetIndex := reader.ReadUvarint("packet_index")
		if packetIndex >= MaxBatchPackets {
			reader.Failf("packet_index", "is %d, expected less than %d", packetIndex, MaxBatchPackets)
			return
		}
		entry.PacketIndex = int(packetIndex)
	}
}

// ExecutedSend is one executed Send.
type ExecutedSend struct {
	ID     Hash
	Sender Address
	Payment
}

// SendsExecuted lists up to MaxEventEntries payments within the ledger, in execution order.
type SendsExecuted struct {
	Sends []ExecutedSend
}

// Kind implements Event.
func (*SendsExecuted) Kind() EventKind { return EventSendsExecuted }

func (e *SendsExecuted) encodeBody() []byte {
	buffer := AppendUvarint(nil, uint64(len(e.Sends)))
	for index := range e.Sends {
		send := &e.Sends[index]
		buffer = send.appendFields(append(append(buffer, send.ID[:]...), send.Sender[:]...))
	}
	return buffer
}

func (e *SendsExecuted) readBody(reader *Reader) {
	e.Sends = make([]ExecutedSend, reader.ReadCount("sends", MaxEventEntries))
	for index := range e.Sends {
		e.Sends[index] = ExecutedSend{ID: reader.ReadHash("id"), Sender: reader.ReadAddress("sender"), Payment: readPayment(reader)}
	}
}
