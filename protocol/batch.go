package protocol

const (
	batchDomain = "PRB1"

	// MaxBatchPackets is the most packets in one batch.
	MaxBatchPackets = 1024
	// MaxPacketSize bounds an encoded packet.
	MaxPacketSize = 2*AddressSize + 1 + MaxDenomLength + 2*MaxAmountSize + 2 + MaxMemoSize + 10
	// MaxBatchBodySize bounds the body of a batch.
	MaxBatchBodySize = MaxBatchPackets * MaxPacketSize
)

// Packet is one cross-ledger payment. Its Fee is the delivery share of the transfer's fee; the
// source holds an equal settlement share. Its channel and sequence follow from its index in a batch.
type Packet struct {
	Sender Address
	Payment
	TimeoutHeight uint64
}

// AppendPacket appends the encoding of packet, which is also its Merkle leaf. The body of a batch
// is the concatenation of its encoded packets.
func AppendPacket(buffer []byte, packet *Packet) []byte {
	buffer = append(buffer, packet.Sender[:]...)
	buffer = packet.appendFields(buffer)
	return AppendUvarint(buffer, packet.TimeoutHeight)
}

// ReadPacket reads the encoding of AppendPacket.
func (r *Reader) ReadPacket() Packet {
	return Packet{Sender: r.ReadAddress("sender"), Payment: readPayment(r), TimeoutHeight: r.ReadUvarint("timeout_height")}
}

// ScanPackets calls visit with the index, value and encoding of each packet in the body of a batch.
// It fails unless body holds exactly packetCount packets, possibly after some calls of visit.
func ScanPackets(body []byte, packetCount int, visit func(index int, packet Packet, encoded []byte)) error {
	reader := NewReader(body)
	for index := range packetCount {
		start := len(body) - reader.Len()
		packet := reader.ReadPacket()
		if reader.Err() != nil {
			break
		}
		visit(index, packet, body[start:len(body)-reader.Len()])
	}
	return reader.Finish()
}

// DecodePackets parses the body of a batch of packetCount packets.
func DecodePackets(body []byte, packetCount int) ([]Packet, error) {
	packets := make([]Packet, packetCount)
	if err := ScanPackets(body, packetCount, func(index int, packet Packet, _ []byte) { packets[index] = packet }); err != nil {
		return nil, err
	}
	return packets, nil
}

// ComputePacketsRoot returns the RFC 6962 root of the body of a batch of packetCount packets.
func ComputePacketsRoot(body []byte, packetCount int) (Hash, error) {
	leafHashes := make([]Hash, packetCount)
	if err := ScanPackets(body, packetCount, func(index int, _ Packet, encoded []byte) { leafHashes[index] = HashLeaf(encoded) }); err != nil {
		return Hash{}, err
	}
	return ComputeMerkleRoot(leafHashes), nil
}

// BatchID identifies a batch among those of one source ledger.
type BatchID struct {
	ChannelID  uint64 `json:"channel_id"`
	BatchIndex uint64 `json:"batch_index"`
}

// AppendBatchID appends the channel ID, then the batch index.
func AppendBatchID(buffer []byte, id BatchID) []byte {
	return AppendUvarint(AppendUvarint(buffer, id.ChannelID), id.BatchIndex)
}

// ReadBatchID reads the encoding of AppendBatchID.
func (r *Reader) ReadBatchID() BatchID {
	return BatchID{ChannelID: r.ReadUvarint("channel_id"), BatchIndex: r.ReadUvarint("batch_index")}
}

// BatchHeader describes consecutive packets of one channel from one source block. Sequences and
// batch indexes start at 0.
type BatchHeader struct {
	BatchID
	Ordered bool
	// SourceHeight is the height of the block that created the batch. It orders the deliveries
	// within a block of the destination.
	SourceHeight  uint64
	FirstSequence uint64
	// PacketCount is 1 to MaxBatchPackets.
	PacketCount int
	PacketsRoot Hash
}

// ComputeCommitment returns the value that the source of route stores for the batch.
func (h *BatchHeader) ComputeCommitment(route Route) Hash {
	buffer := append(make([]byte, 0, 160), batchDomain...)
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
