package paymentcmd

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/decimal"
	"github.com/proofrelay/proofrelay/protocol"
)

// PaymentArguments describes a payment, whoever signs it.
type PaymentArguments struct {
	Request  client.PaymentRequest
	LedgerID string
	// Fee is empty for the default.
	Fee string
	// acceptsWholeBalance permits the amount "all". isWholeBalance means that it was given, and request.Amount is not set.
	acceptsWholeBalance, isWholeBalance bool
}

// paymentFlags holds the flags that transfer and send share.
type paymentFlags struct {
	PaymentArguments
	kind protocol.OperationKind
	// transfer has the fields that only a transfer has.
	transfer     client.TransferRequest
	key          console.KeyFlags
	wait         tracking.WaitFlags
	signOnlyPath string
	// sequence is empty, a number or "next".
	sequence    string
	skipHistory bool
}

// AddChannelFlag adds --channel.
func AddChannelFlag(command *cobra.Command, channelID *uint64) {
	command.Flags().Uint64Var(channelID, "channel", 0, "`ID` of the channel (default 0, which is unordered)")
}

func addTransferTimeoutFlag(command *cobra.Command, timeout *time.Duration) {
	command.Flags().DurationVar(timeout, "timeout", client.DefaultTimeout,
		"time after which an uncredited transfer is refundable")
}

func addValidityFlag(command *cobra.Command, validity *time.Duration) {
	command.Flags().DurationVar(validity, "validity", client.DefaultValidity,
		"time within which a block can include a transaction, at most 5m")
}

// AddConfirmUnusualFlag adds --confirm-unusual, which permits a payment that is otherwise refused as an evident mistake.
func AddConfirmUnusualFlag(command *cobra.Command, isConfirmed *bool) {
	command.Flags().BoolVar(isConfirmed, "confirm-unusual", false,
		"accept the all-zero receiver, an ID with surrounding spaces, or a fee above both the amount and 1,000 times the lowest fee")
}

func addSignOnlyFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "sign-only", "", "write the signed transaction to a new `FILE` instead of submitting it")
}

// NewTransferCommand returns the command "proofrelay transfer".
func NewTransferCommand(app *console.Application) *cobra.Command {
	options := &paymentFlags{kind: protocol.OperationTransfer}
	request := &options.transfer
	command := newPaymentCommand(app, "Pay an account of the other ledger", options)
	command.Example = `  proofrelay transfer osprey1... 1000 uusd --key alice.key --wait
  proofrelay transfer kestrel1... 400 kestrel/uusd --key bob.key --wait=credited`
	AddChannelFlag(command, &request.ChannelID)
	addTransferTimeoutFlag(command, &request.Timeout)
	command.Flags().Uint64Var(&request.TimeoutHeight, "timeout-height", 0,
		"first destination `HEIGHT` that cannot credit the transfer")
	command.MarkFlagsMutuallyExclusive("timeout", "timeout-height")
	return command
}

// NewSendCommand returns the command "proofrelay send".
func NewSendCommand(app *console.Application) *cobra.Command {
	return newPaymentCommand(app, "Pay an account of the same ledger", &paymentFlags{kind: protocol.OperationSend})
}

// NewPaymentArgumentsCommand returns a command that fills payment and then calls run.
func NewPaymentArgumentsCommand(
	app *console.Application, name, summary string, payment *PaymentArguments, run func(*cobra.Command) error,
) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " RECEIVER AMOUNT DENOM",
		Short: summary,
		Long:  summary + ".\n\nAMOUNT is in base units. DENOM is the token's name on the paying ledger, and selects that ledger.",
		Args:  cobra.ExactArgs(3),
		ValidArgsFunction: func(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
			return completePaymentArgument(app, command, arguments, prefix)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := payment.parseArguments(arguments); err != nil {
				return err
			}
			return run(command)
		},
	}
	app.AddLedgerFlag(command, &payment.LedgerID, "`ID` of the paying ledger (default: the ledger that has DENOM)")
	command.Flags().StringVar(&payment.Fee, "fee", "", "`AMOUNT` of DENOM paid on top (default: the lowest that the ledger accepts)")
	command.Flags().StringVar(&payment.Request.Memo, "memo", "", "`TEXT` for the receiver, at most 256 bytes; anyone can read it")
	AddConfirmUnusualFlag(command, &payment.Request.ConfirmUnusual)
	AddIDFlag(command, &payment.Request.ID, "your own `ID` of the payment: the ledger pays it at most once, so repeating the command is safe")
	return command
}

func newPaymentCommand(app *console.Application, summary string, options *paymentFlags) *cobra.Command {
	command := NewPaymentArgumentsCommand(app, options.kind.String(), summary, &options.PaymentArguments, func(command *cobra.Command) error {
		return runPayment(command.Context(), app, options)
	})
	command.Use += " --key FILE"
	command.Long += "\nThe AMOUNT all is the balance less the fee."
	options.acceptsWholeBalance = true
	options.key.AddFlags(command)
	options.wait.AddFlags(command)
	addValidityFlag(command, &options.Request.Validity)
	addSignOnlyFlag(command, &options.signOnlyPath)
	AddHistoryFlag(command, &options.skipHistory)
	AddMaxFeeMultipleFlag(command, &options.Request.MaxFeeMultiple)
	command.Flags().StringVar(&options.sequence, "sequence", "",
		"account sequence `NUMBER`, or next, which implies --wait=saved: the payment executes only after the sender's lower numbers")
	command.MarkFlagsMutuallyExclusive("sign-only", "wait")
	return command
}

func completePaymentArgument(
	app *console.Application, command *cobra.Command, arguments []string, prefix string,
) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(arguments) != 2 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return app.CompleteFromNetwork((*client.LedgerConfig).ListDenomNames)(command, arguments, prefix)
}

func (f *PaymentArguments) parseArguments(arguments []string) error {
	var amountErr, feeErr error
	f.Request.Receiver = arguments[0]
	f.Request.Denom = console.NormalizeName(arguments[2])
	if f.isWholeBalance = console.NormalizeName(arguments[1]) == wholeBalanceAmount; !f.isWholeBalance {
		f.Request.Amount, amountErr = console.ParseAmount("amount", arguments[1])
	} else if !f.acceptsWholeBalance {
		amountErr = console.NewUsageError("AMOUNT is all, but this command reads no balance; pass a number")
	}
	if f.Fee != "" {
		f.Request.Fee, feeErr = console.ParseAmount("fee", f.Fee)
	}
	return errors.Join(amountErr, feeErr, CheckIdentifier(f.Request.ID, f.Request.ConfirmUnusual))
}

func runPayment(ctx context.Context, app *console.Application, options *paymentFlags) error {
	isPaidOnce := options.Request.ID != "" && options.signOnlyPath == ""
	runQuery := func(query func(ctx context.Context) error) error {
		if !isPaidOnce {
			return query(ctx)
		}
		return awaitQuery(ctx, app, &options.wait, query)
	}
	var ledger *client.Ledger
	err := runQuery(func(ctx context.Context) (err error) {
		if ledger, err = OpenPayingLedger(ctx, app, options.LedgerID, options.Request.Denom); err != nil {
			return err
		}
		return options.checkZeroFee(ctx, ledger)
	})
	if err != nil {
		return err
	}
	signer, err := options.key.LoadSigner()
	if err != nil {
		return err
	}
	if options.sequence != "" {
		var sequence uint64
		err := runQuery(func(ctx context.Context) (err error) {
			sequence, err = resolveSequence(ctx, ledger, console.GetPublicKey(signer).Address(), options.sequence)
			return err
		})
		if err != nil {
			return err
		}
		app.PrintProgress("Sequence %d", sequence)
		options.Request.Sequence = &sequence
	}
	if console.NormalizeName(options.sequence) == "next" {
		// Until the inclusion, another command would get the same number, and servers might accept both payments.
		options.wait.Until = cmp.Or(options.wait.Until, client.StateSaved)
	}
	request := options.transfer
	request.PaymentRequest = options.Request
	// The SDK would take an address of the wrong ledger for the other kind of payment.
	if _, err := protocol.ParseAddress("receiver", SelectDestination(ledger, options.kind).ID(), request.Receiver); err != nil {
		return err
	}
	if isPaidOnce {
		return payOnce(ctx, app, ledger, signer, request, options)
	}
	lookup := newPaymentLookup(app, ledger, signer, request.ID, options.skipHistory)
	if request.ID != "" {
		if err := checkUnusedID(ctx, lookup); err != nil {
			return err
		}
	}
	if options.isWholeBalance {
		if request, err = resolveWholeBalance(ctx, app, ledger, lookup, request); err != nil {
			return err
		}
	}
	signed, err := signPayment(ctx, ledger, signer, request)
	if err != nil {
		return err
	}
	PrintFeeNotice(ctx, app, ledger, request.Fee, request.MaxFeeMultiple)
	if options.signOnlyPath != "" {
		return SaveTransaction(app, options.signOnlyPath, ledger, signed)
	}
	return submitTransaction(ctx, app, ledger, signed, options.wait)
}

// SelectDestination returns the ledger that pays the receiver of an operation of kind that executes on source.
func SelectDestination(source *client.Ledger, kind protocol.OperationKind) *client.Ledger {
	if kind == protocol.OperationTransfer {
		return source.Counterparty()
	}
	return source
}

func signPayment(
	ctx context.Context, ledger *client.Ledger, signer crypto.Signer, request client.TransferRequest,
) (protocol.SignedTransaction, error) {
	transaction, err := ledger.BuildPayment(ctx, request)
	if err != nil {
		return nil, err
	}
	if transfer, isTransfer := transaction.Operation.(*protocol.Transfer); isTransfer {
		if err := ledger.CheckTransfer(ctx, transfer.Payment); err != nil {
			return nil, err
		}
	}
	return client.SignTransaction(ctx, signer, transaction)
}

func resolveSequence(ctx context.Context, ledger *client.Ledger, sender protocol.Address, text string) (uint64, error) {
	if console.NormalizeName(text) == "next" {
		return ledger.GetAccountSequence(ctx, sender)
	}
	digits, _ := decimal.NormalizeInteger(text) // Invalid text gives no digits, which fail below.
	sequence, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0, console.NewUsageError(`--sequence is %q, expected "next" or a number from 0`, text)
	}
	return sequence, nil
}

// checkZeroFee refuses an explicit --fee 0 that the SDK would silently raise to the minimum.
func (f *PaymentArguments) checkZeroFee(ctx context.Context, ledger *client.Ledger) error {
	if f.Fee == "" || !f.Request.Fee.IsZero() {
		return nil
	}
	getMinimumFee := ledger.GetMinimumFee
	if f.Request.ID != "" {
		getMinimumFee = ledger.GetPaymentFee
	}
	minimumFee, err := getMinimumFee(ctx, f.Request.Denom)
	return cmp.Or(err, f.CheckFee(minimumFee))
}

// CheckFee returns a rejection if the fee is below minimumFee.
func (f *PaymentArguments) CheckFee(minimumFee protocol.Amount) error {
	if f.Request.Fee.Cmp(minimumFee) < 0 {
		return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", f.Request.Fee, "the minimum is %s %s",
			minimumFee, f.Request.Denom)
	}
	return nil
}

// awaitQuery repeats query through outages, within --wait-timeout.
func awaitQuery(ctx context.Context, app *console.Application, wait *tracking.WaitFlags, query func(ctx context.Context) error) error {
	return wait.RunWithTimeout(ctx, func(ctx context.Context) error {
		return RetryOutages(ctx, tracking.NewRetryPrinter(&app.Printer), func() error { return query(ctx) })
	})
}

// AwaitPayingLedger is OpenPayingLedger for a command that waits through outages.
func AwaitPayingLedger(
	ctx context.Context, app *console.Application, wait *tracking.WaitFlags, ledgerID, denom string,
) (ledger *client.Ledger, err error) {
	err = awaitQuery(ctx, app, wait, func(ctx context.Context) (err error) {
		ledger, err = OpenPayingLedger(ctx, app, ledgerID, denom)
		return err
	})
	return ledger, err
}

// OpenPayingLedger chooses by denom rather than by the receiver's prefix, so that an address of the
// wrong ledger is refused instead of reversing the payment's direction.
func OpenPayingLedger(ctx context.Context, app *console.Application, ledgerID, denom string) (*client.Ledger, error) {
	if ledgerID != "" {
		return app.OpenLedger(ledgerID)
	}
	sdk, err := app.OpenClient()
	if err != nil {
		return nil, err
	}
	ledger, err := selectLedgerByDenom(sdk, denom, func(ledger *client.Ledger) ([]string, error) {
		return ledger.Config().ListDenomNames(), nil
	})
	if protocol.GetRejectionCode(err) != protocol.CodeUnknownDenom {
		return ledger, err
	}
	// Only a denom that governance listed needs both ledgers to be reachable.
	return selectLedgerByDenom(sdk, denom, func(ledger *client.Ledger) ([]string, error) {
		denoms, err := denomtable.QueryDenoms(ctx, ledger)
		return denoms.ListNames(), err
	})
}

func selectLedgerByDenom(
	sdk *client.Client, denom string, listDenoms func(*client.Ledger) ([]string, error),
) (*client.Ledger, error) {
	var candidates []*client.Ledger
	var knownDenoms []string
	for _, ledger := range sdk.Ledgers() {
		denoms, err := listDenoms(ledger)
		if err != nil {
			return nil, fmt.Errorf("%w; pass --ledger to name the one that has denom %q", err, denom)
		}
		knownDenoms = append(knownDenoms, denoms...)
		if slices.Contains(denoms, denom) {
			candidates = append(candidates, ledger)
		}
	}
	switch len(candidates) {
	case 0:
		return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", denom, "expected one of %q", knownDenoms)
	case 1:
		return candidates[0], nil
	default:
		return nil, console.NewUsageError("both ledgers have denom %q; pass --ledger to select the paying one", denom)
	}
}
