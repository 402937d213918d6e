package tracking

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statusreport"
)

// reportTimeout is by how much a command may exceed --wait-timeout.
const reportTimeout = time.Second

// retryNoticeInterval is the shortest time between two lines about retries.
const retryNoticeInterval = 30 * time.Second

// waitTargets maps each value of --wait to the state that ends the wait. A final state ends any wait.
var waitTargets = map[string]client.State{
	"saved":    client.StateSaved,
	"credited": client.StateCredited,
	"final":    client.StateAcknowledged,
}

// WaitFlags holds --wait and --wait-timeout.
type WaitFlags struct {
	Until   client.State // empty if the command does not wait
	timeout time.Duration
	// deadline is set by the first wait, so that all waits of a command share timeout.
	deadline time.Time
}

// AddFlags adds --wait and --wait-timeout.
func (f *WaitFlags) AddFlags(command *cobra.Command) {
	command.Flags().Func("wait", "show progress until `STATE`: saved, credited or final", func(text string) error {
		if f.Until = waitTargets[console.NormalizeName(text)]; f.Until == "" {
			return errors.New("expected saved, credited or final")
		}
		return nil
	})
	command.Flags().Lookup("wait").NoOptDefVal = "final"
	completions := cobra.FixedCompletions(slices.Sorted(maps.Keys(waitTargets)), cobra.ShellCompDirectiveNoFileComp)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("wait", completions))
	f.AddTimeoutFlag(command)
}

// AddTimeoutFlag adds only --wait-timeout, for a command that always waits.
func (f *WaitFlags) AddTimeoutFlag(command *cobra.Command) {
	command.Flags().DurationVar(&f.timeout, "wait-timeout", 0,
		"stop waiting after this long, with exit code 4 (default: no limit)")
}

// RunWithTimeout calls wait with a context that ends --wait-timeout after the first call.
func (f *WaitFlags) RunWithTimeout(ctx context.Context, wait func(context.Context) error) error {
	if f.timeout == 0 {
		return wait(ctx)
	}
	if f.deadline.IsZero() {
		f.deadline = time.Now().Add(f.timeout)
	}
	ctx, cancel := context.WithDeadline(ctx, f.deadline)
	defer cancel()
	err := wait(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return console.NewExitError(console.ExitUnavailable, fmt.Errorf("--wait-timeout %s has passed, which does not show that the transaction failed", f.timeout))
	}
	return err
}

// NewReportContext bounds the queries that only add details to the result of a wait with --wait-timeout.
func (f *WaitFlags) NewReportContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, reportTimeout)
}

// NewWaitOptions returns options that print a line whenever a transaction of ledger changes state.
func NewWaitOptions(printer *console.Printer, ledger *client.Ledger, until client.State) client.WaitOptions {
	start := time.Now()
	wasPending := false
	return client.WaitOptions{Until: until, OnRetry: NewRetryPrinter(printer), OnProgress: func(status *client.Status) {
		// Until every pool has the transaction, the answers alternate between unknown and pending.
		isPending := status.State == client.StatePending
		if status.LastFailure == nil && (status.State == client.StateUnknown || (isPending && wasPending)) {
			return
		}
		wasPending = isPending
		printer.PrintProgress("%6.1fs  %-12s  %s",
			time.Since(start).Seconds(), status.State, statusreport.DescribeStatus(chain.Unwrap(ledger), status, statusreport.Conditions{}))
	}}
}

// NewRetryPrinter returns a function that prints why a request is repeated.
func NewRetryPrinter(printer *console.Printer) func(cause error) {
	var noticeTime time.Time
	return func(cause error) {
		if noticeTime.IsZero() || time.Since(noticeTime) >= retryNoticeInterval {
			noticeTime = time.Now()
			printer.PrintProgress("Retrying: %v", cause)
		}
	}
}

// DisseminationDelay is ample time for a pooled transaction to reach the other validators.
const DisseminationDelay = time.Second
