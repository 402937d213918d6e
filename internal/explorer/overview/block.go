package overview

import (
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// blockTotals is what one block adds to a ledger's totals.
type blockTotals struct {
	blockSample
	summary          protocol.BlockSummary
	hasPayments      bool
	relayers         earnings
	unsettledChanges map[Batch]int
}

// sumBlock fails with eventlog.ErrPruned if the block is gone or must wait for one of pendingHeights.
func (t *Tracker) sumBlock(height uint64, pendingHeights eventlog.Ranges) (*blockTotals, error) {
	header, events, err := t.source.ReadEvents(height,
		protocol.EventBatchSent, protocol.EventBatchReceived, protocol.EventBatchSettled, protocol.EventBlockSummary)
	if err != nil {
		return nil, err
	}
	block := &blockTotals{
		blockSample:      blockSample{Height: height, Time: header.CommitTime().UTC(), CreditCounts: map[uint64]int{}},
		relayers:         earnings{},
		unsettledChanges: map[Batch]int{},
	}
	for _, event := range events {
		switch event := event.(type) {
		case *protocol.BatchSent:
			err = block.addSentBatch(event)
		case *protocol.BatchReceived:
			err = block.addDelivery(event, t.route.Reverse())
		case *protocol.BatchSettled:
			err = block.addSettlement(event, t.source, pendingHeights)
		case *protocol.BlockSummary:
			block.summary = *event
			block.ClientHeight = event.ClientHeight
		}
		if err != nil {
			return nil, err
		}
	}
	infos, err := t.source.ListEvents(height)
	isSend := func(info eventlog.EventInfo) bool { return info.Kind == protocol.EventSendsExecuted }
	block.hasPayments = block.SavedCount > 0 || slices.ContainsFunc(infos, isSend)
	return block, err
}

func (b *blockTotals) addSentBatch(sent *protocol.BatchSent) (err error) {
	transferCount := sent.Batch.PacketCount
	if sent.Batch.Ordered {
		err = sent.Batch.ScanPackets(sent.Packets, func(_ int, packet protocol.Packet, _ []byte) {
			if packet.IsCloseMarker() {
				transferCount--
			}
		})
	}
	b.SavedCount += transferCount
	b.unsettledChanges[Batch{Height: b.Height, ID: sent.Batch.BatchID}] += transferCount
	return err
}

func (b *blockTotals) addDelivery(received *protocol.BatchReceived, inbound protocol.Route) error {
	creditedCount := received.Credited.Count()
	if creditedCount == 0 {
		return nil
	}
	b.CreditCounts[received.Batch.SourceHeight] += creditedCount
	relayer := b.relayers.getTotals(received.FeeReceiver)
	relayer.DeliveredCount += creditedCount
	sourceFees := feeTotals{}
	err := sourceFees.addPacketFees(&received.Batch, received.Packets, received.Credited.IsSet)
	for sourceDenom, fee := range sourceFees {
		relayer.Fees.addFee(inbound.ConvertDenom(sourceDenom), fee)
	}
	return err
}

func (b *blockTotals) addSettlement(settled *protocol.BatchSettled, source BlockSource, pendingHeights eventlog.Ranges) error {
	settledCount := settled.Acknowledged.Count() + settled.Refunded.Count()
	if settledCount == 0 {
		return nil
	}
	batch := Batch{Height: settled.Batch.SourceHeight, ID: settled.Batch.BatchID}
	b.SettledCount += settledCount
	b.unsettledChanges[batch] -= settledCount
	relayer := b.relayers.getTotals(settled.FeeReceiver)
	relayer.SettledCount += settledCount
	sent, err := source.ReadSentBatch(batch.Height, batch.ID)
	if errors.Is(err, eventlog.ErrPruned) && !pendingHeights.Contains(batch.Height) {
		relayer.UnknownFeeCount += settledCount
		return nil
	}
	if err != nil {
		return err
	}
	// The settlement share equals the delivery share, which is the packet's fee.
	isSettled := func(index int) bool { return settled.Acknowledged.IsSet(index) || settled.Refunded.IsSet(index) }
	return relayer.Fees.addPacketFees(&sent.Batch, sent.Packets, isSettled)
}
