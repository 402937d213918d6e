package txbuild

import (
	"cmp"
	"context"
	"crypto"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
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
	// most one transaction per sender and ID, ever. Only its hash is public. It needs protocol version 4.
	ID string
	// ExactID makes Pay ignore the normalized spelling of ID, under which payout and the custody service pay: lowercase, and a
	// number without leading zeros. Without it, Pay reports their payment of ID. If it cannot tell whether a payment or a
	// cancel of the normalized spelling was made for this ID or for another, it fails with ErrPaymentConflict. So does an ID that
	// they have reserved for the other ledger. Set ExactID if "Ab" and "ab" are different payments, and neither program uses the
	// key. Without it, a cancel of "Ab" cancels "ab" too.
	ExactID bool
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
func SignTransfer(
	ctx context.Context, l *chain.Ledger, key protocol.PrivateKey, request TransferRequest,
) (protocol.SignedTransaction, error) {
	return newKeySigner(key)(buildPaymentTransaction(ctx, l, protocol.OperationTransfer, request))
}

// SignTransferWith is SignTransfer for any Ed25519 signer, such as a key in a hardware security module.
func SignTransferWith(
	ctx context.Context, l *chain.Ledger, signer crypto.Signer, request TransferRequest,
) (protocol.SignedTransaction, error) {
	return newExternalSigner(ctx, signer)(buildPaymentTransaction(ctx, l, protocol.OperationTransfer, request))
}

// SignSend signs a payment within this ledger. It submits nothing.
func SignSend(
	ctx context.Context, l *chain.Ledger, key protocol.PrivateKey, request PaymentRequest,
) (protocol.SignedTransaction, error) {
	return newKeySigner(key)(buildPaymentTransaction(ctx, l, protocol.OperationSend, TransferRequest{PaymentRequest: request}))
}

// SignSendWith is SignSend for any Ed25519 signer.
func SignSendWith(
	ctx context.Context, l *chain.Ledger, signer crypto.Signer, request PaymentRequest,
) (protocol.SignedTransaction, error) {
	return newExternalSigner(ctx, signer)(buildPaymentTransaction(ctx, l, protocol.OperationSend, TransferRequest{PaymentRequest: request}))
}

// SignOperation signs any operation with a random nonce, for the protocol version of the verified tip. A zero
// validity selects DefaultValidity. An evident mistake fails with ErrUnusual unless options has ConfirmUnusual.
func SignOperation(
	ctx context.Context, l *chain.Ledger, key protocol.PrivateKey, operation protocol.Operation, validity time.Duration, options ...SignOption,
) (protocol.SignedTransaction, error) {
	return newKeySigner(key)(buildTransaction(ctx, l, operation, envelope{duration: validity, confirmUnusual: slices.Contains(options, ConfirmUnusual)}))
}

// SignOperationWith is SignOperation for any Ed25519 signer.
func SignOperationWith(
	ctx context.Context, l *chain.Ledger, signer crypto.Signer, operation protocol.Operation, validity time.Duration, options ...SignOption,
) (protocol.SignedTransaction, error) {
	return newExternalSigner(ctx, signer)(buildTransaction(ctx, l, operation, envelope{duration: validity, confirmUnusual: slices.Contains(options, ConfirmUnusual)}))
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
func GetSigningNetworkID(ctx context.Context, l *chain.Ledger) (protocol.Hash, error) {
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return protocol.Hash{}, err
	}
	return getNetworkIDAt(l, tip), nil
}

// getNetworkIDAt returns zero at protocol version 1, for which no tip lacks its header.
func getNetworkIDAt(l *chain.Ledger, tip chain.SigningTip) protocol.Hash {
	if tip.Header == nil {
		return l.Identity().NetworkID
	}
	return tip.Header.Trailer.NetworkID
}

func buildTransaction(
	ctx context.Context, l *chain.Ledger, operation protocol.Operation, fields envelope,
) (*protocol.Transaction, error) {
	duration := cmp.Or(fields.duration, DefaultValidity)
	maxDuration := protocol.MaxValidity
	if fields.sequence != nil {
		maxDuration = protocol.MaxSequencedValidity
	}
	blockCount, err := countValidityBlocks(l, duration, maxDuration)
	if err := cmp.Or(err, operation.Validate()); err != nil {
		return nil, err
	}
	if hasID := !fields.paymentID.IsZero(); hasID && !operation.Kind().AcceptsPaymentID() {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", "", "operation %s cannot have one", operation.Kind())
	} else if !hasID && operation.Kind() == protocol.OperationCancelPayment {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "id", "", "a cancel needs one")
	}
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return nil, err
	}
	isVersion1 := tip.Header != nil && tip.Header.Trailer.Version() == protocol.Version1
	if isVersion1 && (operation.Kind() == protocol.OperationCloseChannel || fields.sequence != nil) {
		return nil, newUpgradeRequiredError(l, "closing a channel or using an account sequence")
	}
	transaction := &protocol.Transaction{
		NetworkID:        getNetworkIDAt(l, tip),
		LedgerID:         l.ID(),
		Multisig:         fields.multisig,
		PaymentID:        fields.paymentID,
		Nonce:            protocol.GenerateNonce(),
		ValidUntilHeight: tip.GetHeight() + blockCount,
		Operation:        operation,
	}
	if fields.sequence != nil {
		transaction.Sequence = &protocol.AccountSequence{Number: *fields.sequence, ValidFromHeight: tip.GetHeight()}
	}
	if !fields.confirmUnusual {
		if err := checkUnusualAt(ctx, l, tip.Value, transaction); err != nil {
			return nil, err
		}
	}
	return transaction, nil
}

// countValidityBlocks rounds validity up to whole blocks, but not beyond maxValidity.
func countValidityBlocks(l *chain.Ledger, validity, maxValidity time.Duration) (uint64, error) {
	if err := validateValidity(validity, maxValidity); err != nil {
		return 0, err
	}
	return min(l.Schedule().CountBlocks(validity), uint64(maxValidity/l.Schedule().BlockInterval)), nil
}

func validateValidity(validity, maxValidity time.Duration) error {
	if validity <= 0 || validity > maxValidity {
		return protocol.Rejectf(protocol.CodeInvalidField, "validity", validity, "expected a positive duration of at most %s", maxValidity)
	}
	return nil
}

func newUpgradeRequiredError(l *chain.Ledger, feature string) error {
	return sdkerr.MarkRetryable(protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(),
		"runs protocol version 1, but %s needs a later one", feature))
}

// GetProposalExpiry returns the protocol.Governance.ValidUntilHeight of a proposal that can execute for validity,
// which is at most protocol.MaxProposalValidity. It is 0 before protocol version 3, whose proposals have no expiry.
func GetProposalExpiry(ctx context.Context, l *chain.Ledger, validity time.Duration) (uint64, error) {
	blockCount, err := countValidityBlocks(l, validity, protocol.MaxProposalValidity)
	if err != nil {
		return 0, err
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil || entry.Value == nil {
		return 0, err
	}
	return entry.Height + blockCount, nil
}
