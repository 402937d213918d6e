package txstatus

import (
	"fmt"
	"unicode/utf8"

	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// DerivePaymentID returns the payment ID of identifier, which must be valid UTF-8 and not empty.
func DerivePaymentID(identifier string) (protocol.PaymentID, error) {
	if identifier == "" || !utf8.ValidString(identifier) {
		return protocol.PaymentID{}, protocol.Rejectf(protocol.CodeInvalidField, "id", identifier, "expected UTF-8 text that is not empty")
	}
	return protocol.DerivePaymentID(identifier), nil
}

// GetContent returns what an included transaction pays.
func GetContent(s *Status) protocol.PaymentContent {
	return protocol.NewPaymentContent(s.Kind, s.ChannelID, &s.Packet.Payment)
}

// DescribeLoser returns the status of loser, whose payment ID winner has used.
func DescribeLoser(id protocol.Hash, loser *protocol.Transaction, winner *Status) *Status {
	if protocol.GetPaymentContent(loser.Operation).ConflictsWith(GetContent(winner)) {
		return &Status{ID: id, State: StateConflict, PaymentID: loser.PaymentID, Winner: winner}
	}
	return winner
}

// DecodePayment returns the transaction of r if that is known and has a payment ID, and otherwise nil.
func DecodePayment(r Reference) *protocol.Transaction {
	if transaction := DecodeTransaction(r); transaction != nil && !transaction.PaymentID.IsZero() {
		return transaction
	}
	return nil
}

// NewConflictError returns the ErrPaymentConflict that names winner.
func NewConflictError(winner *Status) error {
	return fmt.Errorf("%w: %s %s at height %d", sdkerr.ErrPaymentConflict, winner.Kind, winner.ID, winner.Included.Height)
}

// IsPaymentIDClaim reports whether code claims that another transaction has, or is about to use, the payment ID.
func IsPaymentIDClaim(code protocol.Code) bool {
	return code == protocol.CodePaymentIDUsed || code == protocol.CodePaymentIDPending
}
