package channel

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Cause is the transaction that opens or closes a channel. It is zero for a change without one.
type Cause struct {
	TransactionID protocol.Hash
	Fee           protocol.Coin
}

// OpenChannel creates an outgoing channel and returns its ID. IDs are consecutive from 0 and never reused.
func (e *Editor) OpenChannel(settings Settings, cause Cause) uint64 {
	channel := &Channel{ID: e.counters.nextChannelID, ClosedAt: protocol.NeverClosed}
	channel.Settings = settings
	channel.isVersion2 = e.counters.isVersion2
	e.counters.nextChannelID++
	if !channel.isVersion2 {
		e.openVersion1Channel(channel)
		return channel.ID
	}
	e.storeChannel(channel)
	e.recordChange(protocol.ChannelOpened, channel, cause).Deposit = settings.Deposit.Amount
	return channel.ID
}

// CloseChannel closes a channel, whose CheckCloser accepted cause, behind the packets appended so far.
func (e *Editor) CloseChannel(channelID uint64, cause Cause) {
	channel := e.editChannel(channelID)
	e.closeChannelAt(channel, channel.NextSequence, cause)
}

// closeChannelAt lowers the channel's ClosedAt to sequence. Only the first close has a marker and an event.
func (e *Editor) closeChannelAt(channel *Channel, sequence uint64, cause Cause) {
	wasClosed := channel.IsClosed()
	channel.ClosedAt = min(channel.ClosedAt, sequence)
	if wasClosed || !channel.isVersion2 {
		return
	}
	e.recordChange(protocol.ChannelClosed, channel, cause)
	if channel.Ordered && !channel.hasDeferredMarker {
		e.appendMarker(channel.ID, channel.NextSequence)
	}
}

// recordChange returns the new entry of Changes, which is valid until the next call.
func (e *Editor) recordChange(kind protocol.ChannelChangeKind, channel *Channel, cause Cause) *protocol.ChannelChange {
	e.changes = append(e.changes, protocol.ChannelChange{
		Kind:          kind,
		ChannelID:     channel.ID,
		TransactionID: cause.TransactionID,
		Ordered:       channel.Ordered,
		Shared:        channel.Shared,
		Opener:        channel.Opener,
		ClosedAt:      channel.ClosedAt,
		Denom:         cause.Fee.Denom,
		Fee:           cause.Fee.Amount,
	})
	return &e.changes[len(e.changes)-1]
}

// FinishChannels ends a version 2 block's changes to channels, and returns them all. It starts epoch if
// that is new, and deletes the channels that are closed and settled; the caller returns their deposits.
// It can append markers, so SealBatches must follow it.
func (e *Editor) FinishChannels(epoch uint64) []protocol.ChannelChange {
	if epoch != e.counters.epoch {
		e.startEpoch(epoch)
	}
	for _, channelID := range slices.Sorted(maps.Keys(e.changedChannels)) {
		if channel := e.changedChannels[channelID]; channel.IsClosed() && channel.UnsettledCount == 0 {
			e.deleteChannel(channel)
		} else {
			e.storeChannel(channel)
		}
	}
	clear(e.changedChannels)
	e.storeChannelEnds()
	return e.changes
}

func (e *Editor) deleteChannel(channel *Channel) {
	if channel.hasDeferredMarker {
		e.appendMarker(channel.ID, channel.NextSequence)
	}
	e.records.Delete(buildRecordKey(channel.ID))
	e.provable.Delete(protocol.BuildChannelKey(channel.ID))
	e.closed.Delete(protocol.BuildChannelKey(channel.ID))
	change := e.recordChange(protocol.ChannelDeleted, channel, Cause{})
	change.Denom = channel.Deposit.Denom
	change.Deposit = channel.Deposit.Amount
}
