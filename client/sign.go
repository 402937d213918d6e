package client

import (
	"cmp"
	"context"
	"crypto"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// DefaultTimeout is how long a transfer can be credited before it becomes refundable.
	DefaultTimeout = 10 * time.Minute
	// DefaultValidity is how long a transaction can be included. A shorter validity makes
	// StateNotIncluded final sooner.
	DefaultValidity = 2 * time.Minute
)

// PaymentRequest describes a payment.
type PaymentRequest struct {
	// ID, if set, is the caller's own name for the payment, such as the number of a withdrawal. The ledger executes at
	// most one transaction per sender and ID, ever. It is compared exactly, and only its hash is public. It needs protocol
	// version 4.
	ID string
	// Receiver is an address in text form, of the ledger that credits the payment.
	Receiver string
	// Denom is the token's name on the paying ledger.
	Denom  string
	Amount protocol.Amount
	// Fee is paid on top of Amount. The lowest fee is the denom's minimum fee, or twice that with an ID. Zero selects
	// the lowest fee, or while blocks are full the result of EstimateFee.
	Fee protocol.Amount
	// MaxFeeMultiple caps that default, as a multiple of the lowest fee. Zero selects DefaultMaxFeeMultiple, and 1 the lowest fee.
	MaxFeeMultiple uint64
	Memo           string
	// Validity is at most protocol.MaxValidity, or protocol.MaxSequencedValidity with a Sequence. Zero selects
	// DefaultValidity.
	Validity time.Duration
	// Sequence, if set, fixes the payment's position among the sender's sequenced transactions: it executes only
	// after every lower number, and at most one transaction executes per number. GetAccountSequence returns the
	// next one. It needs protocol version 3.
	Sequence *uint64
	// ConfirmUnusual permits what is otherwise refused with ErrUnusual: the all-zero receiver, and a Fee above both
	// Amount and 1,000 times the lowest fee that the transaction needs.
	ConfirmUnusual bool
}

// envelope holds the fields of a transaction besides its operation.
type envelope struct {
	// duration is the validity, or zero for DefaultValidity.
	duration  time.Duration
	sequence  *uint64
	paymentID protocol.PaymentID
	multisig  *protocol.MultisigAccount
	// confirmUnusual is PaymentRequest.ConfirmUnusual.
	confirmUnusual bool
}

// TransferRequest describes a payment to the other ledger.
type TransferRequest struct {
	PaymentRequest
	ChannelID uint64
	// Timeout is converted to a destination height. It is at most protocol.MaxTimeout. Zero selects DefaultTimeout.
	Timeout time.Duration
	// TimeoutHeight, if not zero, is used instead of Timeout.
	TimeoutHeight uint64
}

// SignTransfer signs a transfer from this ledger to the other. It submits nothing: store the result
// first, and after a crash submit the same bytes again.
func (l *Ledger) SignTransfer(
	ctx context.Context, key protocol.PrivateKey, request TransferRequest,
) (protocol.SignedTransaction, error) {
	return newKeySigner(key)(l.buildPaymentTransaction(ctx, protocol.OperationTransfer, request))
}

// SignTransferWith is SignTransfer for any Ed25519 signer, such as a key in a hardware security module.
func (l *Ledger) SignTransferWith(
	ctx context.Context, signer crypto.Signer, request TransferRequest,
) (protocol.SignedTransaction, error) {
	return newExternalSigner(ctx, signer)(l.buildPaymentTransaction(ctx, protocol.OperationTransfer, request))
}

// SignSend signs a payment within this ledger. It submits nothing.
func (l *Ledger) SignSend(
	ctx context.Context, key protocol.PrivateKey, request PaymentRequest,
) (protocol.SignedTransaction, error) {
	return newKeySigner(key)(l.buildPaymentTransaction(ctx, protocol.OperationSend, TransferRequest{PaymentRequest: request}))
}

// SignSendWith is SignSend for any Ed25519 signer.
func (l *Ledger) SignSendWith(
	ctx context.Context, signer crypto.Signer, request PaymentRequest,
) (protocol.SignedTransaction, error) {
	return newExternalSigner(ctx, signer)(l.buildPaymentTransaction(ctx, protocol.OperationSend, TransferRequest{PaymentRequest: request}))
}

// SignOperation signs any operation with a random nonce, for the protocol version of the verified tip. A zero
// validity selects DefaultValidity. An evident mistake fails with ErrUnusual unless options has ConfirmUnusual.
func (l *Ledger) SignOperation(
	ctx context.Context, key protocol.PrivateKey, operation protocol.Operation, validity time.Duration, options ...SignOption,
) (protocol.SignedTransaction, error) {
	return newKeySigner(key)(l.buildTransaction(ctx, operation, envelope{duration: validity, confirmUnusual: slices.Contains(options, ConfirmUnusual)}))
}

// SignOperationWith is SignOperation for any Ed25519 signer.
func (l *Ledger) SignOperationWith(
	ctx context.Context, signer crypto.Signer, operation protocol.Operation, validity time.Duration, options ...SignOption,
) (protocol.SignedTransaction, error) {
	return newExternalSigner(ctx, signer)(l.buildTransaction(ctx, operation, envelope{duration: validity, confirmUnusual: slices.Contains(options, ConfirmUnusual)}))
}

// signFunc takes both results of a function that builds a transaction.
type signFunc func(transaction *protocol.Transaction, buildErr error) (protocol.SignedTransaction, error)

func newKeySigner(key protocol.PrivateKey) signFunc {
	return func(transaction *protocol.Transaction, buildErr error) (protocol.SignedTransaction, error) {
		if buildErr != nil {
			return nil, buildErr
		}
		return transaction.Sign(key), nil
	}
}

// newExternalSigner also verifies each signature, which newKeySigner need not.
func newExternalSigner(ctx context.Context, signer crypto.Signer) signFunc {
	return func(transaction *protocol.Transaction, buildErr error) (protocol.SignedTransaction, error) {
		if buildErr != nil {
			return nil, buildErr
		}
		return SignTransaction(ctx, signer, transaction)
	}
}

// GetSigningNetworkID returns the network ID that a transaction or a governance approval must name now. It is
// zero while the ledger runs protocol version 1.
func (l *Ledger) GetSigningNetworkID(ctx context.Context) (protocol.Hash, error) {
	tip, err := l.getSigningTip(ctx)
	if err != nil {
		return protocol.Hash{}, err
	}
	return l.getNetworkIDAt(tip), nil
}

// getNetworkIDAt returns zero at protocol version 1, for which no tip lacks its header.
func (l *Ledger) getNetworkIDAt(tip signingTip) protocol.Hash {
	if tip.header == nil {
		return l.identity.NetworkID
	}
	return tip.header.Trailer.NetworkID
}

func (l *Ledger) buildTransaction(
	ctx context.Context, operation protocol.Operation, fields envelope,
) (*protocol.Transaction, error) {
	duration := cmp.Or(fields.duration, DefaultValidity)
	maxDuration := protocol.MaxValidity
	if fields.sequence != nil {
		maxDuration = protocol.MaxSequencedValidity
	}
	blockCount, err := l.countValidityBlocks(duration, maxDuration)
	if err := cmp.Or(err, operation.Validate()); err != nil {
		return nil, err
	}
	if hasID := !fields.paymentID.IsZero(); hasID && !operation.Kind().AcceptsPaymentID() {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", "", "operation %s cannot have one", operation.Kind())
	} else if !hasID && operation.Kind() == protocol.OperationCancelPayment {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", "", "a cancel needs one")
	}
	tip, err := l.getSigningTip(ctx)
	if err != nil {
		return nil, err
	}
	isVersion1 := tip.header != nil && tip.header.Trailer.Version() == protocol.Version1
	if isVersion1 && (operation.Kind() == protocol.OperationCloseChannel || fields.sequence != nil) {
		return nil, l.newUpgradeRequiredError("closing a channel or using an account sequence")
	}
	transaction := &protocol.Transaction{
		NetworkID:        l.getNetworkIDAt(tip),
		LedgerID:         l.ID(),
		Multisig:         fields.multisig,
		PaymentID:        fields.paymentID,
		Nonce:            protocol.GenerateNonce(),
		ValidUntilHeight: tip.getHeight() + blockCount,
		Operation:        operation,
	}
	if fields.sequence != nil {
		transaction.Sequence = &protocol.AccountSequence{Number: *fields.sequence, ValidFromHeight: tip.getHeight()}
	}
	if !fields.confirmUnusual {
		if err := l.checkUnusualAt(ctx, tip.value, transaction); err != nil {
			return nil, err
		}
	}
	return transaction, nil
}

// countValidityBlocks rounds validity up to whole blocks, but not beyond maxValidity.
func (l *Ledger) countValidityBlocks(validity, maxValidity time.Duration) (uint64, error) {
	if err := validateValidity(validity, maxValidity); err != nil {
		return 0, err
	}
	return min(l.schedule.CountBlocks(validity), uint64(maxValidity/l.schedule.BlockInterval)), nil
}

func validateValidity(validity, maxValidity time.Duration) error {
	if validity <= 0 || validity > maxValidity {
		return protocol.Rejectf(protocol.CodeInvalidField, "validity", validity, "expected a positive duration of at most %s", maxValidity)
	}
	return nil
}

func (l *Ledger) newUpgradeRequiredError(feature string) error {
	return markRetryable(protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(),
		"runs protocol version 1, but %s needs a later one", feature))
}
