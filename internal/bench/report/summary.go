package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	maxPrintedViolations = 5
	bytesPerMegabyte     = 1_000_000
)

// formatEntries joins the formatted entries of a map, in the order of their keys.
func formatEntries[T any](entries map[string]T, format func(value T) string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		parts = append(parts, key+" "+format(entries[key]))
	}
	return strings.Join(parts, ", ")
}

func formatNumber[T uint64 | float64](value T) string { return fmt.Sprintf("%.0f", float64(value)) }

func formatQuantiles(value *Quantiles) string {
	if value.P99 < 1 {
		return fmt.Sprintf("%.3f/%.3f", value.Mean, value.P99)
	}
	return fmt.Sprintf("%.1f/%.1f", value.Mean, value.P99)
}

// FormatSummary returns the main figures and the verdict as a few lines, the most important last.
func (r *Report) FormatSummary() string {
	var lines []string
	addLine := func(format string, arguments ...any) { lines = append(lines, fmt.Sprintf(format, arguments...)) }
	if r.ProcessFigures != nil {
		r.summarizeProcesses(addLine)
	}
	if r.RelayFigures != nil {
		addLine("slot to commit ms (mean/p99): %s; commit to client: %s; failed rounds: %s",
			formatEntries(r.SlotToCommit, formatQuantiles), formatEntries(r.CommitToClient, formatQuantiles), formatEntries(r.FailedRounds, formatNumber))
		addLine("relay: %.1f bytes/transfer, header delay %d blocks, %d redundant messages, %d live entries",
			r.RelayBytesPerTransfer, r.MaxHeaderDelayBlocks, r.RedundantRelayMessages, r.LiveProtocolEntries)
	}
	r.summarizeTransfers(addLine)
	for _, broken := range r.Violations[:min(len(r.Violations), maxPrintedViolations)] {
		addLine("VIOLATION of %s: %s", broken.Promise, broken.Evidence)
	}
	for _, miss := range r.MissedTargets {
		addLine("MISSED TARGET: %s", miss)
	}
	for _, failure := range r.Failures {
		addLine("FAILURE: %s", failure)
	}
	verdict := "FAIL"
	if r.Passed {
		verdict = "PASS"
	}
	addLine("%s %s (seed %d)\n", verdict, r.Scenario, r.Seed)
	return strings.Join(lines, "\n")
}

func (r *Report) summarizeProcesses(addLine func(string, ...any)) {
	for _, ledgerID := range slices.Sorted(maps.Keys(r.Stages)) {
		addLine("%s stage ms (mean/p99): %s", ledgerID, formatEntries(r.Stages[ledgerID], formatQuantiles))
	}
	addLine("mean CPU s/peak MB/disk MB: %s", formatEntries(r.Roles, func(role *RoleFigures) string {
		return fmt.Sprintf("%.1f/%d/%d", role.MeanCPUSeconds, role.PeakResidentBytes/bytesPerMegabyte, role.DiskBytes/bytesPerMegabyte)
	}))
	addLine("source validator CPU us/transfer: %s; relay ingress ratio %.2f; %d double signs; rejected proposals: %s",
		formatEntries(r.CPUPerTransfer, formatNumber), r.RelayIngressRatio, r.DoubleSigns, formatEntries(r.RejectedProposals, formatNumber))
	if len(r.Growth) > 0 {
		addLine("growth (proof p99/execution/memory/disk): %s", formatEntries(r.Growth, func(growth *Growth) string {
			return fmt.Sprintf("%.2f/%.2f/%.2f/%.2f", growth.ProofP99, growth.ExecutionTime, growth.ResidentMemory, growth.Disk)
		}))
	}
	if len(r.CustomersAccepted) > 0 {
		addLine("accepted from customers: %s", formatEntries(r.CustomersAccepted, formatNumber))
	}
	if len(r.MisbehaviorAttempts) > 0 {
		addLine("misbehavior attempts: %s", formatEntries(r.MisbehaviorAttempts, formatNumber))
		addLine("mean fees per relayer: %s", formatEntries(r.Fees.ByBehavior, func(fees *BehaviorFees) string { return formatNumber(fees.Mean) }))
	}
}

func (r *Report) summarizeTransfers(addLine func(string, ...any)) {
	generator := &r.LoadGenerator
	addLine("load generator: lag p99 %.3f s, request p99 %.3f s, %.0f CPU s, %d MB; requests: %d overloaded, %d failed, %d resubmitted",
		generator.Lag.P99, generator.RequestLatency.P99, generator.CPUSeconds, generator.PeakResidentBytes/bytesPerMegabyte,
		generator.OverloadLatency.Count, generator.FailedRequests, generator.ResubmittedRequests)
	addLine("CPU us/transfer by role: %s", formatEntries(r.RoleCPU.PerTransfer, formatNumber))
	if len(generator.Refusals) > 0 {
		addLine("refusals, including those that were retried: %s", formatEntries(generator.Refusals, formatNumber))
	}
	if r.ExecutedPaymentIDs > 0 {
		addLine("payment IDs: %d executed, %d of them repeatedly; the batching client submitted %d twice",
			r.ExecutedPaymentIDs, r.RepeatedPaymentIDs, generator.RepeatedTransactions)
	}
	if r.Wallet != nil {
		r.Wallet.addSummaryLines(addLine, r.TLS)
	}
	if upgrade := r.Upgrade; upgrade != nil {
		addLine("upgrade: activation height %s; seconds of refusals %s; %d refused requests",
			formatEntries(upgrade.ActivationHeights, formatNumber), formatEntries(upgrade.Refusal, formatNumber), upgrade.Refused)
	}
	if r.FinalReplay != nil {
		addLine("final replay: %d deliveries and %d refund requests, %d accepted", r.FinalReplay.Deliveries, r.FinalReplay.Refunds, r.FinalReplay.Accepted)
	}
	if r.Rejoin != nil {
		addLine("rejoin with an empty disk: %.1f s", *r.Rejoin)
	}
	addLine("offered %d, saved %d, rejected %d, credited %d, refunded %d, pending %d; recovery %.1f s; %d balances checked",
		r.Offered, r.Saved, r.Rejected, r.Credited, r.Refunded, r.Pending, r.Recovery, r.BalancesChecked)
	if r.Rejected > 0 {
		addLine("rejected: %s", formatEntries(r.RejectedByReason, formatNumber))
	}
	formatLatency := func(latency *Latency) string {
		return fmt.Sprintf("p50 %.3f p99 %.3f p999 %.3f max %.3f", latency.P50, latency.P99, latency.P999, latency.Max)
	}
	if len(r.Phases) > 0 {
		addLine("credit latency s by phase: %s", formatEntries(r.Phases, func(phase *Phase) string { return formatLatency(&phase.CreditLatency) }))
	}
	if len(r.Slowest) > 0 {
		slowest := r.Slowest[0]
		addLine("missed slots: %s; slowest credit: from %s, scheduled at %.2f s, saved %.2f, credited %.2f, verified %.2f",
			formatEntries(r.MissedSlotsBySource, formatNumber), slowest.Source, slowest.Scheduled, slowest.Saved.Time, slowest.Credited.Time, slowest.Verified)
	}
	if len(r.RefundLatency) > 0 {
		addLine("refund latency s: %s", formatEntries(r.RefundLatency, formatLatency))
	}
	if len(r.CreditLatency) > 0 {
		addLine("credit latency s: %s", formatEntries(r.CreditLatency, formatLatency))
	}
}
