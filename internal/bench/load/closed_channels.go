package load

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// closingChunkSize is the number of transfers that share a request and a timeout height.
const closingChunkSize = 1024

// ChannelCloser opens ordered channels on one ledger and closes each with a transfer that expires,
// which a relayer refunds with a proof. It learns every outcome from verified blocks, and repeats
// what had no effect.
type ChannelCloser struct {
	source       *client.Ledger
	sourceIndex  int
	follower     *follower.Follower
	key          protocol.PrivateKey
	channelCount int

	mutex sync.Mutex
	// openings holds the OpenChannel transactions that no block has executed yet, by ID.
	openings map[protocol.Hash]protocol.SignedTransaction
	// channels holds the opened channels, each until it is closed and has no unsettled packet.
	channels map[uint64]*closingChannel
}

type closingChannel struct {
	unsettledCount int
	isClosed       bool
}

// NewChannelCloser returns a closer of channelCount channels of source, the ledger at sourceIndex. It
// registers a consumer, so blocks must not be running yet.
func NewChannelCloser(source *client.Ledger, sourceIndex int, blocks *follower.Follower, channelCount int) *ChannelCloser {
	closer := &ChannelCloser{
		source: source, sourceIndex: sourceIndex, follower: blocks, key: accounts.DeriveChannelOpenerKey(), channelCount: channelCount,
		openings: map[protocol.Hash]protocol.SignedTransaction{}, channels: map[uint64]*closingChannel{},
	}
	blocks.AddConsumer(closer.consumeBlock)
	return closer
}

// Run returns once all channels are closed and their packets are settled.
func (c *ChannelCloser) Run(ctx context.Context) error {
	err := c.signOpenings(ctx)
	for err == nil && c.countRemaining() > 0 {
		slog.Info("closing channels", "ledger", c.source.ID(), "remaining", c.countRemaining())
		err = c.runRound(ctx)
	}
	if err != nil {
		return fmt.Errorf("closed_channels.%s is %d, and %d are not closed: %w", c.source.ID(), c.channelCount, c.countRemaining(), err)
	}
	return nil
}

func (c *ChannelCloser) signOpenings(ctx context.Context) error {
	for range c.channelCount {
		signed, err := signOpenChannel(ctx, c.source, c.key)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		c.openings[signed.ID()] = signed
		c.mutex.Unlock()
	}
	return nil
}

func (c *ChannelCloser) countRemaining() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.openings) + len(c.channels)
}

// listWork returns the openings to submit, and the open channels without a packet in flight.
func (c *ChannelCloser) listWork() (openings []protocol.SignedTransaction, channelIDs []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for channelID, channel := range c.channels {
		if channel.unsettledCount == 0 {
			channelIDs = append(channelIDs, channelID)
		}
	}
	return slices.Collect(maps.Values(c.openings)), channelIDs
}

// runRound submits the outstanding transactions and waits for the blocks that execute them. It
// ignores rejections, because the next round repeats the work.
func (c *ChannelCloser) runRound(ctx context.Context) error {
	openings, channelIDs := c.listWork()
	if _, err := c.source.Submit(ctx, openings...); err != nil {
		return err
	}
	for chunk := range slices.Chunk(channelIDs, closingChunkSize) {
		if err := c.sendExpiringTransfers(ctx, chunk); err != nil {
			return err
		}
	}
	// The next block may have been proposed before the last submission.
	height := c.follower.GetTip(c.sourceIndex).Height + 2
	return poll.WaitUntil(ctx, c.source.Schedule().BlockInterval/20, func() bool {
		return c.follower.HasConsumed(c.sourceIndex, height) || c.countRemaining() == 0
	})
}

func (c *ChannelCloser) sendExpiringTransfers(ctx context.Context, channelIDs []uint64) (err error) {
	denom := c.source.Config().Denoms[0]
	payment := protocol.Payment{Receiver: c.key.Address(), Denom: denom.Name, Amount: protocol.NewAmount(1), Fee: denom.MinimumFee}
	timeoutHeight := c.predictTimeoutHeight(time.Now())
	transfers := make([]protocol.SignedTransaction, len(channelIDs))
	for index, channelID := range channelIDs {
		transfer := &protocol.Transfer{Payment: payment, ChannelID: channelID, TimeoutHeight: timeoutHeight}
		if transfers[index], err = c.source.SignOperation(ctx, c.key, transfer, 0); err != nil {
			return err
		}
	}
	_, err = c.source.Submit(ctx, transfers...)
	return err
}

// predictTimeoutHeight returns the height of the destination's first block after the source's next
// slot. The source accepts that timeout in this slot, and no later block can credit the packet.
// After a wrong prediction the transfer is rejected or credited, and its channel stays open.
func (c *ChannelCloser) predictTimeoutHeight(now time.Time) uint64 {
	destination := c.source.Counterparty().Schedule()
	slotCount := destination.GetSlot(c.source.Schedule().GetNextSlotTime(now)) - destination.GetSlot(now)
	return c.follower.GetTip(1-c.sourceIndex).Height + slotCount + 1
}

func (c *ChannelCloser) consumeBlock(_ context.Context, block *follower.Block) error {
	if block.LedgerIndex != c.sourceIndex {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.TransactionsIncluded:
			c.recordOpenings(event)
		case *protocol.BatchSent:
			if channel := c.channels[event.Batch.StreamID]; channel != nil {
				channel.unsettledCount += event.Batch.PacketCount
			}
		case *protocol.BatchSettled:
			c.recordSettlement(event)
		}
	}
	return nil
}

func (c *ChannelCloser) recordOpenings(event *protocol.TransactionsIncluded) {
	for _, included := range event.Transactions {
		if _, found := c.openings[included.ID]; found {
			delete(c.openings, included.ID)
			c.channels[included.ChannelID] = new(closingChannel)
		}
	}
}

func (c *ChannelCloser) recordSettlement(event *protocol.BatchSettled) {
	channel := c.channels[event.Batch.StreamID]
	if channel == nil {
		return
	}
	channel.unsettledCount -= event.Acknowledged.Count() + event.Refunded.Count()
	channel.isClosed = channel.isClosed || event.Refunded.Count() > 0
	if channel.isClosed && channel.unsettledCount == 0 {
		delete(c.channels, event.Batch.StreamID)
	}
}
