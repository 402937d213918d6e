package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/proofrelay/proofrelay/client"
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
	addIDFlag(command, &s.identifier, "show the payment with this `ID` of --sender, --key or --account")
	command.Flags().StringVar(&s.addressText, "sender", "", "`ADDRESS` that paid --id; its prefix selects the ledger")
	command.Flags().StringVar(&s.keyPath, "key", "", "key `FILE` that paid --id; it needs no passphrase")
	command.Flags().StringVar(&s.accountPath, "account", "", "`FILE` of the k-of-n account that paid --id")
	command.MarkFlagsMutuallyExclusive("sender", "key", "account")
}

func (s *paymentSelector) isSet() bool { return *s != paymentSelector{} }

// openSender returns the ledgers on which to look for the payment. A key has an account on both.
func (a *application) openSender(options *statusFlags) (ledgers []*client.Ledger, sender protocol.Address, err error) {
	selector, ledgerID := &options.payment, normalizeName(options.ledgerID)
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
		account, err = loadMultisigAccount(selector.accountPath)
		sender = account.Address()
	}
	if err != nil {
		return nil, sender, err
	}
	if ledgerID != "" {
		ledger, err := a.openLedger(ledgerID)
		return []*client.Ledger{ledger}, sender, err
	}
	sdk, err := a.openClient()
	if err != nil {
		return nil, sender, err
	}
	return new(sdk.Ledgers())[:], sender, nil
}

// showPayment prints each transaction that used the ID, under either spelling and on either ledger. The first decides
// the exit code, and is the subject of --wait and --proof.
func (a *application) showPayment(ctx context.Context, arguments []string, options *statusFlags) error {
	selector := &options.payment
	if len(arguments) > 0 || options.validUntilHeight != 0 || selector.identifier == "" ||
		cmp.Or(selector.addressText, selector.keyPath, selector.accountPath) == "" {
		return newUsageError("--id needs --sender, --key or --account, and replaces the argument and --valid-until")
	}
	a.payment.markSubmitted()
	ledgers, sender, err := a.openSender(options)
	if err = cmp.Or(err, checkAbsent("proof", options.proofPath)); err != nil {
		return err
	}
	var results []paymentResult
	err = options.wait.runWithTimeout(ctx, func(ctx context.Context) (err error) {
		results, err = a.followPayment(ctx, ledgers, sender, options)
		return err
	})
	if len(results) == 0 {
		results = []paymentResult{newUnknownResult(ledgers[0], selector.identifier, err)}
	}
	first := results[0]
	if err == nil && options.proofPath != "" && first.isUsed() {
		var proof *client.Proof
		if proof, err = first.ledger.GetPaymentProof(ctx, sender, first.status.PaymentID); err == nil {
			err = a.writeProofFile(options.proofPath, proof.Encode())
		}
	}
	err = checkResult(nil, first.status, err)
	for _, result := range results {
		err = a.printPayment(ctx, result, options.wait, err)
	}
	return err
}

func (a *application) followPayment(
	ctx context.Context, ledgers []*client.Ledger, sender protocol.Address, options *statusFlags,
) ([]paymentResult, error) {
	until := options.wait.until
	results, err := findOnLedgers(ctx, ledgers, sender, options.payment.identifier)
	for until != "" && (len(results) == 0 || !results[0].isUsed()) {
		if err != nil && !isOutage(err) {
			return results, err
		}
		if err := poll.Sleep(ctx, min(disseminationDelay, ledgers[0].Schedule().BlockInterval)); err != nil {
			return results, err
		}
		results, err = findOnLedgers(ctx, ledgers, sender, options.payment.identifier)
	}
	if until == "" || endsWait(results[0].status, until) {
		return results, err
	}
	first := &results[0]
	latest, err := first.ledger.Wait(ctx, client.Reference{ID: first.status.ID}, a.newWaitOptions(first.ledger, until))
	if latest.Included.Height != 0 {
		latest.PaymentID = first.status.PaymentID
		first.status = latest
	}
	return results, err
}

// findOnLedgers returns the used spellings of identifier. If there are none, it returns the exact one on each ledger.
func findOnLedgers(ctx context.Context, ledgers []*client.Ledger, sender protocol.Address, identifier string) ([]paymentResult, error) {
	var used, unused []paymentResult
	var failure, inactiveErr error
	for _, ledger := range ledgers {
		switch results, err := findSpellings(ctx, ledger, sender, identifier); {
		case protocol.GetRejectionCode(err) == protocol.CodeUpgradePending: // Such a ledger has used no ID.
			inactiveErr = err
		case err != nil:
			failure = err
		default:
			unused = append(unused, results[0])
			used = append(used, slices.DeleteFunc(results, func(result paymentResult) bool { return !result.isUsed() })...)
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
