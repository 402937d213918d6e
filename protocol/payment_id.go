package protocol

import (
	"encoding/hex"
	"strings"
)

// PaymentIDSize is the length of a payment ID.
const PaymentIDSize = 16

// PaymentID names a payment among all payments of one sender on one ledger. The ledger executes at most one
// transaction per sender and payment ID, ever. The zero value means that a transaction has none. Its text form is
// lowercase hexadecimal.
type PaymentID [PaymentIDSize]byte

// DerivePaymentID returns the payment ID of the caller's own identifier, such as a withdrawal's number. The
// identifier is exact, so letter case counts. An empty one gives the zero PaymentID.
func DerivePaymentID(identifier string) PaymentID {
	if identifier == "" {
		return PaymentID{}
	}
	digest := HashBytes([]byte("PRI4" + identifier))
	return PaymentID(digest[:])
}

// ParsePaymentID parses 32 hexadecimal digits in either case. field names the input in an error.
func ParsePaymentID(field, text string) (id PaymentID, err error) {
	err = parseHex(id[:], field, text)
	return id, err
}

func (id PaymentID) String() string { return hex.EncodeToString(id[:]) }

// IsZero reports whether every byte is zero.
func (id PaymentID) IsZero() bool { return id == PaymentID{} }

// MarshalText implements encoding.TextMarshaler.
func (id PaymentID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PaymentID) UnmarshalText(text []byte) error {
	return parseHex(id[:], "payment_id", string(text))
}

// readPaymentID rejects zero, which would re-encode as a transaction without a payment ID.
func (r *Reader) readPaymentID() (id PaymentID) {
	copy(id[:], r.ReadFixed("payment_id", PaymentIDSize))
	if id.IsZero() {
		r.Failf("payment_id", "is zero")
	}
	return id
}

// CancelPayment uses the payment ID of its transaction and pays nobody, so that no payment with that ID can execute
// afterwards. The validators receive the whole fee. It requires version 4.
type CancelPayment struct {
	FeeDenom string
	Fee      Amount
}

// Kind implements Operation.
func (*CancelPayment) Kind() OperationKind { return OperationCancelPayment }

// Validate implements Operation. Every combination of the fields is well formed.
func (*CancelPayment) Validate() error { return nil }

func (c *CancelPayment) appendFields(buffer []byte) []byte {
	return AppendAmount(AppendBytes(buffer, c.FeeDenom), c.Fee)
}

func (r *Reader) readCancelPayment() CancelPayment {
	return CancelPayment{FeeDenom: r.ReadString("fee_denom", MaxDenomLength), Fee: r.ReadAmount("fee")}
}

// AcceptsPaymentID reports whether a transaction with an operation of kind k may have a payment ID.
func (k OperationKind) AcceptsPaymentID() bool {
	return k == OperationTransfer || k == OperationSend || k == OperationCancelPayment
}

// CountMinimumFees returns how many minimum fees of its denom a transaction must pay at least.
func CountMinimumFees(signatureCount int, hasPaymentID bool) uint64 {
	if hasPaymentID {
		return uint64(signatureCount) + 1
	}
	return uint64(signatureCount)
}

// AnnouncementMemoPrefix starts the memo with which a payer of release 0.3.0 announces payments that have no payment ID.
const AnnouncementMemoPrefix = "proofrelay/payout/v1/"

// IsAnnouncement reports whether s, signed by sender, is such an announcement. Version 4 refuses it, which stops that
// payer before it can repeat a payment that has an ID.
func (s *Send) IsAnnouncement(sender Address) bool {
	return s.Receiver == sender && strings.HasPrefix(s.Memo, AnnouncementMemoPrefix)
}

// MaxPaymentLookups is the most payment IDs in one lookup.
const MaxPaymentLookups = 4096

// PaymentAttestation is a validator's statement of which payment IDs of one sender the finalized blocks up to Height have used.
type PaymentAttestation struct {
	NetworkID Hash
	LedgerID  string
	Sender    Address
	Height    uint64
	// IsUsed has one element for each of PaymentIDs.
	PaymentIDs []PaymentID
	IsUsed     []bool
}

// GetSignedBytes returns the bytes that the validator signs.
func (a PaymentAttestation) GetSignedBytes() []byte {
	uses := make([]byte, 0, len(a.PaymentIDs)*(PaymentIDSize+1))
	for index, id := range a.PaymentIDs {
		uses = AppendBool(append(uses, id[:]...), a.IsUsed[index])
	}
	buffer := appendHashes(AppendBytes([]byte("PRU4"), a.LedgerID), a.NetworkID)
	return appendHashes(AppendUvarint(append(buffer, a.Sender[:]...), a.Height), HashBytes(uses))
}
