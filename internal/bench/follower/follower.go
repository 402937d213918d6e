// Package follower downloads and verifies every block of both ledgers once, and hands each to
// several consumers.
//
// Invariants:
//   - ObservedBlock.SeenAt is taken on arrival, so the harness's own bookkeeping adds nothing to a latency.
//   - Consumers get blocks in causal order: a block comes after every counterparty block that its
//     light client has verified. A batch is therefore sent, then received, then settled.
package follower

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/audit/causal"
	"github.com/proofrelay/proofrelay/protocol"
)

// queueLength bounds the blocks that wait for ordering, and for each consumer.
const queueLength = 64

// ObservedBlock is a verified block with all its events. Consumers share it and must not modify it.
type ObservedBlock struct {
	*client.Block
	LedgerIndex int
	Summary     *protocol.BlockSummary
	// FeeValidators share the block's fees. A new set does that one block before it first signs.
	FeeValidators protocol.ValidatorSet
	// SeenAt is when this client had verified the block.
	SeenAt time.Time
	// CommitTime is the median time of the votes that finalized it.
	CommitTime time.Time
	// SlotTime is the start of its slot: the first after the commit of the previous block.
	SlotTime      time.Time
	BlockInterval time.Duration
}

// ListChannelsClosedByRefund returns the ordered channels that the block closed without a request of their
// opener.
func (b *ObservedBlock) ListChannelsClosedByRefund() (channelIDs []uint64) {
	for _, event := range b.Events {
		if event, ok := event.(*protocol.ChannelsChanged); ok {
			for _, change := range event.Changes {
				if change.Kind == protocol.ChannelClosed && change.TransactionID.IsZero() {
					channelIDs = append(channelIDs, change.ChannelID)
				}
			}
		}
	}
	return channelIDs
}

// ListTransferFees returns the whole fee of each of the block's transfers, by batch and packet index. A close marker
// has the fee 0, or no element.
func (b *ObservedBlock) ListTransferFees() map[protocol.BatchID][]protocol.Amount {
	feesByBatch := make(map[protocol.BatchID][]protocol.Amount)
	for _, event := range b.Events {
		if event, ok := event.(*protocol.TransactionsIncluded); ok {
			audit.AddTransferFees(feesByBatch, event)
		}
	}
	return feesByBatch
}

// Consumer processes one block. Each consumer runs on its own goroutine.
type Consumer func(ctx context.Context, block *ObservedBlock) error

// Tip is the latest block that has arrived from one ledger.
type Tip struct {
	Height uint64
	SeenAt time.Time
	// Trailer tells the protocol version, and the network for which to sign.
	Trailer protocol.Trailer
}

// Follower follows both ledgers from height 1.
type Follower struct {
	ledgers       [2]*client.Ledger
	tips          [2]atomic.Pointer[Tip]
	subscriptions []*subscription
}

type subscription struct {
	consume         Consumer
	blocks          chan *ObservedBlock
	consumedHeights [2]atomic.Uint64
}

// New returns a follower without consumers.
func New(ledgers [2]*client.Ledger) *Follower {
	follower := &Follower{ledgers: ledgers}
	for index := range follower.tips {
		follower.tips[index].Store(&Tip{SeenAt: time.Now()})
	}
	return follower
}

// AddConsumer registers consume. It must be called before Run.
func (f *Follower) AddConsumer(consume Consumer) {
	f.subscriptions = append(f.subscriptions, &subscription{consume: consume, blocks: make(chan *ObservedBlock, queueLength)})
}

// GetTip returns the latest block of a ledger, which consumers may not have processed yet.
func (f *Follower) GetTip(ledgerIndex int) Tip { return *f.tips[ledgerIndex].Load() }

// HasConsumed reports whether every consumer has processed a ledger's block at height.
func (f *Follower) HasConsumed(ledgerIndex int, height uint64) bool {
	for _, subscriber := range f.subscriptions {
		if subscriber.consumedHeights[ledgerIndex].Load() < height {
			return false
		}
	}
	return true
}

// Run follows both ledgers until ctx ends or a consumer fails.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	arrivals := [2]chan *ObservedBlock{make(chan *ObservedBlock, queueLength), make(chan *ObservedBlock, queueLength)}
	for ledgerIndex := range f.ledgers {
		group.Go(func() error { return f.downloadBlocks(ctx, ledgerIndex, arrivals[ledgerIndex]) })
	}
	for _, subscriber := range f.subscriptions {
		group.Go(func() error { return subscriber.consumeBlocks(ctx) })
	}
	group.Go(func() error { return f.orderBlocks(ctx, arrivals) })
	return group.Wait()
}

func (f *Follower) downloadBlocks(ctx context.Context, ledgerIndex int, arrivals chan<- *ObservedBlock) error {
	ledger := f.ledgers[ledgerIndex]
	var feeValidators protocol.ValidatorSet
	for verified, err := range ledger.FollowEvents(ctx, 1, protocol.ListEventKinds()...) {
		if err != nil {
			return fmt.Errorf("follow ledger %s: %w", ledger.ID(), err)
		}
		block := &ObservedBlock{Block: verified, LedgerIndex: ledgerIndex, SeenAt: time.Now(), CommitTime: verified.Header.CommitTime()}
		if verified.Header.NextValidators != nil {
			feeValidators = verified.Header.NextValidators
		} else if feeValidators == nil {
			feeValidators = ledger.GetValidators(verified.Header)
		}
		block.FeeValidators = feeValidators
		schedule := ledger.Schedule()
		block.SlotTime = schedule.GetNextSlotTime(verified.Header.Time())
		block.BlockInterval = schedule.BlockInterval
		if block.Summary, err = audit.GetSummary(ledger.ID(), block.Height(), block.Events); err != nil {
			return err
		}
		f.tips[ledgerIndex].Store(&Tip{Height: block.Height(), SeenAt: block.SeenAt, Trailer: block.Header.Trailer})
		enqueueBlock(ctx, arrivals, block)
	}
	return nil
}

func enqueueBlock(ctx context.Context, queue chan<- *ObservedBlock, block *ObservedBlock) {
	select {
	case queue <- block:
	case <-ctx.Done():
	}
}

// orderBlocks merges the two ledgers' blocks into causal order.
func (f *Follower) orderBlocks(ctx context.Context, arrivals [2]chan *ObservedBlock) error {
	var merger causal.Merger[*ObservedBlock]
	for {
		// A ledger whose block waits is not read, so the queues of arrivals bound the memory.
		sources := arrivals
		for index := range sources {
			if merger.CountQueued(index) > 0 {
				sources[index] = nil
			}
		}
		var block *ObservedBlock
		select {
		case block = <-sources[0]:
		case block = <-sources[1]:
		case <-ctx.Done():
			return ctx.Err()
		}
		merger.Add(causal.Entry[*ObservedBlock]{
			LedgerIndex: block.LedgerIndex, Height: block.Height(), ClientHeight: block.Summary.ClientHeight, Value: block,
		})
		for entry := range merger.TakeReady { //nolint:errcheck // The audit, a consumer, reports a cycle as a violation.
			for _, subscriber := range f.subscriptions {
				enqueueBlock(ctx, subscriber.blocks, entry.Value)
			}
		}
	}
}

func (s *subscription) consumeBlocks(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case block := <-s.blocks:
			if err := s.consume(ctx, block); err != nil {
				return err
			}
			s.consumedHeights[block.LedgerIndex].Store(block.Height())
		}
	}
}
