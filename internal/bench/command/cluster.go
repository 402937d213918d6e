package command

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench"
	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/deployment"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

func newGenerateCommand() *cobra.Command {
	var scenarioPath string
	options := deployment.Options{Cluster: new(deployment.Cluster)}
	command := &cobra.Command{
		Use:   "generate --scenario FILE --dir DIRECTORY --seed NUMBER --genesis-time TIME --kestrel-hosts HOSTS --osprey-hosts HOSTS --relayer-hosts HOSTS",
		Short: "Write a scenario's network directory for several hosts; equal flags give equal files on each",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Scenario, err = bench.LoadScenario(scenarioPath); err != nil {
				return err
			}
			if options.Scenario.Gateways > 0 && len(options.Cluster.GatewayHosts) == 0 {
				return fmt.Errorf("--gateway-hosts is missing, and the scenario has %d gateways", options.Scenario.Gateways)
			}
			if options.Accounts, err = accounts.Derive(command.Context(), options.Scenario.Accounts); err != nil {
				return err
			}
			network, err := deployment.Create(options)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), network.NetworkPath())
			}
			return err
		},
	}
	addScenarioFlag(command, &scenarioPath)
	addRequiredFlag(command, &options.Directory, "dir", "empty or absent `DIRECTORY` to write")
	addFeeFlag(command, &options.MinimumFee)
	addPreviousBinaryFlag(command, &options.PreviousBinary)
	addTimeFlag(command, &options.Cluster.GenesisTime, "genesis-time", "`TIME` of slot 0 of both ledgers")
	flags := command.Flags()
	flags.Uint64Var(&options.Cluster.KeySeed, "seed", 0, "`NUMBER` that determines every key; whoever knows it can sign as any validator")
	flags.IntVar(&options.BasePort, "base-port", devnet.DefaultBasePort, "first `PORT` of the network")
	for index, ledger := range scenario.Ledgers {
		flags.StringSliceVar(&options.Cluster.ValidatorHosts[index], ledger.ID+"-hosts", nil, "comma-separated `HOSTS` for the validators of "+ledger.ID+", assigned round-robin")
		console.RequireFlags(command, ledger.ID+"-hosts")
	}
	flags.StringSliceVar(&options.Cluster.RelayerHosts, "relayer-hosts", nil, "comma-separated `HOSTS` for the relayers, assigned round-robin")
	flags.StringSliceVar(&options.Cluster.GatewayHosts, "gateway-hosts", nil, "comma-separated `HOSTS` for the gateways, assigned round-robin")
	console.RequireFlags(command, "genesis-time", "seed", "relayer-hosts")
	return command
}

func newHostCommand() *cobra.Command {
	var scenarioPath string
	options := bench.HostOptions{Scenario: new(scenario.Scenario)}
	command := &cobra.Command{
		Use:   "host --dir DIRECTORY --host NAME",
		Short: "Run one host's validators, gateways and relayers of a generated directory, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if scenarioPath != "" {
				definition, err := bench.LoadScenario(scenarioPath)
				if err != nil {
					return err
				}
				options.Scenario = definition
			} else if !options.StartTime.IsZero() {
				return errors.New("--start-time requires --scenario")
			}
			return bench.RunHost(command.Context(), options)
		},
	}
	addRequiredFlag(command, &options.Directory, "dir", "`DIRECTORY` written by generate")
	addRequiredFlag(command, &options.Host, "host", "`NAME` of this machine in the host lists")
	command.Flags().StringVar(&scenarioPath, "scenario", "", "apply gateway_cores and the faults of the scenario `FILE` to this host's processes")
	addTimeFlag(command, &options.StartTime, "start-time", "`TIME` of offset 0 of the faults (default no faults)")
	return command
}

func newMisbehaveCommand() *cobra.Command {
	var behavior, networkPath string
	var feeReceivers []string
	var options relayer.Options
	command := &cobra.Command{
		Use:   deployment.MisbehaveCommand + " --behavior NAME --network FILE --fee-receiver ADDRESS --fee-receiver ADDRESS",
		Short: "Run one misbehaving relayer against a test network, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Network, err = client.LoadNetwork(networkPath); err != nil {
				return err
			}
			if options.FeeReceivers, err = relayer.ParseFeeReceivers(options.Network, feeReceivers); err != nil {
				return err
			}
			options.Logger = telemetry.NewLogger(command.ErrOrStderr(), slog.LevelInfo)
			return misbehavior.Run(command.Context(), behavior, options)
		},
	}
	addRequiredFlag(command, &behavior, "behavior", "`NAME`: "+strings.Join(misbehavior.ListBehaviors(), ", "))
	addNetworkFlag(command, &networkPath)
	command.Flags().StringSliceVar(&feeReceivers, "fee-receiver", nil, "`ADDRESS` that earns the fees; give one per ledger")
	command.Flags().StringVar(&options.MetricsAddress, "metrics-address", "", "serve the count of attempts on `HOST:PORT`")
	console.RequireFlags(command, "fee-receiver")
	return command
}
