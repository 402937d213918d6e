package protocol

import (
	"crypto"
	"crypto/rand"
	"time"
)

// A domain starts the signed bytes of every transaction, and versions their format.
const (
	version1Domain = "PRT1"
	version2Domain = "PRT2"
	multisigDomain = "PRM2"
	// sequencedDomain is for a single key with an account sequence.
	sequencedDomain = "PRT3"
	// paymentDomain is for a transaction with a payment ID. singleKeyTag precedes its signer, at the offset where a
	// k-of-n account has its threshold.
	paymentDomain = "PRT4"
	singleKeyTag  = 0
	domainSize    = len(version2Domain)
)

const (
	// NonceSize is the length of a transaction's nonce.
	NonceSize = 16
	// MaxTransactionSize bounds an encoded transaction. Only Governance approaches it.
	MaxTransactionSize = 20 << 10
	// MaxValidity bounds how far valid_until_height may be ahead of the including block.
	MaxValidity = 5 * time.Minute
	// MaxSequencedValidity replaces MaxValidity for a transaction with an account sequence. It is below
	// the default history retention, so that validators can still state non-inclusion.
	MaxSequencedValidity = 5 * 24 * time.Hour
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

// AccountSequence fixes the order of an account's transactions. It also prevents a replay without the ledger's
// set of recent IDs, so the transaction may stay valid for MaxSequencedValidity.
type AccountSequence struct {
	// Number must equal the number of sequenced transactions that the account has executed.
	Number uint64
	// ValidFromHeight is the first height that can execute the transaction. It shortens the history that
	// a proof of non-inclusion needs.
	ValidFromHeight uint64
}

// Transaction is a user's request to one ledger.
type Transaction struct {
	// NetworkID is zero in a version 1 transaction, which no version 2 block executes.
	NetworkID Hash
	LedgerID  string
	// Signer is the sender's key, unless Multisig is set.
	Signer PublicKey
	// Multisig is the sending k-of-n account, or nil. It requires a NetworkID.
	Multisig *MultisigAccount
	// Sequence may be nil. It requires a NetworkID and, without Multisig, version 3.
	Sequence *AccountSequence
	// PaymentID may be zero, except for a *CancelPayment. It requires a NetworkID, version 4, and an operation that AcceptsPaymentID.
	PaymentID        PaymentID
	Nonce            Nonce
	ValidUntilHeight uint64
	// Operation is a *Transfer, *Send, *OpenChannel, *CloseChannel, *CancelPayment or *Governance.
	Operation Operation
}

// Version returns the protocol version that introduced t's encoding.
func (t *Transaction) Version() Version {
	governance, isGovernance := t.Operation.(*Governance)
	if !t.PaymentID.IsZero() || (isGovernance && governance.Action == ActionSealHistory) {
		return Version4
	}
	if (isGovernance && governance.ValidUntilHeight != 0) || (t.Sequence != nil && t.Multisig == nil) {
		return Version3
	}
	return selectVersion(t.NetworkID)
}

// Sender returns the account that pays for t.
func (t *Transaction) Sender() Address {
	if t.Multisig != nil {
		return t.Multisig.Address()
	}
	return t.Signer.Address()
}

// GetFirstValidHeight returns the lowest height at which a ledger with blockInterval can execute t.
func (t *Transaction) GetFirstValidHeight(blockInterval time.Duration) uint64 {
	windowBlocks := GetMaxValidityBlocks(blockInterval)
	firstHeight := uint64(1)
	if t.Sequence != nil {
		windowBlocks = uint64(MaxSequencedValidity / blockInterval)
		firstHeight = max(firstHeight, t.Sequence.ValidFromHeight)
	}
	return max(firstHeight, t.ValidUntilHeight-min(t.ValidUntilHeight, windowBlocks))
}

// Sign sets t.Signer to the public key of privateKey and returns the signed transaction. It does
// not validate t, which must not be of a k-of-n account.
func (t *Transaction) Sign(privateKey PrivateKey) SignedTransaction {
	t.Signer = privateKey.PublicKey()
	signedBytes := t.AppendSignedBytes(make([]byte, 0, 224))
	signature := privateKey.Sign(signedBytes)
	return append(signedBytes, signature[:]...)
}

// SignWith is Sign for any Ed25519 signer, such as a key in a hardware security module.
func (t *Transaction) SignWith(signer crypto.Signer) (signed SignedTransaction, err error) {
	if t.Signer, err = GetSignerKey(signer); err != nil {
		return nil, err
	}
	signedBytes := t.AppendSignedBytes(make([]byte, 0, 224))
	approval, err := SignMessage(signer, signedBytes)
	if err != nil {
		return nil, err
	}
	return append(signedBytes, approval.Signature[:]...), nil
}

// AppendSignedBytes appends the bytes that the sender must sign.
func (t *Transaction) AppendSignedBytes(buffer []byte) []byte {
	hasPaymentID := !t.PaymentID.IsZero()
	switch {
	case hasPaymentID:
		buffer = t.appendTaggedSender(AppendBytes(append(buffer, paymentDomain...), t.LedgerID))
		buffer = AppendBool(append(buffer, t.NetworkID[:]...), t.Sequence != nil)
	case t.Multisig != nil:
		buffer = t.Multisig.appendFields(AppendBytes(append(buffer, multisigDomain...), t.LedgerID))
		buffer = AppendBool(append(buffer, t.NetworkID[:]...), t.Sequence != nil)
	case t.Sequence != nil:
		buffer = append(AppendBytes(append(buffer, sequencedDomain...), t.LedgerID), t.Signer[:]...)
		buffer = append(buffer, t.NetworkID[:]...)
	case t.NetworkID.IsZero():
		buffer = append(AppendBytes(append(buffer, version1Domain...), t.LedgerID), t.Signer[:]...)
	default:
		buffer = append(AppendBytes(append(buffer, version2Domain...), t.LedgerID), t.Signer[:]...)
		buffer = append(buffer, t.NetworkID[:]...)
	}
	if t.Sequence != nil {
		buffer = AppendUvarint(AppendUvarint(buffer, t.Sequence.Number), t.Sequence.ValidFromHeight)
	}
	if hasPaymentID {
		buffer = append(buffer, t.PaymentID[:]...)
	}
	buffer = append(buffer, t.Nonce[:]...)
	buffer = AppendUvarint(buffer, t.ValidUntilHeight)
	buffer = append(buffer, byte(t.Operation.Kind()))
	return t.Operation.appendFields(buffer)
}

func (t *Transaction) appendTaggedSender(buffer []byte) []byte {
	if t.Multisig != nil {
		return t.Multisig.appendFields(buffer)
	}
	return append(append(buffer, singleKeyTag), t.Signer[:]...)
}

// DecodeTransaction parses a signed transaction. It verifies neither the signatures nor the rules
// of Operation.Validate.
func DecodeTransaction(encoded []byte) (Transaction, error) {
	return new(TransactionDecoder).Decode(encoded)
}

// TransactionDecoder decodes a series of transactions. A transfer without a memo allocates nothing if the
// previous one had its ledger ID and denom. The zero value is ready for use.
type TransactionDecoder struct {
	ledgerID string
	transfer *Transfer
}

// Decode is DecodeTransaction, except that the next call overwrites an Operation that is a *Transfer.
func (d *TransactionDecoder) Decode(encoded []byte) (Transaction, error) {
	reader := NewReader(encoded)
	transaction := reader.readSignedBytes(d)
	if transaction.Multisig != nil {
		reader.readMultisigSignatures(transaction.Multisig)
	} else {
		reader.ReadFixed("signature", SignatureSize)
	}
	if err := reader.Finish(); err != nil {
		return Transaction{}, err
	}
	return transaction, nil
}

// DecodeUnsignedTransaction parses the result of Transaction.AppendSignedBytes, whose hash is the ID.
func DecodeUnsignedTransaction(signedBytes []byte) (Transaction, error) {
	reader := NewReader(signedBytes)
	transaction := reader.readSignedBytes(new(TransactionDecoder))
	if err := reader.Finish(); err != nil {
		return Transaction{}, err
	}
	return transaction, nil
}

func (r *Reader) readSignedBytes(decoder *TransactionDecoder) Transaction {
	if r.Len() > MaxTransactionSize {
		r.Failf("transaction", "%d bytes exceed the limit of %d", r.Len(), MaxTransactionSize)
	}
	domain := r.ReadFixed("format", domainSize)
	isVersion1 := string(domain) == version1Domain
	isMultisig := string(domain) == multisigDomain
	isSequenced := string(domain) == sequencedDomain
	hasPaymentID := string(domain) == paymentDomain
	if !isVersion1 && !isMultisig && !isSequenced && !hasPaymentID && string(domain) != version2Domain {
		r.Failf("format", "transaction starts with %q, expected %q, %q, %q or %q",
			domain, version2Domain, sequencedDomain, paymentDomain, multisigDomain)
	}
	r.updateString(&decoder.ledgerID, "ledger_id", MaxLedgerIDLength)
	transaction := Transaction{LedgerID: decoder.ledgerID}
	var threshold uint8
	if isMultisig || hasPaymentID {
		threshold = r.ReadUint8("threshold")
	}
	if isMultisig || threshold != singleKeyTag {
		transaction.Multisig = r.readMultisigAccount(threshold)
	} else {
		transaction.Signer = r.ReadPublicKey("signer")
	}
	if !isVersion1 {
		transaction.NetworkID = r.readNetworkID()
	}
	if isSequenced || ((isMultisig || hasPaymentID) && r.ReadBool("has_sequence")) {
		transaction.Sequence = new(r.readAccountSequence())
	}
	if hasPaymentID {
		transaction.PaymentID = r.readPaymentID()
	}
	copy(transaction.Nonce[:], r.ReadFixed("nonce", NonceSize))
	transaction.ValidUntilHeight = r.ReadUvarint("valid_until_height")
	transaction.Operation = decoder.readOperation(r, transaction.NetworkID)
	if r.Err() == nil {
		r.checkOperationForm(transaction.Operation.Kind(), hasPaymentID)
	}
	return transaction
}

func (r *Reader) checkOperationForm(kind OperationKind, hasPaymentID bool) {
	if hasPaymentID && !kind.AcceptsPaymentID() {
		r.Failf("operation", "%s cannot have a payment_id", kind)
	} else if !hasPaymentID && kind == OperationCancelPayment {
		r.Failf("operation", "%s needs a payment_id", kind)
	}
}

func (r *Reader) readAccountSequence() AccountSequence {
	return AccountSequence{Number: r.ReadUvarint("sequence"), ValidFromHeight: r.ReadUvarint("valid_from_height")}
}
