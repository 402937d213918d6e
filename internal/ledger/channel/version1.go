package channel

import "github.com/proofrelay/proofrelay/protocol"

// In version 1 each channel is a stream of its own. The stream's SendState and ReceiveState also hold the
// channel's sequences. This file maps that layout to the one set of packet rules, and migrates it.

func (e *Editor) openVersion1Channel(channel *Channel) {
	e.records.Set(buildRecordKey(channel.ID), channel.encode())
	e.storeSendState(channel.ID, protocol.SendState{ClosedAt: protocol.NeverClosed})
}

func (v View) loadVersion1Channel(channelID uint64, stored record) Channel {
	state, _ := v.GetSendState(channelID)
	return Channel{ID: channelID, record: stored, NextSequence: state.NextSequence, ClosedAt: state.ClosedAt}
}

// closeVersion1Stream records a refund in the send state, which relayers and clients read for as long as
// the stream has batches, also after the upgrade.
func (e *Editor) closeVersion1Stream(streamID, sequence uint64) {
	if state, _ := e.GetSendState(streamID); sequence < state.ClosedAt {
		state.ClosedAt = sequence
		e.storeSendState(streamID, state)
	}
}

// listVersion1Runs returns the only run of a version 1 batch, whose packets name no channel or sequence.
func listVersion1Runs(header *protocol.BatchHeader) []Run {
	return []Run{{ChannelID: header.StreamID, FirstSequence: header.FirstSequence, PacketCount: header.PacketCount}}
}

// checkVersion1Order refuses a batch of an ordered channel that does not continue its sequences. Such a
// stream has no empty receipts, so an expired packet stops it for good.
func (v View) checkVersion1Order(header *protocol.BatchHeader) error {
	state, _ := v.GetReceiveState(header.StreamID)
	if !header.Ordered || header.FirstSequence == state.NextSequence {
		return nil
	}
	predecessor := protocol.BatchID{StreamID: header.StreamID, BatchIndex: header.BatchIndex - 1}
	if header.BatchIndex > 0 && v.CheckUnreceived(predecessor) == nil {
		return ErrAwaitsPredecessor
	}
	return ErrChannelStopped
}

// MigrateToVersion2 converts every channel, after SealBatches of the last version 1 block. Commitments,
// receipts and watermarks keep their keys: the absence of a moved receipt would be provable, and would
// refund a credited packet.
func (e *Editor) MigrateToVersion2() {
	clear(e.changedChannels)
	unsettledCounts := map[uint64]uint64{}
	for _, batch := range e.batches.All() {
		unsettledCounts[batch.StreamID] += uint64(batch.PacketCount - batch.Settled.Count())
	}
	for channelID := range e.counters.nextChannelID {
		channel, _ := e.GetChannel(channelID)
		channel.isVersion2 = true
		channel.UnsettledCount = unsettledCounts[channelID]
		channel.hasVersion1Packets = channel.Ordered && channel.UnsettledCount > 0
		e.storeChannel(&channel)
		if channel.NextSequence == 0 {
			// The stream never had a batch, so the destination has nothing to prune with its watermark.
			e.provable.Delete(protocol.BuildSendStateKey(channelID))
		}
	}
	e.counters.isVersion2 = true
}
