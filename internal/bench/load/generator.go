// Package load signs and submits a workload through the public API, in an open loop.
//
//	Generator.Run   every few milliseconds, collects the transfers that are due, by source
//	signer          signs each collection as one submission, on any free core
//	submitter       delivers it to the least busy validator, and to others if that one fails
//	tracker         asks for another delivery when a block passes over an accepted submission
//
// No step waits for an outcome. If the generator falls behind, its lag counts toward latency, which
// runs from the scheduled time.
package load

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	requestInterval     = 5 * time.Millisecond
	maxRequestTransfers = 1024
	// maxUnsavedTransfers bounds the generator's memory during an outage to about 1.5 GB.
	maxUnsavedTransfers = 4_000_000
)

// Options configures a Generator.
type Options struct {
	Scenario *scenario.Scenario
	Workload *workload.Workload
	Accounts *accounts.Set
	Fee      protocol.Amount
	// Ledgers should not share connections with Follower, whose large responses would delay requests.
	Ledgers  [2]*client.Ledger
	Follower *follower.Follower
	Tracker  *tracker.Tracker
}

// Generator sends one workload.
type Generator struct {
	options    Options
	signers    [2]*signer
	submitters [2]*submitter
	statistics statisticsRecorder

	// deliveryCtx outlives Run, because deliveries continue during the drain.
	deliveryCtx    context.Context
	stopDeliveries context.CancelFunc
	deliveries     sync.WaitGroup
}

// NewGenerator returns a generator, which the caller must Stop.
func NewGenerator(ctx context.Context, options Options) *Generator {
	generator := &Generator{options: options}
	generator.deliveryCtx, generator.stopDeliveries = context.WithCancel(ctx)
	for index, ledger := range options.Ledgers {
		generator.signers[index] = newSigner(&options, index)
		generator.submitters[index] = &submitter{
			endpoints: newEndpointPool(ledger.Endpoints()), tracker: options.Tracker,
			statistics: &generator.statistics, dropOnOverload: options.Scenario.DropOnOverload,
		}
	}
	return generator
}

// OpenOrderedChannels opens the ordered channels that the workload uses. It precedes Run.
func (g *Generator) OpenOrderedChannels(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, signer := range g.signers {
		if g.options.Workload.UsesOrdered[index] {
			group.Go(func() error {
				spareID, err := signer.orderedChannel.openWithSpare(ctx)
				if err == nil {
					g.deliveries.Go(func() { signer.orderedChannel.replaceWhenClosed(g.deliveryCtx, spareID) })
				}
				return err
			})
		}
	}
	return group.Wait()
}

// Run offers each transfer at start plus its offset, and returns once all are offered.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	g.options.Tracker.Start(start, start.Add(g.options.Scenario.GetFaultsEnd()), g)
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	defer func() { _ = signing.Wait() }() // Signing returns no error.
	var due [2][]workload.Transfer
	flush := func() error {
		for sourceIndex, transfers := range due {
			if len(transfers) > 0 {
				signing.Go(func() error { g.offerTransfers(transfers, start); return nil })
				due[sourceIndex] = make([]workload.Transfer, 0, len(transfers)+len(transfers)/4)
			}
		}
		return poll.WaitUntil(ctx, requestInterval, func() bool {
			return ctx.Err() == nil && g.options.Tracker.GetTotals().CountUnsaved() < maxUnsavedTransfers
		})
	}
	elapsed := time.Since(start)
	for transfer, err := range g.options.Workload.Transfers {
		if err == nil && (transfer.Offset > elapsed || len(due[transfer.SourceIndex]) == maxRequestTransfers) {
			err = flush()
		}
		if err == nil && transfer.Offset > elapsed {
			err = poll.Sleep(ctx, max(transfer.Offset, elapsed+requestInterval)-time.Since(start))
			elapsed = time.Since(start)
		}
		if err != nil {
			return err
		}
		due[transfer.SourceIndex] = append(due[transfer.SourceIndex], transfer)
	}
	return flush()
}

// offerTransfers signs transfers, which have one source, and starts their delivery.
func (g *Generator) offerTransfers(transfers []workload.Transfer, start time.Time) {
	sourceIndex := transfers[0].SourceIndex
	submission := g.signers[sourceIndex].signTransfers(transfers, time.Now())
	g.options.Tracker.Add(submission)
	sentOffset := time.Since(start)
	g.statistics.update(func(statistics *Statistics) {
		for index := range transfers {
			statistics.Lag.Record(sentOffset - transfers[index].Offset)
		}
	})
	g.deliveries.Go(func() { g.submitters[sourceIndex].deliver(g.deliveryCtx, submission) })
}

// HandleOverdue implements tracker.Listener.
func (g *Generator) HandleOverdue(submission *tracker.Submission) {
	g.statistics.update(func(statistics *Statistics) { statistics.ResubmittedRequests++ })
	g.deliveries.Go(func() { g.submitters[submission.SourceIndex].deliver(g.deliveryCtx, submission) })
}

// HandleCredit implements tracker.Listener.
func (g *Generator) HandleCredit(sourceIndex int, credit tracker.VoucherCredit) {
	g.signers[1-sourceIndex].vouchers.addCredit(credit)
}

// HandleClosedChannel implements tracker.Listener.
func (g *Generator) HandleClosedChannel(sourceIndex int, channelID uint64) {
	g.signers[sourceIndex].orderedChannel.markClosed(channelID)
}

// Stop ends all deliveries and returns the statistics. It follows Tracker.Finish.
func (g *Generator) Stop() Statistics {
	g.stopDeliveries()
	g.deliveries.Wait()
	return g.statistics.value
}
