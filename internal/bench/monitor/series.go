package monitor

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
)

const (
	stageProof     = "proof"
	stageExecution = "execution"
)

func (s sample) countTransfers() uint64 { return s.Saved[0] + s.Saved[1] }

// subtractCounters returns how much a ledger's counters grew from the first of samples to the last.
func subtractCounters(samples []sample, ledgerIndex int) values {
	difference := values{}
	difference.addScaled(samples[len(samples)-1].counters[ledgerIndex], 1)
	difference.addScaled(samples[0].counters[ledgerIndex], -1)
	return difference
}

// describePeriod describes the period that starts at the first of at least two samples.
func describePeriod(samples []sample, ledgerIndex int) report.LedgerSample {
	counters := subtractCounters(samples, ledgerIndex)
	gauges := values{}
	for _, current := range samples[1:] {
		gauges.addScaled(current.gauges[ledgerIndex], 1/float64(len(samples)-1))
	}
	return report.LedgerSample{
		ProofP99:      counters.describeStage(stageProof).P99,
		ExecutionMean: counters.describeStage(stageExecution).Mean,
		ResidentBytes: uint64(gauges.getValue(metricResident, "")),
		DiskBytes:     uint64(gauges.getValue(metricDisk, "")),
	}
}

func buildSeries(samples []sample) []report.SeriesPoint {
	series := []report.SeriesPoint{}
	for index := 1; index < len(samples); index++ {
		point := report.SeriesPoint{
			Time: report.Round(samples[index].offset.Seconds()), Transfers: samples[index].countTransfers(), Ledgers: map[string]report.LedgerSample{},
		}
		for ledgerIndex, ledger := range scenario.Ledgers {
			point.Ledgers[ledger.ID] = describePeriod(samples[index-1:index+1], ledgerIndex)
		}
		series = append(series, point)
	}
	return series
}

// computeCPUPerTransfer returns the CPU seconds of all of a ledger's validators per transfer that it
// saved. The period runs from the last sample before it admitted a transfer to the first sample after
// it saved the last.
func computeCPUPerTransfer(samples []sample, ledgerIndex int) (seconds float64, ok bool) {
	finalCount := samples[len(samples)-1].Saved[ledgerIndex]
	lastIndex := slices.IndexFunc(samples, func(current sample) bool { return current.Saved[ledgerIndex] == finalCount })
	firstIndex := max(0, slices.IndexFunc(samples, func(current sample) bool { return current.HasStarted[ledgerIndex] })-1)
	if lastIndex <= firstIndex {
		return 0, false
	}
	cpuSeconds := subtractCounters(samples[firstIndex:lastIndex+1], ledgerIndex).getValue(metricCPU, "")
	return cpuSeconds / float64(finalCount-samples[firstIndex].Saved[ledgerIndex]), true
}

// selectWindow returns the shortest run of samples that covers the transfers from firstCount to
// lastCount, or nil if the run did not reach lastCount.
func selectWindow(samples []sample, firstCount, lastCount uint64) []sample {
	lastIndex := slices.IndexFunc(samples, func(current sample) bool { return current.countTransfers() >= lastCount })
	firstIndex := max(0, slices.IndexFunc(samples, func(current sample) bool { return current.countTransfers() > firstCount })-1)
	if lastIndex <= firstIndex {
		return nil
	}
	return samples[firstIndex : lastIndex+1]
}

// computeGrowth returns nil unless the run has both windows, without overlap.
func computeGrowth(samples []sample, ledgerIndex int, windows *scenario.GrowthWindows) *report.Growth {
	totalCount := samples[len(samples)-1].countTransfers()
	if windows == nil || totalCount < windows.FromTransfer+2*windows.WindowTransfers {
		return nil
	}
	firstWindow := selectWindow(samples, windows.FromTransfer, windows.FromTransfer+windows.WindowTransfers)
	// The last 1% is left out, because a final, nearly empty block would lower the mean execution time.
	lastWindow := selectWindow(samples, totalCount-windows.WindowTransfers, totalCount-windows.WindowTransfers/100)
	if firstWindow == nil || lastWindow == nil {
		return nil
	}
	first := describePeriod(firstWindow, ledgerIndex)
	last := describePeriod(lastWindow, ledgerIndex)
	return &report.Growth{
		ProofP99:       report.Divide(last.ProofP99, first.ProofP99),
		ExecutionTime:  report.Divide(last.ExecutionMean, first.ExecutionMean),
		ResidentMemory: report.Divide(float64(last.ResidentBytes), float64(first.ResidentBytes)),
		Disk:           report.Divide(float64(last.DiskBytes), float64(first.DiskBytes)),
		First:          first,
		Last:           last,
	}
}
