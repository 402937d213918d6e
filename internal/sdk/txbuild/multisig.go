package txbuild

import (
	"cmp"
	"context"
	"crypto"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/protocol"
)

// DefaultSequencedValidity leaves a signing ceremony two days.
const DefaultSequencedValidity = 48 * time.Hour

// MultisigOptions controls BuildMultisigTransaction.
type MultisigOptions struct {
	// Validity is at most protocol.MaxSequencedValidity with a sequence, and protocol.MaxValidity without.
	// Zero selects DefaultSequencedValidity or DefaultValidity.
	Validity time.Duration
	// Sequenced gives the transaction the account's next sequence number. Of all transactions with one number,
	// at most one executes.
	Sequenced bool
	// SequenceNumber, if set, is used instead, for example to prepare several transactions at once.
	SequenceNumber *uint64
	// ID is PaymentRequest.ID, for a *protocol.Transfer, a *protocol.Send or a *protocol.CancelPayment.
	ID string
	// ConfirmUnusual is PaymentRequest.ConfirmUnusual.
	ConfirmUnusual bool
}

// BuildMultisigTransaction returns an unsigned transaction of a k-of-n account. Such an account pays the
// minimum fee once per signature and once for an ID, so it first raises a lower fee of operation to that. A transfer must pass CheckTransfer.
//
// The remaining steps need no network: pass AppendSignedBytes of the result to each signer, who calls
// protocol.DecodeUnsignedTransaction, CheckUnusualOffline and SignPartial, and then call CombineSignatures.
func BuildMultisigTransaction(
	ctx context.Context, l *chain.Ledger, account *protocol.MultisigAccount, operation protocol.Operation, options MultisigOptions,
) (*protocol.Transaction, error) {
	if err := account.Validate(); err != nil {
		return nil, err
	}
	tip, err := l.GetRecentTip(ctx)
	if err != nil {
		return nil, err
	}
	if tip.Header.Trailer.Version() == protocol.Version1 {
		return nil, newUpgradeRequiredError(l, "a k-of-n account")
	}
	paymentID, err := preparePaymentID(ctx, l, options.ID)
	if err != nil {
		return nil, err
	}
	if err := raiseFee(l, tip.Value, operation, protocol.CountMinimumFees(account.Threshold, options.ID != "")); err != nil {
		return nil, err
	}
	if transfer, isTransfer := operation.(*protocol.Transfer); isTransfer {
		if err := CheckTransfer(ctx, l, transfer.Payment); err != nil {
			return nil, err
		}
	}
	fields := envelope{
		duration: options.Validity, sequence: options.SequenceNumber, paymentID: paymentID, multisig: account, confirmUnusual: options.ConfirmUnusual,
	}
	if options.Sequenced && fields.sequence == nil {
		next, err := l.GetAccountSequence(ctx, account.Address())
		if err != nil {
			return nil, err
		}
		fields.sequence = &next
	}
	if fields.sequence != nil {
		fields.duration = cmp.Or(options.Validity, DefaultSequencedValidity)
	}
	return buildTransaction(ctx, l, operation, fields)
}

func raiseFee(
	l *chain.Ledger, parameters *protocol.LedgerParameters, operation protocol.Operation, feeCount uint64,
) error {
	denom, fee := protocol.LocateFee(operation)
	if fee == nil {
		return nil
	}
	minimumFee, err := netconfig.FindMinimumFee(l.ID(), parameters, denom)
	if err != nil {
		return err
	}
	requiredFee, err := multiplyFee(denom, minimumFee, feeCount)
	if err == nil && fee.Cmp(requiredFee) < 0 {
		*fee = requiredFee
	}
	return err
}

// SignPartial returns one member's signature of a k-of-n transaction. It needs no network.
func SignPartial(transaction *protocol.Transaction, signer crypto.Signer) (protocol.Approval, error) {
	publicKey, err := protocol.GetSignerKey(signer)
	if err != nil {
		return protocol.Approval{}, err
	}
	if transaction.Multisig == nil || !slices.Contains(transaction.Multisig.PublicKeys, publicKey) {
		return protocol.Approval{}, protocol.Rejectf(protocol.CodeUnauthorized, "public_key", publicKey,
			"is not a key of the transaction's k-of-n account")
	}
	return protocol.SignMessage(signer, transaction.AppendSignedBytes(nil))
}
