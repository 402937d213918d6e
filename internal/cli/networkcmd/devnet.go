package networkcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/protocol"
)

// devnetFlags holds the flags that shape a new devnet.
type devnetFlags struct {
	validatorCount int
	relayerCount   int
	gatewayCount   int
	basePort       int
	blockIntervals []time.Duration
	flowLimits     []string
	hasExplorer    bool
}

var devnetFlagNames = []string{"validators", "relayers", "gateways", "base-port", "block-intervals", "flow-limit", "explorer"}

func (f *devnetFlags) addFlags(command *cobra.Command, defaultBasePort int) {
	ledgers := devnet.NewOptions("").Ledgers
	flags := command.Flags()
	flags.IntVar(&f.validatorCount, "validators", devnet.DefaultValidatorCount, "`COUNT` of validators per ledger")
	flags.IntVar(&f.relayerCount, "relayers", devnet.DefaultRelayerCount, "`COUNT` of relayers")
	flags.IntVar(&f.gatewayCount, "gateways", 1, "`COUNT` of gateways")
	flags.IntVar(&f.basePort, "base-port", defaultBasePort, "first `PORT` of a consecutive loopback range; 0 finds a free range")
	flags.DurationSliceVar(&f.blockIntervals, "block-intervals", []time.Duration{ledgers[0].BlockInterval, ledgers[1].BlockInterval}, "block intervals as `KESTREL,OSPREY`")
	flags.StringArrayVar(&f.flowLimits, "flow-limit", nil, "a flow limit of the genesis as `"+flowLimitSyntax+"`, such as kestrel,uusd,24h,0,1000000; repeatable")
}

const flowLimitSyntax = "LEDGER,DENOM,WINDOW,MAX_OUTFLOW,MAX_INFLOW"

// addFlowLimit parses one value of --flow-limit. The genesis validates its denom and its ranges.
func addFlowLimit(ledgers []devnet.LedgerOptions, text string) error {
	fields := strings.Split(strings.ToLower(text), ",")
	index := slices.IndexFunc(ledgers, func(ledger devnet.LedgerOptions) bool { return ledger.ID == fields[0] })
	if len(fields) != strings.Count(flowLimitSyntax, ",")+1 || index < 0 {
		return console.NewUsageError("--flow-limit is %q, expected %s with the ledger %s or %s", text, flowLimitSyntax, ledgers[0].ID, ledgers[1].ID)
	}
	window, err := time.ParseDuration(fields[2])
	if err != nil || window <= 0 || window%time.Second != 0 {
		return console.NewUsageError("--flow-limit has the window %q, expected whole seconds, such as 90s or 24h", fields[2])
	}
	maxOutflow, outflowErr := console.ParseAmount("max_outflow", fields[3])
	maxInflow, inflowErr := console.ParseAmount("max_inflow", fields[4])
	if err := errors.Join(outflowErr, inflowErr); err != nil {
		return console.NewUsageError("--flow-limit: %v", err)
	}
	limit := genesis.FlowLimit{Denom: fields[1], WindowSeconds: uint64(window / time.Second), MaxOutflow: maxOutflow, MaxInflow: maxInflow}
	ledgers[index].FlowLimits = append(ledgers[index].FlowLimits, limit)
	return nil
}

// createDevnet writes a new devnet. A free port range stays reserved until ctx ends.
func (f *devnetFlags) createDevnet(ctx context.Context, directory string) (*devnet.Devnet, error) {
	options := devnet.NewOptions(directory)
	if len(f.blockIntervals) != len(options.Ledgers) {
		return nil, console.NewUsageError("--block-intervals has %d values, expected %d", len(f.blockIntervals), len(options.Ledgers))
	}
	if f.validatorCount < 1 || f.relayerCount < 0 || f.gatewayCount < 0 {
		return nil, console.NewUsageError("--validators is %d, --relayers is %d and --gateways is %d, expected at least 1, 0 and 0",
			f.validatorCount, f.relayerCount, f.gatewayCount)
	}
	for index, interval := range f.blockIntervals {
		options.Ledgers[index].BlockInterval = interval
	}
	for _, text := range f.flowLimits {
		if err := addFlowLimit(options.Ledgers[:], text); err != nil {
			return nil, err
		}
	}
	options.SetValidatorCount(f.validatorCount)
	options.Relayers[devnet.HonestGroup] = f.relayerCount
	options.GatewayCount = f.gatewayCount
	options.BasePort = f.basePort
	options.HasExplorer = f.hasExplorer
	if f.basePort == 0 {
		basePort, releasePorts, err := devnet.ReservePorts(options.CountPorts())
		if err != nil {
			return nil, err
		}
		options.BasePort = basePort
		context.AfterFunc(ctx, releasePorts)
	}
	return devnet.Create(options)
}

type devnetReport struct {
	Network       string                 `json:"network"`
	KeysDirectory string                 `json:"keys_directory"`
	ExplorerURL   string                 `json:"explorer_url,omitempty"`
	Processes     []devnet.ProcessStatus `json:"processes"`
}

func (r devnetReport) WriteText(output io.Writer) {
	fmt.Fprintln(output, "PROCESS\tSTATE\tPID\tHEIGHT\tAPI")
	for _, process := range r.Processes {
		state := "running"
		if !process.Running {
			state = "stopped"
		} else if !isHealthy(process) {
			state = "not ready"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\n", process.Name, state, console.FormatCell(process.PID), console.FormatCell(process.Height), console.FormatCell(process.APIAddress))
	}
	fmt.Fprintf(output, "\nnetwork file\t%s\nfunded keys\t%s\n", r.Network, r.KeysDirectory)
	if r.ExplorerURL != "" {
		fmt.Fprintf(output, "explorer\t%s\n", r.ExplorerURL)
	}
}

func isHealthy(process devnet.ProcessStatus) bool {
	return process.Running && (process.Ready || !process.Role.HasReadiness())
}

type stoppedReport struct {
	Directory string `json:"directory"`
}

func (r stoppedReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Stopped the devnet. Its data remains in %s\n", r.Directory)
}

// NewDevnetCommand returns the command "proofrelay devnet".
func NewDevnetCommand(app *console.Application) *cobra.Command {
	var directory string
	var options devnetFlags
	up := &cobra.Command{
		Use:   "up",
		Short: "Create or resume a devnet, and return once both ledgers finalize blocks",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return startDevnet(app, command, directory, &options) },
	}
	options.addFlags(up, devnet.DefaultBasePort)
	up.Flags().BoolVar(&options.hasExplorer, "explorer", true, "run the explorer")
	command := console.NewParentCommand("devnet", "Run both ledgers and their relayers on this machine", up,
		newExistingDevnetCommand(app, "status", "List the processes; exit code 4 if one is stopped or not ready", &directory, showDevnet),
		newExistingDevnetCommand(app, "down", "Stop every process and keep the data", &directory, stopDevnet),
	)
	command.PersistentFlags().StringVar(&directory, "dir", "devnet", "`DIRECTORY` of the devnet")
	cobra.CheckErr(command.MarkPersistentFlagDirname("dir"))
	return command
}

func newExistingDevnetCommand(
	app *console.Application, name, summary string, directory *string,
	run func(context.Context, *console.Application, *devnet.Devnet) error,
) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			network, err := devnet.Open(*directory)
			if err != nil {
				return err
			}
			return run(command.Context(), app, network)
		},
	}
}

func startDevnet(app *console.Application, command *cobra.Command, directory string, options *devnetFlags) error {
	ctx := command.Context()
	network, err := devnet.Open(directory)
	if errors.Is(err, devnet.ErrNotFound) {
		network, err = options.createDevnet(ctx, directory)
	} else if err == nil {
		isOutdated, _ := network.HasOutdatedFiles() // upgradeDevnetFiles reports the error.
		for _, name := range devnetFlagNames {
			if command.Flags().Changed(name) && (name != "gateways" || !isOutdated) {
				app.PrintProgress("Ignoring --%s: %s already holds a devnet", name, directory)
			}
		}
	}
	if err != nil {
		return err
	}
	if err := upgradeDevnetFiles(ctx, app, network, options.gatewayCount); err != nil {
		return err
	}
	wasRunning := slices.ContainsFunc(network.Processes, (*devnet.Process).IsRunning)
	if err := startProcesses(ctx, app, network); err != nil {
		return err
	}
	if wasRunning {
		if err := network.RestartIfOutdated(ctx); err != nil {
			return err
		}
	}
	if err := network.UpgradeProtocol(ctx); err != nil {
		return err
	}
	return showDevnet(ctx, app, network)
}

// upgradeDevnetFiles first stops the processes, because any that run beside outdated files are of the
// release that wrote them.
func upgradeDevnetFiles(ctx context.Context, app *console.Application, network *devnet.Devnet, gatewayCount int) error {
	if isOutdated, err := network.HasOutdatedFiles(); !isOutdated {
		return err
	}
	app.PrintProgress("Upgrading the devnet of release 0.1.0 to protocol version %d", protocol.LatestVersion)
	if err := network.Down(); err != nil {
		return err
	}
	if err := network.AddGateways(ctx, gatewayCount); err != nil {
		return err
	}
	return network.UpgradeFiles()
}

func startProcesses(ctx context.Context, app *console.Application, network *devnet.Devnet) error {
	app.PrintProgress("Starting %d validator, %d relayer and %d gateway processes in %s", len(network.ListProcesses(devnet.RoleValidator)),
		len(network.ListProcesses(devnet.RoleRelayer)), len(network.ListProcesses(devnet.RoleGateway)), network.Directory)
	return network.Up(ctx)
}

func showDevnet(ctx context.Context, app *console.Application, network *devnet.Devnet) error {
	processes, err := network.GetStatus(ctx)
	if err != nil {
		return err
	}
	result := devnetReport{Network: network.NetworkPath(), KeysDirectory: filepath.Dir(network.GetAccountKeyPath("alice")), Processes: processes}
	explorers := append(network.ListProcesses(devnet.RoleExplorer), network.ListProcesses(devnet.RoleGateway)...)
	if len(explorers) > 0 {
		result.ExplorerURL = "http://" + explorers[0].APIAddress
	}
	if err := app.PrintReport(result); err != nil {
		return err
	}
	for _, process := range processes {
		if !isHealthy(process) {
			return console.NewExitError(console.ExitUnavailable, fmt.Errorf("%s is not ready; its log is %s", process.Name, network.FindProcess(process.Name).LogPath()))
		}
	}
	return nil
}

func stopDevnet(_ context.Context, app *console.Application, network *devnet.Devnet) error {
	if err := network.Down(); err != nil {
		return err
	}
	return app.PrintReport(stoppedReport{network.Directory})
}
