package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/deployment"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/workload"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

// MeasureNetwork sends the load of plan to the running network of networkPath, from startTime on or,
// if that is zero, as soon as it is ready. If networkPath is in a devnet directory, the report also
// has the figures from the processes' metrics.
func MeasureNetwork(ctx context.Context, plan *Plan, networkPath string, startTime time.Time) (*report.Report, error) {
	remote, err := openEnvironment(ctx, plan, networkPath)
	if err != nil {
		return nil, err
	}
	remote.startTime = startTime
	return runMeasurement(ctx, plan, remote)
}

// CheckNetwork sends nothing. It waits for the network of networkPath to drain, and checks its blocks
// and balances. The counts in the report are those of all clients' saved transfers.
func CheckNetwork(ctx context.Context, plan *Plan, networkPath string) (*report.Report, error) {
	remote, err := openEnvironment(ctx, plan, networkPath)
	if err != nil {
		return nil, err
	}
	remote.isObserver = true
	idle := &scenario.Scenario{Accounts: plan.Scenario.Accounts, Drain: plan.Scenario.Drain}
	return runMeasurement(ctx, &Plan{Inputs: plan.Inputs, Scenario: idle, Workload: workload.NewSynthetic(idle, 0, plan.Shard)}, remote)
}

func openEnvironment(ctx context.Context, plan *Plan, networkPath string) (remote environment, err error) {
	remote.networkPath = networkPath
	remote.unproxiedNetworkPath = networkPath
	if remote.devnet, err = devnet.Open(filepath.Dir(networkPath)); err != nil && !errors.Is(err, devnet.ErrNotFound) {
		return remote, err
	}
	remote.accounts, err = accounts.Derive(ctx, plan.Scenario.Accounts)
	return remote, err
}

// HostOptions configures RunHost.
type HostOptions struct {
	Directory string
	// Host is this machine's name in the directory's host lists.
	Host string
	// Scenario supplies gateway_cores, and the faults, whose offsets count from StartTime. With a zero StartTime,
	// no fault is applied.
	Scenario  *scenario.Scenario
	StartTime time.Time
}

// RunHost runs one host's processes until ctx ends, and then stops them. It returns an
// error if one of them has exited by itself.
func RunHost(ctx context.Context, options HostOptions) (err error) {
	network, err := devnet.Open(options.Directory)
	if err != nil {
		return err
	}
	processes := slices.DeleteFunc(slices.Clone(network.Processes), func(process *devnet.Process) bool { return process.Host != options.Host })
	if len(processes) == 0 {
		return fmt.Errorf("host %q has no process in directory %q", options.Host, options.Directory)
	}
	file, err := client.LoadNetwork(network.NetworkPath())
	if err = errors.Join(err, deployment.ReserveCores(processes, options.Scenario.GatewayCores)); err != nil {
		return err
	}
	planned := options.Scenario.Faults
	if options.StartTime.IsZero() {
		planned = nil
	}
	if index := slices.IndexFunc(planned, func(fault scenario.Fault) bool { return fault.Action.AffectsLinks() }); index >= 0 {
		return fmt.Errorf("faults[%d].action is %q, which only `run` applies; on several hosts, block the real network", index, planned[index].Action)
	}
	injector, err := newInjector(network, processes, planned)
	if err != nil {
		return err
	}
	network.ExitWithParent = true
	defer func() { err = errors.Join(err, network.Down()) }()
	if err := network.StartHost(options.Host); err != nil {
		return err
	}
	slog.Info("started this host's processes", "host", options.Host, "processes", len(processes))
	if err := injector.Run(ctx, alignStartTime(file, options.StartTime)); err != nil && ctx.Err() == nil {
		return err
	}
	<-ctx.Done()
	return injector.CheckProcesses()
}
