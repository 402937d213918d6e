package txbuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// A ledger executes some transactions that are almost certainly mistakes, and nothing can reverse them. Every function
// of Ledger that builds or signs refuses these two unless the caller confirms them:
//
//   - The receiver is the all-zero address.
//   - The fee exceeds both the amount and unusualFeeFactor times the lowest fee that the transaction needs. The amount of
//     an operation that pays nobody is 0. A minimum fee of 0 counts as 1, so that a small fee stays possible.
//
// A default fee is never unusual. The rule applies only before signing, so it never hides a payment that has executed.

const unusualFeeFactor = 1000

// ErrUnusual accompanies the *protocol.Rejection of an evident mistake that the caller has not confirmed.
var ErrUnusual = errors.New("if this is intended, pass --confirm-unusual or set ConfirmUnusual")

// SignOption is an option of SignOperation.
type SignOption int

// ConfirmUnusual is PaymentRequest.ConfirmUnusual for SignOperation.
const ConfirmUnusual SignOption = 1

// CheckUnusual fails with ErrUnusual if transaction is an evident mistake at the ledger's current minimum fee.
func CheckUnusual(ctx context.Context, l *chain.Ledger, transaction *protocol.Transaction) error {
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return err
	}
	return checkUnusualAt(ctx, l, tip.Value, transaction)
}

// CheckUnusualOffline is Ledger.CheckUnusual without a network, for a signer who knows minimumFee, the minimum fee of
// the transaction's denom. Its message has base units only.
func CheckUnusualOffline(transaction *protocol.Transaction, minimumFee protocol.Amount) error {
	return findMistake(transaction, minimumFee, func() chain.DisplayUnits { return nil })
}

func checkUnusualAt(ctx context.Context, l *chain.Ledger, parameters *protocol.LedgerParameters, transaction *protocol.Transaction) error {
	var minimumFee protocol.Amount
	denom, _ := protocol.LocateFee(transaction.Operation)
	if listed := parameters.FindDenom(denom); listed != nil {
		minimumFee = listed.MinimumFee
	}
	return findMistake(transaction, minimumFee, func() chain.DisplayUnits { return l.GetDisplayUnits(ctx, denom) })
}

// checkOperation applies the rule to an operation of request that has no transaction yet.
func checkOperation(ctx context.Context, l *chain.Ledger, request *PaymentRequest, operation protocol.Operation) error {
	if request.ConfirmUnusual {
		return nil
	}
	return CheckUnusual(ctx, l, &protocol.Transaction{Operation: operation})
}

// findMistake is the rule. It calls getUnits only for the message of a refusal.
func findMistake(transaction *protocol.Transaction, minimumFee protocol.Amount, getUnits func() chain.DisplayUnits) error {
	denom, fee := protocol.LocateFee(transaction.Operation)
	if fee == nil {
		return nil
	}
	var amount protocol.Amount
	if payment := locatePayment(transaction.Operation); payment != nil {
		if err := protocol.RefuseZeroAddress("receiver", payment.Receiver); err != nil {
			return fmt.Errorf("%w; %w", err, ErrUnusual)
		}
		amount = payment.Amount
	}
	signatureCount := 1
	if transaction.Multisig != nil {
		signatureCount = transaction.Multisig.Threshold
	}
	feeCount := protocol.CountMinimumFees(signatureCount, !transaction.PaymentID.IsZero())
	maxUsualFee, isInRange := cmp.Or(minimumFee, protocol.NewAmount(1)).Mul(feeCount * unusualFeeFactor)
	if !isInRange || fee.Cmp(maxUsualFee) <= 0 || fee.Cmp(amount) <= 0 {
		return nil
	}
	units := getUnits()
	return fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeInvalidField, "fee", "",
		"%s exceeds both the amount, %s, and %d times the lowest fee, which is %s in all", units.FormatCoin(*fee, denom),
		units.FormatCoin(amount, denom), unusualFeeFactor, units.FormatCoin(maxUsualFee, denom)), ErrUnusual)
}

// locatePayment returns nil for an operation that pays nobody.
func locatePayment(operation protocol.Operation) *protocol.Payment {
	switch operation := operation.(type) {
	case *protocol.Transfer:
		return &operation.Payment
	case *protocol.Send:
		return &operation.Payment
	default:
		return nil
	}
}
