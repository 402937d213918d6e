package channel

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// outbox collects the packets that one block sends on one channel.
type outbox struct {
	Channel // before the block's first packet
	batches [][]*PreparedPacket
}

// AppendPacket adds a packet to a channel whose CheckSender accepted it, and returns where it will
// be. The block's settlements must come first.
func (e *Editor) AppendPacket(channelID uint64, packet *PreparedPacket) (id protocol.BatchID, packetIndex int) {
	pending := e.outboxes[channelID]
	if pending == nil {
		pending = new(outbox)
		pending.Channel, _ = e.GetChannel(channelID)
		e.outboxes[channelID] = pending
	}
	last := len(pending.batches) - 1
	if last < 0 || len(pending.batches[last]) == protocol.MaxBatchPackets {
		// A channel that has filled one batch is likely to fill the next.
		pending.batches = append(pending.batches, make([]*PreparedPacket, 0, min(last+1, 1)*protocol.MaxBatchPackets))
		last++
	}
	pending.batches[last] = append(pending.batches[last], packet)
	return protocol.BatchID{StreamID: channelID, BatchIndex: pending.SendState.NextBatchIndex + uint64(last)}, len(pending.batches[last]) - 1
}

type unsealedBatch struct {
	header  protocol.BatchHeader
	packets []*PreparedPacket
}

// SealBatches commits the appended packets as the batches of the block at height, and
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
		for _, packets := range outbox.batches {
			unsealed = append(unsealed, unsealedBatch{packets: packets, header: protocol.BatchHeader{
				BatchID:       protocol.BatchID{StreamID: channelID, BatchIndex: sendState.NextBatchIndex},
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
