package protocol

import (
	"crypto/rand"
	"time"
)

const (
	// transactionDomain starts the signed bytes of every transaction, and versions their format.
	transactionDomain = "PRT1"

	// NonceSize is the length of a transaction's nonce.
	NonceSize = 16
	// MaxTransactionSize bounds an encoded transaction. Only Governance approaches it.
	MaxTransactionSize = 20 << 10
	// MaxValidity bounds how far valid_until_height may be ahead of the including block.
	MaxValidity = 5 * time.Minute
)

// GetMaxValidityBlocks returns W, the length of the validity window in blocks. A transaction can be
// included at height h only if h <= valid_until_height <= h + W.
func GetMaxValidityBlocks(blockInterval time.Duration) uint64 {
	return uint64(MaxValidity / blockInterval)
}

// Nonce makes otherwise identical transactions distinct.
type Nonce [NonceSize]byte

// GenerateNonce returns a random nonce.
func GenerateNonce() (nonce Nonce) {
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never returns an error.
	return nonce
}

// Transaction is a user's request to one ledger.
type Transaction struct {
	LedgerID         string
	Signer           PublicKey
	Nonce            Nonce
	ValidUntilHeight uint64
	// Operation is a *Transfer, *Send, *OpenChannel or *Governance.
	Operation Operation
}

// SignedTransaction is the wire form of a transaction: its signed bytes, then the signature. Its
// methods require bytes that Sign returned or DecodeTransaction accepted.
type SignedTransaction []byte

// SignedBytes returns the part that the signature covers.
func (s SignedTransaction) SignedBytes() []byte { return s[:len(s)-SignatureSize] }

// Signature returns the signer's signature.
func (s SignedTransaction) Signature() Signature { return Signature(s[len(s)-SignatureSize:]) }

// Signer returns the key that must have produced Signature.
func (s SignedTransaction) Signer() PublicKey {
	ledgerIDLength := int(s[len(transactionDomain)])
	return PublicKey(s[len(transactionDomain)+1+ledgerIDLength:])
}

// ID returns the transaction ID, which does not depend on the signature.
func (s SignedTransaction) ID() Hash { return HashBytes(s.SignedBytes()) }

// Sign sets t.Signer to the public key of privateKey and returns the signed transaction. It does
// not validate t.
func (t *Transaction) Sign(privateKey PrivateKey) SignedTransaction {
	t.Signer = privateKey.PublicKey()
	signedBytes := t.AppendSignedBytes(make([]byte, 0, 192))
	signature := privateKey.Sign(signedBytes)
	return append(signedBytes, signature[:]...)
}

// AppendSignedBytes appends the bytes that t.Signer must sign.
func (t *Transaction) AppendSignedBytes(buffer []byte) []byte {
	buffer = append(buffer, transactionDomain...)
	buffer = AppendBytes(buffer, t.LedgerID)
	buffer = append(buffer, t.Signer[:]...)
	buffer = append(buffer, t.Nonce[:]...)
	buffer = AppendUvarint(buffer, t.ValidUntilHeight)
	buffer = append(buffer, byte(t.Operation.Kind()))
	return t.Operation.appendFields(buffer)
}

// DecodeTransaction parses a signed transaction. It verifies neither the signature nor the rules
// of Operation.Validate.
func DecodeTransaction(encoded []byte) (Transaction, error) {
	reader := NewReader(encoded)
	if len(encoded) > MaxTransactionSize {
		reader.Failf("transaction", "%d bytes exceed the limit of %d", len(encoded), MaxTransactionSize)
	}
	if domain := reader.ReadFixed("format", len(transactionDomain)); string(domain) != transactionDomain {
		reader.Failf("format", "transaction starts with %q, expected %q", domain, transactionDomain)
	}
	transaction := Transaction{
		LedgerID: reader.ReadString("ledger_id", MaxLedgerIDLength),
		Signer:   reader.ReadPublicKey("signer"),
	}
	copy(transaction.Nonce[:], reader.ReadFixed("nonce", NonceSize))
	transaction.ValidUntilHeight = reader.ReadUvarint("valid_until_height")
	transaction.Operation = readOperation(reader)
	reader.ReadFixed("signature", SignatureSize)
	if err := reader.Finish(); err != nil {
		return Transaction{}, err
	}
	return transaction, nil
}
