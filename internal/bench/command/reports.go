package command

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/bench"
	"github.com/proofrelay/proofrelay/internal/bench/plot"
	"github.com/proofrelay/proofrelay/internal/bench/report"
)

func loadReports(paths []string) (reports []*report.Report, err error) {
	reports = make([]*report.Report, len(paths))
	for index, path := range paths {
		if reports[index], err = report.Load(path); err != nil {
			return nil, err
		}
	}
	return reports, nil
}

func newMergeCommand() *cobra.Command {
	var scenarioPath, reportPath string
	command := &cobra.Command{
		Use:   "merge --scenario FILE --report FILE SHARD_REPORT...",
		Short: "Combine the reports of all shards of a load, and apply the scenario's bounds",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			definition, err := bench.LoadScenario(scenarioPath)
			if err != nil {
				return err
			}
			shards, err := loadReports(paths)
			if err != nil {
				return err
			}
			merged, err := report.MergeShards(shards)
			if err != nil {
				return err
			}
			if err := merged.EvaluateBounds(definition); err != nil {
				return err
			}
			return publishReport(command, merged, reportPath)
		},
	}
	addScenarioFlag(command, &scenarioPath)
	addReportFlag(command, &reportPath)
	return command
}

func newPlotCommand() *cobra.Command {
	command := &cobra.Command{Use: "plot", Short: "Draw an SVG chart from reports", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	latency := &cobra.Command{Use: "latency --output FILE REPORT...", Short: "Draw p99 credit latency against the offered rate", Args: cobra.MinimumNArgs(1)}
	growth := &cobra.Command{Use: "growth --output FILE REPORT", Short: "Draw proof time, execution time, memory and disk against transfers", Args: cobra.ExactArgs(1)}
	setDrawFunction(latency, plot.DrawLatency)
	setDrawFunction(growth, func(reports []*report.Report) (string, error) { return plot.DrawGrowth(reports[0]) })
	command.AddCommand(latency, growth)
	return command
}

// setDrawFunction makes command write the chart that draw returns for the reports in its arguments.
func setDrawFunction(command *cobra.Command, draw func([]*report.Report) (string, error)) {
	var outputPath string
	addRequiredFlag(command, &outputPath, "output", "write the SVG image to `FILE`")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		reports, err := loadReports(paths)
		if err != nil {
			return err
		}
		image, err := draw(reports)
		if err != nil {
			return err
		}
		return os.WriteFile(outputPath, []byte(image), 0o644)
	}
}
