package ledger

import (
	"errors"
	"fmt"
	"slices"
	"unique"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrBodyMismatch means that the packets of a RelayReceiveBatch are not those of its batch header.
var ErrBodyMismatch = errors.New("packets do not match the batch header")

// minPacketSize is the size of a packet whose variable-length fields are all empty.
const minPacketSize = 2*protocol.AddressSize + 5

// BatchBody is the prepared body of an incoming batch. It is equal for all relayers and must not be
// modified.
type BatchBody struct {
	Encoded   []byte
	Reference protocol.BodyReference

	packetsRoot protocol.Hash
	layout      channel.Layout
	payments    []incomingPayment // by packet index
	// denoms has the distinct names that the packets use, as the counterparty calls them.
	denoms []denomName
	// sharedPacketCount is the number of packets in the encoding of a shared stream.
	sharedPacketCount int

	// totals has the sums of the payments, by index in denoms. It is nil if a sum overflows.
	totals []incomingPayment
	// receiverOrder sorts payments by the shard of the receiver.
	receiverOrder shardOrder
}

// incomingPayment has no pointer, so the garbage collector does not scan a pool of bodies.
type incomingPayment struct {
	receiver protocol.Address
	// denomOffset is the index in BatchBody.denoms.
	denomOffset uint16
	amount      protocol.Amount
	fee         protocol.Amount
}

// PrepareBatchBody parses and hashes the packets of an incoming batch. The result aliases encoded.
func (p *Parameters) PrepareBatchBody(encoded []byte) (*BatchBody, error) {
	capacity := min(len(encoded)/minPacketSize, protocol.MaxBatchPackets)
	body := &BatchBody{Encoded: encoded, payments: make([]incomingPayment, 0, capacity)}
	body.layout.TimeoutHeights = make([]uint64, 0, capacity)
	reader := protocol.NewReader(encoded)
	body.packetsRoot = protocol.ComputeLeavesRoot(func(visit func([]byte)) {
		for reader.Len() > 0 && len(body.payments) < protocol.MaxBatchPackets {
			start := len(encoded) - reader.Len()
			packet := reader.ReadPacket()
			visit(encoded[start : len(encoded)-reader.Len()])
			body.addPacket(&packet)
		}
	})
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("batch body: %w", err)
	}
	body.Reference = protocol.NewBodyReference(encoded)
	body.sumPayments()
	body.receiverOrder = newShardOrder(len(body.payments), func(index int) *protocol.Address { return &body.payments[index].receiver })
	return body, nil
}

// ChannelRunCount returns the number of runs of adjacent packets of one channel.
func (b *BatchBody) ChannelRunCount() int { return len(b.layout.Runs) }

func (b *BatchBody) addPacket(packet *protocol.Packet) {
	if packet.InSharedStream {
		b.sharedPacketCount++
	} else {
		packet.Sequence = uint64(len(b.payments)) // The batch header has the real one. This keeps a single run.
	}
	b.layout.AddPacket(packet)
	denomOffset := len(b.denoms) - 1
	if denomOffset < 0 || b.denoms[denomOffset].Value() != packet.Denom {
		name := unique.Make(packet.Denom)
		if denomOffset = slices.Index(b.denoms, name); denomOffset < 0 {
			denomOffset = len(b.denoms)
			b.denoms = append(b.denoms, name)
		}
	}
	b.payments = append(b.payments, incomingPayment{
		receiver:    packet.Receiver,
		denomOffset: uint16(denomOffset),
		amount:      packet.Amount,
		fee:         packet.Fee,
	})
}

func (b *BatchBody) checkHeader(header *protocol.BatchHeader) error {
	if len(b.payments) != header.PacketCount || b.packetsRoot != header.PacketsRoot {
		return fmt.Errorf("%w: %d packets have root %s, but packet_count is %d and packets_root is %s",
			ErrBodyMismatch, len(b.payments), b.packetsRoot, header.PacketCount, header.PacketsRoot)
	}
	fitsStream := b.sharedPacketCount == 0
	if protocol.IsSharedStream(header.StreamID) {
		fitsStream = b.sharedPacketCount == header.PacketCount && header.Ordered == protocol.IsOrderedSharedStream(header.StreamID)
	}
	if !fitsStream {
		return fmt.Errorf("%w: their encoding or ordering is not that of stream_id %d", ErrBodyMismatch, header.StreamID)
	}
	return nil
}

func (r *Relay) getIncomingBatch() channel.Incoming {
	return channel.Incoming{Header: &r.Message.Batch, Layout: r.Body.layout}
}
