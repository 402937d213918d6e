package protocol

import "encoding/binary"

// MaxPacketSize bounds an encoded packet.
const MaxPacketSize = 2*AddressSize + 1 + MaxDenomLength + 2*MaxAmountSize + 2 + MaxMemoSize + 1 + 3*binary.MaxVarintLen64

// Packet is one cross-ledger payment, or the marker that closes an ordered channel. Its Fee is the
// delivery share of the transfer's fee; the source holds an equal settlement share.
type Packet struct {
	Sender Address
	Payment
	TimeoutHeight uint64

	// InSharedStream selects the version 2 encoding, which includes ChannelID and Sequence. A version 1
	// packet derives both from its batch; BatchHeader.ScanPackets fills them in.
	InSharedStream bool
	ChannelID      uint64
	Sequence       uint64
}

// NewCloseMarker returns the packet that makes the destination delete its end of an ordered channel.
// nextSequence is the number of payments that the channel has sent.
func NewCloseMarker(channelID, nextSequence uint64) Packet {
	return Packet{InSharedStream: true, ChannelID: channelID, Sequence: nextSequence}
}

// IsCloseMarker reports whether p is a result of NewCloseMarker. A marker has no addresses, denom,
// fee or timeout, and no transaction refers to it. Code that sums or lists payments must skip it.
func (p *Packet) IsCloseMarker() bool { return p.InSharedStream && p.Amount.IsZero() }

// AppendPacket appends the encoding of packet, which is also its Merkle leaf. The body of a batch
// is the concatenation of its encoded packets.
func AppendPacket(buffer []byte, packet *Packet) []byte {
	buffer = append(buffer, packet.Sender[:]...)
	buffer = packet.appendFields(buffer)
	if !packet.InSharedStream {
		return AppendUvarint(buffer, packet.TimeoutHeight)
	}
	buffer = AppendUvarint(append(buffer, version2Marker), packet.TimeoutHeight)
	return AppendUvarint(AppendUvarint(buffer, packet.ChannelID), packet.Sequence)
}

// ReadPacket reads the encoding of AppendPacket.
func (r *Reader) ReadPacket() Packet {
	packet := Packet{Sender: r.ReadAddress("sender"), Payment: Payment{Denom: r.packetDenom}}
	packet.readFields(r)
	r.packetDenom = packet.Denom
	packet.TimeoutHeight = r.ReadUvarint("timeout_height")
	if packet.TimeoutHeight == version2Marker {
		packet.InSharedStream = true
		packet.TimeoutHeight = r.ReadUvarint("timeout_height")
		packet.ChannelID = r.ReadUvarint("channel_id")
		packet.Sequence = r.ReadUvarint("sequence")
	}
	return packet
}

// ScanPackets calls visit with the index, value and encoding of each packet in body. It fails unless
// body holds exactly h.PacketCount packets in the encoding of h's stream, possibly after some calls of
// visit. It does not check h.PacketsRoot.
func (h *BatchHeader) ScanPackets(body []byte, visit func(index int, packet Packet, encoded []byte)) error {
	reader := NewReader(body)
	for index := range h.PacketCount {
		start := len(body) - reader.Len()
		packet := h.readPacket(reader, index)
		if reader.Err() != nil {
			break
		}
		visit(index, packet, body[start:len(body)-reader.Len()])
	}
	return reader.Finish()
}

func (h *BatchHeader) readPacket(reader *Reader, index int) Packet {
	packet := reader.ReadPacket()
	switch {
	case packet.InSharedStream != IsSharedStream(h.StreamID):
		reader.Failf("packets", "packet %d does not have the encoding of stream %d", index, h.StreamID)
	case !packet.InSharedStream:
		packet.ChannelID = h.StreamID
		packet.Sequence = h.FirstSequence + uint64(index)
	}
	return packet
}

// DecodePackets returns the packets that ScanPackets visits.
func (h *BatchHeader) DecodePackets(body []byte) ([]Packet, error) {
	packets := make([]Packet, h.PacketCount)
	if err := h.ScanPackets(body, func(index int, packet Packet, _ []byte) { packets[index] = packet }); err != nil {
		return nil, err
	}
	return packets, nil
}

// ComputePacketsRoot returns the RFC 6962 root of the packets that ScanPackets visits.
func (h *BatchHeader) ComputePacketsRoot(body []byte) (root Hash, err error) {
	root = ComputeLeavesRoot(func(visit func([]byte)) {
		err = h.ScanPackets(body, func(_ int, _ Packet, encoded []byte) { visit(encoded) })
	})
	if err != nil {
		return Hash{}, err
	}
	return root, nil
}
