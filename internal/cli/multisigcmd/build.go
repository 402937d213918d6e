package multisigcmd

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/protocol"
)

type multisigBuildFlags struct {
	paymentcmd.PaymentArguments
	kind        protocol.OperationKind
	accountPath string
	outputPath  string
	// position comes from the flags if Height is set, and otherwise from the ledgers.
	position    sequenceReport
	hasSequence bool
	channelID   uint64
	timeout     time.Duration
}

func newMultisigBuildCommand(app *console.Application) *cobra.Command {
	return console.NewParentCommand("build", "Write an unsigned transaction",
		newBuildPaymentCommand(app, protocol.OperationTransfer, "Write an unsigned payment to the other ledger"),
		newBuildPaymentCommand(app, protocol.OperationSend, "Write an unsigned payment within one ledger"),
		newBuildCancelCommand(app),
	)
}

func newBuildPaymentCommand(app *console.Application, kind protocol.OperationKind, summary string) *cobra.Command {
	options := &multisigBuildFlags{kind: kind}
	command := paymentcmd.NewPaymentArgumentsCommand(app, kind.String(), summary, &options.PaymentArguments, func(command *cobra.Command) error {
		if err := options.validate(command); err != nil {
			return err
		}
		ledger, err := paymentcmd.OpenPayingLedger(command.Context(), app, options.LedgerID, options.Request.Denom)
		if err != nil {
			return err
		}
		return buildMultisigTransaction(command.Context(), app, ledger, options)
	})
	options.addFlags(command)
	return command
}

func newBuildCancelCommand(app *console.Application) *cobra.Command {
	options := &multisigBuildFlags{kind: protocol.OperationCancelPayment}
	var command *cobra.Command
	command = app.NewLedgerCommand("cancel", "Write an unsigned cancel of a payment ID", func(ctx context.Context, ledger *client.Ledger) (err error) {
		options.Request.Denom = console.NormalizeName(options.Request.Denom)
		if options.Fee != "" || options.position.Height != 0 {
			options.Request.Denom = cmp.Or(options.Request.Denom, paymentcmd.GetFirstDenom(ledger))
		}
		if options.Fee != "" {
			options.Request.Fee, err = console.ParseAmount("fee", options.Fee)
		}
		if err = cmp.Or(options.validate(command), err, paymentcmd.CheckIdentifier(options.Request.ID, options.Request.ConfirmUnusual)); err != nil {
			return err
		}
		return buildMultisigTransaction(ctx, app, ledger, options)
	})
	command.Use += " --id ID"
	paymentcmd.AddCancelFlags(command, &options.Request.ID, &options.Request.Denom, &options.Fee)
	paymentcmd.AddConfirmUnusualFlag(command, &options.Request.ConfirmUnusual)
	options.addFlags(command)
	return command
}

func (f *multisigBuildFlags) addFlags(command *cobra.Command) {
	command.Use += " --account FILE --output FILE"
	addAccountFlag(command, &f.accountPath)
	console.AddOutputFlag(command, &f.outputPath, "new `FILE` for the unsigned transaction")
	flags := command.Flags()
	flags.DurationVar(&f.Request.Validity, "validity", client.DefaultSequencedValidity,
		"time to sign and submit the transaction, at most 5d")
	flags.Uint64Var(&f.position.Sequence, "sequence", 0, "the account's sequence `NUMBER` (default: its next)")
	flags.Uint64Var(&f.position.Height, "height", 0,
		"recent `HEIGHT` of the paying ledger; with it, no network is used")
	flags.Uint64Var(&f.position.DestinationHeight, "destination-height", 0,
		"recent `HEIGHT` of the other ledger, with --height")
	addMinimumFeesFlag(command, &f.position.MinimumFees)
	if f.kind == protocol.OperationTransfer {
		paymentcmd.AddChannelFlag(command, &f.channelID)
		flags.DurationVar(&f.timeout, "timeout", client.DefaultTimeout,
			"time after --validity at which an uncredited transfer is refundable")
	}
}

func (f *multisigBuildFlags) validate(command *cobra.Command) error {
	f.hasSequence = command.Flags().Changed("sequence")
	isTransfer := f.kind == protocol.OperationTransfer
	switch validity := f.Request.Validity; {
	case validity <= 0 || validity > protocol.MaxSequencedValidity:
		return console.NewUsageError("--validity is %s, expected a positive duration up to %s",
			validity, protocol.MaxSequencedValidity)
	case isTransfer && (f.timeout <= 0 || f.timeout >= protocol.MaxTimeout-validity):
		return console.NewUsageError("--timeout is %s, expected a positive duration below %s",
			f.timeout, protocol.MaxTimeout-validity)
	case f.position.Height == 0 && f.position.DestinationHeight != 0:
		return console.NewUsageError("--destination-height needs --height")
	case f.position.Height == 0 && len(f.position.MinimumFees) > 0:
		return console.NewUsageError("--minimum-fees needs --height")
	case f.position.Height != 0 && (!f.hasSequence || (isTransfer && f.position.DestinationHeight == 0)):
		return console.NewUsageError("--height needs --sequence and, for a transfer, --destination-height; proofrelay multisig sequence prints them")
	}
	return nil
}

func buildMultisigTransaction(ctx context.Context, app *console.Application, ledger *client.Ledger, options *multisigBuildFlags) error {
	account, err := LoadMultisigAccount(options.accountPath)
	if err != nil {
		return err
	}
	if ledger.Identity().NetworkID.IsZero() {
		return client.ErrNetworkFileOutdated
	}
	if options.kind == protocol.OperationCancelPayment && options.Request.Denom == "" {
		options.Request.Denom = paymentcmd.SelectFeeDenom(ctx, ledger, account.Address(), protocol.CountMinimumFees(account.Threshold, true), 1)
	}
	if err := options.resolveFee(ctx, ledger, account); err != nil {
		return err
	}
	isOffline := options.position.Height != 0
	paymentID, err := resolvePaymentID(ctx, ledger, options)
	if err != nil {
		return err
	}
	if err := options.resolvePosition(ctx, ledger, account); err != nil {
		return err
	}
	operation, err := options.buildOperation(ledger)
	if transfer, isTransfer := operation.(*protocol.Transfer); err == nil && isTransfer && !isOffline {
		if err = ledger.CheckTransfer(ctx, transfer.Payment); err == nil {
			// Only the network shows the light client's lag, which limits a long timeout.
			transfer.TimeoutHeight, err = ledger.Counterparty().ComputeTimeoutHeight(ctx, options.Request.Validity+options.timeout)
		}
	}
	if err != nil {
		return err
	}
	position := options.position
	transaction := &protocol.Transaction{
		NetworkID:        ledger.Identity().NetworkID,
		LedgerID:         ledger.ID(),
		Multisig:         account,
		Sequence:         &protocol.AccountSequence{Number: position.Sequence, ValidFromHeight: position.Height + 1},
		PaymentID:        paymentID,
		Nonce:            protocol.GenerateNonce(),
		ValidUntilHeight: position.Height + max(1, uint64(options.Request.Validity/ledger.Schedule().BlockInterval)),
		Operation:        operation,
	}
	switch {
	case options.Request.ConfirmUnusual:
	case isOffline:
		err = position.MinimumFees.checkUnusual(ledger, transaction, options.Request.Denom)
	default:
		err = ledger.CheckUnusual(ctx, transaction)
	}
	if err != nil {
		return err
	}
	if err := paymentcmd.WriteTransactionFile(options.outputPath, transaction.AppendSignedBytes(nil)); err != nil {
		return err
	}
	written, err := loadCeremony(app, options.outputPath, nil)
	if err != nil {
		return err
	}
	app.PrintProgress("Wrote this unsigned transaction to %s:", options.outputPath)
	return app.PrintReport(written.contents)
}

// resolvePaymentID returns zero without --id. Offline, nothing checks whether the ledger accepts IDs yet.
func resolvePaymentID(ctx context.Context, ledger *client.Ledger, options *multisigBuildFlags) (protocol.PaymentID, error) {
	identifier := options.Request.ID
	if identifier == "" {
		return protocol.PaymentID{}, nil
	}
	id, err := client.DerivePaymentID(identifier)
	if isOffline := options.position.Height != 0; err != nil || isOffline {
		return id, err
	}
	return id, ledger.CheckPaymentIDs(ctx)
}

// resolveFee selects the minimum fee once per signature, and once for an ID. Offline, --minimum-fees or else the
// network file supplies it. The file may be outdated, so it cannot refuse an explicit fee.
func (f *multisigBuildFlags) resolveFee(
	ctx context.Context, ledger *client.Ledger, account *protocol.MultisigAccount,
) error {
	isOffline := f.position.Height != 0
	if isOffline && f.Fee != "" && len(f.position.MinimumFees) == 0 {
		return nil
	}
	signatureFee, err := f.position.MinimumFees.getMinimumFee(ledger, f.Request.Denom)
	if !isOffline {
		signatureFee, err = ledger.GetMinimumFee(ctx, f.Request.Denom)
	}
	if err != nil {
		return err
	}
	// The ledger refuses a fee that has wrapped around.
	minimumFee, _ := signatureFee.Mul(protocol.CountMinimumFees(account.Threshold, f.Request.ID != ""))
	if f.Fee == "" {
		f.Request.Fee = minimumFee
	}
	return f.CheckFee(minimumFee)
}

func (f *multisigBuildFlags) resolvePosition(
	ctx context.Context, ledger *client.Ledger, account *protocol.MultisigAccount,
) error {
	if f.position.Height != 0 {
		return nil
	}
	current, err := querySequence(ctx, ledger, account, f.kind == protocol.OperationTransfer)
	if f.hasSequence {
		current.Sequence = f.position.Sequence
	}
	f.position = current
	return err
}

func (f *multisigBuildFlags) buildOperation(ledger *client.Ledger) (protocol.Operation, error) {
	if f.kind == protocol.OperationCancelPayment {
		return &protocol.CancelPayment{FeeDenom: f.Request.Denom, Fee: f.Request.Fee}, nil
	}
	destination := paymentcmd.SelectDestination(ledger, f.kind)
	receiver, err := protocol.ParseAddress("receiver", destination.ID(), f.Request.Receiver)
	payment := protocol.Payment{Receiver: receiver, Denom: f.Request.Denom, Amount: f.Request.Amount, Fee: f.Request.Fee, Memo: f.Request.Memo}
	if err = errors.Join(err, payment.Validate()); f.kind == protocol.OperationSend {
		return &protocol.Send{Payment: payment}, err
	}
	// The timeout follows the validity, so a transfer that is submitted last still has all of it.
	timeoutHeight := f.position.DestinationHeight + 1 + destination.Schedule().CountBlocks(f.Request.Validity+f.timeout)
	return &protocol.Transfer{Payment: payment, ChannelID: f.channelID, TimeoutHeight: timeoutHeight}, err
}
