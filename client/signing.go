package client

import (
	"context"
	"crypto"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/protocol"
)

// DefaultMaxFeeMultiple is the default of PaymentRequest.MaxFeeMultiple.
// Its value is 4.
const DefaultMaxFeeMultiple = chain.DefaultMaxFeeMultiple

// EstimateFeeMultiple returns how many times its lowest fee a transaction pays by default. That is 1 unless demand
// exceeds the ledger's rate, and otherwise the power of two that the next block needs, but at most maxMultiple. Zero
// selects DefaultMaxFeeMultiple.
func (l *Ledger) EstimateFeeMultiple(ctx context.Context, maxMultiple uint64) (uint64, error) {
	return l.inner.EstimateFeeMultiple(ctx, maxMultiple)
}

// EstimateFee returns the default fee of a transaction that needs at least lowestFee. That is lowestFee times
// the result of EstimateFeeMultiple, or lowestFee if that overflows.
func (l *Ledger) EstimateFee(ctx context.Context, lowestFee protocol.Amount, maxMultiple uint64) (protocol.Amount, error) {
	return l.inner.EstimateFee(ctx, lowestFee, maxMultiple)
}

// GetProposalExpiry returns the protocol.Governance.ValidUntilHeight of a proposal that can execute for validity,
// which is at most protocol.MaxProposalValidity. It is 0 before protocol version 3, whose proposals have no expiry.
func (l *Ledger) GetProposalExpiry(ctx context.Context, validity time.Duration) (uint64, error) {
	return txbuild.GetProposalExpiry(ctx, l.inner, validity)
}

// CheckTransfer returns a *protocol.Rejection if the other ledger would now decline a transfer of payment. Signing
// makes the same check, except that of the remaining inflow quota, which costs a request if the denom has a limit.
func (l *Ledger) CheckTransfer(ctx context.Context, payment protocol.Payment) error {
	return txbuild.CheckTransfer(ctx, l.inner, payment)
}

const (
	// DefaultTimeout is how long a transfer can be credited before it becomes refundable.
	// Its value is 10 * time.Minute.
	DefaultTimeout = txbuild.DefaultTimeout
	// DefaultValidity is how long a transaction can be included. A shorter validity makes
	// StateNotIncluded final sooner.
	// Its value is 2 * time.Minute.
	DefaultValidity = txbuild.DefaultValidity
)

// PaymentRequest describes a payment.
//
//	type PaymentRequest struct {
//		// ID, if set, is the caller's own name for the payment, such as the number of a withdrawal. The ledger executes at
//		// most one transaction per sender and ID, ever. Only its hash is public. It needs protocol version 4.
//		ID string
//		// ExactID makes Pay ignore the normalized spelling of ID, under which payout and the custody service pay: lowercase, and a
//		// number without leading zeros. Without it, Pay reports their payment of ID. If it cannot tell whether a payment or a
//		// cancel of the normalized spelling was made for this ID or for another, it fails with ErrPaymentConflict. So does an ID that
//		// they have reserved for the other ledger. Set ExactID if "Ab" and "ab" are different payments, and neither program uses the
//		// key. Without it, a cancel of "Ab" cancels "ab" too.
//		ExactID bool
//		// Receiver is an address in text form, of the ledger that credits the payment.
//		Receiver string
//		// Denom is the token's name on the paying ledger.
//		Denom  string
//		Amount protocol.Amount
//		// Fee is paid on top of Amount. The lowest fee is the denom's minimum fee, or twice that with an ID. Zero selects
//		// the lowest fee, or while blocks are full the result of EstimateFee.
//		Fee protocol.Amount
//		// MaxFeeMultiple caps that default, as a multiple of the lowest fee. Zero selects DefaultMaxFeeMultiple, and 1 the lowest fee.
//		MaxFeeMultiple uint64
//		Memo           string
//		// Validity is at most protocol.MaxValidity, or protocol.MaxSequencedValidity with a Sequence. Zero selects
//		// DefaultValidity.
//		Validity time.Duration
//		// Sequence, if set, fixes the payment's position among the sender's sequenced transactions: it executes only
//		// after every lower number, and at most one transaction executes per number. GetAccountSequence returns the
//		// next one. It needs protocol version 3.
//		Sequence *uint64
//		// ConfirmUnusual permits what is otherwise refused with ErrUnusual: the all-zero receiver, and a Fee above both
//		// Amount and 1,000 times the lowest fee that the transaction needs.
//		ConfirmUnusual bool
//	}
type PaymentRequest = txbuild.PaymentRequest

// TransferRequest describes a payment to the other ledger.
//
//	type TransferRequest struct {
//		PaymentRequest
//		ChannelID uint64
//		// Timeout is converted to a destination height. It is at most protocol.MaxTimeout. Zero selects DefaultTimeout.
//		Timeout time.Duration
//		// TimeoutHeight, if not zero, is used instead of Timeout.
//		TimeoutHeight uint64
//	}
type TransferRequest = txbuild.TransferRequest

// SignTransfer signs a transfer from this ledger to the other. It submits nothing: store the result
// first, and after a crash submit the same bytes again.
func (l *Ledger) SignTransfer(
	ctx context.Context, key protocol.PrivateKey, request TransferRequest,
) (protocol.SignedTransaction, error) {
	return txbuild.SignTransfer(ctx, l.inner, key, request)
}

// SignTransferWith is SignTransfer for any Ed25519 signer, such as a key in a hardware security module.
func (l *Ledger) SignTransferWith(
	ctx context.Context, signer crypto.Signer, request TransferRequest,
) (protocol.SignedTransaction, error) {
	return txbuild.SignTransferWith(ctx, l.inner, signer, request)
}

// SignSend signs a payment within this ledger. It submits nothing.
func (l *Ledger) SignSend(
	ctx context.Context, key protocol.PrivateKey, request PaymentRequest,
) (protocol.SignedTransaction, error) {
	return txbuild.SignSend(ctx, l.inner, key, request)
}

// SignSendWith is SignSend for any Ed25519 signer.
func (l *Ledger) SignSendWith(
	ctx context.Context, signer crypto.Signer, request PaymentRequest,
) (protocol.SignedTransaction, error) {
	return txbuild.SignSendWith(ctx, l.inner, signer, request)
}

// SignOperation signs any operation with a random nonce, for the protocol version of the verified tip. A zero
// validity selects DefaultValidity. An evident mistake fails with ErrUnusual unless options has ConfirmUnusual.
func (l *Ledger) SignOperation(
	ctx context.Context, key protocol.PrivateKey, operation protocol.Operation, validity time.Duration, options ...SignOption,
) (protocol.SignedTransaction, error) {
	return txbuild.SignOperation(ctx, l.inner, key, operation, validity, options...)
}

// SignOperationWith is SignOperation for any Ed25519 signer.
func (l *Ledger) SignOperationWith(
	ctx context.Context, signer crypto.Signer, operation protocol.Operation, validity time.Duration, options ...SignOption,
) (protocol.SignedTransaction, error) {
	return txbuild.SignOperationWith(ctx, l.inner, signer, operation, validity, options...)
}

// GetSigningNetworkID returns the network ID that a transaction or a governance approval must name now. It is
// zero while the ledger runs protocol version 1.
func (l *Ledger) GetSigningNetworkID(ctx context.Context) (protocol.Hash, error) {
	return txbuild.GetSigningNetworkID(ctx, l.inner)
}

// SignTransaction is transaction.SignWith, except that ctx ends the wait for an external signer.
func SignTransaction(ctx context.Context, signer crypto.Signer, transaction *protocol.Transaction) (protocol.SignedTransaction, error) {
	return txbuild.SignTransaction(ctx, signer, transaction)
}

// SignTransactions returns, for each of transactions, its signed form with a verified signature, or the refusal of an
// external signer, which matches protocol.ErrSignerRefused. With an error it returns neither.
func SignTransactions(
	ctx context.Context, signer crypto.Signer, transactions []*protocol.Transaction,
) (signed []protocol.SignedTransaction, refusals []error, _ error) {
	return txbuild.SignTransactions(ctx, signer, transactions)
}

// BuildPayment returns the unsigned transaction of request, for Sign or SignWith: a send if the receiver is an address
// of this ledger, and otherwise a transfer.
func (l *Ledger) BuildPayment(ctx context.Context, request TransferRequest) (*protocol.Transaction, error) {
	return txbuild.BuildPayment(ctx, l.inner, request)
}

// BuildCancel returns the unsigned transaction of request, for Sign or SignWith.
func (l *Ledger) BuildCancel(ctx context.Context, request CancelRequest) (*protocol.Transaction, error) {
	return txbuild.BuildCancel(ctx, l.inner, request)
}

// BuildTransfer checks request against both ledgers' parameters and returns its operation. It refuses a transfer
// that the destination's parameters would decline, which could only wait for its refund. See also CheckTransfer.
// An operation cannot hold request.ID, so that needs BuildPayment.
func (l *Ledger) BuildTransfer(ctx context.Context, request TransferRequest) (*protocol.Transfer, error) {
	return txbuild.BuildTransfer(ctx, l.inner, request)
}

// BuildSend checks request against the ledger's parameters and returns its operation. request.ID needs BuildPayment.
func (l *Ledger) BuildSend(ctx context.Context, request PaymentRequest) (*protocol.Send, error) {
	return txbuild.BuildSend(ctx, l.inner, request)
}

// GetPaymentFee returns the lowest fee of a single key's payment with an ID, or of its cancel.
func (l *Ledger) GetPaymentFee(ctx context.Context, denom string) (protocol.Amount, error) {
	return txbuild.GetPaymentFee(ctx, l.inner, denom)
}

// DefaultSequencedValidity leaves a signing ceremony two days.
// Its value is 48 * time.Hour.
const DefaultSequencedValidity = txbuild.DefaultSequencedValidity

// MultisigOptions controls BuildMultisigTransaction.
//
//	type MultisigOptions struct {
//		// Validity is at most protocol.MaxSequencedValidity with a sequence, and protocol.MaxValidity without.
//		// Zero selects DefaultSequencedValidity or DefaultValidity.
//		Validity time.Duration
//		// Sequenced gives the transaction the account's next sequence number. Of all transactions with one number,
//		// at most one executes.
//		Sequenced bool
//		// SequenceNumber, if set, is used instead, for example to prepare several transactions at once.
//		SequenceNumber *uint64
//		// ID is PaymentRequest.ID, for a *protocol.Transfer, a *protocol.Send or a *protocol.CancelPayment.
//		ID string
//		// ConfirmUnusual is PaymentRequest.ConfirmUnusual.
//		ConfirmUnusual bool
//	}
type MultisigOptions = txbuild.MultisigOptions

// BuildMultisigTransaction returns an unsigned transaction of a k-of-n account. Such an account pays the
// minimum fee once per signature and once for an ID, so it first raises a lower fee of operation to that. A transfer must pass CheckTransfer.
//
// The remaining steps need no network: pass AppendSignedBytes of the result to each signer, who calls
// protocol.DecodeUnsignedTransaction, CheckUnusualOffline and SignPartial, and then call CombineSignatures.
func (l *Ledger) BuildMultisigTransaction(
	ctx context.Context, account *protocol.MultisigAccount, operation protocol.Operation, options MultisigOptions,
) (*protocol.Transaction, error) {
	return txbuild.BuildMultisigTransaction(ctx, l.inner, account, operation, options)
}

// SignPartial returns one member's signature of a k-of-n transaction. It needs no network.
func SignPartial(transaction *protocol.Transaction, signer crypto.Signer) (protocol.Approval, error) {
	return txbuild.SignPartial(transaction, signer)
}

// ErrUnusual accompanies the *protocol.Rejection of an evident mistake that the caller has not confirmed.
var ErrUnusual = txbuild.ErrUnusual

// SignOption is an option of SignOperation.
//
//	type SignOption int
type SignOption = txbuild.SignOption

// ConfirmUnusual is PaymentRequest.ConfirmUnusual for SignOperation.
// Its value is 1.
const ConfirmUnusual SignOption = txbuild.ConfirmUnusual

// CheckUnusual fails with ErrUnusual if transaction is an evident mistake at the ledger's current minimum fee.
func (l *Ledger) CheckUnusual(ctx context.Context, transaction *protocol.Transaction) error {
	return txbuild.CheckUnusual(ctx, l.inner, transaction)
}

// CheckUnusualOffline is Ledger.CheckUnusual without a network, for a signer who knows minimumFee, the minimum fee of
// the transaction's denom. Its message has base units only.
func CheckUnusualOffline(transaction *protocol.Transaction, minimumFee protocol.Amount) error {
	return txbuild.CheckUnusualOffline(transaction, minimumFee)
}

// WindowOptions has the durations of the payments of package payout.
//
//	type WindowOptions struct {
//		// Validity is how long a block can include each transaction, at most protocol.MaxValidity. Zero selects DefaultValidity.
//		Validity time.Duration
//		// Timeout is how long each transfer can be credited. Zero selects DefaultTimeout.
//		Timeout time.Duration
//	}
//
//	// Validate returns the rejection with which signing would refuse every payment that has these durations, or nil.
//	func (o WindowOptions) Validate() error
type WindowOptions = txbuild.WindowOptions

// ComputeTimeoutHeight returns the timeout_height that gives a packet timeout to be credited on this ledger. It counts
// from the verified tip or, while the ledger is unreachable, from an estimate. The sending ledger counts
// protocol.MaxTimeout from its light client's height, so a timeout near that is shorter by the client's lag.
func (l *Ledger) ComputeTimeoutHeight(ctx context.Context, timeout time.Duration) (uint64, error) {
	return txbuild.ComputeTimeoutHeight(ctx, l.inner, timeout)
}

// CancelRequest describes the cancellation of a payment ID.
//
//	type CancelRequest struct {
//		// ID is the PaymentRequest.ID to cancel.
//		ID string
//		// ExactID is that of PaymentRequest.
//		ExactID bool
//		// FeeDenom may be any denom of the ledger.
//		FeeDenom string
//		// Fee is paid only if the cancel uses the ID. Zero selects the result of GetPaymentFee, times that of
//		// EstimateFeeMultiple.
//		Fee protocol.Amount
//		// MaxFeeMultiple is that of PaymentRequest.
//		MaxFeeMultiple uint64
//		// ConfirmUnusual permits a Fee above 1,000 times the lowest, which is otherwise refused with ErrUnusual.
//		ConfirmUnusual bool
//		// OnRetry is that of WaitOptions, for CancelPayment.
//		OnRetry func(cause error)
//	}
type CancelRequest = txbuild.CancelRequest
