package querycmd

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/multisigcmd"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/cli/tracking"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// paymentSelector holds the flags with which status finds a payment by its ID.
type paymentSelector struct {
	identifier string
	// One of these names the sender.
	addressText, keyPath, accountPath string
}

func (s *paymentSelector) addFlags(command *cobra.Command) {
	paymentcmd.AddIDFlag(command, &s.identifier, "show the payment with this `ID` of --sender, --key or --account")
	command.Flags().StringVar(&s.addressText, "sender", "", "`ADDRESS` that paid --id; its prefix selects the ledger")
	command.Flags().StringVar(&s.keyPath, "key", "", "key `FILE` that paid --id; it needs no passphrase")
	command.Flags().StringVar(&s.accountPath, "account", "", "`FILE` of the k-of-n account that paid --id")
	command.MarkFlagsMutuallyExclusive("sender", "key", "account")
}

func (s *paymentSelector) isSet() bool { return *s != paymentSelector{} }

// openSender returns the ledgers on which to look for the payment. A key has an account on both.
func openSender(app *console.Application, options *statusFlags) (ledgers []*client.Ledger, sender protocol.Address, err error) {
	selector, ledgerID := &options.payment, console.NormalizeName(options.ledgerID)
	switch {
	case selector.addressText != "" && ledgerID != "":
		sender, err = protocol.ParseAddress("sender", ledgerID, selector.addressText)
	case selector.addressText != "":
		ledgerID, sender, err = protocol.ParseAnyAddress("sender", selector.addressText)
	case selector.keyPath != "":
		var publicKey protocol.PublicKey
		publicKey, err = keyfile.ReadPublicKey(selector.keyPath)
		sender = publicKey.Address()
	default:
		var account *protocol.MultisigAccount
		account, err = multisigcmd.LoadMultisigAccount(selector.accountPath)
		sender = account.Address()
	}
	if err != nil {
		return nil, sender, err
	}
	if ledgerID != "" {
		ledger, err := app.OpenLedger(ledgerID)
		return []*client.Ledger{ledger}, sender, err
	}
	sdk, err := app.OpenClient()
	if err != nil {
		return nil, sender, err
	}
	return new(sdk.Ledgers())[:], sender, nil
}

// showPayment prints each transaction that used the ID, under either spelling and on either ledger. The first decides
// the exit code, and is the subject of --wait and --proof.
func showPayment(ctx context.Context, app *console.Application, arguments []string, options *statusFlags) error {
	selector := &options.payment
	if len(arguments) > 0 || options.validUntilHeight != 0 || selector.identifier == "" ||
		cmp.Or(selector.addressText, selector.keyPath, selector.accountPath) == "" {
		return console.NewUsageError("--id needs --sender, --key or --account, and replaces the argument and --valid-until")
	}
	app.Payment.MarkSubmitted()
	ledgers, sender, err := openSender(app, options)
	if err = cmp.Or(err, console.CheckAbsent("proof", options.proofPath)); err != nil {
		return err
	}
	var results []paymentcmd.PaymentResult
	err = options.wait.RunWithTimeout(ctx, func(ctx context.Context) (err error) {
		results, err = followPayment(ctx, app, ledgers, sender, options)
		return err
	})
	if len(results) == 0 {
		results = []paymentcmd.PaymentResult{paymentcmd.NewUnknownResult(ledgers[0], selector.identifier, err)}
	}
	first := results[0]
	if err == nil && options.proofPath != "" && first.IsUsed() {
		var proof *client.Proof
		if proof, err = first.Ledger.GetPaymentProof(ctx, sender, first.Status.PaymentID); err == nil {
			err = writeProofFile(app, options.proofPath, proof.Encode())
		}
	}
	err = paymentcmd.CheckResult(nil, first.Status, err)
	for _, result := range results {
		err = paymentcmd.PrintPayment(ctx, app, result, options.wait, err)
	}
	return err
}

func followPayment(
	ctx context.Context, app *console.Application, ledgers []*client.Ledger, sender protocol.Address, options *statusFlags,
) ([]paymentcmd.PaymentResult, error) {
	until := options.wait.Until
	results, err := findOnLedgers(ctx, ledgers, sender, options.payment.identifier)
	for until != "" && (len(results) == 0 || !results[0].IsUsed()) {
		if err != nil && !paymentcmd.IsOutage(err) {
			return results, err
		}
		if err := poll.Sleep(ctx, min(tracking.DisseminationDelay, ledgers[0].Schedule().BlockInterval)); err != nil {
			return results, err
		}
		results, err = findOnLedgers(ctx, ledgers, sender, options.payment.identifier)
	}
	if until == "" || endsWait(results[0].Status, until) {
		return results, err
	}
	first := &results[0]
	latest, err := first.Ledger.Wait(ctx, client.Reference{ID: first.Status.ID}, tracking.NewWaitOptions(&app.Printer, first.Ledger, until))
	if latest.Included.Height != 0 {
		latest.PaymentID = first.Status.PaymentID
		first.Status = latest
	}
	return results, err
}

// findOnLedgers returns the used spellings of identifier. If there are none, it returns the exact one on each ledger.
func findOnLedgers(ctx context.Context, ledgers []*client.Ledger, sender protocol.Address, identifier string) ([]paymentcmd.PaymentResult, error) {
	var used, unused []paymentcmd.PaymentResult
	var failure, inactiveErr error
	for _, ledger := range ledgers {
		switch results, err := paymentcmd.FindSpellings(ctx, ledger, sender, identifier); {
		case protocol.GetRejectionCode(err) == protocol.CodeUpgradePending: // Such a ledger has used no ID.
			inactiveErr = err
		case err != nil:
			failure = err
		default:
			unused = append(unused, results[0])
			used = append(used, slices.DeleteFunc(results, func(result paymentcmd.PaymentResult) bool { return !result.IsUsed() })...)
		}
	}
	switch {
	case len(used) > 0:
		return used, nil
	case failure != nil || len(unused) == 0:
		return nil, cmp.Or(failure, inactiveErr)
	default:
		return unused, nil
	}
}
