package servicecmd

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/custody"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// devnetCustodyFunds is what a devnet's new hot wallet gets of each native denom.
const devnetCustodyFunds = devnet.DemoBalance / 1000

const devnetCustodyConfig = `# docs/custody.md describes every key.
version = 1
network_file = "../network.toml"
key_file = "hot.key"
token_file = "token"
database = "custody.db"

[withdrawals.earlier_payments]
program = "none"

[deposits]
seed_file = "deposits.key"

[sweep]
interval = "5s"
`

// NewCustodyCommand returns the command "proofrelay custody".
func NewCustodyCommand(app *console.Application) *cobra.Command {
	var configPath, devnetDirectory, listenAddress string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "custody {--config FILE | --devnet DIRECTORY}",
		Short: "Serve an exchange's withdrawals, deposits and statements over HTTP",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options := custody.Options{Logger: telemetry.NewLogger(app.Stderr, logLevel)}
			if command.Flags().Changed("network") {
				return console.NewUsageError("custody takes no --network; set network_file in its configuration")
			}
			if devnetDirectory != "" {
				if configPath, options.IsNewKey, err = prepareDevnetCustody(command.Context(), app, devnetDirectory); err != nil {
					return err
				}
			}
			if options.Config, err = custody.LoadConfig(configPath); err != nil {
				return err
			}
			if listenAddress != "" {
				options.Config.ListenAddress = listenAddress
				if err := options.Config.Validate(); err != nil {
					return console.NewUsageError("--listen: %w", err)
				}
			}
			key := console.KeyFlags{KeyPath: options.Config.KeyFile, PassphrasePath: options.Config.PassphraseFile}
			defer key.CloseSigner()
			if options.Signer, err = key.LoadSigner(); err != nil {
				return err
			}
			if devnetDirectory != "" {
				options.OnListen = func(address string) {
					app.PrintProgress(`Try: curl -H "Authorization: Bearer $(cat %s)" http://%s/v1/balances`, options.Config.TokenFile, address)
				}
			}
			return custody.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the configuration `FILE`")
	flags.StringVar(&devnetDirectory, "devnet", "", "use the running devnet in `DIRECTORY`, and create DIRECTORY/custody with a funded hot wallet")
	flags.StringVar(&listenAddress, "listen", "", "serve on `HOST:PORT` instead of listen_address, whose default is "+custody.DefaultListenAddress)
	flags.TextVar(&logLevel, "log-level", new(slog.LevelInfo), "`LEVEL`: debug, info, warn or error")
	command.MarkFlagsOneRequired("config", "devnet")
	command.MarkFlagsMutuallyExclusive("config", "devnet")
	return command
}

// prepareDevnetCustody returns the configuration of a devnet's custody service. The first call creates it, and a hot wallet
// that has never signed. The configuration is written last, so a later call completes an interrupted one.
func prepareDevnetCustody(ctx context.Context, app *console.Application, devnetDirectory string) (configPath string, isNewKey bool, _ error) {
	network, err := devnet.Open(devnetDirectory)
	if err != nil {
		return "", false, fmt.Errorf("%w; start one with `proofrelay devnet up --dir %s`", err, devnetDirectory)
	}
	directory := filepath.Join(devnetDirectory, "custody")
	configPath = filepath.Join(directory, "custody.toml")
	if _, err := os.Stat(configPath); !errors.Is(err, fs.ErrNotExist) {
		return configPath, false, err
	}
	if err := durablefile.CreateDirectory(directory, 0o700); err != nil {
		return "", false, err
	}
	hotKeyErr := keyfile.Write(filepath.Join(directory, "hot.key"), protocol.GeneratePrivateKey(), "")
	for _, err := range []error{
		hotKeyErr,
		keyfile.Write(filepath.Join(directory, "deposits.key"), protocol.GeneratePrivateKey(), ""),
		durablefile.Create(filepath.Join(directory, "token"), []byte(rand.Text()+rand.Text()+"\n"), 0o600),
	} {
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return "", false, err
		}
	}
	hotKey, err := keyfile.ReadPublicKey(filepath.Join(directory, "hot.key"))
	if err != nil {
		return "", false, err
	}
	app.PrintProgress("Funding the hot wallet in %s", directory)
	if err := fundFromDevnet(ctx, network, hotKey.Address()); err != nil {
		return "", false, fmt.Errorf("fund the hot wallet: %w", err)
	}
	return configPath, hotKeyErr == nil, durablefile.Create(configPath, []byte(devnetCustodyConfig), 0o644)
}

// fundFromDevnet sends receiver each denom that the demo account alice has enough of, once.
func fundFromDevnet(ctx context.Context, network *devnet.Devnet, receiver protocol.Address) error {
	funder, err := client.LoadKey(network.GetAccountKeyPath("alice"), "")
	if err != nil {
		return err
	}
	sdk, err := client.Open(network.NetworkPath())
	if err != nil {
		return err
	}
	defer sdk.Close()
	for _, ledger := range sdk.Ledgers() {
		balances, err := ledger.GetBalances(ctx, funder.Address())
		if err != nil {
			return err
		}
		var requests []client.TransferRequest
		address, amount := protocol.FormatAddress(ledger.ID(), receiver), protocol.NewAmount(devnetCustodyFunds)
		for _, coin := range balances.Coins {
			if coin.Amount.Cmp(amount) > 0 {
				payment := client.PaymentRequest{ID: address + " " + coin.Denom, Receiver: address, Denom: coin.Denom, Amount: amount}
				requests = append(requests, client.TransferRequest{PaymentRequest: payment})
			}
		}
		results, err := ledger.PayAll(ctx, funder.Signer(), requests, client.PayAllOptions{})
		for _, result := range results {
			err = errors.Join(err, result.Err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
