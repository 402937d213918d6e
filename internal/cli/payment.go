package cli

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
	"github.com/proofrelay/proofrelay/internal/decimal"
	"github.com/proofrelay/proofrelay/protocol"
)

// paymentArguments describes a payment, whoever signs it.
type paymentArguments struct {
	request  client.PaymentRequest
	ledgerID string
	// fee is empty for the default.
	fee string
	// acceptsWholeBalance permits the amount "all". isWholeBalance means that it was given, and request.Amount is not set.
	acceptsWholeBalance, isWholeBalance bool
}

// paymentFlags holds the flags that transfer and send share.
type paymentFlags struct {
	paymentArguments
	kind protocol.OperationKind
	// transfer has the fields that only a transfer has.
	transfer     client.TransferRequest
	key          keyFlags
	wait         waitFlags
	signOnlyPath string
	// sequence is empty, a number or "next".
	sequence string
}

func addChannelFlag(command *cobra.Command, channelID *uint64) {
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

func addConfirmUnusualFlag(command *cobra.Command, isConfirmed *bool) {
	command.Flags().BoolVar(isConfirmed, "confirm-unusual", false,
		"accept the all-zero receiver, an ID with surrounding spaces, or a fee above both the amount and 1,000 times the lowest fee")
}

func addSignOnlyFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "sign-only", "", "write the signed transaction to a new `FILE` instead of submitting it")
}

func (a *application) newTransferCommand() *cobra.Command {
	options := &paymentFlags{kind: protocol.OperationTransfer}
	request := &options.transfer
	command := a.newPaymentCommand("Pay an account of the other ledger", options)
	command.Example = `  proofrelay transfer osprey1... 1000 uusd --key alice.key --wait
  proofrelay transfer kestrel1... 400 kestrel/uusd --key bob.key --wait=credited`
	addChannelFlag(command, &request.ChannelID)
	addTransferTimeoutFlag(command, &request.Timeout)
	command.Flags().Uint64Var(&request.TimeoutHeight, "timeout-height", 0,
		"first destination `HEIGHT` that cannot credit the transfer")
	command.MarkFlagsMutuallyExclusive("timeout", "timeout-height")
	return command
}

func (a *application) newSendCommand() *cobra.Command {
	return a.newPaymentCommand("Pay an account of the same ledger", &paymentFlags{kind: protocol.OperationSend})
}

// newPaymentArgumentsCommand returns a command that fills payment and then calls run.
func (a *application) newPaymentArgumentsCommand(
	name, summary string, payment *paymentArguments, run func(*cobra.Command) error,
) *cobra.Command {
	command := &cobra.Command{
		Use:               name + " RECEIVER AMOUNT DENOM",
		Short:             summary,
		Long:              summary + ".\n\nAMOUNT is in base units. DENOM is the token's name on the paying ledger, and selects that ledger.",
		Args:              cobra.ExactArgs(3),
		ValidArgsFunction: a.completePaymentArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := payment.parseArguments(arguments); err != nil {
				return err
			}
			return run(command)
		},
	}
	a.addLedgerFlag(command, &payment.ledgerID, "`ID` of the paying ledger (default: the ledger that has DENOM)")
	command.Flags().StringVar(&payment.fee, "fee", "", "`AMOUNT` of DENOM paid on top (default: the lowest that the ledger accepts)")
	command.Flags().StringVar(&payment.request.Memo, "memo", "", "`TEXT` for the receiver, at most 256 bytes; anyone can read it")
	addConfirmUnusualFlag(command, &payment.request.ConfirmUnusual)
	addIDFlag(command, &payment.request.ID, "your own `ID` of the payment: the ledger pays it at most once, so repeating the command is safe")
	return command
}

func (a *application) newPaymentCommand(summary string, options *paymentFlags) *cobra.Command {
	command := a.newPaymentArgumentsCommand(options.kind.String(), summary, &options.paymentArguments, func(command *cobra.Command) error {
		return a.runPayment(command.Context(), options)
	})
	command.Use += " --key FILE"
	command.Long += "\nThe AMOUNT all is the balance less the fee."
	options.acceptsWholeBalance = true
	options.key.addFlags(command)
	options.wait.addFlags(command)
	addValidityFlag(command, &options.request.Validity)
	addSignOnlyFlag(command, &options.signOnlyPath)
	addMaxFeeMultipleFlag(command, &options.request.MaxFeeMultiple)
	command.Flags().StringVar(&options.sequence, "sequence", "",
		"account sequence `NUMBER`, or next, which implies --wait=saved: the payment executes only after the sender's lower numbers")
	command.MarkFlagsMutuallyExclusive("sign-only", "wait")
	return command
}

func (a *application) completePaymentArgument(
	command *cobra.Command, arguments []string, prefix string,
) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(arguments) != 2 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return a.completeFromNetwork((*client.LedgerConfig).ListDenomNames)(command, arguments, prefix)
}

func (f *paymentArguments) parseArguments(arguments []string) error {
	var amountErr, feeErr error
	f.request.Receiver = arguments[0]
	f.request.Denom = normalizeName(arguments[2])
	if f.isWholeBalance = normalizeName(arguments[1]) == wholeBalanceAmount; !f.isWholeBalance {
		f.request.Amount, amountErr = parseAmount("amount", arguments[1])
	} else if !f.acceptsWholeBalance {
		amountErr = newUsageError("AMOUNT is all, but this command reads no balance; pass a number")
	}
	if f.fee != "" {
		f.request.Fee, feeErr = parseAmount("fee", f.fee)
	}
	return errors.Join(amountErr, feeErr, checkIdentifier(f.request.ID, f.request.ConfirmUnusual))
}

func (a *application) runPayment(ctx context.Context, options *paymentFlags) error {
	ledger, err := a.openPayingLedger(ctx, options.ledgerID, options.request.Denom)
	if err != nil {
		return err
	}
	if err := options.checkZeroFee(ctx, ledger); err != nil {
		return err
	}
	signer, err := options.key.loadSigner()
	if err != nil {
		return err
	}
	if options.sequence != "" {
		sequence, err := resolveSequence(ctx, ledger, getPublicKey(signer).Address(), options.sequence)
		if err != nil {
			return err
		}
		a.printProgress("Sequence %d", sequence)
		options.request.Sequence = &sequence
	}
	if normalizeName(options.sequence) == "next" {
		// Until the inclusion, another command would get the same number, and servers might accept both payments.
		options.wait.until = cmp.Or(options.wait.until, client.StateSaved)
	}
	request := options.transfer
	request.PaymentRequest = options.request
	// The SDK would take an address of the wrong ledger for the other kind of payment.
	if _, err := protocol.ParseAddress("receiver", selectDestination(ledger, options.kind).ID(), request.Receiver); err != nil {
		return err
	}
	if request.ID != "" && options.signOnlyPath == "" {
		return a.payOnce(ctx, ledger, signer, request, options)
	}
	if options.isWholeBalance {
		if request, err = a.resolveWholeBalance(ctx, ledger, getPublicKey(signer).Address(), request); err != nil {
			return err
		}
	}
	signed, err := signPayment(ctx, ledger, signer, request)
	if err != nil {
		return err
	}
	a.printFeeNotice(ctx, ledger, request.Fee, request.MaxFeeMultiple)
	if options.signOnlyPath != "" {
		return a.saveTransaction(options.signOnlyPath, ledger, signed)
	}
	return a.submitTransaction(ctx, ledger, signed, options.wait)
}

func selectDestination(source *client.Ledger, kind protocol.OperationKind) *client.Ledger {
	if kind == protocol.OperationTransfer {
		return source.Counterparty()
	}
	return source
}

func signPayment(
	ctx context.Context, ledger *client.Ledger, signer crypto.Signer, request client.TransferRequest,
) (protocol.SignedTransaction, error) {
	if err := checkPayoutSpelling(ctx, ledger, getPublicKey(signer).Address(), request.ID); err != nil {
		return nil, err
	}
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
	if normalizeName(text) == "next" {
		return ledger.GetAccountSequence(ctx, sender)
	}
	digits, _ := decimal.NormalizeInteger(text) // Invalid text gives no digits, which fail below.
	sequence, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0, newUsageError(`--sequence is %q, expected "next" or a number from 0`, text)
	}
	return sequence, nil
}

// checkZeroFee refuses an explicit --fee 0 that the SDK would silently raise to the minimum.
func (f *paymentArguments) checkZeroFee(ctx context.Context, ledger *client.Ledger) error {
	if f.fee == "" || !f.request.Fee.IsZero() {
		return nil
	}
	getMinimumFee := ledger.GetMinimumFee
	if f.request.ID != "" {
		getMinimumFee = ledger.GetPaymentFee
	}
	minimumFee, err := getMinimumFee(ctx, f.request.Denom)
	return cmp.Or(err, f.checkFee(minimumFee))
}

func (f *paymentArguments) checkFee(minimumFee protocol.Amount) error {
	if f.request.Fee.Cmp(minimumFee) < 0 {
		return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", f.request.Fee, "the minimum is %s %s",
			minimumFee, f.request.Denom)
	}
	return nil
}

// openPayingLedger chooses by denom rather than by the receiver's prefix, so that an address of the
// wrong ledger is refused instead of reversing the payment's direction.
func (a *application) openPayingLedger(ctx context.Context, ledgerID, denom string) (*client.Ledger, error) {
	if ledgerID != "" {
		return a.openLedger(ledgerID)
	}
	sdk, err := a.openClient()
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
		denoms, err := queryDenoms(ctx, ledger)
		return denoms.listNames(), err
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
		return nil, newUsageError("both ledgers have denom %q; pass --ledger to select the paying one", denom)
	}
}
