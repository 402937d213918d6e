package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/balancecheck"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// finalCheckTimeout bounds each check that follows the drain.
const finalCheckTimeout = 3 * time.Minute

func (m *measurement) runFinalChecks(ctx context.Context) {
	for _, check := range []func(context.Context) error{m.replayEarliestBatches, m.verifyBalances, m.waitForCheckers, m.timeRejoin} {
		checkCtx, cancel := context.WithTimeout(ctx, finalCheckTimeout)
		m.recordError(check(checkCtx))
		cancel()
	}
	if m.injector != nil {
		m.recordError(m.injector.CheckProcesses())
	}
}

func (m *measurement) replayEarliestBatches(ctx context.Context) error {
	if m.recorder == nil {
		return nil
	}
	replay, err := m.recorder.Replay(ctx)
	m.result.FinalReplay = &report.FinalReplay{Deliveries: replay.Deliveries, Refunds: replay.Refunds, Accepted: replay.Accepted}
	if replay.Accepted > 0 {
		m.violations.Addf("P5", "validators accepted %d deliveries or refund requests for batches that were already settled", replay.Accepted)
	}
	if err == nil && (replay.Deliveries == 0 || replay.Refunds == 0) {
		return fmt.Errorf("final_replay sent %d deliveries and %d refund requests, expected at least one of each", replay.Deliveries, replay.Refunds)
	}
	return err
}

// selectBalanceSample adds the fee receivers, and the accounts of reserved, to a sample of the load's accounts.
func (m *measurement) selectBalanceSample(reserved balancecheck.Sample) balancecheck.Sample {
	sample := balancecheck.SelectSample(m.accounts, m.plan.Workload)
	if m.devnet != nil {
		for _, relayer := range m.devnet.ListProcesses(devnet.RoleRelayer) {
			sample[relayer.PublicKey.Address()] = false
		}
	}
	maps.Copy(sample, reserved)
	for _, ledger := range m.ledgers {
		for _, validator := range ledger.Config().Validators {
			sample[validator.PublicKey.Address()] = false
		}
	}
	return sample
}

func (m *measurement) verifyBalances(ctx context.Context) (err error) {
	m.result.BalancesChecked, err = m.balances.VerifyBalances(ctx, m.ledgers)
	return err
}

// waitForCheckers returns once every block that has arrived so far is checked and counted.
func (m *measurement) waitForCheckers(ctx context.Context) error {
	for index, ledger := range m.ledgers {
		height := m.follower.GetTip(index).Height
		err := poll.WaitUntil(ctx, pollInterval, func() bool {
			return m.follower.HasConsumed(index, height) && m.relayStats.HasInspected(index, height)
		})
		if err != nil {
			return fmt.Errorf("the blocks of ledger %s were not checked up to height %d: %w", ledger.ID(), height, err)
		}
	}
	return nil
}

// timeRejoin wipes the validators of the scenario's final_rejoin one at a time, and records the
// longest time that one needs to catch up.
func (m *measurement) timeRejoin(ctx context.Context) error {
	target := m.plan.Scenario.FinalRejoin
	if target == nil || m.injector == nil {
		return nil
	}
	var longestDuration time.Duration
	for _, validator := range m.devnet.ListProcesses(devnet.RoleValidator) {
		if target.Matches(validator) {
			duration, err := m.rejoinValidator(ctx, validator)
			if err != nil {
				return fmt.Errorf("final_rejoin of %s: %w; its log ends with:\n%s", validator.Name, err, validator.ReadLogTail())
			}
			longestDuration = max(longestDuration, duration)
		}
	}
	m.result.Rejoin = new(report.Round(longestDuration.Seconds()))
	return nil
}

func (m *measurement) rejoinValidator(ctx context.Context, validator *devnet.Process) (time.Duration, error) {
	ledger, err := m.observerClient.GetLedger(validator.LedgerID)
	if err = errors.Join(err, validator.Kill(), os.RemoveAll(validator.DataDirectory())); err != nil {
		return 0, err
	}
	start := time.Now()
	if err := validator.Start(); err != nil {
		return 0, err
	}
	err = poll.WaitUntil(ctx, pollInterval, func() bool {
		statuses := fetchStatuses(ctx, ledger)
		return hasCaughtUp(statuses[validator.Index], findHighestStatus(statuses))
	})
	return time.Since(start), err
}
