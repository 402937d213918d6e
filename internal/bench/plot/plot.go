// Package plot draws benchmark reports as self-contained SVG images. Every axis starts at zero.
package plot

import (
	"cmp"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
)

// DrawLatency draws p99 credit latency against the offered rate, with one point per report and source.
func DrawLatency(reports []*report.Report) (string, error) {
	reports = slices.SortedFunc(slices.Values(reports), func(left, right *report.Report) int { return cmp.Compare(left.OfferedRate, right.OfferedRate) })
	latencyChart := chart{title: "p99 from submit to finalized credit (s)", xLabel: "offered transfers per second", hasMarkers: true}
	for ledgerIndex, ledger := range scenario.Ledgers {
		line := series{label: "from " + ledger.ID, color: seriesColors[ledgerIndex]}
		for _, result := range reports {
			if latency := result.CreditLatency[ledger.ID]; latency != nil {
				line.points = append(line.points, point{result.OfferedRate, latency.P99})
			}
		}
		latencyChart.addSeries(line)
	}
	if len(latencyChart.series) == 0 {
		return "", errors.New("no report has a credit_latency_s entry")
	}
	return renderCharts(1, latencyChart), nil
}

// DrawGrowth draws each figure of a report's time series against the number of transfers so far.
func DrawGrowth(result *report.Report) (string, error) {
	if result.ProcessFigures == nil || len(result.Series) == 0 {
		return "", errors.New("the report has no series")
	}
	const bytesPerMegabyte = 1e6
	return renderCharts(2,
		buildGrowthChart(result, "proof generation, p99 (ms)", func(sample report.LedgerSample) float64 { return sample.ProofP99 }),
		buildGrowthChart(result, "block execution, mean (ms)", func(sample report.LedgerSample) float64 { return sample.ExecutionMean }),
		buildGrowthChart(result, "resident memory per validator (MB)", func(sample report.LedgerSample) float64 { return float64(sample.ResidentBytes) / bytesPerMegabyte }),
		buildGrowthChart(result, "disk per validator (MB)", func(sample report.LedgerSample) float64 { return float64(sample.DiskBytes) / bytesPerMegabyte }),
	), nil
}

// buildGrowthChart skips a sample for which getValue returns 0, which means not measured.
func buildGrowthChart(result *report.Report, title string, getValue func(report.LedgerSample) float64) chart {
	growthChart := chart{title: title, xLabel: "transfers so far (millions)"}
	for ledgerIndex, ledger := range scenario.Ledgers {
		line := series{label: ledger.ID, color: seriesColors[ledgerIndex]}
		for _, sample := range result.Series {
			if value := getValue(sample.Ledgers[ledger.ID]); value > 0 {
				line.points = append(line.points, point{float64(sample.Transfers) / 1e6, value})
			}
		}
		growthChart.addSeries(line)
	}
	return growthChart
}
