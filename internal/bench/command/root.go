// Package command implements the proofrelay-bench command line. Progress goes to standard error,
// and the summary of a report to standard output.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/bench/customer"
	"github.com/proofrelay/proofrelay/internal/bench/slowdisk"
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
	"github.com/proofrelay/proofrelay/internal/cli"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/telemetry"
)

// Exit codes.
const (
	exitPassed      = 0
	exitFailed      = 1
	exitNoReport    = 2
	exitInterrupted = 130
)

// errRunFailed means that the report was written and lists failures.
var errRunFailed = errors.New("the run failed")

// Run executes the command line in arguments and returns the exit code.
func Run(arguments []string) int {
	if err := slowdisk.Install(); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		return exitNoReport
	}
	// The harness starts validators, gateways and honest relayers as copies of itself, so that it needs no
	// second binary. They run the product's own commands.
	productRoles := []devnet.Role{devnet.RoleValidator, devnet.RoleRelayer, devnet.RoleGateway}
	if len(arguments) > 0 && slices.Contains(productRoles, devnet.Role(arguments[0])) {
		return cli.Run(arguments)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	go devnet.RotateOwnLog(ctx)

	root := newRootCommand()
	root.SetArgs(arguments)
	switch err := root.ExecuteContext(ctx); {
	case err == nil:
		return exitPassed
	case errors.Is(err, errRunFailed):
		return exitFailed
	case ctx.Err() != nil:
		fmt.Fprintln(os.Stderr, "interrupted:", err)
		return exitInterrupted
	default:
		fmt.Fprintln(os.Stderr, "error:", err)
		return exitNoReport
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "proofrelay-bench",
		Short:         "Apply load, faults and misbehaving relayers to a proofrelay network, and check every outcome",
		Version:       telemetry.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newRunCommand(), newGenerateCommand(), newHostCommand(), newLoadCommand(), newCheckCommand(),
		newMergeCommand(), newMisbehaveCommand(), newFaultyGatewayCommand(), newPlotCommand(),
		newWorkerCommand(wallet.WorkerCommand, wallet.RunWorker), newWorkerCommand(customer.Command, customer.RunProcess))
	console.UseDecimalFlags(root)
	return root
}

// newWorkerCommand returns a command that only the harness starts, and that it controls over standard input.
func newWorkerCommand(name string, run func(context.Context, io.Reader, io.WriteCloser) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return run(command.Context(), os.Stdin, os.Stdout) },
	}
}
