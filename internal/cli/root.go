// Package cli assembles the proofrelay command line from its command groups, and runs it.
//
// Each package whose name ends in cmd implements one group of commands. Package console holds the flags, output and
// exit codes that all of them share, and states the rules that they follow. Packages approvalfile, denomtable,
// ledgerstatus and tracking hold the parts that several groups use.
//
// The tests of this package run the whole command, mostly as the scripts of testdata.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli/auditcmd"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/governancecmd"
	"github.com/proofrelay/proofrelay/internal/cli/keyscmd"
	"github.com/proofrelay/proofrelay/internal/cli/multisigcmd"
	"github.com/proofrelay/proofrelay/internal/cli/networkcmd"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/cli/payoutcmd"
	"github.com/proofrelay/proofrelay/internal/cli/querycmd"
	"github.com/proofrelay/proofrelay/internal/cli/servicecmd"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

// Run executes the command line arguments and returns the process's exit code.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal terminates the process at once
	go devnet.RotateOwnLog(ctx)

	app := &console.Application{Printer: console.Printer{Stdout: os.Stdout, Stderr: os.Stderr}}
	root := newRootCommand(app)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err == nil:
		return console.ExitSuccess
	case !app.CommandStarted:
		app.UseJSON = app.UseJSON || hasJSONFlag(arguments)
		// The parser of flags repeats an invalid argument, which can be a URL with a password.
		if redacted := baseurl.Redact(err.Error()); redacted != err.Error() {
			err = errors.New(redacted)
		}
		err = console.NewUsageError("%w\nRun '%s --help' for usage.", err, command.CommandPath())
	case ctx.Err() != nil:
		err = console.NewExitError(console.ExitInterrupted, fmt.Errorf("interrupted: %w", err))
	}
	err = app.Payment.ClassifyFailure(err)
	app.PrintError(err)
	return console.GetExitCode(err)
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

func newRootCommand(app *console.Application) *cobra.Command {
	root := &cobra.Command{
		Use:               "proofrelay",
		Short:             "Move tokens between two BFT ledgers with no trusted operator",
		Long:              "proofrelay moves tokens between two BFT ledgers with no trusted operator.\n\n" + console.ExitCodeHelp,
		Version:           telemetry.GetVersion(),
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return validateFlags(app, command) },
	}
	flags := root.PersistentFlags()
	flags.StringVar(&app.NetworkPath, "network", cmp.Or(os.Getenv(console.NetworkVariable), "network.toml"),
		"network `FILE`; the default is $"+console.NetworkVariable+" if set")
	flags.BoolVar(&app.UseJSON, "json", false, "print results and errors as JSON, one object per line")

	addHelpGroup(root, "Run a network:",
		networkcmd.NewDemoCommand(app),
		networkcmd.NewDevnetCommand(app),
		networkcmd.NewGenesisCommand(app),
		networkcmd.NewNetworkCommand(app),
		servicecmd.NewValidatorCommand(app),
		servicecmd.NewRelayerCommand(app),
		servicecmd.NewGatewayCommand(app),
		servicecmd.NewExplorerCommand(app),
		servicecmd.NewCustodyCommand(app),
	)
	addHelpGroup(root, "Move and track tokens:",
		keyscmd.NewKeysCommand(app),
		paymentcmd.NewTransferCommand(app),
		paymentcmd.NewSendCommand(app),
		paymentcmd.NewSubmitCommand(app),
		paymentcmd.NewCancelCommand(app),
		payoutcmd.NewPayoutCommand(app),
		multisigcmd.NewMultisigCommand(app),
		querycmd.NewStatusCommand(app),
		querycmd.NewBalanceCommand(app),
		querycmd.NewDepositsCommand(app),
		querycmd.NewStatementCommand(app),
		paymentcmd.NewChannelCommand(app),
	)
	addHelpGroup(root, "Govern and verify:",
		governancecmd.NewGovernanceCommand(app),
		governancecmd.NewLightClientCommand(app),
		querycmd.NewVerifyCommand(app),
		auditcmd.NewAuditCommand(app),
		auditcmd.NewArchiveCommand(app),
	)
	console.UseDecimalFlags(root)
	console.RefuseEmptyFlags(root)
	return root
}

// validateFlags runs cobra's last syntax checks early, so that their errors count as usage errors.
func validateFlags(app *console.Application, command *cobra.Command) error {
	err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
	app.CommandStarted = err == nil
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
