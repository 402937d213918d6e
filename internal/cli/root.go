// Package cli implements the proofrelay command line on top of the SDK and the role packages.
//
// Every command follows the same rules:
//
//   - Results go to standard output, as text or, with --json, as one JSON object per line.
//     Progress and errors go to standard error.
//   - Text from users or validators is escaped before it reaches a terminal.
//   - The exit code classifies the outcome (exit.go).
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

const networkVariable = "PROOFRELAY_NETWORK"

// application holds what all commands share.
type application struct {
	printer
	networkPath string
	// commandStarted is false while an error can only come from the command line's syntax.
	commandStarted bool
	payment        paymentState
}

// Run executes the command line arguments and returns the process's exit code.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal terminates the process at once
	go devnet.RotateOwnLog(ctx)

	app := &application{printer: printer{stdout: os.Stdout, stderr: os.Stderr}}
	root := app.newRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return exitSuccess
	case !app.commandStarted:
		app.useJSON = app.useJSON || hasJSONFlag(arguments)
		// The parser of flags repeats an invalid argument, which can be a URL with a password.
		if redacted := baseurl.Redact(err.Error()); redacted != err.Error() {
			err = errors.New(redacted)
		}
		err = newUsageError("%w\nRun '%s --help' for usage.", err, command.CommandPath())
	case ctx.Err() != nil:
		err = &exitError{exitInterrupted, fmt.Errorf("interrupted: %w", err)}
	}
	err = app.payment.classifyFailure(err)
	app.printError(err)
	return getExitCode(err)
}

// hasJSONFlag also finds a --json that the parser did not reach, because it stops at the first invalid argument.
func hasJSONFlag(arguments []string) (isSet bool) {
	for _, argument := range arguments {
		if argument == "--" {
			break
		}
		if name, value, _ := strings.Cut(argument, "="); name == "--json" {
			isSet, _ = strconv.ParseBool(cmp.Or(value, "true"))
		}
	}
	return isSet
}

func (a *application) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "proofrelay",
		Short:             "Move tokens between two BFT ledgers with no trusted operator",
		Long:              "proofrelay moves tokens between two BFT ledgers with no trusted operator.\n\n" + exitCodeHelp,
		Version:           telemetry.GetVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: a.validateFlags,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&a.networkPath, "network", cmp.Or(os.Getenv(networkVariable), "network.toml"),
		"network `FILE`; the default is $"+networkVariable+" if set")
	flags.BoolVar(&a.useJSON, "json", false, "print results and errors as JSON, one object per line")

	addHelpGroup(root, "Run a network:",
		a.newDemoCommand(),
		a.newDevnetCommand(),
		a.newGenesisCommand(),
		a.newNetworkCommand(),
		a.newValidatorCommand(),
		a.newRelayerCommand(),
		a.newGatewayCommand(),
		a.newExplorerCommand(),
		a.newCustodyCommand(),
	)
	addHelpGroup(root, "Move and track tokens:",
		a.newKeysCommand(), a.newTransferCommand(), a.newSendCommand(), a.newSubmitCommand(), a.newCancelCommand(),
		a.newPayoutCommand(), a.newMultisigCommand(),
		a.newStatusCommand(), a.newBalanceCommand(), a.newDepositsCommand(), a.newStatementCommand(), a.newChannelCommand(),
	)
	addHelpGroup(root, "Govern and verify:",
		a.newGovernanceCommand(), a.newLightClientCommand(), a.newVerifyCommand(), a.newAuditCommand(), a.newArchiveCommand(),
	)
	UseDecimalFlags(root)
	refuseEmptyFlags(root)
	return root
}

// validateFlags runs cobra's last syntax checks early, so that their errors count as usage errors.
func (a *application) validateFlags(command *cobra.Command, _ []string) error {
	err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
	a.commandStarted = err == nil
	if slices.Contains([]string{"validator", "relayer", "gateway", "explorer", "custody"}, command.Name()) {
		telemetry.IgnoreHangupSignals()
	}
	return err
}

func addHelpGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newParentCommand returns a command that only holds subcommands. It is runnable because cobra
// would otherwise answer a mistyped subcommand with exit code 0.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

func (a *application) loadNetwork() (*client.Network, error) {
	network, err := client.LoadNetwork(a.networkPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; pass --network FILE or set %s", err, networkVariable)
	}
	return network, err
}

// openClient returns a client whose connections last until the process exits.
func (a *application) openClient() (*client.Client, error) {
	network, err := a.loadNetwork()
	if err != nil {
		return nil, err
	}
	return client.New(network)
}

func (a *application) openLedger(ledgerID string) (*client.Ledger, error) {
	sdk, err := a.openClient()
	if err != nil {
		return nil, err
	}
	return sdk.GetLedger(normalizeName(ledgerID))
}
