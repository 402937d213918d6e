// Package load signs and submits a workload through the public API, in an open loop.
//
//	Generator.Run   every few milliseconds, collects the transfers that are due, by source
//	signer          signs each collection as one submission, on any free core
//	submitter       delivers it to the least busy validator, and to others if that one fails
//	tracker         asks for another delivery when a block passes over an accepted submission, or its validator is lost
//
// The repeat of a payment ID goes once to a second validator, concurrently with the first request.
// A transfer of a wallet goes to package wallet instead of the signer and the submitter.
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
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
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
	// MinimumFee is that of every denom.
	MinimumFee protocol.Amount
	// Ledgers should not share connections with Follower, whose large responses would delay requests.
	Ledgers  [2]*client.Ledger
	Follower *follower.Follower
	Tracker  *tracker.Tracker
	Wallets  *wallet.Pool
	// IsNewNetwork states that no earlier run, with the same seed, can have paid a first-time receiver.
	IsNewNetwork bool
}

// Generator sends one workload.
type Generator struct {
	options    Options
	directions [2]*direction
	start      time.Time
	statistics statisticsRecorder

	// deliveryCtx outlives Run, because deliveries continue during the drain.
	deliveryCtx    context.Context
	stopDeliveries context.CancelFunc
	deliveries     sync.WaitGroup
	// operationCtx ends with Run, so that no channel opens or closes during the drain.
	operationCtx   context.Context
	stopOperations context.CancelFunc
	// delayedOffers runs the offers of transfers that had to wait for a channel or an endpoint.
	delayedOffers sync.WaitGroup
}

// NewGenerator returns a generator, which the caller must Stop. It registers a consumer, so
// options.Follower must not be running yet.
func NewGenerator(ctx context.Context, options Options) *Generator {
	generator := &Generator{options: options}
	generator.deliveryCtx, generator.stopDeliveries = context.WithCancel(ctx)
	generator.operationCtx, generator.stopOperations = context.WithCancel(generator.deliveryCtx)
	for index := range generator.directions {
		generator.directions[index] = generator.newDirection(index)
	}
	options.Follower.AddConsumer(generator.consumeBlock)
	return generator
}

// Run offers each transfer at start plus its offset, and returns once all are offered.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	defer g.stopOperations()
	g.start = start
	g.options.Tracker.Start(start, start.Add(g.options.Scenario.GetFaultsEnd()), g)
	if err := g.offerWorkload(ctx); err != nil {
		return err
	}
	err := poll.WaitUntil(ctx, operationInterval, func() bool {
		return g.directions[0].channels.countWaiting()+g.directions[1].channels.countWaiting() == 0
	})
	if err == nil {
		g.delayedOffers.Wait()
	}
	return err
}

func (g *Generator) offerWorkload(ctx context.Context) error {
	var signing errgroup.Group
	signing.SetLimit(runtime.GOMAXPROCS(0))
	defer func() { _ = signing.Wait() }() // Signing returns no error.
	var due [2][]assignedTransfer
	flush := func() error {
		for sourceIndex, transfers := range due {
			if len(transfers) > 0 {
				signing.Go(func() error { g.offerTransfers(transfers); return nil })
				due[sourceIndex] = make([]assignedTransfer, 0, len(transfers)+len(transfers)/4)
			}
		}
		return poll.WaitUntil(ctx, requestInterval, func() bool {
			return ctx.Err() == nil && g.options.Tracker.GetTotals().CountUnsaved() < maxUnsavedTransfers
		})
	}
	elapsed := time.Since(g.start)
	for transfer, err := range g.options.Workload.Transfers {
		if err == nil && (transfer.Offset > elapsed || len(due[transfer.SourceIndex]) == maxRequestTransfers) {
			err = flush()
		}
		if err == nil && transfer.Offset > elapsed {
			err = poll.Sleep(ctx, max(transfer.Offset, elapsed+requestInterval)-time.Since(g.start))
			elapsed = time.Since(g.start)
		}
		if err != nil {
			return err
		}
		if assigned, ok := g.directions[transfer.SourceIndex].channels.assignChannel(transfer); ok {
			due[transfer.SourceIndex] = append(due[transfer.SourceIndex], assigned)
		}
	}
	return flush()
}

// offerTransfers starts the wallets of transfers, which have one source, and signs and delivers the others.
func (g *Generator) offerTransfers(transfers []assignedTransfer) {
	source := g.directions[transfers[0].SourceIndex]
	batched := make([]assignedTransfer, 0, len(transfers))
	var jobs []*wallet.Job
	for index := range transfers {
		transfer := &transfers[index]
		if transfer.PrefersVoucher {
			source.signer.vouchers.substituteVoucher(&transfer.Transfer, transfer.ComputeFee(g.options.MinimumFee))
		}
		if transfer.IsWallet {
			jobs = append(jobs, source.signer.addWallet(transfer))
		} else {
			batched = append(batched, *transfer)
		}
	}
	if len(jobs) > 0 {
		g.options.Wallets.StartWallets(jobs)
	}
	if len(batched) > 0 {
		g.submitTransfers(source, batched)
	}
	sentOffset := time.Since(g.start)
	g.statistics.updateStatistics(func(statistics *Statistics) {
		for index := range transfers {
			statistics.Lag.Record(sentOffset - transfers[index].Offset)
		}
	})
}

func (g *Generator) startDelivery(submission *tracker.Submission) {
	g.deliveries.Go(func() { g.directions[submission.SourceIndex].submitter.deliverSubmission(g.deliveryCtx, submission) })
}

// HandleOverdue implements tracker.Listener.
func (g *Generator) HandleOverdue(submission *tracker.Submission) {
	g.statistics.updateStatistics(func(statistics *Statistics) { statistics.ResubmittedRequests++ })
	g.startDelivery(submission)
}

// HandleCredit implements tracker.Listener.
func (g *Generator) HandleCredit(sourceIndex int, credit tracker.VoucherCredit) {
	g.directions[1-sourceIndex].signer.vouchers.addCredit(credit)
}

// HandleClosedChannel implements tracker.Listener.
func (g *Generator) HandleClosedChannel(sourceIndex int, channelID uint64) {
	g.directions[sourceIndex].channels.replaceClosed(channelID)
}

// Stop ends all deliveries and returns the statistics. It follows Tracker.Finish.
func (g *Generator) Stop() Statistics {
	g.stopDeliveries()
	g.deliveries.Wait()
	return g.statistics.value
}
