package rules

import (
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// channel is an outgoing channel, with the state of both of its ends. A height of 0 means "never".
type channel struct {
	opening                            record.Transaction
	nextSequence, nextCreditedSequence uint64
	// closedAt is the lowest refunded sequence of an ordered channel, if hasRefund is set.
	hasRefund bool
	closedAt  uint64
	// These are heights of the source.
	closedHeight, lastSettlementHeight, deletedHeight uint64
	// markerBatch has the channel's first close marker.
	markerBatch  *batch
	isEndDeleted bool
}

func (c *channel) recordClose(height uint64) {
	if c.closedHeight == 0 || height < c.closedHeight {
		c.closedHeight = height
	}
}

// getChannel returns a detached channel for an unknown ID, so that the other checks can continue.
func (l *ledger) getChannel(id, height uint64) *channel {
	if !l.assert(ChannelIsUsable, l.channels[id] != nil, "height %d uses channel %d, which no earlier block opened", height, id) {
		return &channel{}
	}
	return l.channels[id]
}

func (l *ledger) openChannel(inclusion wire.Inclusion, opening *record.Transaction) {
	l.assert(SendInSequence, inclusion.ChannelID == uint64(len(l.channels)),
		"%v opened channel %d, expected %d", inclusion.ID, inclusion.ChannelID, len(l.channels))
	l.channels[inclusion.ChannelID] = &channel{opening: *opening}
}

func (l *ledger) closeChannel(height uint64, closing *record.Transaction) {
	channel := l.getChannel(closing.ChannelID, height)
	l.assert(ChannelIsUsable, channel.opening.Sender == closing.Sender, "%v closed another account's channel %d", closing.Sender, closing.ChannelID)
	l.countCase(caseClosed, true)
	channel.recordClose(height)
}

func (l *ledger) addPacket(sent *batch, state *packet) {
	channel := l.getChannel(state.ChannelID, sent.SourceHeight)
	state.channel = channel
	l.assert(ChannelIsUsable, channel.opening.Ordered == sent.Ordered && channel.markerBatch == nil,
		"batch %v has a packet of channel %d in the wrong stream, or after its close marker", sent.BatchID, state.ChannelID)
	if state.IsCloseMarker() {
		channel.markerBatch = sent
		return
	}
	l.assert(SendInSequence, state.Sequence == channel.nextSequence,
		"batch %v has sequence %d of channel %d, expected %d", sent.BatchID, state.Sequence, state.ChannelID, channel.nextSequence)
	channel.nextSequence = state.Sequence + 1
}

// checkChannels requires that exactly the closed channels leave no state on either ledger.
func (l *ledger) checkChannels() {
	for _, block := range l.Blocks {
		for _, change := range block.ChannelChanges {
			if change.Kind == wire.ChannelDeleted {
				l.checkDeletion(block.Height, change)
			}
		}
	}
	for _, block := range l.counterparty.Blocks {
		for _, change := range block.ChannelChanges {
			if change.Kind == wire.ChannelEndDeleted {
				channel := l.getChannel(change.ChannelID, block.Height)
				channel.isEndDeleted = true
				l.assert(CloseIsComplete, channel.markerBatch != nil && channel.markerBatch.deliveryHeight == block.Height,
					"destination height %d deleted its end of channel %d without a close marker", block.Height, change.ChannelID)
			}
		}
	}
	coversDrain := l.coversDrain()
	for id, channel := range l.channels {
		isClosed := channel.closedHeight != 0
		needsMarker := isClosed && channel.opening.Ordered
		// The destination may have no end of a channel on which it credited nothing.
		hasStaleEnd := needsMarker && channel.nextCreditedSequence > 0 && !channel.isEndDeleted
		l.assertIf(coversDrain || !needsMarker, CloseIsComplete,
			(channel.markerBatch != nil) == needsMarker && !hasStaleEnd, "channel %d ends as %+v", id, channel)
		l.assertIf(coversDrain || !isClosed, DepositIsReturned, (channel.deletedHeight != 0) == isClosed,
			"channel %d was closed at height %d and deleted at height %d", id, channel.closedHeight, channel.deletedHeight)
	}
}

func (l *ledger) checkDeletion(height uint64, change wire.ChannelChange) {
	l.countCase(caseDeleted, true)
	channel := l.getChannel(change.ChannelID, height)
	l.assert(CloseIsComplete, channel.deletedHeight == 0 && height >= max(channel.closedHeight, channel.lastSettlementHeight),
		"height %d deleted channel %d twice, or before it was closed and settled: %+v", height, change.ChannelID, channel)
	l.assert(DepositIsReturned, change.Opener == channel.opening.Sender && change.Denom == channel.opening.Denom && change.Deposit == l.ChannelDeposit,
		"height %d has the deletion %+v for the opening %+v", height, change, channel.opening)
	channel.deletedHeight = height
}
