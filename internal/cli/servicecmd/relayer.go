package servicecmd

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

// NewRelayerCommand returns the command "proofrelay relayer".
func NewRelayerCommand(app *console.Application) *cobra.Command {
	var options relayer.Options
	var feeReceivers, endpoints []string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "relayer --fee-receiver ADDRESS --fee-receiver ADDRESS",
		Short: "Carry proofs between the ledgers and earn their fees; this needs no key and no disk",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Network, err = app.LoadNetwork(); err != nil {
				return err
			}
			if err := relayer.SelectEndpoints(options.Network, endpoints); err != nil {
				return err
			}
			if options.FeeReceivers, err = relayer.ParseFeeReceivers(options.Network, feeReceivers); err != nil {
				return err
			}
			options.Logger = telemetry.NewLogger(app.Stderr, logLevel)
			return relayer.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&feeReceivers, "fee-receiver", nil, "`ADDRESS` that earns the fees; give one per ledger")
	flags.StringSliceVar(&endpoints, "endpoints", nil, "the `URL`s of gateways' relay listeners, or \"validators\"; the default is the network file's gateways")
	flags.BoolVar(&options.Once, "once", false, "exit when every transfer saved before the start is settled")
	flags.StringVar(&options.MetricsAddress, "metrics-address", "", "serve metrics and health checks on `HOST:PORT`")
	flags.TextVar(&logLevel, "log-level", new(slog.LevelInfo), "`LEVEL`: debug, info, warn or error")
	console.RequireFlags(command, "fee-receiver")
	return command
}
