package rules

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const maxValidity = 5 * time.Minute

// execution locates an executed transaction. The zero value means that no block executed it.
type execution struct {
	height uint64
	packet *packet
}

// batch is an outgoing batch.
type batch struct {
	wire.Batch
	states         []packet
	deliveryHeight uint64
	// hasEmptySettlement is set once a message has settled no packet, which must have deleted the batch.
	hasEmptySettlement bool
	hasProvenReceipt   bool
}

// packet is the history of an outgoing packet.
type packet struct {
	*wire.Packet
	channel                        *channel
	transferID                     wire.Hash
	transferCount                  int
	creditHeight, settlementHeight uint64
	acknowledged, refunded         bool
}

// getWindowStart returns the lowest height that may execute transaction.
func (l *ledger) getWindowStart(transaction *record.Transaction) uint64 {
	if transaction.HasSequence {
		return transaction.ValidFromHeight
	}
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
	expectedID := wire.BatchID{StreamID: wire.UnorderedStreamID}
	if sent.Ordered {
		expectedID.StreamID = wire.OrderedStreamID
	}
	if previous := l.lastBatches[expectedID.StreamID]; previous != nil {
		expectedID.Index = previous.Index + 1
		l.assert(BatchesAreShared, previous.SourceHeight < sent.SourceHeight || previous.PacketCount == wire.MaxBatchPackets,
			"height %d sent batch %v after one with only %d packets", block.Height, sent.BatchID, previous.PacketCount)
	}
	l.assert(SendInSequence,
		sent.BatchID == expectedID && sent.FirstSequence == 0 && sent.SourceHeight == block.Height && sent.PacketCount <= wire.MaxBatchPackets,
		"height %d sent batch %+v, expected %+v", block.Height, sent.BatchHeader, expectedID)
	added := &batch{Batch: sent, states: make([]packet, len(sent.Packets))}
	for index := range sent.Packets {
		added.states[index].Packet = &sent.Packets[index]
		l.addPacket(added, &added.states[index])
	}
	l.countCase(caseSharedBatch, sent.Ordered && slices.ContainsFunc(added.states, func(state packet) bool {
		return state.channel != added.states[0].channel
	}))
	l.batches[sent.BatchID] = added
	l.lastBatches[expectedID.StreamID] = added
}

func (l *ledger) addExecution(block *wire.Block, inclusion wire.Inclusion) {
	id := inclusion.ID
	transaction := l.Transactions[inclusion.ID]
	if !l.assert(ExecuteOnlyValid, transaction != nil && transaction.ExpectedRejection == "" && transaction.Kind == inclusion.Kind,
		"height %d executed the unknown or invalid transaction %v: %+v", block.Height, id, transaction) {
		return
	}
	earlierHeight := l.executions[id].height
	l.assert(ExecuteOnce, earlierHeight == 0, "heights %d and %d executed %v", earlierHeight, block.Height, id)
	l.assert(ExecuteInWindow, l.getWindowStart(transaction) <= block.Height && block.Height <= transaction.ValidUntilHeight,
		"height %d executed %v with valid_until_height %d", block.Height, id, transaction.ValidUntilHeight)
	executed := execution{height: block.Height}
	switch transaction.Kind {
	case wire.KindTransfer:
		executed.packet = l.checkTransfer(block, inclusion, transaction)
	case wire.KindOpenChannel:
		l.openChannel(inclusion, transaction)
	case wire.KindCloseChannel:
		l.closeChannel(block.Height, transaction)
	}
	l.executions[id] = executed
}

// checkTransfer returns the packet of an executed transfer, or nil if it has none.
func (l *ledger) checkTransfer(block *wire.Block, inclusion wire.Inclusion, transfer *record.Transaction) *packet {
	l.countCase(caseSaved, true)
	id := inclusion.ID
	sent := l.batches[inclusion.Batch]
	if !l.assert(PacketIsAsSigned, sent != nil && sent.SourceHeight == block.Height && inclusion.PacketIndex < uint64(len(sent.Packets)),
		"transfer %v has no packet at height %d", id, block.Height) {
		return nil
	}
	state := &sent.states[inclusion.PacketIndex]
	expected := wire.Packet{
		Sender: transfer.Sender, Payment: transfer.Payment, TimeoutHeight: transfer.TimeoutHeight,
		ChannelID: transfer.ChannelID, Sequence: state.Sequence,
	}
	expected.Fee = wire.NewAmount(computeFeeShare(transfer.Fee))
	l.assert(PacketIsAsSigned, *state.Packet == expected && inclusion.Fee == transfer.Fee,
		"transfer %+v became packet %+v with a whole fee of %v", transfer, state.Packet, inclusion.Fee)
	if block.Height > 1 {
		clientHeight := l.Blocks[block.Height-2].ClientHeight
		l.assert(ExecuteOnlyValid, transfer.TimeoutHeight > clientHeight,
			"transfer %v has timeout_height %d at light client height %d", id, transfer.TimeoutHeight, clientHeight)
	}
	l.assert(ChannelIsUsable, !sent.Ordered || state.channel.opening.Shared || state.channel.opening.Sender == transfer.Sender,
		"transfer %v used another account's ordered channel %d", id, state.ChannelID)
	state.transferID = id
	state.transferCount++
	return state
}
