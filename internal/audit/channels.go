package audit

import "github.com/proofrelay/proofrelay/protocol"

// channelAudit follows one outgoing channel on both ledgers, through the upgrade, until the source deletes it.
type channelAudit struct {
	// With pruned history, the next sequences are known only once hasSent or hasCredited is set.
	hasSent, hasCredited bool
	nextSentSequence     uint64
	nextCreditedSequence uint64
	// firstRefundedSequence is protocol.NeverClosed until a packet of an ordered channel is refunded. The
	// ledger's own closed_at is not used, because the audit must decide whether a refund was due.
	firstRefundedSequence uint64
	unsettledCount        int
	isClosed              bool
	// deposit is zero unless a checked block of version 2 opened the channel.
	deposit protocol.Coin
}

func (l *ledgerAudit) getChannel(channelID uint64) *channelAudit {
	channel := l.channels[channelID]
	if channel == nil {
		channel = &channelAudit{firstRefundedSequence: protocol.NeverClosed}
		// A channel that was opened and is missing has been deleted.
		channel.isClosed = l.wasOpenedInAudit(channelID)
		l.channels[channelID] = channel
	}
	return channel
}

func (l *ledgerAudit) wasOpenedInAudit(channelID uint64) bool {
	return l.firstOpenedID <= channelID && channelID < l.nextOpenedID
}

// checkSentSequence runs on the source, for each payment.
func (l *ledgerAudit) checkSentSequence(header *protocol.BatchHeader, packet *protocol.Packet) {
	channel := l.getChannel(packet.ChannelID)
	if channel.isClosed {
		l.reportf(PromiseOneOutcome, "%s is sent after the channel closed", describePacket(header, packet))
	} else if packet.Sequence != channel.nextSentSequence && (channel.hasSent || !l.isPruned()) {
		l.reportf(PromiseOneOutcome, "%s is sent, expected sequence %d", describePacket(header, packet), channel.nextSentSequence)
	}
	channel.hasSent = true
	channel.nextSentSequence = packet.Sequence + 1
	channel.unsettledCount++
}

// checkMarker runs on the source. A marker ahead of a payment would delete the end that orders the payment.
func (l *ledgerAudit) checkMarker(header *protocol.BatchHeader, marker *protocol.Packet) {
	if channel := l.channels[marker.ChannelID]; channel != nil && channel.hasSent && marker.Sequence != channel.nextSentSequence {
		l.reportf(PromiseOrderedDelivery, "%s is a close marker, expected sequence %d",
			describePacket(header, marker), channel.nextSentSequence)
	}
}

// checkOrder runs on the destination, for each credited packet of an ordered channel.
func (l *ledgerAudit) checkOrder(header *protocol.BatchHeader, packet *protocol.Packet) {
	channel := l.counterparty.getChannel(packet.ChannelID)
	if packet.Sequence != channel.nextCreditedSequence && (channel.hasCredited || !l.isPruned()) {
		l.reportf(PromiseOrderedDelivery, "%s is credited, expected sequence %d", describePacket(header, packet), channel.nextCreditedSequence)
	}
	channel.hasCredited = true
	channel.nextCreditedSequence = packet.Sequence + 1
}

// checkChannelChanges follows the block's batches, so a payment may precede the close of its channel.
func (l *ledgerAudit) checkChannelChanges(event *protocol.ChannelsChanged) {
	for index := range event.Changes {
		switch change := &event.Changes[index]; change.Kind {
		case protocol.ChannelOpened:
			l.checkOpening(change)
		case protocol.ChannelClosed:
			l.getChannel(change.ChannelID).isClosed = true
			l.heldFees.addCollected(change.Denom, change.Fee)
		case protocol.ChannelDeleted:
			l.checkDeletion(change)
		}
	}
}

func (l *ledgerAudit) checkOpening(change *protocol.ChannelChange) {
	if l.nextOpenedID == 0 {
		l.firstOpenedID = change.ChannelID
	} else if change.ChannelID != l.nextOpenedID {
		l.reportf(PromiseOneOutcome, "channel %d is opened, expected channel %d", change.ChannelID, l.nextOpenedID)
	}
	l.getChannel(change.ChannelID).deposit = protocol.Coin{Denom: change.Denom, Amount: change.Deposit}
	l.nextOpenedID = change.ChannelID + 1
	l.heldFees.addCollected(change.Denom, change.Fee)
	l.heldFees.addCollected(change.Denom, change.Deposit)
}

func (l *ledgerAudit) checkDeletion(change *protocol.ChannelChange) {
	channel := l.getChannel(change.ChannelID)
	delete(l.channels, change.ChannelID)
	if channel.unsettledCount > 0 {
		l.reportf(PromiseOneOutcome, "channel %d is deleted with %d unsettled packets", change.ChannelID, channel.unsettledCount)
	}
	returned := protocol.Coin{Denom: change.Denom, Amount: change.Deposit}
	if returned != channel.deposit && (l.wasOpenedInAudit(change.ChannelID) || !l.isPruned()) {
		l.reportf(PromiseBackedSupply, "channel %d returns a deposit of %s %s, but its opener paid %s %s",
			change.ChannelID, returned.Amount, returned.Denom, channel.deposit.Amount, channel.deposit.Denom)
	}
	l.heldFees.addPaid(change.Denom, change.Deposit)
}
