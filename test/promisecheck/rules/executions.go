package rules

import (
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	maxValidity     = 5 * time.Minute
	maxBatchPackets = 1024
)

// execution locates an executed transaction. The zero value means that no block executed it.
type execution struct {
	height uint64
	// index counts the ledger's earlier executions.
	index  int
	packet *packet
}

// channel is an outgoing channel, with the state of both of its ends.
type channel struct {
	ordered, shared              bool
	opener                       wire.Address
	nextSequence, nextBatchIndex uint64
	nextCreditedSequence         uint64
	// closedHeight is the source height of an ordered channel's first refund, or 0.
	// closedAt is then the lowest refunded sequence.
	closedHeight, closedAt uint64
}

// batch is an outgoing batch.
type batch struct {
	wire.Batch
	channel *channel
	states  []packet
}

// packet is the history of an outgoing packet.
type packet struct {
	transferCount          int
	creditHeight           uint64
	acknowledged, refunded bool
}

// getWindowStart returns the lowest height that may execute transaction.
func (l *ledger) getWindowStart(transaction *record.Transaction) uint64 {
	window := uint64(maxValidity / l.BlockInterval)
	return max(transaction.ValidUntilHeight, window+1) - window
}

func (l *ledger) checkExecutions() {
	for _, block := range l.Blocks {
		for _, sent := range block.Batches {
			l.addBatch(block, sent)
		}
		for _, inclusion := range block.Inclusions {
			l.addExecution(block, inclusion)
		}
	}
}

func (l *ledger) addBatch(block *wire.Block, sent wire.Batch) {
	channel := l.channels[sent.ChannelID]
	if !l.assert(ChannelIsUsable, channel != nil && channel.ordered == sent.Ordered, "no earlier block opened the channel of batch %+v", sent.BatchHeader) {
		return
	}
	l.assert(SendInSequence,
		sent.Index == channel.nextBatchIndex && sent.FirstSequence == channel.nextSequence && sent.SourceHeight == block.Height && sent.PacketCount <= maxBatchPackets,
		"height %d sent batch %+v, expected index %d and first sequence %d", block.Height, sent.BatchHeader, channel.nextBatchIndex, channel.nextSequence)
	channel.nextBatchIndex, channel.nextSequence = sent.Index+1, sent.FirstSequence+sent.PacketCount
	l.batches[sent.BatchID] = &batch{Batch: sent, channel: channel, states: make([]packet, len(sent.Packets))}
}

func (l *ledger) addExecution(block *wire.Block, inclusion wire.Inclusion) {
	id, transaction := inclusion.ID, l.Transactions[inclusion.ID]
	if !l.assert(ExecuteOnlyValid, transaction != nil && transaction.ExpectedRejection == "" && transaction.Kind == inclusion.Kind,
		"height %d executed the unknown or invalid transaction %v: %+v", block.Height, id, transaction) {
		return
	}
	earlierHeight := l.executions[id].height
	l.assert(ExecuteOnce, earlierHeight == 0, "heights %d and %d executed %v", earlierHeight, block.Height, id)
	l.assert(ExecuteInWindow, l.getWindowStart(transaction) <= block.Height && block.Height <= transaction.ValidUntilHeight,
		"height %d executed %v with valid_until_height %d", block.Height, id, transaction.ValidUntilHeight)
	executed := execution{height: block.Height, index: len(l.executions)}
	switch transaction.Kind {
	case wire.KindTransfer:
		executed.packet = l.checkTransfer(block, inclusion, transaction)
	case wire.KindOpenChannel:
		channelID := inclusion.Batch.ChannelID
		l.assert(SendInSequence, channelID == uint64(len(l.channels)), "%v opened channel %d, expected %d", id, channelID, len(l.channels))
		l.channels[channelID] = &channel{ordered: transaction.Ordered, shared: transaction.Shared, opener: transaction.Sender}
	}
	l.executions[id] = executed
}

// checkTransfer returns the packet of an executed transfer, or nil if it has none.
func (l *ledger) checkTransfer(block *wire.Block, inclusion wire.Inclusion, transfer *record.Transaction) *packet {
	l.countCase(caseSaved, true)
	id, sent := inclusion.ID, l.batches[inclusion.Batch]
	if !l.assert(PacketIsAsSigned, sent != nil && sent.SourceHeight == block.Height && inclusion.PacketIndex < uint64(len(sent.Packets)),
		"transfer %v has no packet at height %d", id, block.Height) {
		return nil
	}
	expected := wire.Packet{Sender: transfer.Sender, Payment: transfer.Payment, TimeoutHeight: transfer.TimeoutHeight}
	expected.Fee = wire.NewAmount(computeFeeShare(transfer.Fee))
	actual := &sent.Packets[inclusion.PacketIndex]
	l.assert(PacketIsAsSigned, *actual == expected && sent.ChannelID == transfer.ChannelID, "transfer %+v became packet %+v on channel %d", transfer, actual, sent.ChannelID)
	l.assert(ExecuteOnlyValid, transfer.TimeoutHeight > block.ClientHeight,
		"transfer %v has timeout_height %d at light client height %d", id, transfer.TimeoutHeight, block.ClientHeight)
	l.assert(ChannelIsUsable, !sent.Ordered || sent.channel.shared || sent.channel.opener == transfer.Sender,
		"transfer %v used another account's ordered channel %d", id, sent.ChannelID)
	state := &sent.states[inclusion.PacketIndex]
	state.transferCount++
	return state
}
