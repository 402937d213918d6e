// Package command implements the proofrelay-bench command line. Progress goes to standard error,
// and the summary of a report to standard output.
package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/internal/cli"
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
	// The harness starts validators and honest relayers as copies of itself, so that it needs no
	// second binary. They run the product's own commands.
	if len(arguments) > 0 && (arguments[0] == string(devnet.RoleValidator) || arguments[0] == string(devnet.RoleRelayer)) {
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
		newMergeCommand(), newMisbehaveCommand(), newPlotCommand())
	return root
}
