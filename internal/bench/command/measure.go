package command

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/bench"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
)

// maxGeneratedSeed keeps a generated seed exact in every JSON reader.
const maxGeneratedSeed = 1 << 48

// newMeasuringCommand returns a command that loads the plan of inputs, calls measure and publishes
// its report.
func newMeasuringCommand(inputs *bench.Inputs, measure func(*cobra.Command, *bench.Plan) (*report.Report, error)) *cobra.Command {
	var reportPath string
	inputs.Shard = workload.Unsharded
	command := &cobra.Command{
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if seedFlag := command.Flag("seed"); seedFlag != nil && !seedFlag.Changed {
				inputs.Seed = rand.Uint64N(maxGeneratedSeed)
			}
			plan, err := bench.LoadPlan(*inputs)
			if err != nil {
				return err
			}
			if err := clearReportPath(reportPath); err != nil {
				return fmt.Errorf("--report: %w", err)
			}
			result, err := measure(command, plan)
			if err != nil {
				return err
			}
			return publishReport(command, result, reportPath)
		},
	}
	addScenarioFlag(command, &inputs.ScenarioPath)
	addReportFlag(command, &reportPath)
	return command
}

func addLoadFlags(command *cobra.Command, inputs *bench.Inputs) {
	command.Flags().StringVar(&inputs.TracePath, "trace", "", "send the transfers of the CSV `FILE` instead of the scenario's load")
	command.Flags().StringVar(&inputs.ProfileDirectory, "cpu-profiles", "", "write a CPU profile of each process during the load to `DIRECTORY`")
	command.Flags().Uint64Var(&inputs.Seed, "seed", 0, "`NUMBER` that determines the synthetic load (default random)")
}

// clearReportPath checks before a long run that path is writable, and removes an earlier report so
// that it cannot be mistaken for the result of this run.
func clearReportPath(path string) error {
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)); err != nil {
		return err
	}
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return os.Remove(path)
}

// publishReport prints the summary and saves result. It returns errRunFailed unless the run passed.
func publishReport(command *cobra.Command, result *report.Report, path string) error {
	err := result.Save(path)
	fmt.Fprint(command.OutOrStdout(), result.FormatSummary())
	if err == nil && !result.Passed {
		return errRunFailed
	}
	return err
}

func newRunCommand() *cobra.Command {
	var inputs bench.Inputs
	var options bench.RunOptions
	command := newMeasuringCommand(&inputs, func(command *cobra.Command, plan *bench.Plan) (*report.Report, error) {
		return bench.Run(command.Context(), plan, options)
	})
	command.Use = "run --scenario FILE --report FILE"
	command.Short = "Run a scenario on a new devnet on this machine"
	addLoadFlags(command, &inputs)
	addFeeFlag(command, &options.Fee)
	addPreviousBinaryFlag(command, &options.PreviousBinary)
	command.Flags().StringVar(&options.Directory, "dir", "", "create the devnet in `DIRECTORY` and keep its data and logs (default temporary)")
	command.Flags().IntVar(&options.BasePort, "base-port", 0, "first `PORT` of the devnet (default any free range)")
	return command
}

func newLoadCommand() *cobra.Command {
	var inputs bench.Inputs
	var networkPath string
	var startTime time.Time
	command := newMeasuringCommand(&inputs, func(command *cobra.Command, plan *bench.Plan) (*report.Report, error) {
		return bench.MeasureNetwork(command.Context(), plan, networkPath, startTime)
	})
	command.Use = "load --scenario FILE --network FILE --report FILE"
	command.Short = "Send a scenario's load to a running network, and check every outcome"
	addLoadFlags(command, &inputs)
	addNetworkFlag(command, &networkPath)
	addTimeFlag(command, &startTime, "start-time", "`TIME` of offset 0 (default as soon as the ledgers are ready)")
	command.Flags().Func("shard", "send part `INDEX/COUNT` of the load; merge combines the reports", func(text string) error {
		shard, err := workload.ParseShard(text)
		inputs.Shard.Index = shard.Index
		inputs.Shard.Count = shard.Count
		return err
	})
	command.Flags().Float64Var(&inputs.Shard.LastFraction, "last-shard-fraction", 0, "`FRACTION` of the rate that the last shard sends (default an equal share)")
	return command
}

func newCheckCommand() *cobra.Command {
	var networkPath string
	command := newMeasuringCommand(new(bench.Inputs), func(command *cobra.Command, plan *bench.Plan) (*report.Report, error) {
		return bench.CheckNetwork(command.Context(), plan, networkPath)
	})
	command.Use = "check --scenario FILE --network FILE --report FILE"
	command.Short = "Check the blocks and balances of a running network, without sending load"
	addNetworkFlag(command, &networkPath)
	return command
}
