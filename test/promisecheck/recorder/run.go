// Package recorder drives a network with load and faults, and records what its clients send and get back.
//
// A run has three phases: load, while each ledger, the gateways and the relayers go through their faults; a drain
// by one new relayer; and final queries to every endpoint. Every wait is for a condition, so a slow machine
// makes a run longer and does not change its verdict.
package recorder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// Options describes a run.
type Options struct {
	// Binary is the absolute path of proofrelay, and Directory that of an empty directory.
	Binary, Directory string
	// PreviousBinary, if set, is release 0.3.0. The network starts on it, and is upgraded under load before the faults.
	PreviousBinary               string
	ValidatorCount, RelayerCount int
	BlockIntervals               [2]time.Duration
	// Rate is the number of new transactions per second on each ledger.
	Rate int
	// MinimumDuration extends the load, with more faults, after every kind of fault has occurred.
	MinimumDuration time.Duration
	// ProgressTimeout limits each wait for a recovery or the drain.
	ProgressTimeout time.Duration
	// Seed determines the order, targets and durations of the faults.
	Seed   uint64
	Logger *slog.Logger
}

type run struct {
	Options
	cluster *cluster.Cluster
	ledgers [2]*ledger
	// relayers run during the load, and finalRelayer only after it.
	relayers     []*cluster.Process
	finalRelayer *cluster.Process
	// hasCurrentBinaries is set once no process runs release 0.3.0, which cannot decode a payment ID.
	hasCurrentBinaries atomic.Bool
	hasDrainEnded      bool
}

// errIncident ends a run whose record already has the reason.
var errIncident = errors.New("an incident ended the run")

// RecordRun performs a run and stops all of its processes. A failure of the product is in the record; an
// error means that the run itself could not be completed, and comes with the record so far.
func RecordRun(ctx context.Context, options Options) (*record.Record, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &run{Options: options, cluster: &cluster.Cluster{Binary: options.Binary, Directory: options.Directory}}
	r.cluster.PreviousBinary = options.PreviousBinary
	r.hasCurrentBinaries.Store(options.PreviousBinary == "")
	r.cluster.OnUnexpectedExit = func(err error) {
		r.ledgers[0].addIncident(record.UnexpectedExit, err)
		cancel(errIncident)
	}
	err := r.startNetwork(ctx)
	if err == nil {
		err = r.recordPhases(ctx)
	}
	r.cluster.KillProcesses()
	recorded := &record.Record{
		Ledgers: [2]*record.Ledger{r.ledgers[0].Ledger, r.ledgers[1].Ledger}, IsAborted: err != nil, HasDrainEnded: r.hasDrainEnded,
	}
	if errors.Is(err, errIncident) {
		err = nil
	}
	return recorded, err
}

func (r *run) startNetwork(ctx context.Context) error {
	kestrel := newLedger(r, 0)
	osprey := newLedger(r, 1)
	kestrel.counterparty = osprey
	osprey.counterparty = kestrel
	r.ledgers = [2]*ledger{kestrel, osprey}
	if err := r.cluster.CreateNetwork(ctx, [2]*record.Genesis{&kestrel.Genesis, &osprey.Genesis}, r.ValidatorCount); err != nil {
		return err
	}
	feeReceivers := []wire.Address{uploaderAddress}
	for index := range r.RelayerCount + 1 {
		name := fmt.Sprintf("relayer-%d", index)
		address := wire.DeriveKey(name).Address
		feeReceivers = append(feeReceivers, address)
		r.relayers = append(r.relayers, r.cluster.AddRelayer(name, address, index%2 == 1))
	}
	r.relayers, r.finalRelayer = r.relayers[:r.RelayerCount], r.relayers[r.RelayerCount]
	if err := errors.Join(kestrel.startLedger(ctx, feeReceivers), osprey.startLedger(ctx, feeReceivers)); err != nil {
		return err
	}
	if err := r.forEachLedger(ctx, (*ledger).waitForNewBlock); err != nil {
		return err
	}
	return errors.Join(startProcesses(listProcesses(kestrel.gateways)), startProcesses(r.relayers))
}

// recordPhases follows the blocks while the phases run. After a progress timeout it still completes the history, so that
// the answers until then can be checked.
func (r *run) recordPhases(ctx context.Context) error {
	followers := newTaskGroup(ctx)
	defer followers.stopTasks()
	for _, l := range r.ledgers {
		for _, endpoint := range l.endpoints {
			followers.repeatTask(pollInterval, func(ctx context.Context) { l.checkAnswer(endpoint, l.followBlocks(ctx, endpoint)) })
		}
	}
	err := r.runPhases(ctx)
	return cmp.Or(err, r.forEachLedger(ctx, (*ledger).waitForFollowers))
}

func (r *run) runPhases(ctx context.Context) error {
	observers := newTaskGroup(ctx)
	uploaders := newTaskGroup(ctx)
	clients := newTaskGroup(ctx)
	defer observers.stopTasks()
	defer uploaders.stopTasks()
	wallets := newTaskGroup(ctx)
	defer wallets.stopTasks()
	defer clients.stopTasks()
	for _, l := range r.ledgers {
		for _, endpoint := range l.endpoints {
			l.startObservers(observers, endpoint)
		}
		observers.repeatTask(pollInterval, l.followDeposits)
		uploaders.repeatTask(l.BlockInterval/4, (&uploader{source: l}).uploadMessages)
		clients.repeatTask(requestInterval, func(context.Context) { l.startRequest(clients) })
		clients.repeatTask(paymentInterval, func(context.Context) { l.startPayment(clients) })
		clients.repeatTask(walletInterval, func(context.Context) { l.startWallet(wallets) })
		clients.repeatTask(l.BlockInterval/8, func(context.Context) { l.startSequencedRun(clients) })
	}
	if r.PreviousBinary != "" {
		if err := r.upgradeNetwork(ctx); err != nil {
			return err
		}
	}
	if err := r.injectFaults(ctx); err != nil {
		return err
	}
	// The final relayer inherits a backlog that no other relayer has seen.
	uploaders.stopTasks()
	killProcesses(r.relayers)
	if err := r.forEachLedger(ctx, (*ledger).waitForNewBlock); err != nil {
		return err
	}
	clients.stopTasks()
	if err := r.drainNetwork(ctx); err != nil {
		return err
	}
	observers.stopTasks()
	return r.queryFinalState(ctx)
}

func (r *run) drainNetwork(ctx context.Context) (err error) {
	if err := r.forEachLedger(ctx, (*ledger).submitUncontestedRun); err != nil {
		return err
	}
	if err := r.forEachLedger(ctx, (*ledger).skipOrderedBatch); err != nil {
		return err
	}
	r.Logger.Info("draining with one new relayer")
	if err := r.finalRelayer.Start(); err != nil {
		return err
	}
	// An unexpected exit cancels ctx, so any other incident is a progress timeout.
	defer func() { r.hasDrainEnded = err == nil || errors.Is(err, errIncident) && ctx.Err() == nil }()
	if err := r.forEachLedger(ctx, (*ledger).waitForGatewayClients); err != nil {
		return err
	}
	// A gateway resubmits what it has accepted, so a transaction that lacked funds could execute after the drain.
	killProcesses(listProcesses(r.ledgers[0].gateways))
	if err := errors.Join(r.restartGateway(0), r.restartGateway(1)); err != nil {
		return err
	}
	// A ledger can still receive receipts until the other one has drained, hence the second pass.
	for range 2 {
		if err := r.forEachLedger(ctx, (*ledger).waitForDrain); err != nil {
			return err
		}
	}
	return nil
}

// forEachLedger runs action on both ledgers concurrently.
func (r *run) forEachLedger(ctx context.Context, action func(*ledger, context.Context) error) error {
	return runConcurrently(ctx,
		func(ctx context.Context) error { return action(r.ledgers[0], ctx) },
		func(ctx context.Context) error { return action(r.ledgers[1], ctx) })
}

// runConcurrently waits for all actions. The first error cancels the others and is returned.
func runConcurrently(ctx context.Context, actions ...func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	for _, action := range actions {
		group.Go(func() {
			if err := action(ctx); err != nil {
				cancel(err)
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}
