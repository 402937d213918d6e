package monitor

import (
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// GetFigures returns the figures of a finished Run. relayBytes holds each ledger's finalized relay
// bytes, and windows may be nil.
func (m *Monitor) GetFigures(relayBytes map[string]uint64, windows *scenario.GrowthWindows) *report.ProcessFigures {
	figures := &report.ProcessFigures{
		Rejections: map[string]uint64{}, DoubleSigns: m.countConflictingVotes(), CPUPerTransfer: map[string]float64{},
		Roles: map[string]*report.RoleFigures{}, Stages: map[string]map[string]*report.Quantiles{}, Growth: map[string]*report.Growth{},
		Validators: map[string]*report.ProcessUsage{}, Gateways: map[string]*report.ProcessUsage{}, Series: buildSeries(m.samples),
		RejectedProposals: map[string]uint64{},
	}
	for ledgerIndex, validators := range m.validators {
		ledgerID := scenario.Ledgers[ledgerIndex].ID
		for _, validator := range validators {
			usage := validator.getUsage()
			figures.Validators[validator.process.Name] = usage
			addToRole(report.GetOrCreate(figures.Roles, ledgerID), usage)
			figures.RelayIngressRatio = max(figures.RelayIngressRatio, report.Divide(float64(usage.RelayIngressBytes), float64(relayBytes[ledgerID])))
		}
		totals := m.samples[len(m.samples)-1].counters[ledgerIndex]
		for _, reason := range totals.listLabels(metricRejections) {
			figures.Rejections[reason] += uint64(totals.getValue(metricRejections, reason))
		}
		duringLoad := subtractCounters(m.samples, ledgerIndex)
		figures.RejectedProposals[ledgerID] = uint64(duringLoad.getValue(metricRejectedProposals, ""))
		figures.Stages[ledgerID] = describeStages(duringLoad)
		if seconds, ok := computeCPUPerTransfer(m.samples, ledgerIndex); ok {
			figures.CPUPerTransfer[ledgerID] = report.Divide(seconds*1e6, float64(len(validators)))
		}
		if growth := computeGrowth(m.samples, ledgerIndex, windows); growth != nil {
			figures.Growth[ledgerID] = growth
		}
	}
	for _, relayer := range m.relayers {
		addToRole(report.GetOrCreate(figures.Roles, relayer.process.Group), relayer.getUsage())
	}
	for _, gateway := range m.gateways {
		figures.Gateways[gateway.process.Name] = gateway.getUsage()
		addToRole(report.GetOrCreate(figures.Roles, string(devnet.RoleGateway)), gateway.getUsage())
	}
	return figures
}

// GetGatewayCPUSeconds returns the CPU time of all gateways in a finished Run, from the start of the load
// to the first sample after the last wallet.
func (m *Monitor) GetGatewayCPUSeconds() float64 {
	lastIndex := len(m.samples) - 1
	for index, current := range m.samples[:lastIndex] {
		if current.HasRunningWallets {
			lastIndex = index + 1
		}
	}
	return m.samples[lastIndex].gatewayCPUSeconds - m.samples[0].gatewayCPUSeconds
}

// SumLoadCPUSeconds returns the CPU time of each role's processes during a finished Run, by key of report.RoleCPU.
func (m *Monitor) SumLoadCPUSeconds() map[string]float64 {
	seconds := make(map[string]float64)
	for role, states := range map[string][]*processState{
		report.RoleValidators: slices.Concat(m.validators[:]...), report.RoleRelayers: m.relayers, report.RoleGateways: m.gateways,
	} {
		for _, state := range states {
			seconds[role] = report.Round(seconds[role] + state.getUsage().LoadCPUSeconds)
		}
	}
	return seconds
}

// CheckVoteMetrics returns an error if double_signs is 0 only because no validator of a ledger was scraped.
func (m *Monitor) CheckVoteMetrics() error {
	for ledgerIndex, counters := range m.samples[len(m.samples)-1].counters {
		if len(counters.listLabels(metricConflictingVotes)) == 0 {
			return fmt.Errorf("double_signs was not measured: no validator of ledger %s served %s",
				scenario.Ledgers[ledgerIndex].ID, metricConflictingVotes)
		}
	}
	return nil
}

// CountMisbehaviorAttempts returns the attempts of each behavior as of the latest scrapes. It may be
// called during Run.
func (m *Monitor) CountMisbehaviorAttempts() map[string]uint64 {
	attempts := make(map[string]uint64)
	for _, state := range slices.Concat(m.relayers, m.gateways) {
		if behavior := state.process.Group; behavior != "" && behavior != devnet.HonestGroup {
			totals, _ := state.getTotals()
			attempts[behavior] += uint64(totals.counters.getValue(misbehavior.AttemptsMetric, ""))
		}
	}
	return attempts
}

// countConflictingVotes returns the conflicting votes that validators have observed. Several can
// observe the same one, so each ledger contributes its highest count.
func (m *Monitor) countConflictingVotes() (total uint64) {
	for _, validators := range m.validators {
		var highestCount float64
		for _, validator := range validators {
			totals, _ := validator.getTotals()
			highestCount = max(highestCount, totals.counters.getValue(metricConflictingVotes, ""))
		}
		total += uint64(highestCount)
	}
	return total
}

func describeStages(counters values) map[string]*report.Quantiles {
	stages := make(map[string]*report.Quantiles)
	for _, stage := range counters.listLabels(metricStages) {
		if quantiles := counters.describeStage(stage); quantiles.Count > 0 {
			stages[stage] = quantiles
		}
	}
	return stages
}

func (s *processState) getUsage() *report.ProcessUsage {
	totals, peakResidentBytes := s.getTotals()
	return &report.ProcessUsage{
		CPUSeconds:        report.Round(totals.counters.getValue(metricCPU, "")),
		LoadCPUSeconds:    report.Round(totals.counters.getValue(metricCPU, "") - s.initialCPUSeconds),
		PeakResidentBytes: peakResidentBytes,
		DiskBytes:         uint64(totals.gauges.getValue(metricDisk, "")),
		IngressBytes:      uint64(totals.counters.getValue(metricNetwork, "ingress")),
		EgressBytes:       uint64(totals.counters.getValue(metricNetwork, "egress")),
		RelayIngressBytes: uint64(totals.counters.getValue(metricRelayIngress, "")),
	}
}

func addToRole(role *report.RoleFigures, usage *report.ProcessUsage) {
	role.MeanCPUSeconds = report.Divide(role.MeanCPUSeconds*float64(role.ProcessCount)+usage.CPUSeconds, float64(role.ProcessCount+1))
	role.ProcessCount++
	role.CPUSeconds = max(role.CPUSeconds, usage.CPUSeconds)
	role.LoadCPUSeconds = max(role.LoadCPUSeconds, usage.LoadCPUSeconds)
	role.PeakResidentBytes = max(role.PeakResidentBytes, usage.PeakResidentBytes)
	role.DiskBytes = max(role.DiskBytes, usage.DiskBytes)
	role.IngressBytes = max(role.IngressBytes, usage.IngressBytes)
	role.EgressBytes = max(role.EgressBytes, usage.EgressBytes)
	role.RelayIngressBytes = max(role.RelayIngressBytes, usage.RelayIngressBytes)
}
