package channel

import (
	"bytes"

	"github.com/proofrelay/proofrelay/protocol"
)

// PreparedPacket is an outgoing packet with its encoding and hash, which do not depend on its
// sequence and so are computed before a block includes it.
type PreparedPacket struct {
	TimeoutHeight uint64
	// Fee is the delivery share, which equals the settlement share.
	Fee      protocol.Coin
	encoded  []byte
	leafHash protocol.Hash
}

// PreparePacket encodes and hashes packet.
func PreparePacket(packet *protocol.Packet) PreparedPacket {
	var buffer [protocol.MaxPacketSize]byte
	encoded := bytes.Clone(protocol.AppendPacket(buffer[:0], packet))
	return PreparedPacket{
		TimeoutHeight: packet.TimeoutHeight,
		Fee:           protocol.Coin{Denom: packet.Denom, Amount: packet.Fee},
		encoded:       encoded,
		leafHash:      protocol.HashLeaf(encoded),
	}
}

// Batch is an outgoing batch with at least one unsettled packet. It is immutable.
type Batch struct {
	protocol.BatchHeader
	Settled protocol.Bitmap

	// PacketsRoot determines the remaining fields.

	Body []byte
	// TimeoutHeights has one entry per packet.
	TimeoutHeights []uint64
	// Fees is the sum of the settlement shares of all packets, by denom.
	Fees []protocol.Coin
}

// newBatch returns the batch of packets, and fills in the PacketCount and PacketsRoot of header.
func newBatch(header protocol.BatchHeader, packets []*PreparedPacket) *Batch {
	bodySize := 0
	for _, packet := range packets {
		bodySize += len(packet.encoded)
	}
	batch := &Batch{
		BatchHeader:    header,
		Settled:        protocol.NewBitmap(len(packets)),
		Body:           make([]byte, 0, bodySize),
		TimeoutHeights: make([]uint64, len(packets)),
	}
	leafHashes := make([]protocol.Hash, len(packets), protocol.MaxBatchPackets) // A constant capacity stays on the stack.
	for index, packet := range packets {
		batch.Body = append(batch.Body, packet.encoded...)
		batch.TimeoutHeights[index] = packet.TimeoutHeight
		batch.addFee(packet.Fee)
		leafHashes[index] = packet.leafHash
	}
	batch.PacketCount, batch.PacketsRoot = len(packets), protocol.ComputeMerkleRoot(leafHashes)
	return batch
}

func (b *Batch) addFee(fee protocol.Coin) {
	for index := range b.Fees {
		if total := &b.Fees[index]; total.Denom == fee.Denom {
			total.Amount, _ = total.Amount.Add(fee.Amount) // The fees are part of the denom's supply.
			return
		}
	}
	b.Fees = append(b.Fees, fee)
}

// Encode implements statetree.Value.
func (b *Batch) Encode() []byte {
	return protocol.AppendBytes(protocol.AppendBatchHeader(nil, &b.BatchHeader), b.Settled)
}

// GetBatch returns an outgoing batch in flight.
func (v View) GetBatch(id protocol.BatchID) (batch *Batch, found bool) {
	return v.batchEntries.Get(protocol.BuildCommitmentKey(id))
}
