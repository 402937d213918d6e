package load

import (
	"context"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
	"golang.org/x/sync/errgroup"
)

// direction holds the parts of a Generator that send from one ledger.
type direction struct {
	signer     *signer
	submitter  *submitter
	operations *operationQueue
	channels   *orderedChannels
	closer     *channelCloser
	backlog    requestBacklog
}

func (g *Generator) newDirection(sourceIndex int) *direction {
	ledger := g.options.Ledgers[sourceIndex]
	d := &direction{signer: newSigner(&g.options, sourceIndex)}
	d.submitter = &submitter{
		endpoints: newEndpointPool(ledger.Endpoints()), tracker: g.options.Tracker,
		statistics: &g.statistics, dropOnOverload: g.options.Scenario.DropOnOverload,
	}
	d.operations = &operationQueue{ledger: ledger, signer: d.signer, signed: map[protocol.Hash]*channelOperation{}}
	d.channels = &orderedChannels{
		operations: d.operations, bySender: map[uint64]*channelOwner{}, byChannel: map[uint64]*channelOwner{},
		offerTransfers: func(transfers []assignedTransfer) { g.delayedOffers.Go(func() { g.offerTransfers(transfers) }) },
	}
	d.closer = &channelCloser{
		operations: d.operations, channels: map[uint64]*closingChannel{}, batches: map[protocol.BatchID][]uint64{},
	}
	return d
}

// PrepareChannels opens the ordered channels that the workload uses. With includeScenarioChannels, it first
// opens the scenario's idle_channels, and opens and closes its closed_channels. It precedes Run.
func (g *Generator) PrepareChannels(ctx context.Context, includeScenarioChannels bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for sourceIndex, source := range g.directions {
		g.deliveries.Go(func() { source.operations.run(g.operationCtx) })
		group.Go(func() error {
			if includeScenarioChannels {
				if err := source.prepareScenarioChannels(ctx, g.options.Scenario); err != nil {
					return err
				}
			}
			if g.options.Workload.UsesOrdered[sourceIndex] {
				source.channels.addOwner(accounts.ChannelOpenerIndex, 2)
			}
			for sender := range g.options.Workload.ChannelOwners[sourceIndex] {
				source.channels.addOwner(sender, 1)
			}
			return source.waitForOperations(ctx)
		})
	}
	return group.Wait()
}

func (d *direction) prepareScenarioChannels(ctx context.Context, definition *scenario.Scenario) error {
	ledgerID := d.operations.ledger.ID()
	for range definition.IdleChannels[ledgerID] {
		d.operations.openChannel(accounts.ChannelOpenerIndex, func(uint64) {})
	}
	for range definition.ClosedChannels[ledgerID] {
		d.operations.openChannel(accounts.ChannelOpenerIndex, d.closer.addChannel)
	}
	if err := d.waitForOperations(ctx); err != nil {
		return err
	}
	return d.closer.closeChannels(ctx)
}

// waitForOperations returns once every queued operation is executed and its callback has returned.
func (d *direction) waitForOperations(ctx context.Context) error {
	err := poll.WaitUntil(ctx, operationInterval, func() bool {
		return d.operations.countPending() == 0 && d.signer.hasConsumed(d.signer.getTip().Height)
	})
	if err != nil {
		return fmt.Errorf("%d channels of ledger %s are not open: %w", d.operations.countPending(), d.operations.ledger.ID(), err)
	}
	return nil
}

func (g *Generator) consumeBlock(_ context.Context, block *follower.ObservedBlock) error {
	source := g.directions[block.LedgerIndex]
	source.operations.consumeBlock(block)
	return source.closer.consumeBlock(block)
}
