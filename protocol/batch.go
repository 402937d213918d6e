package protocol

const (
	// MaxBatchPackets is the most packets in one batch.
	MaxBatchPackets = 1024
	// MaxBatchBodySize bounds the body of a batch.
	MaxBatchBodySize = MaxBatchPackets * MaxPacketSize
)

// BatchID identifies a batch among those of one source ledger.
type BatchID struct {
	StreamID   uint64 `json:"stream_id"`
	BatchIndex uint64 `json:"batch_index"`
}

// AppendBatchID appends the stream ID, then the batch index.
func AppendBatchID(buffer []byte, id BatchID) []byte {
	return AppendUvarint(AppendUvarint(buffer, id.StreamID), id.BatchIndex)
}

// ReadBatchID reads the encoding of AppendBatchID.
func (r *Reader) ReadBatchID() BatchID {
	return BatchID{StreamID: r.ReadUvarint("stream_id"), BatchIndex: r.ReadUvarint("batch_index")}
}

// BatchHeader describes consecutive packets of one stream from one source block. Sequences and
// batch indexes start at 0.
type BatchHeader struct {
	BatchID
	Ordered bool
	// SourceHeight is the height of the block that created the batch. It orders the deliveries
	// within a block of the destination.
	SourceHeight uint64
	// FirstSequence is the sequence of the first packet of a version 1 batch, and 0 in a shared stream.
	FirstSequence uint64
	// PacketCount is 1 to MaxBatchPackets.
	PacketCount int
	PacketsRoot Hash
}

// ComputeCommitment returns the value that the source of route stores for the batch.
func (h *BatchHeader) ComputeCommitment(route Route) Hash {
	buffer := make([]byte, 0, 192)
	if IsSharedStream(h.StreamID) {
		buffer = append(append(buffer, "PRB2"...), route.NetworkID[:]...)
	} else {
		buffer = append(buffer, "PRB1"...)
	}
	buffer = AppendBytes(AppendBytes(buffer, route.SourceID), route.DestinationID)
	return HashBytes(AppendBatchHeader(buffer, h))
}

// AppendBatchHeader appends the encoding of header.
func AppendBatchHeader(buffer []byte, header *BatchHeader) []byte {
	buffer = AppendBatchID(buffer, header.BatchID)
	buffer = AppendBool(buffer, header.Ordered)
	buffer = AppendUvarint(buffer, header.SourceHeight)
	buffer = AppendUvarint(buffer, header.FirstSequence)
	buffer = AppendUvarint(buffer, uint64(header.PacketCount))
	return append(buffer, header.PacketsRoot[:]...)
}

// ReadBatchHeader reads the encoding of AppendBatchHeader.
func (r *Reader) ReadBatchHeader() BatchHeader {
	header := BatchHeader{
		BatchID:       r.ReadBatchID(),
		Ordered:       r.ReadBool("ordered"),
		SourceHeight:  r.ReadUvarint("source_height"),
		FirstSequence: r.ReadUvarint("first_sequence"),
	}
	packetCount := r.ReadUvarint("packet_count")
	switch {
	case packetCount == 0 || packetCount > MaxBatchPackets:
		r.Failf("packet_count", "is %d, expected 1 to %d", packetCount, MaxBatchPackets)
	case header.FirstSequence >= NeverClosed-packetCount:
		r.Failf("first_sequence", "%d overflows together with packet_count %d", header.FirstSequence, packetCount)
	default:
		header.PacketCount = int(packetCount)
	}
	header.PacketsRoot = r.ReadHash("packets_root")
	return header
}
