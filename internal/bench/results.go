package bench

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/cputime"
	"github.com/proofrelay/proofrelay/internal/bench/load"
	"github.com/proofrelay/proofrelay/internal/bench/monitor"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// recordError makes a non-nil err a failure of the run.
func (m *measurement) recordError(err error) {
	if err != nil {
		m.result.Errors = append(m.result.Errors, err.Error())
	}
}

func (m *measurement) recordTransfers(outcome tracker.Result) {
	result := m.result
	for key, group := range outcome.Groups {
		counts := report.Counts{
			Offered: group.Offered, Saved: group.Saved, Rejected: group.Rejected,
			Credited: group.Credited, Refunded: group.Refunded, Pending: group.CountPending(),
		}
		result.Add(counts)
		sourceID := m.ledgers[key.SourceIndex].ID()
		result.MissedSlots += group.MissedSlots
		result.MissedSlotsBySource[sourceID] += group.MissedSlots
		result.RefundedBySource[sourceID] += group.Refunded
		if len(group.SaveLatency) > 0 {
			report.GetOrCreate(result.SaveLatency, sourceID).AddSamples(group.SaveLatency)
		}
		if len(group.CreditLatency) > 0 {
			report.GetOrCreate(result.CreditLatency, sourceID).AddSamples(group.CreditLatency)
		}
		if len(group.RefundLatency) > 0 {
			report.GetOrCreate(result.RefundLatency, sourceID).AddSamples(group.RefundLatency)
		}
		if name := m.plan.Workload.PhaseNames[key.PhaseIndex]; name != "" {
			phase := report.GetOrCreate(result.Phases, name)
			phase.Add(counts)
			phase.MissedSlots += group.MissedSlots
			phase.CreditLatency.AddSamples(group.CreditLatency)
			phase.RefundLatency.AddSamples(group.RefundLatency)
		}
	}
	if wallets := outcome.Wallets; m.plan.Workload.UsesWallets {
		result.Wallet = &report.Wallet{Completed: wallets.Completed, Failed: wallets.Failed, Retried: wallets.Retried, Errors: wallets.Errors}
	}
	result.SetSlowest(outcome.Slowest)
	result.RejectedByReason = outcome.RejectedByReason
	result.Recovery = report.Round(outcome.Recovery.Seconds())
	var faultEnds []time.Duration
	for _, fault := range m.plan.Scenario.Faults {
		faultEnds = append(faultEnds, (fault.At + fault.Duration).Duration())
	}
	for faultEnd, recovery := range outcome.ComputeSlowCreditRecovery(faultEnds) {
		result.AddSlowCreditRecovery(strconv.Itoa(int(faultEnd.Seconds())), report.Round(recovery.Seconds()))
	}
	result.OfferedRate = report.Divide(float64(result.Offered), m.plan.Workload.Duration.Seconds())
	result.SavedRate = report.Divide(float64(result.Saved), m.plan.Workload.Duration.Seconds())
	if count := outcome.RejectedByReason[string(tracker.ReasonUnresolved)]; count > 0 {
		m.recordError(fmt.Errorf("%d transfers were neither saved nor rejected when the drain ended", count))
	}
}

func (m *measurement) recordGeneratorStatistics(statistics load.Statistics) {
	if len(m.plan.Scenario.Activations) > 0 {
		upgrade := &report.Upgrade{ActivationHeights: map[string]uint64{}, Refusal: map[string]float64{}, Refused: statistics.UpgradeRefusedRequests}
		for index, ledger := range m.ledgers {
			upgrade.ActivationHeights[ledger.ID()] = m.activationHeights[index]
			upgrade.Refusal[ledger.ID()] = report.Round(statistics.UpgradeRefusal[index].Seconds())
		}
		m.result.Upgrade = upgrade
	}
	generator := &m.result.LoadGenerator
	generator.Lag.AddSamples(statistics.Lag)
	generator.RequestLatency.AddSamples(statistics.RequestLatency)
	generator.OverloadLatency.AddSamples(statistics.OverloadLatency)
	generator.FailedRequests = statistics.FailedRequests
	generator.RepeatedTransactions = statistics.RepeatedTransactions
	maps.Copy(generator.Refusals, statistics.Refusals)
	generator.LastError = statistics.LastError
	generator.ResubmittedRequests = statistics.ResubmittedRequests
	generator.PeakResidentBytes = monitor.ReadPeakResidentBytes(os.Getpid())
	generator.CPUSeconds = report.Round(cputime.GetOwn().Seconds())
}

func (m *measurement) recordWalletStatistics(statistics wallet.Statistics) {
	figures := m.result.Wallet
	if figures == nil {
		return
	}
	figures.WalletsPerConnection = m.plan.Scenario.WalletsPerConnection
	figures.Multiplexed = figures.WalletsPerConnection > 1
	figures.ProcessCount = statistics.ProcessCount
	figures.PeakConcurrent = statistics.PeakConcurrent
	figures.Requests = statistics.Requests
	figures.Bytes = statistics.Bytes
	figures.Connections = statistics.Connections
	figures.CPUSeconds = report.Round(statistics.CPUTime.Seconds())
	m.result.RoleCPU.Seconds[report.RoleWallets] = report.Round(statistics.LoadCPUTime.Seconds())
	if m.monitor != nil {
		figures.GatewayCPUSeconds = new(report.Round(m.monitor.GetGatewayCPUSeconds()))
	}
	figures.ComputeMeans()
}

// completeReport adds the inputs, and the results of everything that followed the ledgers.
func (m *measurement) completeReport() {
	result := m.result
	result.Scenario = filepath.Base(m.plan.ScenarioPath)
	result.Seed = m.plan.Seed
	result.StartTime = m.startTime.UTC()
	result.TLS = slices.ContainsFunc(m.publicNetwork.Gateways, func(urls string) bool { return strings.HasPrefix(urls, "https:") })
	result.Fee = m.fee.String()
	if m.plan.TracePath != "" {
		result.Trace = filepath.Base(m.plan.TracePath)
	}
	if m.plan.Shard.Count > 1 {
		result.Shard = &report.Shard{Index: m.plan.Shard.Index, Count: m.plan.Shard.Count}
	}
	for _, ledger := range m.ledgers {
		result.BlockIntervals[ledger.ID()] = ledger.Schedule().BlockInterval.Seconds()
	}
	result.Violations, result.ViolationCount = m.violations.List()
	if m.isFirstShard() {
		result.ExecutedPaymentIDs, result.RepeatedPaymentIDs = m.paymentIDs.GetCounts()
		m.recordAudit()
		m.recordNetworkFigures()
	}
	result.RoleCPU.ComputeMeans(result.Offered)
}

func (m *measurement) recordAudit() {
	audited := m.auditor.BuildReport()
	m.result.ViolationCount += uint64(audited.ViolationCount)
	for _, broken := range audited.Violations {
		evidence := fmt.Sprintf("%s block %d: %s", broken.LedgerID, broken.Height, broken.Evidence)
		m.result.Violations = append(m.result.Violations, violation.Violation{Promise: string(broken.Promise), Evidence: evidence})
	}
	if !m.isObserver {
		return
	}
	for _, ledger := range audited.Ledgers {
		m.result.Add(report.Counts{
			Offered: uint64(ledger.SentPackets), Saved: uint64(ledger.SentPackets),
			Credited: uint64(ledger.AcknowledgedPackets), Refunded: uint64(ledger.RefundedPackets), Pending: uint64(ledger.PendingPackets),
		})
	}
}

func (m *measurement) recordNetworkFigures() {
	if m.devnet == nil {
		m.result.RelayFigures = m.relayStats.GetFigures(nil)
		return
	}
	m.result.RelayFigures = m.relayStats.GetFigures(m.devnet.ListProcesses(devnet.RoleRelayer))
	m.recordError(m.monitor.CheckVoteMetrics())
	maps.Copy(m.result.MisbehaviorAttempts, m.monitor.CountMisbehaviorAttempts())
	maps.Copy(m.result.RoleCPU.Seconds, m.monitor.SumLoadCPUSeconds())
	m.result.ProcessFigures = m.monitor.GetFigures(m.result.RelayBytes, m.plan.Scenario.Growth)
}
