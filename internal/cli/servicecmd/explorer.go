package servicecmd

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/gateway"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// NewExplorerCommand returns the command "proofrelay explorer".
func NewExplorerCommand(app *console.Application) *cobra.Command {
	options := gateway.Options{ServesOnlyExplorer: true}
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "explorer",
		Short: "Serve only a gateway's read-only web page of transfers, addresses, charts and supply",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Network, err = app.LoadNetwork(); err != nil {
				return err
			}
			if ledgers := options.Network.Ledgers; len(ledgers[0].Endpoints) == 0 || len(ledgers[1].Endpoints) == 0 {
				options.Upstreams = options.Network.ListGatewayURLs()
			}
			listener, err := gateway.OpenListener(command.Context(), options.ListenAddress)
			if err != nil {
				return fmt.Errorf("--listen %q: %w", options.ListenAddress, err)
			}
			defer listener.Close()
			if options.Directory == "" {
				options.Directory, err = createExplorerCache(options)
			}
			// A service account may have no home directory.
			if err != nil {
				if options.Directory, err = os.MkdirTemp("", "proofrelay-explorer-"); err != nil {
					return fmt.Errorf("no directory for the index; set --dir: %w", err)
				}
				defer os.RemoveAll(options.Directory)
			}
			options.Logger = telemetry.NewLogger(app.Stderr, logLevel)
			options.Logger.Info("explorer started", "url", "http://"+listener.Addr().String(), "directory", options.Directory)
			return gateway.Serve(command.Context(), listener, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ListenAddress, "listen", "127.0.0.1:7080", "serve the page on `HOST:PORT`")
	flags.StringVar(&options.Directory, "dir", "", "`DIRECTORY` of the index (default: under the user's cache directory)")
	flags.DurationVar(&options.Retention, "retention", 0, "remove blocks older than `DURATION` (default: keep all)")
	flags.TextVar(&logLevel, "log-level", new(slog.LevelInfo), "`LEVEL`: debug, info, warn or error")
	return command
}

// createExplorerCache returns a directory that only an explorer of the same network and address uses. The
// genesis time distinguishes network files that have no network ID.
func createExplorerCache(options gateway.Options) (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	key := protocol.HashBytes(fmt.Appendln(nil, options.Network.NetworkID, options.Network.GenesisTime.UnixNano(), options.ListenAddress))
	directory := filepath.Join(cacheDirectory, "proofrelay", fmt.Sprintf("explorer-%x", key[:8]))
	return directory, os.MkdirAll(directory, 0o700)
}
