package querycmd

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/ledgerstatus"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

type statusFlags struct {
	wait      tracking.WaitFlags
	proofPath string
	payment   paymentSelector
	// LedgerID and validUntilHeight may be mistyped, so they only choose where the search starts and when a
	// wait ends. No conclusion rests on them.
	ledgerID         string
	validUntilHeight uint64
}

// NewStatusCommand returns the command "proofrelay status".
func NewStatusCommand(app *console.Application) *cobra.Command {
	var options statusFlags
	command := &cobra.Command{
		Use:   "status [ID | REFERENCE | FILE]",
		Short: "Show where a transaction is or, without an argument, the state of both ledgers",
		Long: "Show where a transaction is or, without an argument, the state of both ledgers.\n\n" +
			"The answer not_included needs the REFERENCE that the signing command printed, or the FILE of --sign-only.\n" +
			"A payment that was made with --id is also found by that ID and its sender.",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.payment.isSet() {
				return showPayment(command.Context(), app, arguments, &options)
			}
			if len(arguments) == 0 {
				if options.wait.Until != "" || options.validUntilHeight != 0 || options.proofPath != "" {
					return console.NewUsageError("--wait, --valid-until and --proof need a transaction ID")
				}
				return ledgerstatus.ShowLedgers(command.Context(), app, options.ledgerID)
			}
			reference, err := options.resolveReference(arguments[0])
			if console.GetExitCode(err) != console.ExitUsage {
				app.Payment.MarkSubmitted()
			}
			if err != nil {
				return err
			}
			return showTransaction(command.Context(), app, reference, &options)
		},
	}
	options.wait.AddFlags(command)
	options.payment.addFlags(command)
	app.AddLedgerFlag(command, &options.ledgerID, "`ID` of the ledger to show, or to search first (default: both)")
	command.Flags().Uint64Var(&options.validUntilHeight, "valid-until", 0,
		"`HEIGHT` of --ledger after which --wait gives up on an unknown ID")
	command.Flags().StringVar(&options.proofPath, "proof", "",
		"save a proof of the state to a new `FILE`, for proofrelay verify")
	return command
}

func (f *statusFlags) resolveReference(argument string) (client.Reference, error) {
	reference, err := client.ParseReference(argument)
	if _, statErr := os.Stat(argument); err != nil && statErr == nil {
		var signed protocol.SignedTransaction
		if signed, _, err = paymentcmd.ReadSignedTransaction(argument); err == nil {
			reference, err = client.NewReference(signed)
		}
	}
	if reference.LedgerID() != "" {
		f.ledgerID = reference.LedgerID()
	} else if err == nil && f.validUntilHeight != 0 && f.ledgerID == "" {
		err = console.NewUsageError("--valid-until needs --ledger")
	}
	return reference, err
}

// transactionSearch finds the ledger and the status of a transaction.
type transactionSearch struct {
	sdk       *client.Client
	reference client.Reference
	// firstLedger is asked first, if it is not nil.
	firstLedger *client.Ledger

	// status is nil until a query has succeeded.
	status *client.Status
	// ledger is nil while neither ledger knows a bare ID.
	ledger *client.Ledger
}

// provesLedger reports whether the ledger that gave status is the transaction's. Any endpoint can claim StatePending.
func (s *transactionSearch) provesLedger(status *client.Status) bool {
	return s.reference.LedgerID() != "" || status.Included.Height != 0
}

func (s *transactionSearch) refreshStatus(ctx context.Context) error {
	var status *client.Status
	var err error
	ledger := s.firstLedger
	if ledger != nil {
		status, err = ledger.GetStatus(ctx, s.reference)
	}
	if ledger == nil || (err == nil && !s.provesLedger(status)) {
		status, ledger, err = s.sdk.FindStatus(ctx, s.reference.ID)
	}
	if err == nil {
		s.status = status
		s.ledger = ledger
	}
	return err
}

// findTransaction asks twice for an unknown ID, because a transaction that was just submitted is known to one
// validator only.
func (s *transactionSearch) findTransaction(ctx context.Context) error {
	if err := s.refreshStatus(ctx); err != nil || s.ledger != nil {
		return err
	}
	if err := poll.Sleep(ctx, tracking.DisseminationDelay); err != nil {
		return err
	}
	return s.refreshStatus(ctx)
}

// waitForLedger searches, also through outages, until the transaction's ledger is proven or firstLedger has passed
// validUntilHeight, which may be 0.
func waitForLedger(ctx context.Context, app *console.Application, search *transactionSearch, validUntilHeight uint64) error {
	var hasExpired, hasFailed bool
	for {
		switch err := search.refreshStatus(ctx); {
		case err == nil && search.provesLedger(search.status):
			return nil
		case err == nil && hasExpired:
			search.status.State = client.StateUnknown // A claim that it is still pooled must not pass for success.
			return nil
		case err != nil && (hasExpired || console.GetExitCode(err) != console.ExitUnavailable || ctx.Err() != nil):
			return err
		case err != nil && !hasFailed:
			hasFailed = true
			app.PrintProgress("Retrying: %v", err)
		}
		if err := poll.Sleep(ctx, tracking.DisseminationDelay); err != nil {
			return err
		}
		if validUntilHeight != 0 && search.reference.LedgerID() == "" {
			tip, err := search.firstLedger.GetTip(ctx)
			hasExpired = err == nil && tip.Height() > validUntilHeight
		}
	}
}

// showTransaction prints a status after a failure too, as submitTransaction does.
func showTransaction(ctx context.Context, app *console.Application, reference client.Reference, options *statusFlags) error {
	search := &transactionSearch{reference: reference}
	proofPathErr := console.CheckAbsent("proof", options.proofPath)
	if proofPathErr != nil {
		options.wait.Until = "" // The command fails in any case, so it only reports the current state.
	}
	err := options.wait.RunWithTimeout(ctx, func(ctx context.Context) error { return followTransaction(ctx, app, search, options) })
	status := cmp.Or(search.status, &client.Status{ID: reference.ID, State: client.StateUnknown, Cause: err})
	var transaction *protocol.Transaction
	if search.ledger != nil {
		transaction, _ = search.ledger.DecodeReference(reference) // The query has reported a wrong network.
	}
	err = options.wait.RunWithTimeout(ctx, func(ctx context.Context) (resolveErr error) {
		status, resolveErr = paymentcmd.ResolveSignedStatus(ctx, search.ledger, transaction, status, err)
		return resolveErr
	})
	err = cmp.Or(proofPathErr, err)
	// The reference of a transaction that has lost its payment ID gives the proof of the winner.
	if winner := cmp.Or(status.Winner, status); err == nil && options.proofPath != "" && winner.Included.Height != 0 {
		err = saveProof(ctx, app, search.ledger, reference, winner, options.proofPath)
	}
	err = paymentcmd.CheckResult(transaction, status, err)
	if err == nil && options.proofPath != "" && status.Included.Height == 0 {
		err = console.NewExitError(console.ExitUnavailable, errors.New("a pending transaction has no proof yet; add --wait"))
	}
	ctx, cancel := options.wait.NewReportContext(ctx)
	defer cancel()
	return errors.Join(err, tracking.PrintTransaction(ctx, app, search.ledger, tracking.QueryTransactionReport(ctx, search.ledger, status)))
}

// endsWait reports whether status needs no wait for until. In an outage of the destination, the source alone shows that a transfer is saved.
func endsWait(status *client.Status, until client.State) bool {
	return (status.State != client.StateUndetermined || status.HistoryIncomplete) && status.State.HasReached(until)
}

func followTransaction(ctx context.Context, app *console.Application, search *transactionSearch, options *statusFlags) (err error) {
	if search.sdk, err = app.OpenClient(); err != nil {
		return err
	}
	if options.ledgerID != "" {
		if search.firstLedger, err = search.sdk.GetLedger(console.NormalizeName(options.ledgerID)); err != nil {
			return err
		}
	}
	until := options.wait.Until
	if until == "" {
		return search.findTransaction(ctx)
	}
	err = waitForLedger(ctx, app, search, options.validUntilHeight)
	if err != nil || !search.provesLedger(search.status) || endsWait(search.status, until) {
		return err
	}
	latest, err := search.ledger.Wait(ctx, search.reference, tracking.NewWaitOptions(&app.Printer, search.ledger, until))
	// A wait that ends before its first answer has learned nothing.
	if latest != nil && (latest.State != client.StateUnknown || latest.Cause != nil) {
		search.status = latest
	}
	return err
}
