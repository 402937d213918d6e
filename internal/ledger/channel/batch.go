package channel

import (
	"bytes"
	"iter"
	"sync"

	"github.com/proofrelay/proofrelay/protocol"
)

// Run is adjacent packets of a batch that have consecutive sequences of one channel, or one close marker.
type Run struct {
	ChannelID     uint64
	FirstSequence uint64
	PacketCount   int
	IsMarker      bool
}

// Layout is all that the packet rules read of a batch's packets.
type Layout struct {
	// TimeoutHeights has one entry per packet. That of a marker is 0.
	TimeoutHeights []uint64
	// Runs covers the packets in order.
	Runs []Run
}

// AddPacket appends packet to the layout.
func (l *Layout) AddPacket(packet *protocol.Packet) {
	l.TimeoutHeights = append(l.TimeoutHeights, packet.TimeoutHeight)
	added := Run{ChannelID: packet.ChannelID, FirstSequence: packet.Sequence, PacketCount: 1, IsMarker: packet.IsCloseMarker()}
	if len(l.Runs) > 0 && !added.IsMarker {
		last := &l.Runs[len(l.Runs)-1]
		if !last.IsMarker && last.ChannelID == added.ChannelID && last.FirstSequence+uint64(last.PacketCount) == added.FirstSequence {
			last.PacketCount++
			return
		}
	}
	l.Runs = append(l.Runs, added)
}

// iterateRuns yields each of runs with the index of its first packet.
func iterateRuns(runs []Run) iter.Seq2[int, Run] {
	return func(yield func(int, Run) bool) {
		firstIndex := 0
		for _, run := range runs {
			if !yield(firstIndex, run) {
				return
			}
			firstIndex += run.PacketCount
		}
	}
}

// Batch is an outgoing batch in flight. It is immutable.
type Batch struct {
	protocol.BatchHeader
	// Settled has the bits of the markers set from the start, so no rule acknowledges or refunds one.
	Settled protocol.Bitmap
	// compactedDigest is the hash of a compacted Body, and otherwise zero.
	compactedDigest protocol.Hash

	// PacketsRoot, or else compactedDigest, determines the remaining fields.

	Body []byte
	Layout
	// Fees is the sum of the settlement shares of all packets, by denom.
	Fees []protocol.Coin
}

// bodyPool holds the working memory of newBatch, which learns a body's size only by encoding it.
var bodyPool = sync.Pool{New: func() any { return new([]byte) }}

// newBatch encodes and hashes header.PacketCount packets, and fills in the PacketsRoot of header.
func newBatch(header protocol.BatchHeader, getPacket func(index int) protocol.Packet) *Batch {
	body := bodyPool.Get().(*[]byte)
	defer bodyPool.Put(body)
	*body = (*body)[:0]

	batch := &Batch{BatchHeader: header, Settled: protocol.NewBitmap(header.PacketCount)}
	batch.TimeoutHeights = make([]uint64, 0, header.PacketCount)
	batch.PacketsRoot = protocol.ComputeLeavesRoot(func(visit func([]byte)) {
		for index := range header.PacketCount {
			packet := getPacket(index)
			start := len(*body)
			*body = protocol.AppendPacket(*body, &packet)
			visit((*body)[start:])
			batch.AddPacket(&packet)
			if packet.IsCloseMarker() {
				batch.Settled.Set(index)
			} else {
				batch.addFee(protocol.Coin{Denom: packet.Denom, Amount: packet.Fee})
			}
		}
	})
	batch.Body = bytes.Clone(*body)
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
	buffer := protocol.AppendBytes(protocol.AppendBatchHeader(nil, &b.BatchHeader), b.Settled)
	if b.IsCompacted() {
		buffer = append(buffer, b.compactedDigest[:]...)
	}
	return buffer
}

// GetBatch returns an outgoing batch in flight. It parses the packets of a compacted one.
func (v View) GetBatch(id protocol.BatchID) (batch *Batch, found bool) {
	stored, found := v.GetStoredBatch(id)
	return restoreLayout(stored), found
}

// GetStoredBatch is GetBatch at the cost of one lookup: a compacted batch has no Layout.
func (v View) GetStoredBatch(id protocol.BatchID) (batch *Batch, found bool) {
	return v.batchEntries.Get(protocol.BuildCommitmentKey(id))
}
