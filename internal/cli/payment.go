package cli

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// paymentSigner has the signature of the method expression (*client.Ledger).SignSend.
type paymentSigner func(*client.Ledger, context.Context, protocol.PrivateKey, client.PaymentRequest) (protocol.SignedTransaction, error)

// paymentFlags holds the flags that transfer and send share.
type paymentFlags struct {
	key          keyFlags
	wait         waitFlags
	request      client.PaymentRequest
	ledgerID     string
	fee          string
	signOnlyPath string
}

func (a *application) newTransferCommand() *cobra.Command {
	var request client.TransferRequest
	command := a.newPaymentCommand("transfer", "Pay an account of the other ledger",
		func(ledger *client.Ledger, ctx context.Context, key protocol.PrivateKey, payment client.PaymentRequest) (protocol.SignedTransaction, error) {
			request.PaymentRequest = payment
			return ledger.SignTransfer(ctx, key, request)
		})
	command.Example = `  proofrelay transfer osprey1... 1000 uusd --key alice.key --wait
  proofrelay transfer kestrel1... 400 kestrel/uusd --key bob.key --wait=credited`
	flags := command.Flags()
	flags.Uint64Var(&request.ChannelID, "channel", 0, "`ID` of the channel (default 0, which is unordered)")
	flags.DurationVar(&request.Timeout, "timeout", client.DefaultTimeout, "time after which an uncredited transfer is refundable")
	flags.Uint64Var(&request.TimeoutHeight, "timeout-height", 0, "first destination `HEIGHT` that cannot credit the transfer")
	command.MarkFlagsMutuallyExclusive("timeout", "timeout-height")
	return command
}

func (a *application) newSendCommand() *cobra.Command {
	return a.newPaymentCommand("send", "Pay an account of the same ledger", (*client.Ledger).SignSend)
}

func (a *application) newPaymentCommand(name, summary string, sign paymentSigner) *cobra.Command {
	var options paymentFlags
	command := &cobra.Command{
		Use:               name + " RECEIVER AMOUNT DENOM --key FILE",
		Short:             summary,
		Long:              summary + ".\n\nAMOUNT is in base units. DENOM is the token's name on the paying ledger, and selects that ledger.",
		Args:              cobra.ExactArgs(3),
		ValidArgsFunction: a.completePaymentArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.parseArguments(arguments); err != nil {
				return err
			}
			return a.runPayment(command.Context(), &options, sign)
		},
	}
	options.key.addFlags(command)
	options.wait.addFlags(command)
	a.addLedgerFlag(command, &options.ledgerID, "`ID` of the paying ledger (default: the ledger that has DENOM)")
	flags := command.Flags()
	flags.StringVar(&options.fee, "fee", "", "`AMOUNT` of DENOM paid on top (default: the minimum fee)")
	flags.StringVar(&options.request.Memo, "memo", "", "`TEXT` for the receiver, at most 256 bytes")
	flags.DurationVar(&options.request.Validity, "validity", client.DefaultValidity, "time within which a block can include the transaction, at most 5m")
	flags.StringVar(&options.signOnlyPath, "sign-only", "", "write the signed transaction to a new `FILE` instead of submitting it")
	command.MarkFlagsMutuallyExclusive("sign-only", "wait")
	return command
}

func (a *application) completePaymentArgument(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
	if len(arguments) != 2 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return a.completeFromNetwork((*client.LedgerConfig).ListDenomNames)(command, arguments, prefix)
}

func (f *paymentFlags) parseArguments(arguments []string) error {
	var amountErr, feeErr error
	f.request.Receiver, f.request.Denom = arguments[0], normalizeName(arguments[2])
	f.request.Amount, amountErr = parseAmount("amount", arguments[1])
	if f.fee != "" {
		f.request.Fee, feeErr = parseAmount("fee", f.fee)
	}
	return errors.Join(amountErr, feeErr)
}

func (a *application) runPayment(ctx context.Context, options *paymentFlags, sign paymentSigner) error {
	ledger, err := a.openPayingLedger(options.ledgerID, options.request.Denom)
	if err != nil {
		return err
	}
	if err := options.checkZeroFee(ledger); err != nil {
		return err
	}
	key, err := options.key.loadKey()
	if err != nil {
		return err
	}
	signed, err := sign(ledger, ctx, key, options.request)
	if err != nil {
		return err
	}
	if options.signOnlyPath != "" {
		return a.saveTransaction(options.signOnlyPath, ledger, signed)
	}
	return a.submitTransaction(ctx, ledger, signed, options.wait)
}

// checkZeroFee refuses an explicit --fee 0 that the SDK would silently raise to the minimum.
func (f *paymentFlags) checkZeroFee(ledger *client.Ledger) error {
	minimumFee, err := ledger.Config().GetMinimumFee(f.request.Denom)
	if f.fee != "" && f.request.Fee.IsZero() && !minimumFee.IsZero() {
		return protocol.Rejectf(protocol.CodeFeeTooLow, "fee", f.request.Fee, "the minimum fee of denom %s is %s", f.request.Denom, minimumFee)
	}
	return err
}

// openPayingLedger chooses by denom rather than by the receiver's prefix, so that an address of the
// wrong ledger is refused instead of reversing the payment's direction.
func (a *application) openPayingLedger(ledgerID, denom string) (*client.Ledger, error) {
	if ledgerID != "" {
		return a.openLedger(ledgerID)
	}
	sdk, err := a.openClient()
	if err != nil {
		return nil, err
	}
	var candidates []*client.Ledger
	var knownDenoms []string
	for _, ledger := range sdk.Ledgers() {
		denoms := ledger.Config().ListDenomNames()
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
