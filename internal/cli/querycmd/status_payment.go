package querycmd

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/multisigcmd"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// paymentSelector holds the flags with which status finds a payment by its ID.
type paymentSelector struct {
	identifier string
	// One of these names the sender.
	addressText, keyPath, accountPath string
	skipHistory                       bool
}

func (s *paymentSelector) addFlags(command *cobra.Command) {
	paymentcmd.AddIDFlag(command, &s.identifier, "show the payment with this `ID` of --sender, --key or --account")
	command.Flags().StringVar(&s.addressText, "sender", "", "`ADDRESS` that paid --id; its prefix selects the ledger")
	command.Flags().StringVar(&s.keyPath, "key", "", "key `FILE` that paid --id; it needs no passphrase")
	command.Flags().StringVar(&s.accountPath, "account", "", "`FILE` of the k-of-n account that paid --id")
	paymentcmd.AddHistoryFlag(command, &s.skipHistory)
	command.MarkFlagsMutuallyExclusive("sender", "key", "account")
}

func (s *paymentSelector) isSet() bool { return *s != paymentSelector{} }

// openLookup returns the lookup of --id, and whether the paying ledger is known. A key has an account on both.
func openLookup(app *console.Application, options *statusFlags) (_ *paymentcmd.PaymentLookup, hasLedger bool, err error) {
	selector, ledgerID := &options.payment, console.NormalizeName(options.ledgerID)
	lookup := &paymentcmd.PaymentLookup{App: app, Identifier: selector.identifier, SkipHistory: selector.skipHistory}
	switch {
	case selector.addressText != "" && ledgerID != "":
		lookup.Sender, err = protocol.ParseAddress("sender", ledgerID, selector.addressText)
	case selector.addressText != "":
		ledgerID, lookup.Sender, err = protocol.ParseAnyAddress("sender", selector.addressText)
	case selector.keyPath != "":
		var publicKey protocol.PublicKey
		publicKey, err = keyfile.ReadPublicKey(selector.keyPath)
		lookup.Sender, lookup.PublicKey = publicKey.Address(), &publicKey
	default:
		var account *protocol.MultisigAccount
		account, err = multisigcmd.LoadMultisigAccount(selector.accountPath)
		lookup.Sender, lookup.IsShared = account.Address(), true
	}
	if err == nil {
		_, err = client.DerivePaymentID(selector.identifier)
	}
	if err != nil {
		return nil, false, err
	}
	if ledgerID != "" {
		lookup.Ledger, err = app.OpenLedger(ledgerID)
		return lookup, true, err
	}
	sdk, err := app.OpenClient()
	if err != nil {
		return nil, false, err
	}
	lookup.Ledger = sdk.Ledgers()[0]
	return lookup, false, nil
}

// showPayment prints the transaction that decides the state of the ID, whichever spelling, ledger or release has made it.
func showPayment(ctx context.Context, app *console.Application, arguments []string, options *statusFlags) error {
	selector := &options.payment
	if len(arguments) > 0 || options.validUntilHeight != 0 || selector.identifier == "" ||
		cmp.Or(selector.addressText, selector.keyPath, selector.accountPath) == "" {
		return console.NewUsageError("--id needs --sender, --key or --account, and replaces the argument and --valid-until")
	}
	app.Payment.MarkSubmitted()
	lookup, hasLedger, err := openLookup(app, options)
	if err = cmp.Or(err, console.CheckAbsent("proof", options.proofPath)); err != nil {
		return err
	}
	var results []paymentcmd.PaymentResult
	err = options.wait.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
		results, err = followPayment(ctx, lookup, hasLedger, options.wait.Until)
		return err
	})
	first := results[0]
	if err == nil && options.proofPath != "" && first.IsUsed() {
		var proof *client.Proof
		if first.Status.PaymentID.IsZero() {
			proof, err = first.Ledger.GetProof(ctx, client.Reference{ID: first.Status.ID})
		} else {
			proof, err = first.Ledger.GetPaymentProof(ctx, lookup.Sender, first.Status.PaymentID)
		}
		if err == nil {
			err = writeProofFile(app, options.proofPath, proof.Encode())
		}
	}
	err = paymentcmd.CheckResult(nil, first.Status, err)
	for _, result := range results {
		err = paymentcmd.PrintPayment(ctx, app, result, options.wait, err)
	}
	return err
}

// followPayment returns at least one result.
func followPayment(ctx context.Context, lookup *paymentcmd.PaymentLookup, hasLedger bool, until client.State) ([]paymentcmd.PaymentResult, error) {
	for {
		var results []paymentcmd.PaymentResult
		if hasLedger {
			results = append(results, lookup.FindResult(ctx, nil))
		} else {
			results = lookup.FindOnEitherLedger(ctx)
		}
		first := &results[0]
		switch {
		case until == "" || (first.IsUsed() && endsWait(first.Status, until)):
			return results, first.Err
		case first.IsUsed():
			err := paymentcmd.FollowTransfer(ctx, first, tracking.NewWaitOptions(&lookup.App.Printer, first.Ledger, until))
			if err != nil || first.Status.State != client.StateRefunded {
				return results, err
			}
		case first.State != paytext.StateClosing && first.Err != nil && !paymentcmd.IsOutage(first.Err):
			return results, first.Err
		}
		if err := poll.Sleep(ctx, min(tracking.DisseminationDelay, lookup.Ledger.Schedule().BlockInterval)); err != nil {
			return results, errors.Join(err, first.Err)
		}
	}
}
