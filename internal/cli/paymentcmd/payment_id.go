package paymentcmd

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// The value of --id is exact, whereas payout pays a row under the normalized spelling of its id. So that a row which
// is retyped here cannot be paid twice, the commands look up both spellings, and cancel uses both.

// AddIDFlag adds --id, the identifier from which a payment ID is derived.
func AddIDFlag(command *cobra.Command, identifier *string, usage string) {
	command.Flags().StringVar(identifier, "id", "", usage)
}

// CheckIdentifier refuses to sign for an identifier with an invisible first or last character, unless isConfirmed. A script
// that reads a file with CRLF line endings or a byte order mark would otherwise pay, or cancel, another ID than it shows.
func CheckIdentifier(identifier string, isConfirmed bool) error {
	trimmed := strings.TrimFunc(identifier, func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Cc, unicode.Cf)
	})
	if trimmed == identifier || isConfirmed {
		return nil
	}
	return protocol.Rejectf(protocol.CodeInvalidField, "id", identifier,
		"begins or ends with a space or an invisible character, and so differs from %s; if this is intended, pass --confirm-unusual",
		protocol.QuoteText(trimmed))
}

// MatchIdentifier fails unless identifier is empty or id derives from it. A file holds only id, which is a hash.
func MatchIdentifier(identifier string, id protocol.PaymentID) error {
	if identifier == "" || protocol.DerivePaymentID(identifier) == id {
		return nil
	}
	return protocol.Rejectf(protocol.CodeInvalidField, "id", identifier,
		"is the payment ID %s, which the file does not have", protocol.DerivePaymentID(identifier))
}

// listSpellings returns identifier and then, if that differs, its spelling in a payout file.
func listSpellings(identifier string) []string {
	return slices.Compact([]string{identifier, cmp.Or(payoutfile.NormalizeID(identifier), identifier)})
}

// PaymentResult is the status of one payment ID.
type PaymentResult struct {
	Ledger     *client.Ledger
	identifier string
	Status     *client.Status
}

// IsUsed reports whether a block has included a transaction with the payment ID.
func (r PaymentResult) IsUsed() bool { return r.Status.Included.Height != 0 }

// NewUnknownResult returns the result for an identifier about which no endpoint has answered.
func NewUnknownResult(ledger *client.Ledger, identifier string, cause error) PaymentResult {
	status := &client.Status{State: client.StateUnknown, PaymentID: protocol.DerivePaymentID(identifier), Cause: cause}
	return PaymentResult{Ledger: ledger, identifier: identifier, Status: status}
}

// FindSpellings returns the results of the spellings of identifier, in the order of listSpellings.
func FindSpellings(ctx context.Context, ledger *client.Ledger, sender protocol.Address, identifier string) ([]PaymentResult, error) {
	var results []PaymentResult
	for _, spelling := range listSpellings(identifier) {
		status, err := ledger.FindPayment(ctx, sender, spelling)
		if err != nil {
			return nil, err
		}
		results = append(results, PaymentResult{Ledger: ledger, identifier: spelling, Status: status})
	}
	return results, nil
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
	wait, sender := flags.wait, console.GetPublicKey(signer).Address()
	result := NewUnknownResult(ledger, request.ID, nil)
	app.Payment.MarkSubmitted()
	err := wait.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
		// Only the inclusion shows which transaction has the ID.
		options := tracking.NewWaitOptions(&app.Printer, ledger, cmp.Or(wait.Until, client.StateSaved))
		for {
			resolved, err := request, error(nil)
			if flags.isWholeBalance {
				resolved, err = resolveWholeBalance(ctx, app, ledger, sender, request)
			}
			if err == nil {
				resolved.ID, err = selectSpelling(ctx, ledger, sender, resolved)
			}
			if err == nil {
				request = resolved
				break
			}
			if ctx.Err() == nil || result.Status.Cause == nil {
				result.Status.Cause = err
			}
			if !IsOutage(err) || errors.Is(err, client.ErrPaymentUnproven) {
				return err
			}
			options.OnRetry(err)
			if err := poll.Sleep(ctx, tracking.DisseminationDelay); err != nil {
				return err
			}
		}
		result.identifier = request.ID
		PrintFeeNotice(ctx, app, ledger, request.Fee, request.MaxFeeMultiple)
		result.Status, err = ledger.Pay(ctx, signer, request, options)
		if flags.isWholeBalance && errors.Is(err, client.ErrPaymentConflict) {
			// An earlier run's transaction, for another balance, was still pending during the lookup.
			if request = adoptAmount(request, result.Status); ledger.MatchPayment(result.Status, request) {
				result.Status, err = ledger.Pay(ctx, signer, request, options)
			}
		}
		return err
	})
	if err == nil {
		err = tracking.CheckOutcome(result.Status)
	}
	return PrintPayment(ctx, app, result, wait, err)
}

// IsOutage reports whether err may end without any action. A ledger that does not accept payment IDs yet is no outage.
func IsOutage(err error) bool {
	return errors.Is(err, client.ErrUnavailable) && protocol.GetRejectionCode(err) == ""
}

// selectSpelling returns the spelling of request.ID that is used, and otherwise the exact one. It refuses a new transfer
// that the destination would decline. A payment that passes that check and has one spelling needs no lookup.
func selectSpelling(ctx context.Context, ledger *client.Ledger, sender protocol.Address, request client.TransferRequest) (string, error) {
	var refusal error
	if transaction, err := ledger.BuildPayment(ctx, request); err == nil { // Pay reports a failure.
		if transfer, isTransfer := transaction.Operation.(*protocol.Transfer); isTransfer {
			refusal = ledger.CheckTransfer(ctx, transfer.Payment)
		}
	}
	if refusal == nil && len(listSpellings(request.ID)) == 1 {
		return request.ID, nil
	}
	results, err := FindSpellings(ctx, ledger, sender, request.ID)
	if index := slices.IndexFunc(results, PaymentResult.IsUsed); index >= 0 {
		return results[index].identifier, nil
	}
	return request.ID, cmp.Or(err, refusal)
}

// CheckPayoutSpelling refuses to sign for a later submission if the spelling of identifier in a payout file is used.
func CheckPayoutSpelling(ctx context.Context, ledger *client.Ledger, sender protocol.Address, identifier string) error {
	for _, spelling := range listSpellings(identifier)[1:] {
		status, err := ledger.FindPayment(ctx, sender, spelling)
		if err != nil {
			return err
		}
		if status.Included.Height != 0 {
			return console.NewExitError(console.ExitConflict, fmt.Errorf("payout spells --id %q as %q, which transaction %s has used", identifier, spelling, status.ID))
		}
	}
	return nil
}

type cancelFlags struct {
	request      client.CancelRequest
	fee          string
	key          console.KeyFlags
	wait         tracking.WaitFlags
	signOnlyPath string
}

func (f *cancelFlags) buildRequest(ctx context.Context, ledger *client.Ledger, signer crypto.Signer, spelling string) client.CancelRequest {
	request := f.request
	request.ID = spelling
	if request.FeeDenom == "" {
		request.FeeDenom = SelectFeeDenom(ctx, ledger, console.GetPublicKey(signer).Address(), protocol.CountMinimumFees(1, true))
	}
	return request
}

// AddCancelFlags adds the flags of a cancel transaction: --id, --fee-denom and --fee.
func AddCancelFlags(command *cobra.Command, identifier, feeDenom, fee *string) {
	AddIDFlag(command, identifier, "the payment's `ID`")
	console.RequireFlags(command, "id")
	command.Flags().StringVar(feeDenom, "fee-denom", "", "`DENOM` of the fee (default: the first that the account can pay; with --fee or offline, the ledger's first)")
	command.Flags().StringVar(fee, "fee", "", "`AMOUNT` of the fee (default: the lowest that the ledger accepts)")
}

// SelectFeeDenom returns the first denom in which sender can pay feeCount minimum fees. Without one, or in an outage, it
// returns the ledger's first, and signing then reports the cause.
func SelectFeeDenom(ctx context.Context, ledger *client.Ledger, sender protocol.Address, feeCount uint64) string {
	balances, _ := ledger.GetBalances(ctx, sender)
	for _, coin := range balances.Coins {
		minimumFee, err := ledger.GetMinimumFee(ctx, coin.Denom)
		if fee, ok := minimumFee.Mul(feeCount); err == nil && ok && fee.Cmp(coin.Amount) <= 0 {
			return coin.Denom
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
		if options.signOnlyPath == "" {
			return cancelSpellings(ctx, app, ledger, signer, &options)
		}
		transaction, err := ledger.BuildCancel(ctx, options.buildRequest(ctx, ledger, signer, options.request.ID))
		if err != nil {
			return err
		}
		signed, err := client.SignTransaction(ctx, signer, transaction)
		if err != nil {
			return err
		}
		PrintSpellingNotice(app, options.request.ID)
		return SaveTransaction(app, options.signOnlyPath, ledger, signed)
	})
	command.Use += " --id ID --key FILE"
	command.Long = summary + ".\n\nAn ID belongs to one account on one ledger, so --ledger must be the paying one."
	AddCancelFlags(command, &options.request.ID, &options.request.FeeDenom, &options.fee)
	AddMaxFeeMultipleFlag(command, &options.request.MaxFeeMultiple)
	AddConfirmUnusualFlag(command, &options.request.ConfirmUnusual)
	options.key.AddFlags(command)
	options.wait.AddTimeoutFlag(command)
	addSignOnlyFlag(command, &options.signOnlyPath)
	return command
}

// PrintSpellingNotice is for a transaction file, which can hold only one spelling.
func PrintSpellingNotice(app *console.Application, identifier string) {
	if spellings := listSpellings(identifier); len(spellings) > 1 {
		app.PrintProgress("This transaction has the ID %q. A row of a payout file would have the ID %q.", spellings[0], spellings[1])
	}
}

// cancelSpellings prints one result per spelling. It succeeds only if all are cancelled.
func cancelSpellings(ctx context.Context, app *console.Application, ledger *client.Ledger, signer crypto.Signer, options *cancelFlags) error {
	app.Payment.MarkSubmitted()
	var results []PaymentResult
	err := options.wait.RunWithTimeout(ctx, func(ctx context.Context) error {
		for _, spelling := range listSpellings(options.request.ID) {
			request := options.buildRequest(ctx, ledger, signer, spelling)
			request.OnRetry = tracking.NewRetryPrinter(&app.Printer)
			status, err := ledger.CancelPayment(ctx, signer, request)
			if results = append(results, PaymentResult{Ledger: ledger, identifier: spelling, Status: status}); err != nil {
				return err
			}
		}
		return nil
	})
	var tooLate error
	for _, result := range results {
		// A payment under one spelling outweighs a refund under the other.
		if result.IsUsed() && result.Status.State != client.StateCancelled && (tooLate == nil || console.GetExitCode(tooLate) == console.ExitRefunded) {
			tooLate = newTooLateError(result.Status)
		}
		err = PrintPayment(ctx, app, result, options.wait, err)
	}
	if err != nil && console.GetExitCode(tooLate) == console.ExitRefunded {
		return err // The other spelling may still be paid.
	}
	return errors.Join(tooLate, err)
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
	case isCancel && errors.Is(err, client.ErrPaymentConflict):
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
