package cli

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
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// The value of --id is exact, whereas payout pays a row under the normalized spelling of its id. So that a row which
// is retyped here cannot be paid twice, the commands look up both spellings, and cancel uses both.

func addIDFlag(command *cobra.Command, identifier *string, usage string) {
	command.Flags().StringVar(identifier, "id", "", usage)
}

// checkIdentifier refuses to sign for an identifier with an invisible first or last character, unless isConfirmed. A script
// that reads a file with CRLF line endings or a byte order mark would otherwise pay, or cancel, another ID than it shows.
func checkIdentifier(identifier string, isConfirmed bool) error {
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

// matchIdentifier fails unless identifier is empty or id derives from it. A file holds only id, which is a hash.
func matchIdentifier(identifier string, id protocol.PaymentID) error {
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

// paymentResult is the status of one payment ID.
type paymentResult struct {
	ledger     *client.Ledger
	identifier string
	status     *client.Status
}

func (r paymentResult) isUsed() bool { return r.status.Included.Height != 0 }

// newUnknownResult returns the result for an identifier about which no endpoint has answered.
func newUnknownResult(ledger *client.Ledger, identifier string, cause error) paymentResult {
	status := &client.Status{State: client.StateUnknown, PaymentID: protocol.DerivePaymentID(identifier), Cause: cause}
	return paymentResult{ledger: ledger, identifier: identifier, status: status}
}

// findSpellings returns the results of the spellings of identifier, in the order of listSpellings.
func findSpellings(ctx context.Context, ledger *client.Ledger, sender protocol.Address, identifier string) ([]paymentResult, error) {
	var results []paymentResult
	for _, spelling := range listSpellings(identifier) {
		status, err := ledger.FindPayment(ctx, sender, spelling)
		if err != nil {
			return nil, err
		}
		results = append(results, paymentResult{ledger: ledger, identifier: spelling, status: status})
	}
	return results, nil
}

// printPayment prints result, also after err. It returns err with the exit code of the outcome.
func (a *application) printPayment(ctx context.Context, result paymentResult, wait waitFlags, err error) error {
	ctx, cancel := wait.newReportContext(ctx)
	defer cancel()
	report := queryTransactionReport(ctx, result.ledger, result.status)
	report.Identifier = result.identifier
	if getExitCode(err) == exitRejected && !result.isUsed() {
		report.State = "rejected"
		report.Detail = "remove the cause and repeat the command with the same --id, or cancel that ID"
	}
	return errors.Join(err, a.printTransaction(ctx, result.ledger, report))
}

// payOnce makes the payment request.ID, or reports the transaction that has used that ID.
func (a *application) payOnce(
	ctx context.Context, ledger *client.Ledger, signer crypto.Signer, request client.TransferRequest, flags *paymentFlags,
) error {
	wait, sender := flags.wait, getPublicKey(signer).Address()
	result := newUnknownResult(ledger, request.ID, nil)
	a.payment.markSubmitted()
	err := wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		// Only the inclusion shows which transaction has the ID.
		options := a.newWaitOptions(ledger, cmp.Or(wait.until, client.StateSaved))
		for {
			resolved, err := request, error(nil)
			if flags.isWholeBalance {
				resolved, err = a.resolveWholeBalance(ctx, ledger, sender, request)
			}
			if err == nil {
				resolved.ID, err = selectSpelling(ctx, ledger, sender, resolved)
			}
			if err == nil {
				request = resolved
				break
			}
			if ctx.Err() == nil || result.status.Cause == nil {
				result.status.Cause = err
			}
			if !isOutage(err) || errors.Is(err, client.ErrPaymentUnproven) {
				return err
			}
			options.OnRetry(err)
			if err := poll.Sleep(ctx, disseminationDelay); err != nil {
				return err
			}
		}
		result.identifier = request.ID
		a.printFeeNotice(ctx, ledger, request.Fee, request.MaxFeeMultiple)
		result.status, err = ledger.Pay(ctx, signer, request, options)
		if flags.isWholeBalance && errors.Is(err, client.ErrPaymentConflict) {
			// An earlier run's transaction, for another balance, was still pending during the lookup.
			if request = adoptAmount(request, result.status); ledger.MatchPayment(result.status, request) {
				result.status, err = ledger.Pay(ctx, signer, request, options)
			}
		}
		return err
	})
	if err == nil {
		err = checkOutcome(result.status)
	}
	return a.printPayment(ctx, result, wait, err)
}

// isOutage reports whether err may end without any action. A ledger that does not accept payment IDs yet is no outage.
func isOutage(err error) bool {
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
	results, err := findSpellings(ctx, ledger, sender, request.ID)
	if index := slices.IndexFunc(results, paymentResult.isUsed); index >= 0 {
		return results[index].identifier, nil
	}
	return request.ID, cmp.Or(err, refusal)
}

// checkPayoutSpelling refuses to sign for a later submission if the spelling of identifier in a payout file is used.
func checkPayoutSpelling(ctx context.Context, ledger *client.Ledger, sender protocol.Address, identifier string) error {
	for _, spelling := range listSpellings(identifier)[1:] {
		status, err := ledger.FindPayment(ctx, sender, spelling)
		if err != nil {
			return err
		}
		if status.Included.Height != 0 {
			return &exitError{exitConflict, fmt.Errorf("payout spells --id %q as %q, which transaction %s has used", identifier, spelling, status.ID)}
		}
	}
	return nil
}

type cancelFlags struct {
	request      client.CancelRequest
	fee          string
	key          keyFlags
	wait         waitFlags
	signOnlyPath string
}

func (f *cancelFlags) buildRequest(ctx context.Context, ledger *client.Ledger, signer crypto.Signer, spelling string) client.CancelRequest {
	request := f.request
	request.ID = spelling
	if request.FeeDenom == "" {
		request.FeeDenom = selectFeeDenom(ctx, ledger, getPublicKey(signer).Address(), protocol.CountMinimumFees(1, true))
	}
	return request
}

func addCancelFlags(command *cobra.Command, identifier, feeDenom, fee *string) {
	addIDFlag(command, identifier, "the payment's `ID`")
	RequireFlags(command, "id")
	command.Flags().StringVar(feeDenom, "fee-denom", "", "`DENOM` of the fee (default: the first that the account can pay; with --fee or offline, the ledger's first)")
	command.Flags().StringVar(fee, "fee", "", "`AMOUNT` of the fee (default: the lowest that the ledger accepts)")
}

// selectFeeDenom returns the first denom in which sender can pay feeCount minimum fees. Without one, or in an outage, it
// returns the ledger's first, and signing then reports the cause.
func selectFeeDenom(ctx context.Context, ledger *client.Ledger, sender protocol.Address, feeCount uint64) string {
	balances, _ := ledger.GetBalances(ctx, sender)
	for _, coin := range balances.Coins {
		minimumFee, err := ledger.GetMinimumFee(ctx, coin.Denom)
		if fee, ok := minimumFee.Mul(feeCount); err == nil && ok && fee.Cmp(coin.Amount) <= 0 {
			return coin.Denom
		}
	}
	return getFirstDenom(ledger)
}

func getFirstDenom(ledger *client.Ledger) string { return ledger.Config().Denoms[0].Name }

func (a *application) newCancelCommand() *cobra.Command {
	var options cancelFlags
	const summary = "Use a payment's ID for a transaction that pays nobody, unless the payment was first"
	command := a.newLedgerCommand("cancel", summary, func(ctx context.Context, ledger *client.Ledger) (err error) {
		if err := checkIdentifier(options.request.ID, options.request.ConfirmUnusual); err != nil {
			return err
		}
		options.request.FeeDenom = normalizeName(options.request.FeeDenom)
		if options.fee != "" {
			options.request.FeeDenom = cmp.Or(options.request.FeeDenom, getFirstDenom(ledger))
			if options.request.Fee, err = parseAmount("fee", options.fee); err != nil {
				return err
			}
		}
		fee := paymentArguments{fee: options.fee}
		fee.request = client.PaymentRequest{ID: options.request.ID, Denom: options.request.FeeDenom, Fee: options.request.Fee}
		if err := fee.checkZeroFee(ctx, ledger); err != nil {
			return err
		}
		signer, err := options.key.loadSigner()
		if err != nil {
			return err
		}
		if options.signOnlyPath == "" {
			return a.cancelSpellings(ctx, ledger, signer, &options)
		}
		transaction, err := ledger.BuildCancel(ctx, options.buildRequest(ctx, ledger, signer, options.request.ID))
		if err != nil {
			return err
		}
		signed, err := client.SignTransaction(ctx, signer, transaction)
		if err != nil {
			return err
		}
		a.printSpellingNotice(options.request.ID)
		return a.saveTransaction(options.signOnlyPath, ledger, signed)
	})
	command.Use += " --id ID --key FILE"
	command.Long = summary + ".\n\nAn ID belongs to one account on one ledger, so --ledger must be the paying one."
	addCancelFlags(command, &options.request.ID, &options.request.FeeDenom, &options.fee)
	addMaxFeeMultipleFlag(command, &options.request.MaxFeeMultiple)
	addConfirmUnusualFlag(command, &options.request.ConfirmUnusual)
	options.key.addFlags(command)
	options.wait.addTimeoutFlag(command)
	addSignOnlyFlag(command, &options.signOnlyPath)
	return command
}

// printSpellingNotice is for a transaction file, which can hold only one spelling.
func (a *application) printSpellingNotice(identifier string) {
	if spellings := listSpellings(identifier); len(spellings) > 1 {
		a.printProgress("This transaction has the ID %q. A row of a payout file would have the ID %q.", spellings[0], spellings[1])
	}
}

// cancelSpellings prints one result per spelling. It succeeds only if all are cancelled.
func (a *application) cancelSpellings(ctx context.Context, ledger *client.Ledger, signer crypto.Signer, options *cancelFlags) error {
	a.payment.markSubmitted()
	var results []paymentResult
	err := options.wait.runWithTimeout(ctx, func(ctx context.Context) error {
		for _, spelling := range listSpellings(options.request.ID) {
			request := options.buildRequest(ctx, ledger, signer, spelling)
			request.OnRetry = a.newRetryPrinter()
			status, err := ledger.CancelPayment(ctx, signer, request)
			if results = append(results, paymentResult{ledger: ledger, identifier: spelling, status: status}); err != nil {
				return err
			}
		}
		return nil
	})
	var tooLate error
	for _, result := range results {
		// A payment under one spelling outweighs a refund under the other.
		if result.isUsed() && result.status.State != client.StateCancelled && (tooLate == nil || getExitCode(tooLate) == exitRefunded) {
			tooLate = newTooLateError(result.status)
		}
		err = a.printPayment(ctx, result, options.wait, err)
	}
	if err != nil && getExitCode(tooLate) == exitRefunded {
		return err // The other spelling may still be paid.
	}
	return errors.Join(tooLate, err)
}

// newTooLateError returns the error of a cancel whose ID payment has used.
func newTooLateError(payment *client.Status) error {
	if payment.State == client.StateRefunded {
		return checkOutcome(payment)
	}
	return &exitError{exitTooLate, fmt.Errorf("the cancel came too late: %s %s has used the ID", payment.Kind, payment.ID)}
}

// checkResult is checkOutcome for the sender of transaction, who may have meant to cancel. err ended the query or the wait.
func checkResult(transaction *protocol.Transaction, status *client.Status, err error) error {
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
		return checkOutcome(status)
	}
}
