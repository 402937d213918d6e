package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// channelCloser closes ordered channels of one ledger, each with a transfer that expires and that a relayer
// refunds with a proof. It learns every outcome from verified blocks, and repeats what had no effect.
type channelCloser struct {
	operations *operationQueue

	mutex sync.Mutex
	// channels holds the channels to close, each until it is closed and has no unsettled packet.
	channels map[uint64]*closingChannel
	// batches holds the channel ID of each packet of the ordered batches sent meanwhile.
	batches map[protocol.BatchID][]uint64
}

type closingChannel struct {
	unsettledCount int
	isClosed       bool
}

func (c *channelCloser) addChannel(channelID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.channels[channelID] = new(closingChannel)
}

// closeChannels returns once all added channels are closed and their packets are settled.
func (c *channelCloser) closeChannels(ctx context.Context) error {
	ledgerID := c.operations.ledger.ID()
	for c.countRemaining() > 0 {
		slog.Info("closing channels", "ledger", ledgerID, "remaining", c.countRemaining())
		if err := c.runRound(ctx); err != nil {
			return fmt.Errorf("%d of closed_channels.%s are not closed: %w", c.countRemaining(), ledgerID, err)
		}
	}
	return nil
}

func (c *channelCloser) countRemaining() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.channels)
}

// listIdle returns the open channels without a packet in flight.
func (c *channelCloser) listIdle() (channelIDs []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for channelID, channel := range c.channels {
		if channel.unsettledCount == 0 {
			channelIDs = append(channelIDs, channelID)
		}
	}
	return channelIDs
}

// runRound submits the outstanding transfers and waits for the blocks that execute them. It ignores
// rejections and overload, because the next round repeats the work.
func (c *channelCloser) runRound(ctx context.Context) error {
	for chunk := range slices.Chunk(c.listIdle(), maxRequestTransfers) {
		if _, err := c.operations.ledger.Submit(ctx, c.signExpiringTransfers(chunk)...); errors.Is(err, client.ErrUnavailable) {
			break
		} else if err != nil {
			return err
		}
	}
	height := c.operations.signer.getTip().Height + resubmitBlockCount
	return poll.WaitUntil(ctx, operationInterval, func() bool {
		return c.operations.signer.hasConsumed(height) || c.countRemaining() == 0
	})
}

func (c *channelCloser) signExpiringTransfers(channelIDs []uint64) []protocol.SignedTransaction {
	now := time.Now()
	key := accounts.DeriveKey(accounts.ChannelOpenerIndex)
	denom := c.operations.ledger.Config().Denoms[0]
	payment := protocol.Payment{Receiver: key.Address(), Denom: denom.Name, Amount: protocol.NewAmount(1), Fee: denom.MinimumFee}
	timeoutHeight := c.predictTimeoutHeight(now)
	transfers := make([]protocol.SignedTransaction, len(channelIDs))
	for index, channelID := range channelIDs {
		transfer := &protocol.Transfer{Payment: payment, ChannelID: channelID, TimeoutHeight: timeoutHeight}
		transaction := c.operations.signer.newTransaction(transfer, now)
		transfers[index] = transaction.Sign(key)
	}
	return transfers
}

// predictTimeoutHeight returns the height of the destination's first block after the source's next
// slot. The source accepts that timeout in this slot, and no later block can credit the packet.
// After a wrong prediction the transfer is rejected or credited, and its channel stays open.
func (c *channelCloser) predictTimeoutHeight(now time.Time) uint64 {
	source := c.operations.ledger
	destination := source.Counterparty().Schedule()
	slotCount := destination.GetSlot(source.Schedule().GetNextSlotTime(now)) - destination.GetSlot(now)
	return c.operations.signer.getDestinationTip().Height + slotCount + 1
}

func (c *channelCloser) consumeBlock(block *follower.ObservedBlock) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.channels) == 0 {
		clear(c.batches)
		return nil
	}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchSent:
			err = errors.Join(err, c.recordBatch(event))
		case *protocol.BatchSettled:
			c.recordSettlement(event)
		}
	}
	return err
}

func (c *channelCloser) recordBatch(event *protocol.BatchSent) error {
	if !event.Batch.Ordered {
		return nil
	}
	channelIDs := make([]uint64, event.Batch.PacketCount)
	c.batches[event.Batch.BatchID] = channelIDs
	return event.Batch.ScanPackets(event.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if channel := c.channels[packet.ChannelID]; channel != nil && !packet.IsCloseMarker() {
			channelIDs[index] = packet.ChannelID
			channel.unsettledCount++
		}
	})
}

func (c *channelCloser) recordSettlement(event *protocol.BatchSettled) {
	for index, channelID := range c.batches[event.Batch.BatchID] {
		channel := c.channels[channelID]
		if channel == nil || (!event.Acknowledged.IsSet(index) && !event.Refunded.IsSet(index)) {
			continue
		}
		channel.unsettledCount--
		channel.isClosed = channel.isClosed || event.Refunded.IsSet(index)
		if channel.isClosed && channel.unsettledCount == 0 {
			delete(c.channels, channelID)
		}
	}
}
