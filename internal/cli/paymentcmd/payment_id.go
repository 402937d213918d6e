package paymentcmd

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// AddIDFlag adds --id, the identifier from which a payment ID is derived.
func AddIDFlag(command *cobra.Command, identifier *string, usage string) {
	command.Flags().StringVar(identifier, "id", "", usage)
}

// CheckIdentifier refuses to sign for an identifier with an invisible first or last character, unless isConfirmed. A script
// that reads a file with CRLF line endings or a byte order mark would otherwise pay, or cancel, another ID than it shows.
func CheckIdentifier(identifier string, isConfirmed bool) error {
	if isConfirmed {
		return nil
	}
	return paytext.CheckVisibleEnds(identifier)
}

// MatchIdentifier fails unless identifier is empty or id derives from it. A file holds only id, which is a hash.
func MatchIdentifier(identifier string, id protocol.PaymentID) error {
	if identifier == "" || protocol.DerivePaymentID(identifier) == id {
		return nil
	}
	return protocol.Rejectf(protocol.CodeInvalidField, "id", identifier,
		"is the payment ID %s, which the file does not have", protocol.DerivePaymentID(identifier))
}

// PrintPayment prints result, also after err. It returns err with the exit code of the outcome.
func PrintPayment(ctx context.Context, app *console.Application, result PaymentResult, wait tracking.WaitFlags, err error) error {
	ctx, cancel := wait.NewReportContext(ctx)
	defer cancel()
	report := tracking.QueryTransactionReport(ctx, result.Ledger, result.Status)
	report.Identifier = result.identifier
	if console.GetExitCode(err) == console.ExitRejected && !result.IsUsed() {
		report.State = "rejected"
		report.Detail = "remove the cause and repeat the command with the same --id, or cancel that ID"
	}
	return errors.Join(err, tracking.PrintTransaction(ctx, app, result.Ledger, report))
}

// payOnce makes the payment request.ID, or reports the transaction that has used that ID.
func payOnce(
	ctx context.Context, app *console.Application, ledger *client.Ledger, signer crypto.Signer, request client.TransferRequest, flags *paymentFlags,
) error {
	lookup := newPaymentLookup(app, ledger, signer, request.ID, flags.skipHistory)
	result := NewUnknownResult(ledger, request.ID, nil)
	app.Payment.MarkSubmitted()
	err := flags.wait.RunWithTimeout(ctx, func(ctx context.Context) error {
		// Only the inclusion shows which transaction has the ID.
		options := tracking.NewWaitOptions(&app.Printer, ledger, cmp.Or(flags.wait.Until, client.StateSaved))
		var isPayable bool
		err := RetryOutages(ctx, options.OnRetry, func() (err error) {
			resolved := request
			if flags.isWholeBalance {
				resolved, err = resolveWholeBalance(ctx, app, ledger, lookup, request)
			}
			if err == nil {
				isPayable, err = checkPayable(ctx, lookup, resolved)
			}
			if err == nil {
				request = resolved
			} else if ctx.Err() == nil || result.Status.Cause == nil {
				result.Status.Cause = err
			}
			return err
		})
		if err != nil {
			return err
		}
		if !isPayable {
			return reportUsedID(ctx, lookup, signer, request, options, &result)
		}
		PrintFeeNotice(ctx, app, ledger, request.Fee, request.MaxFeeMultiple)
		result.Status, err = payloop.PayInLoop(ctx, lookup.newLoop(signer), request, options)
		if flags.isWholeBalance && errors.Is(err, client.ErrPaymentConflict) && result.IsUsed() {
			// An earlier run's transaction, for another balance, was still pending during the lookup.
			if request = adoptAmount(request, result.Status); ledger.MatchPayment(result.Status, request) {
				result.Status, err = payloop.PayInLoop(ctx, lookup.newLoop(signer), request, options)
			}
		}
		isEnded := result.Status.State == client.StateCancelled || result.Status.State == client.StateRefunded
		if isEnded || (errors.Is(err, client.ErrPaymentConflict) && !result.IsUsed()) {
			return reportUsedID(ctx, lookup, signer, request, options, &result)
		}
		result.selectSpelling()
		return err
	})
	if err == nil {
		err = tracking.CheckOutcome(result.Status)
	}
	if result.identifier != request.ID && result.IsUsed() {
		app.PrintProgress("This transaction has the ID %q, which is how payout and the custody service spell %q.", result.identifier, request.ID)
	}
	return PrintPayment(ctx, app, result, flags.wait, err)
}

// checkPayable reports whether the payment loop can decide request. It cannot if an earlier release has used the ID. checkPayable
// refuses a new transfer that the destination would decline.
func checkPayable(ctx context.Context, lookup *PaymentLookup, request client.TransferRequest) (bool, error) {
	var refusal error
	if transaction, err := lookup.Ledger.BuildPayment(ctx, request); err == nil { // The loop reports a failure.
		if transfer, isTransfer := transaction.Operation.(*protocol.Transfer); isTransfer {
			refusal = lookup.Ledger.CheckTransfer(ctx, transfer.Payment)
		}
	}
	if refusal == nil && len(lookup.findEarlierUses(ctx, false)) == 0 {
		return true, nil
	}
	switch result := lookup.FindResult(ctx, &request); result.State {
	case paytext.StateOpen:
		return true, refusal
	case paytext.StateUnknown:
		return false, result.Err
	default:
		return false, nil
	}
}

// reportUsedID sets result to the state of an ID that request can no longer pay, once that has reached options.Until.
func reportUsedID(
	ctx context.Context, lookup *PaymentLookup, signer crypto.Signer, request client.TransferRequest, options client.WaitOptions, result *PaymentResult,
) error {
	findResult := func() error {
		*result = lookup.FindResult(ctx, &request)
		return result.Err
	}
	err := RetryOutages(ctx, options.OnRetry, findResult)
	if result.State == paytext.StatePaid {
		if result.Ledger != lookup.Ledger || !lookup.Ledger.MatchPayment(result.Status, request) {
			return fmt.Errorf("%w, on ledger %s", txstatus.NewConflictError(result.Status), result.Ledger.ID())
		}
		if err = FollowTransfer(ctx, result, options); err == nil && result.Status.State == client.StateRefunded {
			err = RetryOutages(ctx, options.OnRetry, findResult)
		}
	}
	if result.State == paytext.StateClosing {
		cancel := client.CancelRequest{ID: request.ID, MaxFeeMultiple: request.MaxFeeMultiple, OnRetry: options.OnRetry}
		if _, err = payloop.CancelInLoop(ctx, lookup.newLoop(signer), cancel); err == nil || errors.Is(err, client.ErrPaymentConflict) {
			return reportUsedID(ctx, lookup, signer, request, options, result)
		}
	}
	if result.State == paytext.StateRefunded && result.Ledger == lookup.Ledger && !lookup.Ledger.MatchPayment(result.Status, request) {
		return txstatus.NewConflictError(result.Status)
	}
	return err
}

// FollowTransfer updates the payment of result until it has reached options.Until.
func FollowTransfer(ctx context.Context, result *PaymentResult, options client.WaitOptions) error {
	if txstatus.LimitToState(result.Status, options.Until); result.Status.State.HasReached(options.Until) {
		return nil
	}
	latest, err := result.Ledger.Wait(ctx, client.Reference{ID: result.Status.ID}, options)
	if latest.Included.Height != 0 {
		latest.PaymentID, result.Status = result.Status.PaymentID, latest
	}
	return err
}

// checkUnusedID refuses to sign for a later submission if the ID is used in a way that would not stop that transaction.
func checkUnusedID(ctx context.Context, lookup *PaymentLookup) error {
	result := lookup.FindResult(ctx, nil)
	switch {
	case result.State == paytext.StateUnknown || result.State == paytext.StateReserved:
		return result.Err
	case result.State == paytext.StateOpen && result.identifier == lookup.Identifier:
		return nil
	case result.IsUsed() && result.Ledger == lookup.Ledger && result.Status.PaymentID == protocol.DerivePaymentID(lookup.Identifier):
		return nil
	case result.IsUsed():
		return console.NewExitError(console.ExitConflict, fmt.Errorf("transaction %s of ledger %s has used --id %q under another spelling, ledger or release",
			result.Status.ID, result.Ledger.ID(), lookup.Identifier))
	default:
		return console.NewExitError(console.ExitConflict, cmp.Or(result.Err,
			fmt.Errorf("payout or the custody service has reserved --id %q; repeat the command without --sign-only", lookup.Identifier)))
	}
}

// checkUnpaidID refuses to sign a cancel for a later submission if that could execute although the ID is paid.
func checkUnpaidID(ctx context.Context, lookup *PaymentLookup) error {
	switch result := lookup.FindResult(ctx, nil); {
	case result.State == paytext.StateUnknown:
		return result.Err
	case result.State == paytext.StatePaid && (result.Ledger != lookup.Ledger || result.Status.PaymentID != protocol.DerivePaymentID(lookup.Identifier)):
		return newTooLateError(result.Status)
	default:
		return nil
	}
}

type cancelFlags struct {
	request      client.CancelRequest
	fee          string
	key          console.KeyFlags
	wait         tracking.WaitFlags
	signOnlyPath string
	skipHistory  bool
}

// AddCancelFlags adds the flags of a cancel transaction: --id, --fee-denom and --fee.
func AddCancelFlags(command *cobra.Command, identifier, feeDenom, fee *string) {
	AddIDFlag(command, identifier, "the payment's `ID`")
	console.RequireFlags(command, "id")
	command.Flags().StringVar(feeDenom, "fee-denom", "", "`DENOM` of the fee (default: the first that the account can pay; with --fee or offline, the ledger's first)")
	command.Flags().StringVar(fee, "fee", "", "`AMOUNT` of the fee (default: the lowest that the ledger accepts)")
}

// SelectFeeDenom returns the first denom in which sender can pay the estimate for feeCount minimum fees. Without one, or in an
// outage, it returns the ledger's first, and signing then reports the cause.
func SelectFeeDenom(ctx context.Context, ledger *client.Ledger, sender protocol.Address, feeCount, maxFeeMultiple uint64) string {
	balances, _ := ledger.GetBalances(ctx, sender)
	for _, coin := range balances.Coins {
		minimumFee, err := ledger.GetMinimumFee(ctx, coin.Denom)
		if fee, ok := minimumFee.Mul(feeCount); err == nil && ok {
			if fee, err = ledger.EstimateFee(ctx, fee, maxFeeMultiple); err == nil && fee.Cmp(coin.Amount) <= 0 {
				return coin.Denom
			}
		}
	}
	return GetFirstDenom(ledger)
}

// GetFirstDenom returns the first denom that the network file lists for ledger.
func GetFirstDenom(ledger *client.Ledger) string { return ledger.Config().Denoms[0].Name }

// NewCancelCommand returns the command "proofrelay cancel".
func NewCancelCommand(app *console.Application) *cobra.Command {
	var options cancelFlags
	const summary = "Use a payment's ID for a transaction that pays nobody, unless the payment was first"
	command := app.NewLedgerCommand("cancel", summary, func(ctx context.Context, ledger *client.Ledger) (err error) {
		if err := CheckIdentifier(options.request.ID, options.request.ConfirmUnusual); err != nil {
			return err
		}
		options.request.FeeDenom = console.NormalizeName(options.request.FeeDenom)
		if options.fee != "" {
			options.request.FeeDenom = cmp.Or(options.request.FeeDenom, GetFirstDenom(ledger))
			if options.request.Fee, err = console.ParseAmount("fee", options.fee); err != nil {
				return err
			}
		}
		fee := PaymentArguments{Fee: options.fee}
		fee.Request = client.PaymentRequest{ID: options.request.ID, Denom: options.request.FeeDenom, Fee: options.request.Fee}
		if err := fee.checkZeroFee(ctx, ledger); err != nil {
			return err
		}
		signer, err := options.key.LoadSigner()
		if err != nil {
			return err
		}
		lookup := newPaymentLookup(app, ledger, signer, options.request.ID, options.skipHistory)
		if options.signOnlyPath == "" {
			return cancelID(ctx, lookup, signer, &options)
		}
		if err := checkUnpaidID(ctx, lookup); err != nil {
			return err
		}
		if options.request.FeeDenom == "" {
			options.request.FeeDenom = SelectFeeDenom(ctx, ledger, console.GetPublicKey(signer).Address(), protocol.CountMinimumFees(1, true), options.request.MaxFeeMultiple)
		}
		transaction, err := ledger.BuildCancel(ctx, options.request)
		if err != nil {
			return err
		}
		signed, err := client.SignTransaction(ctx, signer, transaction)
		if err != nil {
			return err
		}
		printSpellingNotice(app, options.request.ID)
		return SaveTransaction(app, options.signOnlyPath, ledger, signed)
	})
	command.Use += " --id ID --key FILE"
	command.Long = summary + ".\n\nA cancel stops only a payment from its own ledger, so --ledger must be the paying one."
	AddCancelFlags(command, &options.request.ID, &options.request.FeeDenom, &options.fee)
	AddMaxFeeMultipleFlag(command, &options.request.MaxFeeMultiple)
	AddConfirmUnusualFlag(command, &options.request.ConfirmUnusual)
	AddHistoryFlag(command, &options.skipHistory)
	options.key.AddFlags(command)
	options.wait.AddTimeoutFlag(command)
	addSignOnlyFlag(command, &options.signOnlyPath)
	return command
}

// printSpellingNotice is for a transaction file, which can hold only one spelling.
func printSpellingNotice(app *console.Application, identifier string) {
	if normalized := paytext.NormalizeID(identifier); normalized != identifier {
		app.PrintProgress("This transaction has the ID %q. A row of a payout file would have the ID %q.", identifier, normalized)
	}
}

// cancelID succeeds only if the ID is cancelled in every spelling, and nothing has paid it.
func cancelID(ctx context.Context, lookup *PaymentLookup, signer crypto.Signer, options *cancelFlags) error {
	app, request := lookup.App, options.request
	app.Payment.MarkSubmitted()
	request.OnRetry = tracking.NewRetryPrinter(&app.Printer)
	result := NewUnknownResult(lookup.Ledger, request.ID, nil)
	err := options.wait.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
		if request.FeeDenom == "" {
			// Each spelling pays a fee.
			feeCount := protocol.CountMinimumFees(1, true) * uint64(len(slices.Compact([]string{request.ID, paytext.NormalizeID(request.ID)})))
			request.FeeDenom = SelectFeeDenom(ctx, lookup.Ledger, lookup.Sender, feeCount, request.MaxFeeMultiple)
		}
		if result.Status, err = payloop.CancelInLoop(ctx, lookup.newLoop(signer), request); err != nil && !errors.Is(err, client.ErrPaymentConflict) {
			return err
		}
		return RetryOutages(ctx, request.OnRetry, func() error {
			result = lookup.FindResult(ctx, nil)
			return result.Err
		})
	})
	if err == nil && result.State != paytext.StateCancelled {
		err = newTooLateError(result.Status)
	}
	return PrintPayment(ctx, app, result, options.wait, err)
}

// newTooLateError returns the error of a cancel whose ID payment has used.
func newTooLateError(payment *client.Status) error {
	if payment.State == client.StateRefunded {
		return tracking.CheckOutcome(payment)
	}
	return console.NewExitError(console.ExitTooLate, fmt.Errorf("the cancel came too late: %s %s has used the ID", payment.Kind, payment.ID))
}

// CheckResult is CheckOutcome for the sender of transaction, who may have meant to cancel. err ended the query or the wait.
func CheckResult(transaction *protocol.Transaction, status *client.Status, err error) error {
	isCancel := transaction != nil && transaction.Operation.Kind() == protocol.OperationCancelPayment
	switch {
	case isCancel && errors.Is(err, client.ErrPaymentConflict) && status.Included.Height != 0:
		return newTooLateError(status)
	case err != nil:
		return err
	case isCancel && status.State == client.StateConflict:
		return newTooLateError(status.Winner)
	case isCancel && status.State == client.StateCancelled:
		return nil
	default:
		return tracking.CheckOutcome(status)
	}
}
