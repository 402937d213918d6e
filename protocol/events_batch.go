package protocol

// batchEventOverhead bounds the bytes of a batch event other than its packets.
const batchEventOverhead = 256

// BatchSent records, on the source, that a batch was committed and its funds escrowed or burned.
type BatchSent struct {
	Batch BatchHeader
	// Packets is the body of the batch.
	Packets []byte
}

// Kind implements Event.
func (*BatchSent) Kind() EventKind { return EventBatchSent }

func (e *BatchSent) encodeBody() []byte {
	buffer := AppendBatchHeader(make([]byte, 0, batchEventOverhead+len(e.Packets)), &e.Batch)
	return AppendBytes(buffer, e.Packets)
}

func (e *BatchSent) scanEntries(visit func(entry []byte)) { visit(AppendBatchHeader(nil, &e.Batch)) }

func (e *BatchSent) readBody(reader *Reader) {
	e.Batch = reader.ReadBatchHeader()
	e.Packets = reader.ReadBytes("packets", MaxBatchBodySize)
}

// BatchReceived records, on the destination, which packets of a batch were credited.
type BatchReceived struct {
	Batch       BatchHeader
	ProofHeight uint64
	FeeReceiver Address
	Credited    Bitmap
	// Packets is the body of the batch, including the packets that were not credited.
	Packets []byte
}

// Kind implements Event.
func (*BatchReceived) Kind() EventKind { return EventBatchReceived }

func (e *BatchReceived) encodeBody() []byte {
	return AppendBytes(e.appendEntry(make([]byte, 0, batchEventOverhead+len(e.Packets))), e.Packets)
}

func (e *BatchReceived) scanEntries(visit func(entry []byte)) { visit(e.appendEntry(nil)) }

func (e *BatchReceived) appendEntry(buffer []byte) []byte {
	buffer = AppendUvarint(AppendBatchHeader(buffer, &e.Batch), e.ProofHeight)
	return AppendBytes(append(buffer, e.FeeReceiver[:]...), e.Credited)
}

func (e *BatchReceived) readBody(reader *Reader) {
	e.readEntry(reader)
	e.Packets = reader.ReadBytes("packets", MaxBatchBodySize)
}

func (e *BatchReceived) readEntry(reader *Reader) {
	e.Batch = reader.ReadBatchHeader()
	e.ProofHeight = reader.ReadUvarint("proof_height")
	e.FeeReceiver = reader.ReadAddress("fee_receiver")
	e.Credited = reader.ReadBitmap("credited", e.Batch.PacketCount)
}

// BatchSettled records, on the source, the packets that one relay message settled.
type BatchSettled struct {
	Batch        BatchHeader
	ProofHeight  uint64
	FeeReceiver  Address
	Acknowledged Bitmap
	Refunded     Bitmap
}

// Kind implements Event.
func (*BatchSettled) Kind() EventKind { return EventBatchSettled }

func (e *BatchSettled) encodeBody() []byte {
	buffer := AppendBatchHeader(make([]byte, 0, batchEventOverhead+MaxBitmapSize), &e.Batch)
	buffer = append(AppendUvarint(buffer, e.ProofHeight), e.FeeReceiver[:]...)
	return AppendBytes(AppendBytes(buffer, e.Acknowledged), e.Refunded)
}

func (e *BatchSettled) readBody(reader *Reader) {
	e.Batch = reader.ReadBatchHeader()
	e.ProofHeight = reader.ReadUvarint("proof_height")
	e.FeeReceiver = reader.ReadAddress("fee_receiver")
	e.Acknowledged = reader.ReadBitmap("acknowledged", e.Batch.PacketCount)
	e.Refunded = reader.ReadBitmap("refunded", e.Batch.PacketCount)
}

// ReceiptsPruned records, on the destination, a stream's new ReceiveState.PrunedBelow.
type ReceiptsPruned struct {
	StreamID    uint64
	PrunedBelow uint64
}

// Kind implements Event.
func (*ReceiptsPruned) Kind() EventKind { return EventReceiptsPruned }

func (e *ReceiptsPruned) encodeBody() []byte {
	return AppendUvarint(AppendUvarint(nil, e.StreamID), e.PrunedBelow)
}

func (e *ReceiptsPruned) readBody(reader *Reader) {
	e.StreamID = reader.ReadUvarint("stream_id")
	e.PrunedBelow = reader.ReadUvarint("pruned_below")
}
