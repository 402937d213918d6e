package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/audit"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/balancecheck"
	"github.com/proofrelay/proofrelay/internal/bench/faults"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/link"
	"github.com/proofrelay/proofrelay/internal/bench/load"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/bench/monitor"
	"github.com/proofrelay/proofrelay/internal/bench/paymentids"
	"github.com/proofrelay/proofrelay/internal/bench/relaystats"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/setchange"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// preparationTimeout bounds the start of the validators, and channelTimeout the preparation of channels.
	channelTimeout     = 30 * time.Minute
	preparationTimeout = 5 * time.Minute
	pollInterval       = 200 * time.Millisecond
	progressInterval   = 10 * time.Second
	// startDelay lets the processes of customers start before offset 0.
	startDelay = time.Second
	// minCustomerDuration exercises the customers also beside a trace of a few rows.
	minCustomerDuration = 5 * time.Second
)

// environment is the running network that a measurement uses.
type environment struct {
	networkPath string
	// unproxiedNetworkPath has the endpoints' own addresses, also where networkPath has those of proxy.
	unproxiedNetworkPath string
	accounts             *accounts.Set
	// devnet is nil if the processes are unknown, and injector and proxy are nil unless they run on this machine.
	devnet   *devnet.Devnet
	injector *faults.Injector
	proxy    *link.Proxy
	// startTime is the time of offset 0. Zero starts the load as soon as possible.
	startTime time.Time
	// isOnlySender states that no other client sends transfers, and isObserver that only others do.
	isOnlySender, isObserver bool
}

// measurement is one pass of load, drain and checks over a running network.
type measurement struct {
	environment
	plan   *Plan
	result *report.Report
	fee    protocol.Amount
	// observerClient, whose ledgers are in ledgers, reads blocks and state. loadClient submits.
	observerClient, loadClient *client.Client
	ledgers                    [2]*client.Ledger
	publicNetwork              *client.Network
	publicEndpointCount        int
	// activationHeights holds the heights at which the latest protocol version was first seen to be active.
	activationHeights [2]uint64

	violations violation.Log
	follower   *follower.Follower
	tracker    *tracker.Tracker
	background sync.WaitGroup
	wallets    *wallet.Pool
	setChanges setchange.Observer
	generator  *load.Generator

	// The components below examine the whole network, so only the first shard has them. monitor also
	// needs devnet, and recorder the scenario's final_replay.
	auditor    *audit.Checker
	balances   *balancecheck.Checker
	paymentIDs paymentids.Counter
	relayStats *relaystats.Collector
	monitor    *monitor.Monitor
	recorder   *misbehavior.Recorder
}

// runMeasurement returns an error if ctx ends or the load cannot start. Later failures are in the report.
func runMeasurement(ctx context.Context, plan *Plan, running environment) (*report.Report, error) {
	m := &measurement{environment: running, plan: plan, result: report.New()}
	if err := m.openClients(); err != nil {
		return nil, err
	}
	defer m.observerClient.Close()
	defer m.loadClient.Close()
	runCtx, abort := context.WithCancelCause(ctx)
	defer m.background.Wait()
	defer abort(nil)
	m.startObservers(runCtx, abort)
	if err := m.applyLoad(runCtx); err != nil {
		return nil, err
	}
	if m.isFirstShard() && runCtx.Err() == nil {
		m.runFinalChecks(runCtx)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	m.recordError(context.Cause(runCtx))
	m.completeReport()
	return m.result, m.result.EvaluateBounds(plan.Scenario)
}

func (m *measurement) isFirstShard() bool { return m.plan.Shard.Index == 0 }

// startObservers starts everything that follows the ledgers. A failure of one calls abort.
func (m *measurement) startObservers(ctx context.Context, abort context.CancelCauseFunc) {
	reserved := accounts.ListReserved(len(scenario.ExpandCounts(m.plan.Scenario.Customers)))
	m.follower = follower.New(m.ledgers)
	m.tracker = tracker.New(&m.violations, m.isOnlySender, slices.Collect(maps.Keys(reserved))...)
	m.wallets = wallet.NewPool(m.tracker, abort)
	m.follower.AddConsumer(func(ctx context.Context, block *follower.ObservedBlock) error {
		if err := m.wallets.Synchronize(ctx, block.SeenAt); err != nil {
			return err
		}
		return m.tracker.ConsumeBlock(ctx, block)
	})
	m.follower.AddConsumer(m.setChanges.ConsumeBlock)
	m.generator = load.NewGenerator(ctx, load.Options{
		Scenario: m.plan.Scenario, Workload: m.plan.Workload, Accounts: m.accounts, MinimumFee: m.fee, IsNewNetwork: m.isOnlySender,
		Ledgers: m.loadClient.Ledgers(), Follower: m.follower, Tracker: m.tracker, Wallets: m.wallets,
	})
	if m.isFirstShard() {
		m.auditor = audit.NewChecker(audit.Start{LedgerID: m.ledgers[0].ID()}, audit.Start{LedgerID: m.ledgers[1].ID()})
		m.follower.AddConsumer(func(_ context.Context, block *follower.ObservedBlock) error {
			return m.auditor.AddBlock(m.ledgers[block.LedgerIndex].ID(), block.Height(), block.Events)
		})
		m.balances = balancecheck.New(m.selectBalanceSample(reserved), &m.violations)
		m.follower.AddConsumer(m.balances.ConsumeBlock)
		m.follower.AddConsumer(m.paymentIDs.ConsumeBlock)
		m.relayStats = relaystats.NewCollector(m.ledgers)
		m.follower.AddConsumer(m.relayStats.ConsumeBlock)
		m.background.Go(func() { abort(m.relayStats.InspectBlocks(ctx)) })

		if m.plan.Scenario.FinalReplay {
			ledgers := m.observerClient.Ledgers()
			m.recorder = misbehavior.NewRecorder([2]*chain.Ledger{chain.Unwrap(ledgers[0]), chain.Unwrap(ledgers[1])})
			m.background.Go(func() { m.recorder.Run(ctx) })
		}
	}
	m.background.Go(func() { abort(m.follower.Run(ctx)) })
}

// applyLoad runs the load, the faults and the drain, and records the transfers' outcomes.
func (m *measurement) applyLoad(ctx context.Context) error {
	defer func() {
		m.recordGeneratorStatistics(m.generator.Stop())
		m.recordWalletStatistics(m.wallets.Stop(ctx))
	}()
	if err := m.prepareLedgers(ctx); err != nil {
		return fmt.Errorf("prepare the ledgers: %w", errors.Join(err, context.Cause(ctx)))
	}
	if err := m.startWallets(ctx); err != nil {
		return fmt.Errorf("start the wallets: %w", err)
	}
	if err := m.selectStartTime(); err != nil {
		return err
	}
	if m.isFirstShard() {
		m.relayStats.ResetBlockTimings()
	}
	activeDuration := max(m.plan.Workload.Duration, m.plan.Scenario.GetFaultsEnd())
	stopSampling := m.startSampling(ctx, activeDuration)
	defer stopSampling()

	// The margin lets the last transfers be offered when drain_s is 0.
	drainCtx, cancel := context.WithDeadline(ctx, m.startTime.Add(activeDuration+max(m.plan.Scenario.Drain.Duration(), time.Second)))
	defer cancel()
	var faultsErr, customersErr, activationErr error
	var injection sync.WaitGroup
	injection.Go(func() { faultsErr = m.applyFaults(ctx) })
	injection.Go(func() { customersErr = m.runCustomers(ctx) })
	injection.Go(func() { activationErr = m.activateLatestVersion(ctx) })
	if err := m.generator.Run(drainCtx, m.startTime); err != nil {
		m.recordError(fmt.Errorf("part of the load was not offered: %w", err))
	}
	injection.Wait()
	m.recordError(faultsErr)
	m.recordError(customersErr)
	m.recordError(activationErr)
	m.recordError(m.waitForDrain(drainCtx))
	m.waitForBehaviors(drainCtx)
	m.recordTransfers(m.tracker.Finish(time.Now()))
	return nil
}

// prepareLedgers catches up with both ledgers and prepares the scenario's validator sets and channels.
func (m *measurement) prepareLedgers(ctx context.Context) error {
	startupCtx, cancelStartup := context.WithTimeout(ctx, preparationTimeout)
	defer cancelStartup()
	for index, ledger := range m.loadClient.Ledgers() {
		tip, err := ledger.WaitForBlock(startupCtx, 0)
		if err == nil {
			err = poll.WaitUntil(startupCtx, pollInterval, func() bool { return m.follower.HasConsumed(index, tip.Height()) })
		}
		if err != nil {
			return err
		}
	}
	if err := m.changeValidatorSets(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, channelTimeout)
	defer cancel()
	return m.generator.PrepareChannels(ctx, m.isFirstShard())
}

func (m *measurement) selectStartTime() error {
	if m.startTime.IsZero() {
		m.startTime = time.Now().Add(startDelay)
		if m.injector != nil {
			m.startTime = m.startTime.Add(m.injector.GetLeadTime())
		}
	}
	m.startTime = alignStartTime(m.publicNetwork, m.startTime)
	if delay := time.Since(m.startTime); delay > 0 {
		return fmt.Errorf("the start time passed %s before the ledgers, channels and wallets were ready", delay.Round(time.Millisecond))
	}
	m.wallets.SetStartTime(m.startTime)
	if m.proxy != nil {
		m.proxy.SetStartTime(m.startTime)
	}
	slog.Info("the load is scheduled", "starts_in", time.Until(m.startTime).Round(time.Millisecond), "duration", m.plan.Workload.Duration)
	return nil
}

// applyFaults returns when the last fault has ended, whichever machine applies it.
func (m *measurement) applyFaults(ctx context.Context) error {
	if m.injector == nil {
		return poll.Sleep(ctx, time.Until(m.startTime.Add(m.plan.Scenario.GetFaultsEnd())))
	}
	m.injector.BeforeKill = func(process *devnet.Process) { m.monitor.ScrapeProcess(ctx, process) }
	return m.injector.Run(ctx, m.startTime)
}
