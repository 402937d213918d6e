package channel

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// Transfer is an executed transfer. Its packet is built only when its batch is, on all cores.
type Transfer interface {
	// BuildPacket returns the packet without its position in a stream.
	BuildPacket() protocol.Packet
}

// queuedPacket is a packet of an unsealed batch. A marker has no transfer.
type queuedPacket struct {
	transfer  Transfer
	channelID uint64
	sequence  uint64
}

// unsealedBatch is a batch of the block in progress.
type unsealedBatch struct {
	header  protocol.BatchHeader
	packets []queuedPacket
	built   *Batch // nil until BuildFullBatches or SealBatches
}

func (b *unsealedBatch) getPacket(index int) protocol.Packet {
	queued := &b.packets[index]
	if queued.transfer == nil {
		return protocol.NewCloseMarker(queued.channelID, queued.sequence)
	}
	packet := queued.transfer.BuildPacket()
	packet.InSharedStream = protocol.IsSharedStream(b.header.StreamID)
	packet.ChannelID = queued.channelID
	packet.Sequence = queued.sequence
	return packet
}

// GetSendState returns the source's end of a stream. A shared stream exists from its first batch.
func (v View) GetSendState(streamID uint64) (state protocol.SendState, found bool) {
	encoded, found := v.provableEntries.Get(protocol.BuildSendStateKey(streamID))
	if !found {
		return protocol.SendState{ClosedAt: protocol.NeverClosed}, false
	}
	state, _ = protocol.DecodeSendState(encoded) // Only storeSendState writes this key.
	return state, true
}

func (e *Editor) storeSendState(streamID uint64, state protocol.SendState) {
	e.provable.Set(protocol.BuildSendStateKey(streamID), state.Encode())
}

// AppendPacket adds the packet of transfer to a channel whose CheckSender accepted it, and returns its
// position.
func (e *Editor) AppendPacket(channelID uint64, transfer Transfer) (id protocol.BatchID, packetIndex int) {
	channel := e.editChannel(channelID)
	queued := queuedPacket{transfer: transfer, channelID: channelID, sequence: channel.NextSequence}
	channel.NextSequence++
	channel.UnsettledCount++
	return e.queuePacket(e.GetStreamID(channel), channel.Ordered, queued)
}

func (e *Editor) appendMarker(channelID, nextSequence uint64) {
	streamID := protocol.BuildStreamID(e.counters.epoch, true)
	e.queuePacket(streamID, true, queuedPacket{channelID: channelID, sequence: nextSequence})
}

func (e *Editor) queuePacket(streamID uint64, ordered bool, packet queuedPacket) (id protocol.BatchID, packetIndex int) {
	batches := e.unsealed[streamID]
	if len(batches) == 0 || len(batches[len(batches)-1].packets) == protocol.MaxBatchPackets {
		state, _ := e.GetSendState(streamID)
		id = protocol.BatchID{StreamID: streamID, BatchIndex: state.NextBatchIndex + uint64(len(batches))}
		started := &unsealedBatch{header: protocol.BatchHeader{BatchID: id, Ordered: ordered}}
		if !protocol.IsSharedStream(streamID) {
			started.header.FirstSequence = packet.sequence
		}
		// A stream that has filled one batch is likely to fill the next.
		started.packets = make([]queuedPacket, 0, min(len(batches), 1)*protocol.MaxBatchPackets)
		batches = append(batches, started)
		e.unsealed[streamID] = batches
	}
	last := batches[len(batches)-1]
	last.packets = append(last.packets, packet)
	return last.header.BatchID, len(last.packets) - 1
}

// BuildFullBatches encodes and hashes ahead of SealBatches the batches that cannot grow, and returns them.
// It changes no state, so the block's relay messages cannot tell whether it was called.
func (e *Editor) BuildFullBatches(height uint64) []*Batch {
	return e.buildBatches(height, protocol.MaxBatchPackets)
}

// buildBatches returns the batches with at least minPacketCount packets, by stream and index.
func (e *Editor) buildBatches(height uint64, minPacketCount int) []*Batch {
	var selected []*unsealedBatch
	for _, streamID := range slices.Sorted(maps.Keys(e.unsealed)) {
		for _, batch := range e.unsealed[streamID] {
			if len(batch.packets) >= minPacketCount {
				selected = append(selected, batch)
			}
		}
	}
	built := make([]*Batch, len(selected))
	parallel.ForEach(len(selected), func(index int) {
		batch := selected[index]
		if batch.built == nil {
			batch.header.SourceHeight = height
			batch.header.PacketCount = len(batch.packets)
			batch.built = newBatch(batch.header, batch.getPacket)
		}
		built[index] = batch.built
	})
	return built
}

// SealBatches commits the appended packets as the batches of the block at height, and returns them by
// stream and index.
func (e *Editor) SealBatches(outbound protocol.Route, height uint64) []*Batch {
	batches := e.buildBatches(height, 1)
	for _, batch := range batches {
		key := protocol.BuildCommitmentKey(batch.BatchID)
		commitment := batch.ComputeCommitment(outbound)
		e.provable.Set(key, commitment[:])
		e.batches.Set(key, batch)
		e.counts.Commitments++
		e.counts.Packets += batch.PacketCount

		state, _ := e.GetSendState(batch.StreamID)
		state.NextBatchIndex++
		if !protocol.IsSharedStream(batch.StreamID) {
			state.NextSequence += uint64(batch.PacketCount)
		}
		e.storeSendState(batch.StreamID, state)
	}
	clear(e.unsealed)
	return batches
}
