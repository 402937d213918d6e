package channel

import (
	"bytes"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// A declined packet waits for its timeout, which can be 30 days away. So that it does not hold the other customers'
// packets in memory meanwhile, a batch of a shared stream is compacted once its receipt is proven: it can never be
// delivered again, so it keeps only the encodings of its unsettled packets.

// IsCompacted reports whether Body has only the unsettled packets. Layout then describes only those: the others
// have timeout height 0, in runs of channel 0.
func (b *Batch) IsCompacted() bool { return !b.compactedDigest.IsZero() }

// AcceptsBareReceipt reports whether a block of version takes the batch's receipt even if it settles no packet. Only
// that tells the source that a wholly declined batch waits for its timeout, and not for a relayer.
func (b *Batch) AcceptsBareReceipt(version protocol.Version) bool {
	return version >= protocol.Version3 && protocol.IsSharedStream(b.StreamID) && !b.IsCompacted()
}

// ScanUnsettledPackets calls visit with the index, value and encoding of each packet that is not settled.
func (b *Batch) ScanUnsettledPackets(visit func(index int, packet protocol.Packet, encoded []byte)) {
	if !b.IsCompacted() {
		// This ledger encoded the body, so it parses.
		_ = b.ScanPackets(b.Body, func(index int, packet protocol.Packet, encoded []byte) {
			if !b.Settled.IsSet(index) {
				visit(index, packet, encoded)
			}
		})
		return
	}
	reader := protocol.NewReader(b.Body)
	for index := 0; index < b.PacketCount && reader.Len() > 0; index++ {
		if !b.Settled.IsSet(index) {
			start := len(b.Body) - reader.Len()
			packet := reader.ReadPacket()
			visit(index, packet, b.Body[start:len(b.Body)-reader.Len()])
		}
	}
}

// BuildSentEvent returns the batch as its BatchSent event has it, except that a close marker stands for each packet
// that compaction has removed.
func (b *Batch) BuildSentEvent() *protocol.BatchSent {
	sent := &protocol.BatchSent{Batch: b.BatchHeader, Packets: b.Body}
	if b.IsCompacted() {
		placeholder := protocol.AppendPacket(nil, new(protocol.NewCloseMarker(0, 0)))
		packets := slices.Repeat([][]byte{placeholder}, b.PacketCount)
		b.ScanUnsettledPackets(func(index int, _ protocol.Packet, encoded []byte) { packets[index] = encoded })
		sent.Packets = slices.Concat(packets...)
	}
	return sent
}

// compactBatch returns the stored form of batch with only the packets that are clear in settled.
func compactBatch(batch *Batch, settled protocol.Bitmap) *Batch {
	var body []byte
	batch.ScanUnsettledPackets(func(index int, _ protocol.Packet, encoded []byte) {
		if !settled.IsSet(index) {
			body = append(body, encoded...)
		}
	})
	return &Batch{
		BatchHeader:     batch.BatchHeader,
		Settled:         settled,
		compactedDigest: protocol.HashBytes(body),
		Body:            bytes.Clone(body),
	}
}

// restoreLayout returns a stored batch with its Layout, which a compacted one does not keep.
func restoreLayout(stored *Batch) *Batch {
	if stored == nil || !stored.IsCompacted() {
		return stored
	}
	batch := *stored
	batch.TimeoutHeights = make([]uint64, 0, batch.PacketCount)
	skipTo := func(index int) {
		if skippedCount := index - len(batch.TimeoutHeights); skippedCount > 0 {
			batch.TimeoutHeights = batch.TimeoutHeights[:index]
			batch.Runs = append(batch.Runs, Run{PacketCount: skippedCount})
		}
	}
	stored.ScanUnsettledPackets(func(index int, packet protocol.Packet, _ []byte) {
		skipTo(index)
		batch.AddPacket(&packet)
	})
	skipTo(batch.PacketCount)
	return &batch
}
