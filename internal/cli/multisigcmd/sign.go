package multisigcmd

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/approvalfile"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/protocol"
)

// contentsReport shows every field of a k-of-n transaction that has an effect. It is decoded from the bytes
// that a member signs, and from nothing else.
type contentsReport struct {
	ID        protocol.Hash      `json:"id"`
	NetworkID protocol.Hash      `json:"network_id"`
	Kind      string             `json:"kind"`
	Sender    string             `json:"sender"`
	PaymentID protocol.PaymentID `json:"payment_id,omitzero"`
	Receiver  string             `json:"receiver,omitempty"`
	protocol.Coin
	Fee              protocol.Amount           `json:"fee"`
	Memo             string                    `json:"memo"`
	ChannelID        *uint64                   `json:"channel_id,omitempty"`
	Ordered          bool                      `json:"ordered,omitempty"`
	Shared           bool                      `json:"shared,omitempty"`
	TimeoutHeight    uint64                    `json:"timeout_height,omitempty"`
	Sequence         *uint64                   `json:"sequence,omitempty"`
	ValidFromHeight  uint64                    `json:"valid_from_height"`
	ValidUntilHeight uint64                    `json:"valid_until_height"`
	Account          *protocol.MultisigAccount `json:"account"`
	Signers          []protocol.PublicKey      `json:"signed_by"`
}

func newContentsReport(transaction *protocol.Transaction, approvals []protocol.Approval) *contentsReport {
	result := &contentsReport{
		ID:               protocol.HashBytes(transaction.AppendSignedBytes(nil)),
		NetworkID:        transaction.NetworkID,
		Kind:             transaction.Operation.Kind().String(),
		Sender:           protocol.FormatAddress(transaction.LedgerID, transaction.Sender()),
		PaymentID:        transaction.PaymentID,
		ValidUntilHeight: transaction.ValidUntilHeight,
		Account:          transaction.Multisig,
		Signers:          approvalfile.ListSigners(approvals),
	}
	if sequence := transaction.Sequence; sequence != nil {
		result.Sequence = &sequence.Number
		result.ValidFromHeight = sequence.ValidFromHeight
	}
	return result
}

func (r *contentsReport) setOperation(operation protocol.Operation, route protocol.Route) error {
	switch operation := operation.(type) {
	case *protocol.Transfer:
		r.setPayment(route.DestinationID, operation.Payment)
		r.ChannelID = &operation.ChannelID
		r.TimeoutHeight = operation.TimeoutHeight
	case *protocol.Send:
		r.setPayment(route.SourceID, operation.Payment)
	case *protocol.OpenChannel:
		r.Denom = operation.FeeDenom
		r.Fee = operation.Fee
		r.Ordered = operation.Ordered
		r.Shared = operation.Shared
	case *protocol.CancelPayment:
		r.Denom = operation.FeeDenom
		r.Fee = operation.Fee
	case *protocol.CloseChannel:
		r.Denom = operation.FeeDenom
		r.Fee = operation.Fee
		r.ChannelID = &operation.ChannelID
	default:
		return protocol.Rejectf(protocol.CodeInvalidField, "operation", r.Kind, "needs no k-of-n account")
	}
	return nil
}

func (r *contentsReport) setPayment(receiverLedgerID string, payment protocol.Payment) {
	r.Receiver = protocol.FormatAddress(receiverLedgerID, payment.Receiver)
	r.Coin = protocol.Coin{Denom: payment.Denom, Amount: payment.Amount}
	r.Fee = payment.Fee
	r.Memo = payment.Memo
}

func (r *contentsReport) WriteText(output io.Writer) {
	fmt.Fprintf(output, "id\t%s\nnetwork ID\t%s\nkind\t%s\nsender\t%s\n", r.ID, r.NetworkID, r.Kind, r.Sender)
	if !r.PaymentID.IsZero() {
		fmt.Fprintf(output, "payment ID\t%s\n", r.PaymentID)
	}
	if r.Receiver != "" {
		fmt.Fprintf(output, "receiver\t%s\namount\t%s %s\nmemo\t%s\n", r.Receiver, r.Amount, r.Denom, protocol.QuoteText(r.Memo))
	}
	fmt.Fprintf(output, "fee\t%s %s\n", r.Fee, r.Denom)
	if r.Kind == protocol.OperationOpenChannel.String() {
		fmt.Fprintf(output, "ordered\t%t\nshared\t%t\n", r.Ordered, r.Shared)
	}
	if r.ChannelID != nil {
		fmt.Fprintf(output, "channel\t%d\n", *r.ChannelID)
	}
	if r.TimeoutHeight != 0 {
		fmt.Fprintf(output, "timeout height\t%d\n", r.TimeoutHeight)
	}
	if r.Sequence != nil {
		fmt.Fprintf(output, "sequence\t%d\n", *r.Sequence)
	}
	fmt.Fprintf(output, "valid heights\t%d to %d\n", r.ValidFromHeight, r.ValidUntilHeight)
	writeMembers(output, r.Account)
	approvalfile.WriteSigners(output, r.Signers)
}

// ceremony is an unsigned k-of-n transaction of the network file's network, with verified signatures.
type ceremony struct {
	ledger      *client.Ledger
	transaction protocol.Transaction
	approvals   []protocol.Approval
	contents    *contentsReport
}

// loadCeremony contacts no server. The network file supplies the receiver's prefix, and the network ID that
// a member expects to sign for.
func loadCeremony(app *console.Application, path string, signaturePaths []string) (*ceremony, error) {
	signedBytes, transaction, err := paymentcmd.ReadTransactionFile(path, protocol.DecodeUnsignedTransaction)
	if err != nil {
		return nil, err
	}
	loaded := &ceremony{transaction: transaction}
	if transaction.Multisig == nil {
		return nil, fmt.Errorf("transaction file %s is not of a k-of-n account", path)
	}
	if loaded.ledger, err = app.OpenLedger(transaction.LedgerID); err != nil {
		return nil, err
	}
	if networkID := loaded.ledger.Identity().NetworkID; transaction.NetworkID != networkID {
		return nil, protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", transaction.NetworkID,
			"the network file has %s", networkID)
	}
	if loaded.approvals, err = approvalfile.LoadAll(signaturePaths, signedBytes); err != nil {
		return nil, err
	}
	loaded.contents = newContentsReport(&transaction, loaded.approvals)
	for _, signer := range loaded.contents.Signers {
		if !slices.Contains(transaction.Multisig.PublicKeys, signer) {
			return nil, protocol.Rejectf(protocol.CodeUnauthorized, "public_key", signer, "is not a key of the account")
		}
	}
	if err := loaded.contents.setOperation(transaction.Operation, loaded.ledger.Route()); err != nil {
		return nil, err
	}
	// The builder chose the denom, whose control characters could otherwise forge the other lines.
	return loaded, (&protocol.DenomParameters{Name: loaded.contents.Denom}).Validate()
}

// newCeremonyCommand returns a command whose arguments are an unsigned transaction and signatures of it.
func newCeremonyCommand(
	app *console.Application, usage, summary string, checkArguments cobra.PositionalArgs, run func(*ceremony) error,
) *cobra.Command {
	var identifier string
	command := &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  checkArguments,
		RunE: func(_ *cobra.Command, arguments []string) error {
			loaded, err := loadCeremony(app, arguments[0], arguments[1:])
			if err == nil {
				err = paymentcmd.MatchIdentifier(identifier, loaded.transaction.PaymentID)
			}
			if err != nil {
				return err
			}
			return run(loaded)
		},
	}
	paymentcmd.AddIDFlag(command, &identifier, "refuse the transaction unless it has this payment `ID`")
	return command
}

func newMultisigInspectCommand(app *console.Application) *cobra.Command {
	return newCeremonyCommand(app, "inspect UNSIGNED [SIGNATURE...]",
		"Show what a transaction does, and verify signatures of it",
		cobra.MinimumNArgs(1), func(loaded *ceremony) error { return app.PrintReport(loaded.contents) })
}

func newMultisigSignCommand(app *console.Application) *cobra.Command {
	var key console.KeyFlags
	var outputPath string
	var minimumFees minimumFeeTable
	var confirmUnusual bool
	command := newCeremonyCommand(app, "sign UNSIGNED --key FILE --output FILE", "Sign a transaction with one member's key",
		cobra.ExactArgs(1), func(loaded *ceremony) error {
			if !confirmUnusual {
				if err := minimumFees.checkUnusual(loaded.ledger, &loaded.transaction, loaded.contents.Denom); err != nil {
					return err
				}
			}
			signer, err := key.LoadSigner()
			if err != nil {
				return err
			}
			signature, err := client.SignPartial(&loaded.transaction, signer)
			if err != nil {
				return err
			}
			if err := approvalfile.Save(outputPath, signature); err != nil {
				return err
			}
			app.PrintProgress("Wrote the signature of this transaction to %s:", outputPath)
			loaded.contents.Signers = []protocol.PublicKey{signature.PublicKey}
			return app.PrintReport(loaded.contents)
		})
	key.AddFlags(command)
	addMinimumFeesFlag(command, &minimumFees)
	paymentcmd.AddConfirmUnusualFlag(command, &confirmUnusual)
	console.AddOutputFlag(command, &outputPath, "new `FILE` for the signature")
	return command
}

func newMultisigCombineCommand(app *console.Application) *cobra.Command {
	var outputPath string
	command := newCeremonyCommand(app, "combine UNSIGNED SIGNATURE... --output FILE",
		"Write the signed transaction, for proofrelay submit",
		cobra.MinimumNArgs(2), func(loaded *ceremony) error {
			signed, err := loaded.transaction.CombineSignatures(loaded.approvals)
			if err != nil {
				return err
			}
			return paymentcmd.SaveTransaction(app, outputPath, loaded.ledger, signed)
		})
	console.AddOutputFlag(command, &outputPath, "new `FILE` for the signed transaction")
	return command
}
