package bench

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/deployment"
	"github.com/proofrelay/proofrelay/internal/bench/link"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const directoryPattern = "proofrelay-bench-"

// RunOptions configures the devnet of Run.
type RunOptions struct {
	// Directory is kept after the run. If it has contents, the devnet gets a new subdirectory. Empty
	// selects a temporary directory, which is removed.
	Directory string
	// BasePort is the first port of the devnet. 0 selects free ports.
	BasePort int
	// Fee is the devnet's minimum fee.
	Fee protocol.Amount
	// PreviousBinary is deployment.Options.PreviousBinary.
	PreviousBinary string
}

// Run starts a new devnet, applies the load and faults of plan, and returns the evaluated report.
// Validators and relayers run the current executable. No process outlives the call.
func Run(ctx context.Context, plan *Plan, options RunOptions) (*report.Report, error) {
	layout := deployment.Options{
		Scenario: plan.Scenario, MinimumFee: options.Fee, BasePort: options.BasePort, PreviousBinary: options.PreviousBinary,
	}
	var err error
	if layout.Accounts, err = accounts.Derive(ctx, plan.Scenario.Accounts); err != nil {
		return nil, err
	}
	if layout.Directory, err = selectDirectory(options.Directory); err != nil {
		return nil, err
	}
	if options.Directory == "" {
		defer os.RemoveAll(layout.Directory)
	}
	if layout.BasePort == 0 {
		var releasePorts func()
		if layout.BasePort, releasePorts, err = devnet.ReservePorts(deployment.CountPorts(plan.Scenario)); err != nil {
			return nil, err
		}
		defer releasePorts()
	}
	layout.Proxy = link.NewProxy()
	defer layout.Proxy.Close()
	return runDevnet(ctx, plan, layout)
}

func selectDirectory(requested string) (string, error) {
	if entries, _ := os.ReadDir(requested); requested != "" && len(entries) == 0 {
		return requested, nil
	}
	return os.MkdirTemp(requested, directoryPattern)
}

func runDevnet(ctx context.Context, plan *Plan, layout deployment.Options) (result *report.Report, err error) {
	network, err := deployment.Create(layout)
	if err != nil {
		return nil, err
	}
	injector, err := newInjector(network, network.Processes, plan.Scenario.Faults)
	if err = errors.Join(err, deployment.ReserveCores(network.Processes, plan.Scenario.GatewayCores)); err != nil {
		return nil, err
	}
	deployment.ShareThreads(network.ListProcesses(devnet.RoleGateway), runtime.GOMAXPROCS(0))
	slog.Info("starting the devnet", "directory", network.Directory, "processes", len(network.Processes), "base_port", layout.BasePort, "seed", plan.Seed)
	network.ExitWithParent = true
	defer func() { err = errors.Join(err, killProcesses(network)) }()
	if err := network.StartHost(""); err != nil {
		return nil, err
	}
	startupCtx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	if err := network.WaitUntilReady(startupCtx); err != nil {
		return nil, err
	}
	return runMeasurement(ctx, plan, environment{
		networkPath: network.NetworkPath(), unproxiedNetworkPath: deployment.GetUnproxiedNetworkPath(network),
		accounts: layout.Accounts, devnet: network, injector: injector, proxy: layout.Proxy, isOnlySender: true,
	})
}

func killProcesses(network *devnet.Devnet) error {
	var group errgroup.Group
	for _, process := range network.Processes {
		group.Go(process.Kill)
	}
	return group.Wait()
}
