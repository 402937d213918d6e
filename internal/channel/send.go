package channel

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// Outbox collects the packets that one block sends on one channel.
type Outbox struct {
	// Channel is the channel before the block's first packet.
	Channel
	packets []*PreparedPacket
}

// GetOutbox returns the Outbox of a channel, or nil if the channel does not exist. It copies the
// channel's state, so the block's settlements must come first.
func (e *Editor) GetOutbox(channelID uint64) *Outbox {
	if outbox := e.outboxes[channelID]; outbox != nil {
		return outbox
	}
	channel, found := e.GetChannel(channelID)
	if !found {
		return nil
	}
	outbox := &Outbox{Channel: channel}
	e.outboxes[channelID] = outbox
	return outbox
}

// AppendPacket adds a packet whose sender passed CheckSender, and returns where it will be.
func (o *Outbox) AppendPacket(packet *PreparedPacket) (id protocol.BatchID, packetIndex int) {
	offset := len(o.packets)
	o.packets = append(o.packets, packet)
	batchIndex := o.SendState.NextBatchIndex + uint64(offset/protocol.MaxBatchPackets)
	return protocol.BatchID{ChannelID: o.ID, BatchIndex: batchIndex}, offset % protocol.MaxBatchPackets
}

type unsealedBatch struct {
	header  protocol.BatchHeader
	packets []*PreparedPacket
}

// SealBatches commits the packets of every Outbox as the batches of the block at height, and
// returns them by channel and index.
func (e *Editor) SealBatches(outbound protocol.Route, height uint64) []*Batch {
	unsealed := e.drainOutboxes(height)
	batches := make([]*Batch, len(unsealed))
	parallel.ForEach(len(batches), func(index int) {
		batches[index] = newBatch(unsealed[index].header, unsealed[index].packets)
	})
	for _, batch := range batches {
		key, commitment := protocol.BuildCommitmentKey(batch.BatchID), batch.ComputeCommitment(outbound)
		e.provable.Set(key, commitment[:])
		e.batches.Set(key, batch)
		e.counts.Commitments++
		e.counts.Packets += batch.PacketCount
	}
	return batches
}

// drainOutboxes assigns sequences and batch indexes to the pending packets.
func (e *Editor) drainOutboxes(height uint64) (unsealed []unsealedBatch) {
	for _, channelID := range slices.Sorted(maps.Keys(e.outboxes)) {
		outbox := e.outboxes[channelID]
		sendState := &outbox.SendState
		for packets := range slices.Chunk(outbox.packets, protocol.MaxBatchPackets) {
			unsealed = append(unsealed, unsealedBatch{packets: packets, header: protocol.BatchHeader{
				BatchID:       protocol.BatchID{ChannelID: channelID, BatchIndex: sendState.NextBatchIndex},
				Ordered:       outbox.Ordered,
				SourceHeight:  height,
				FirstSequence: sendState.NextSequence,
			}})
			sendState.NextBatchIndex++
			sendState.NextSequence += uint64(len(packets))
		}
		e.storeSendState(&outbox.Channel)
	}
	clear(e.outboxes)
	return unsealed
}
