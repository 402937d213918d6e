package protocol

// Lower bounds of the encoded list elements, which limit what a count can allocate.
const (
	minInclusionSize = HashSize + 1
	minSendSize      = HashSize + 2*AddressSize + 4
)

// IncludedTransaction is the result of one executed transaction. Fields that do not apply to Kind are zero.
type IncludedTransaction struct {
	ID   Hash
	Kind OperationKind
	// BatchID and PacketIndex locate the packet of an OperationTransfer.
	BatchID
	PacketIndex int
	// ChannelID is the channel of an OperationOpenChannel or an OperationCloseChannel.
	ChannelID uint64
	// Fee is the whole fee of an OperationTransfer, whose packet has only the delivery share. It is
	// recorded only if TransactionsIncluded.Detailed is set.
	Fee Amount
}

// TransactionsIncluded lists 1 to MaxEventEntries executed transactions, in execution order.
type TransactionsIncluded struct {
	// Detailed selects the version 2 encoding.
	Detailed     bool
	Transactions []IncludedTransaction
}

// Kind implements Event.
func (*TransactionsIncluded) Kind() EventKind { return EventTransactionsIncluded }

func (e *TransactionsIncluded) encodeBody() []byte {
	const typicalEntrySize = HashSize + 14
	buffer := make([]byte, 0, 3+typicalEntrySize*len(e.Transactions))
	if e.Detailed {
		buffer = append(buffer, version2Marker)
	}
	buffer = AppendUvarint(buffer, uint64(len(e.Transactions)))
	for index := range e.Transactions {
		buffer = e.appendEntry(buffer, &e.Transactions[index])
	}
	return buffer
}

func (e *TransactionsIncluded) scanEntries(visit func(entry []byte)) {
	var entry []byte
	for index := range e.Transactions {
		entry = e.appendEntry(entry[:0], &e.Transactions[index])
		visit(entry)
	}
}

func (e *TransactionsIncluded) appendEntry(buffer []byte, entry *IncludedTransaction) []byte {
	buffer = append(append(buffer, entry.ID[:]...), byte(entry.Kind))
	switch {
	case !e.Detailed:
		batchID := entry.BatchID
		if entry.Kind == OperationOpenChannel {
			batchID.StreamID = entry.ChannelID
		}
		return AppendUvarint(AppendBatchID(buffer, batchID), uint64(entry.PacketIndex))
	case entry.Kind == OperationTransfer:
		return AppendAmount(AppendUvarint(AppendBatchID(buffer, entry.BatchID), uint64(entry.PacketIndex)), entry.Fee)
	case entry.Kind == OperationOpenChannel || entry.Kind == OperationCloseChannel:
		return AppendUvarint(buffer, entry.ChannelID)
	default:
		return buffer
	}
}

func (e *TransactionsIncluded) readBody(reader *Reader) {
	count := reader.ReadListCount("transactions", MaxEventEntries, minInclusionSize)
	readEntry := (*Reader).readVersion1Inclusion
	if count == version2Marker {
		e.Detailed = true
		count = reader.ReadListCount("transactions", MaxEventEntries, minInclusionSize)
		readEntry = (*Reader).readDetailedInclusion
	}
	e.Transactions = make([]IncludedTransaction, count)
	for index := range e.Transactions {
		e.Transactions[index] = readEntry(reader)
	}
}

func (r *Reader) readVersion1Inclusion() IncludedTransaction {
	entry := IncludedTransaction{
		ID:          r.ReadHash("id"),
		Kind:        OperationKind(r.ReadUint8("operation")),
		BatchID:     r.ReadBatchID(),
		PacketIndex: r.readPacketIndex(),
	}
	if entry.Kind == OperationOpenChannel {
		entry.ChannelID = entry.StreamID
		entry.StreamID = 0
	}
	return entry
}

func (r *Reader) readDetailedInclusion() IncludedTransaction {
	entry := IncludedTransaction{ID: r.ReadHash("id"), Kind: OperationKind(r.ReadUint8("operation"))}
	switch entry.Kind {
	case OperationTransfer:
		entry.BatchID = r.ReadBatchID()
		entry.PacketIndex = r.readPacketIndex()
		entry.Fee = r.ReadAmount("fee")
	case OperationOpenChannel, OperationCloseChannel:
		entry.ChannelID = r.ReadUvarint("channel_id")
	}
	return entry
}

func (r *Reader) readPacketIndex() int {
	packetIndex := r.ReadUvarint("packet_index")
	if packetIndex >= MaxBatchPackets {
		r.Failf("packet_index", "is %d, expected less than %d", packetIndex, MaxBatchPackets)
		return 0
	}
	return int(packetIndex)
}

// ExecutedSend is one executed Send.
type ExecutedSend struct {
	ID     Hash
	Sender Address
	Payment
}

func appendExecutedSend(buffer []byte, send *ExecutedSend) []byte {
	return send.appendFields(append(append(buffer, send.ID[:]...), send.Sender[:]...))
}

func (r *Reader) readExecutedSend() ExecutedSend {
	return ExecutedSend{ID: r.ReadHash("id"), Sender: r.ReadAddress("sender"), Payment: readPayment(r)}
}

// SendsExecuted lists up to MaxEventEntries payments within the ledger, in execution order.
type SendsExecuted struct {
	Sends []ExecutedSend
}

// Kind implements Event.
func (*SendsExecuted) Kind() EventKind { return EventSendsExecuted }

func (e *SendsExecuted) encodeBody() []byte {
	const typicalAmountsSize = 16
	size := 2
	for index := range e.Sends {
		size += minSendSize + typicalAmountsSize + len(e.Sends[index].Denom) + len(e.Sends[index].Memo)
	}
	buffer := AppendUvarint(make([]byte, 0, size), uint64(len(e.Sends)))
	for index := range e.Sends {
		buffer = appendExecutedSend(buffer, &e.Sends[index])
	}
	return buffer
}

func (e *SendsExecuted) scanEntries(visit func(entry []byte)) {
	var entry []byte
	for index := range e.Sends {
		entry = appendExecutedSend(entry[:0], &e.Sends[index])
		visit(entry)
	}
}

func (e *SendsExecuted) readBody(reader *Reader) {
	e.Sends = make([]ExecutedSend, reader.ReadListCount("sends", MaxEventEntries, minSendSize))
	for index := range e.Sends {
		e.Sends[index] = reader.readExecutedSend()
	}
}
