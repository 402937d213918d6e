package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

type multisigBuildFlags struct {
	paymentArguments
	kind        protocol.OperationKind
	accountPath string
	outputPath  string
	// position comes from the flags if Height is set, and otherwise from the ledgers.
	position    sequenceReport
	hasSequence bool
	channelID   uint64
	timeout     time.Duration
}

func (a *application) newMultisigBuildCommand() *cobra.Command {
	return newParentCommand("build", "Write an unsigned transaction",
		a.newBuildPaymentCommand(protocol.OperationTransfer, "Write an unsigned payment to the other ledger"),
		a.newBuildPaymentCommand(protocol.OperationSend, "Write an unsigned payment within one ledger"),
		a.newBuildCancelCommand(),
	)
}

func (a *application) newBuildPaymentCommand(kind protocol.OperationKind, summary string) *cobra.Command {
	options := &multisigBuildFlags{kind: kind}
	command := a.newPaymentArgumentsCommand(kind.String(), summary, &options.paymentArguments, func(command *cobra.Command) error {
		if err := options.validate(command); err != nil {
			return err
		}
		ledger, err := a.openPayingLedger(command.Context(), options.ledgerID, options.request.Denom)
		if err != nil {
			return err
		}
		return a.buildMultisigTransaction(command.Context(), ledger, options)
	})
	options.addFlags(command)
	return command
}

func (a *application) newBuildCancelCommand() *cobra.Command {
	options := &multisigBuildFlags{kind: protocol.OperationCancelPayment}
	var command *cobra.Command
	command = a.newLedgerCommand("cancel", "Write an unsigned cancel of a payment ID", func(ctx context.Context, ledger *client.Ledger) (err error) {
		options.request.Denom = normalizeName(options.request.Denom)
		if options.fee != "" || options.position.Height != 0 {
			options.request.Denom = cmp.Or(options.request.Denom, getFirstDenom(ledger))
		}
		if options.fee != "" {
			options.request.Fee, err = parseAmount("fee", options.fee)
		}
		if err = cmp.Or(options.validate(command), err, checkIdentifier(options.request.ID, options.request.ConfirmUnusual)); err != nil {
			return err
		}
		return a.buildMultisigTransaction(ctx, ledger, options)
	})
	command.Use += " --id ID"
	addCancelFlags(command, &options.request.ID, &options.request.Denom, &options.fee)
	addConfirmUnusualFlag(command, &options.request.ConfirmUnusual)
	options.addFlags(command)
	return command
}

func (f *multisigBuildFlags) addFlags(command *cobra.Command) {
	command.Use += " --account FILE --output FILE"
	addAccountFlag(command, &f.accountPath)
	addOutputFlag(command, &f.outputPath, "new `FILE` for the unsigned transaction")
	flags := command.Flags()
	flags.DurationVar(&f.request.Validity, "validity", client.DefaultSequencedValidity,
		"time to sign and submit the transaction, at most 5d")
	flags.Uint64Var(&f.position.Sequence, "sequence", 0, "the account's sequence `NUMBER` (default: its next)")
	flags.Uint64Var(&f.position.Height, "height", 0,
		"recent `HEIGHT` of the paying ledger; with it, no network is used")
	flags.Uint64Var(&f.position.DestinationHeight, "destination-height", 0,
		"recent `HEIGHT` of the other ledger, with --height")
	addMinimumFeesFlag(command, &f.position.MinimumFees)
	if f.kind == protocol.OperationTransfer {
		addChannelFlag(command, &f.channelID)
		flags.DurationVar(&f.timeout, "timeout", client.DefaultTimeout,
			"time after --validity at which an uncredited transfer is refundable")
	}
}

func (f *multisigBuildFlags) validate(command *cobra.Command) error {
	f.hasSequence = command.Flags().Changed("sequence")
	isTransfer := f.kind == protocol.OperationTransfer
	switch validity := f.request.Validity; {
	case validity <= 0 || validity > protocol.MaxSequencedValidity:
		return newUsageError("--validity is %s, expected a positive duration up to %s",
			validity, protocol.MaxSequencedValidity)
	case isTransfer && (f.timeout <= 0 || f.timeout >= protocol.MaxTimeout-validity):
		return newUsageError("--timeout is %s, expected a positive duration below %s",
			f.timeout, protocol.MaxTimeout-validity)
	case f.position.Height == 0 && f.position.DestinationHeight != 0:
		return newUsageError("--destination-height needs --height")
	case f.position.Height == 0 && len(f.position.MinimumFees) > 0:
		return newUsageError("--minimum-fees needs --height")
	case f.position.Height != 0 && (!f.hasSequence || (isTransfer && f.position.DestinationHeight == 0)):
		return newUsageError("--height needs --sequence and, for a transfer, --destination-height; proofrelay multisig sequence prints them")
	}
	return nil
}

func (a *application) buildMultisigTransaction(ctx context.Context, ledger *client.Ledger, options *multisigBuildFlags) error {
	account, err := loadMultisigAccount(options.accountPath)
	if err != nil {
		return err
	}
	if ledger.Identity().NetworkID.IsZero() {
		return client.ErrNetworkFileOutdated
	}
	if options.kind == protocol.OperationCancelPayment && options.request.Denom == "" {
		options.request.Denom = selectFeeDenom(ctx, ledger, account.Address(), protocol.CountMinimumFees(account.Threshold, true))
	}
	if err := options.resolveFee(ctx, ledger, account); err != nil {
		return err
	}
	isOffline := options.position.Height != 0
	paymentID, err := a.resolvePaymentID(ctx, ledger, account, options)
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
			transfer.TimeoutHeight, err = ledger.Counterparty().ComputeTimeoutHeight(ctx, options.request.Validity+options.timeout)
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
		ValidUntilHeight: position.Height + max(1, uint64(options.request.Validity/ledger.Schedule().BlockInterval)),
		Operation:        operation,
	}
	switch {
	case options.request.ConfirmUnusual:
	case isOffline:
		err = position.MinimumFees.checkUnusual(ledger, transaction, options.request.Denom)
	default:
		err = ledger.CheckUnusual(ctx, transaction)
	}
	if err != nil {
		return err
	}
	if err := writeTransactionFile(options.outputPath, transaction.AppendSignedBytes(nil)); err != nil {
		return err
	}
	written, err := a.loadCeremony(options.outputPath, nil)
	if err != nil {
		return err
	}
	a.printProgress("Wrote this unsigned transaction to %s:", options.outputPath)
	return a.printReport(written.contents)
}

// resolvePaymentID returns zero without --id. Offline, nothing checks whether the ledger accepts IDs yet.
func (a *application) resolvePaymentID(
	ctx context.Context, ledger *client.Ledger, account *protocol.MultisigAccount, options *multisigBuildFlags,
) (protocol.PaymentID, error) {
	identifier := options.request.ID
	if identifier == "" {
		return protocol.PaymentID{}, nil
	}
	id, err := client.DerivePaymentID(identifier)
	a.printSpellingNotice(identifier)
	if isOffline := options.position.Height != 0; err != nil || isOffline {
		return id, err
	}
	if err := ledger.CheckPaymentIDs(ctx); err != nil || options.kind == protocol.OperationCancelPayment {
		return id, err
	}
	return id, checkPayoutSpelling(ctx, ledger, account.Address(), identifier)
}

// resolveFee selects the minimum fee once per signature, and once for an ID. Offline, --minimum-fees or else the
// network file supplies it. The file may be outdated, so it cannot refuse an explicit fee.
func (f *multisigBuildFlags) resolveFee(
	ctx context.Context, ledger *client.Ledger, account *protocol.MultisigAccount,
) error {
	isOffline := f.position.Height != 0
	if isOffline && f.fee != "" && len(f.position.MinimumFees) == 0 {
		return nil
	}
	signatureFee, err := f.position.MinimumFees.getMinimumFee(ledger, f.request.Denom)
	if !isOffline {
		signatureFee, err = ledger.GetMinimumFee(ctx, f.request.Denom)
	}
	if err != nil {
		return err
	}
	// The ledger refuses a fee that has wrapped around.
	minimumFee, _ := signatureFee.Mul(protocol.CountMinimumFees(account.Threshold, f.request.ID != ""))
	if f.fee == "" {
		f.request.Fee = minimumFee
	}
	return f.checkFee(minimumFee)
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
		return &protocol.CancelPayment{FeeDenom: f.request.Denom, Fee: f.request.Fee}, nil
	}
	destination := selectDestination(ledger, f.kind)
	receiver, err := protocol.ParseAddress("receiver", destination.ID(), f.request.Receiver)
	payment := protocol.Payment{Receiver: receiver, Denom: f.request.Denom, Amount: f.request.Amount, Fee: f.request.Fee, Memo: f.request.Memo}
	if err = errors.Join(err, payment.Validate()); f.kind == protocol.OperationSend {
		return &protocol.Send{Payment: payment}, err
	}
	// The timeout follows the validity, so a transfer that is submitted last still has all of it.
	timeoutHeight := f.position.DestinationHeight + 1 + destination.Schedule().CountBlocks(f.request.Validity+f.timeout)
	return &protocol.Transfer{Payment: payment, ChannelID: f.channelID, TimeoutHeight: timeoutHeight}, err
}
