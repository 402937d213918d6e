package client

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
)

var (
	// ErrUnavailable means that too few endpoints gave a usable answer, or that the ledger refuses a
	// transaction only for now, during an overload or a protocol upgrade. The call may be retried.
	ErrUnavailable = sdkerr.ErrUnavailable
	// ErrOverloaded is the ErrUnavailable of endpoints that refuse work for now. If signing fails with it, no
	// transaction exists. Retry after a growing delay.
	ErrOverloaded = sdkerr.ErrOverloaded
	// ErrArchiveUnavailable is the ErrUnavailable for a finalized block that no endpoint or archive serves now.
	ErrArchiveUnavailable = sdkerr.ErrArchiveUnavailable
	// ErrHistoryPruned means that the requested blocks precede protocol version 4, and that every endpoint and mirror
	// has answered that it lacks them.
	ErrHistoryPruned = sdkerr.ErrHistoryPruned
	// ErrNetworkFileOutdated means that a network file of release 0.1.0 met protocol version 2.
	ErrNetworkFileOutdated = sdkerr.ErrNetworkFileOutdated
	// ErrIncompleteReference ends a wait for an expired transaction of which only the ID is known.
	ErrIncompleteReference = sdkerr.ErrIncompleteReference
	// ErrNoProof means that no block of protocol version 2 is known to have executed a transaction.
	ErrNoProof = sdkerr.ErrNoProof
	// ErrNoGateway means that a call needs a gateway's index, and the network file lists no gateway.
	ErrNoGateway = sdkerr.ErrNoGateway
)

// IsHistoryMissing is for a caller that treats a pruned block and one of an unreachable archive alike.
func IsHistoryMissing(err error) bool {
	return sdkerr.IsHistoryMissing(err)
}

var (
	// ErrPaymentConflict means that the payment ID was used by a payment with another kind, channel, receiver, denom,
	// amount or memo. The status that comes with it is of that payment.
	ErrPaymentConflict = sdkerr.ErrPaymentConflict
	// ErrUsedInGenesis means that the network's genesis lists the payment ID as used. No block proves its payment.
	ErrUsedInGenesis = sdkerr.ErrUsedInGenesis
	// ErrPaymentUnproven is the ErrUnavailable for a payment ID that a quorum attests as used, in a block that no endpoint
	// serves. The payment may have been made. Retry once an archive with that block is reachable.
	ErrPaymentUnproven = sdkerr.ErrPaymentUnproven
)

// GetRetryDelay returns the delay that an overloaded endpoint asked for. ok is false if err is
// not a `resource_exhausted` error with such a delay.
func GetRetryDelay(err error) (delay time.Duration, ok bool) {
	return remote.GetRetryDelay(err)
}
