package cli

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/explorer"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

func (a *application) newExplorerCommand() *cobra.Command {
	var options explorer.Options
	var listenAddress string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "explorer",
		Short: "Serve a read-only web page of transfers, addresses, charts and supply",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := options.Validate(); err != nil {
				return newUsageError("%w", err)
			}
			if options.Network, err = a.loadNetwork(); err != nil {
				return err
			}
			listener, err := net.Listen("tcp", listenAddress)
			if err != nil {
				return fmt.Errorf("--listen %q: %w", listenAddress, err)
			}
			options.Logger = telemetry.NewLogger(a.stderr, logLevel)
			return explorer.Serve(command.Context(), listener, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&listenAddress, "listen", explorer.DefaultAddress, "serve the page on `HOST:PORT`")
	flags.DurationVar(&options.Backfill, "backfill", explorer.DefaultBackfill, "`DURATION` of history to read at startup")
	flags.IntVar(&options.IndexSizeMiB, "index-size", explorer.DefaultIndexSizeMiB, "memory of the address index, in `MIB`")
	flags.TextVar(&logLevel, "log-level", new(slog.LevelInfo), "`LEVEL`: debug, info, warn or error")
	return command
}
