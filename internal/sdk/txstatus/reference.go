package txstatus

import (
	"encoding/base64"
	"strings"

	"github.com/proofrelay/proofrelay/protocol"
)

// Reference identifies a transaction in a query. An ID alone finds an executed transaction. StateNotIncluded
// also depends on the transaction's network, ledger and validity window, so it needs a reference from
// NewReference or ParseReference, which take those from bytes that hash to the ID.
type Reference struct {
	ID protocol.Hash
	// ValidUntilHeight is the transaction's own in a result of NewReference. Setting it proves nothing.
	ValidUntilHeight uint64
	// signedBytes is empty or a valid encoding. A string keeps Reference comparable.
	signedBytes string
	// includedHeight, if not 0, is proven to have executed the transaction.
	includedHeight uint64
}

// NewReference returns the Reference of a signed transaction, whose signatures it verifies.
func NewReference(signed protocol.SignedTransaction) (Reference, error) {
	reference, err := DecodeReference(signed)
	if err == nil {
		err = CheckSignatures(signed)
	}
	if err != nil {
		return Reference{}, err
	}
	return reference, nil
}

// NewIncludedReference returns the Reference of a transaction that the block at height is proven to have executed.
func NewIncludedReference(id protocol.Hash, height uint64) Reference {
	return Reference{ID: id, includedHeight: height}
}

// GetIncludedHeight returns the height that was passed to NewIncludedReference, or 0.
func GetIncludedHeight(r Reference) uint64 { return r.includedHeight }

// HasSignedBytes reports whether r has more than an ID.
func HasSignedBytes(r Reference) bool { return r.signedBytes != "" }

// CheckSignatures detects damage to a decodable transaction. A damaged copy has another ID, which is provably
// not included even if the original was paid.
func CheckSignatures(signed protocol.SignedTransaction) error {
	if !signed.VerifySignatures() {
		return protocol.Rejectf(protocol.CodeInvalidSignature, "signature", "",
			"does not match the transaction; if this is a damaged copy, the original may have been executed")
	}
	return nil
}

// DecodeReference is NewReference without the check of the signatures.
func DecodeReference(signed protocol.SignedTransaction) (Reference, error) {
	transaction, err := protocol.DecodeTransaction(signed)
	if err != nil {
		return Reference{}, err
	}
	return Reference{ID: signed.ID(), ValidUntilHeight: transaction.ValidUntilHeight, signedBytes: string(signed.SignedBytes())}, nil
}

// ParseReference parses a transaction ID or the result of Reference.String.
func ParseReference(text string) (Reference, error) {
	idText, encoded, hasPeriod := strings.Cut(strings.TrimSpace(text), ".")
	id, err := protocol.ParseHash("id", idText)
	if err != nil || !hasPeriod {
		return Reference{ID: id}, err
	}
	signedBytes, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || protocol.HashBytes(signedBytes) != id {
		return Reference{}, protocol.Rejectf(protocol.CodeInvalidField, "reference", text,
			"the part after the period does not match the transaction ID")
	}
	transaction, err := protocol.DecodeUnsignedTransaction(signedBytes)
	if err != nil {
		return Reference{}, err
	}
	return Reference{ID: id, ValidUntilHeight: transaction.ValidUntilHeight, signedBytes: string(signedBytes)}, nil
}

// String returns the ID and, if they are known, a period and the signed bytes in base64url. Those reveal the
// transaction's contents but have no signature, so nobody can submit them.
func (r Reference) String() string {
	if DecodeTransaction(r) == nil {
		return r.ID.String()
	}
	return r.ID.String() + "." + base64.RawURLEncoding.EncodeToString([]byte(r.signedBytes))
}

// LedgerID returns the ledger that the transaction was signed for, or "" if r has only an ID.
func (r Reference) LedgerID() string {
	if transaction := DecodeTransaction(r); transaction != nil {
		return transaction.LedgerID
	}
	return ""
}

// DecodeTransaction returns the transaction that has r.ID, or nil if its contents are not known.
func DecodeTransaction(r Reference) *protocol.Transaction {
	signedBytes := []byte(r.signedBytes)
	if protocol.HashBytes(signedBytes) != r.ID {
		return nil
	}
	transaction, err := protocol.DecodeUnsignedTransaction(signedBytes)
	if err != nil {
		return nil
	}
	return &transaction
}
