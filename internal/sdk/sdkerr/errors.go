package sdkerr

import (
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	// ErrUnavailable means that too few endpoints gave a usable answer, or that the ledger refuses a
	// transaction only for now, during an overload or a protocol upgrade. The call may be retried.
	ErrUnavailable = errors.New("ledger is unavailable")
	// ErrOverloaded is the ErrUnavailable of endpoints that refuse work for now. If signing fails with it, no
	// transaction exists. Retry after a growing delay.
	ErrOverloaded = fmt.Errorf("%w because of an overload", ErrUnavailable)
	// ErrArchiveUnavailable is the ErrUnavailable for a finalized block that no endpoint or archive serves now.
	ErrArchiveUnavailable = fmt.Errorf("%w", ErrUnavailable)
	// ErrHistoryPruned means that the requested blocks precede protocol version 4, and that every endpoint and mirror
	// has answered that it lacks them.
	ErrHistoryPruned = errors.New("height is older than the retained history")
	// ErrNetworkFileOutdated means that a network file of release 0.1.0 met protocol version 2.
	ErrNetworkFileOutdated = trust.ErrNetworkFileOutdated
	// ErrIncompleteReference ends a wait for an expired transaction of which only the ID is known.
	ErrIncompleteReference = errors.New("an ID alone cannot prove non-inclusion: use the signed transaction or its reference")
	// ErrNoProof means that no block of protocol version 2 is known to have executed a transaction.
	ErrNoProof = errors.New("there is no transfer proof")
	// ErrNoGateway means that a call needs a gateway's index, and the network file lists no gateway.
	ErrNoGateway = errors.New("the network file lists no gateways")
)

// ErrLagging is the ErrUnavailable of endpoints that answer, but lack a block that they normally get within moments.
var ErrLagging = fmt.Errorf("%w", ErrUnavailable)

// retryableRejection is a *protocol.Rejection that is also ErrUnavailable.
type retryableRejection struct{ error }

func (e retryableRejection) Unwrap() error { return e.error }

func (e retryableRejection) Is(target error) bool { return target == ErrUnavailable }

// MarkRetryable makes rejection match ErrUnavailable if the same bytes will be accepted later.
func MarkRetryable(rejection error) error {
	if code := protocol.GetRejectionCode(rejection); code == protocol.CodeUpgradePending ||
		code == protocol.CodeOverloaded {
		return retryableRejection{rejection}
	}
	return rejection
}

// IsHistoryMissing is for a caller that treats a pruned block and one of an unreachable archive alike.
func IsHistoryMissing(err error) bool {
	return errors.Is(err, ErrHistoryPruned) || errors.Is(err, ErrArchiveUnavailable)
}

var (
	// ErrPaymentConflict means that the payment ID was used by a payment with another kind, channel, receiver, denom,
	// amount or memo. The status that comes with it is of that payment.
	ErrPaymentConflict = errors.New("the payment ID was used by a different payment")
	// ErrUsedInGenesis means that the network's genesis lists the payment ID as used. No block proves its payment.
	ErrUsedInGenesis = errors.New("the payment ID was used before this network's first block")
	// ErrPaymentUnproven is the ErrUnavailable for a payment ID that a quorum attests as used, in a block that no endpoint
	// serves. The payment may have been made. Retry once an archive with that block is reachable.
	ErrPaymentUnproven = fmt.Errorf("%w, and the payment may have been made", ErrUnavailable)
)

// IsUnprovenUse reports whether err says that a quorum attests an ID as used, and that no block proves its payment.
func IsUnprovenUse(err error) bool {
	return errors.Is(err, ErrUsedInGenesis) || errors.Is(err, ErrPaymentUnproven)
}
