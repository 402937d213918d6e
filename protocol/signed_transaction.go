package protocol

// SignedTransaction is the wire form of a transaction: its signed bytes, then one signature or, for a
// k-of-n account, k pairs of a key index and a signature. Its methods require bytes that this package
// signed or DecodeTransaction accepted.
type SignedTransaction []byte

// keysOffset is where the keys of a k-of-n account start, after the threshold and the key count.
const keysOffset = 2

func (s SignedTransaction) hasPaymentID() bool { return string(s[:domainSize]) == paymentDomain }

// getSenderOffset returns the offset of the field after the ledger ID.
func (s SignedTransaction) getSenderOffset() int { return domainSize + 1 + int(s[domainSize]) }

func (s SignedTransaction) isMultisig() bool {
	return string(s[:domainSize]) == multisigDomain || (s.hasPaymentID() && s[s.getSenderOffset()] != singleKeyTag)
}

// getAccountField returns the bytes from the signer's key, or from the k-of-n account, on.
func (s SignedTransaction) getAccountField() []byte {
	if s.hasPaymentID() && !s.isMultisig() {
		return s[s.getSenderOffset()+1:]
	}
	return s[s.getSenderOffset():]
}

// SignatureCount returns the number of signatures, all of which must be valid.
func (s SignedTransaction) SignatureCount() int {
	if s.isMultisig() {
		return int(s.getAccountField()[0])
	}
	return 1
}

// SignedBytes returns the part that the signatures cover.
func (s SignedTransaction) SignedBytes() []byte {
	if s.isMultisig() {
		return s[:len(s)-s.SignatureCount()*indexedSignatureSize]
	}
	return s[:len(s)-SignatureSize]
}

// Signature returns the only signature of a single key, or the last one of a k-of-n account.
func (s SignedTransaction) Signature() Signature { return Signature(s[len(s)-SignatureSize:]) }

// GetSignature returns the signature at index, which must be less than SignatureCount, and the key that
// must have produced it. Both alias s.
func (s SignedTransaction) GetSignature(index int) (*PublicKey, *Signature) {
	account := s.getAccountField()
	signatures := s[len(s.SignedBytes()):]
	if !s.isMultisig() {
		return (*PublicKey)(account), (*Signature)(signatures)
	}
	indexed := signatures[index*indexedSignatureSize:]
	return (*PublicKey)(account[keysOffset+int(indexed[0])*PublicKeySize:]), (*Signature)(indexed[1:])
}

// VerifySignatures reports whether every signature is valid.
func (s SignedTransaction) VerifySignatures() bool {
	for index := range s.SignatureCount() {
		if publicKey, signature := s.GetSignature(index); !publicKey.Verify(s.SignedBytes(), *signature) {
			return false
		}
	}
	return true
}

// ID returns the transaction ID, which does not depend on the signatures.
func (s SignedTransaction) ID() Hash { return HashBytes(s.SignedBytes()) }

// GetReceiverAndMemo returns those fields of a Transfer or a Send without allocating, so that a pool need
// not hold decoded copies. memo aliases s.
func (s SignedTransaction) GetReceiverAndMemo() (receiver Address, memo []byte) {
	account := s.getAccountField()
	reader := NewReader(account)
	switch string(s[:domainSize]) {
	case multisigDomain, paymentDomain:
		accountSize := PublicKeySize
		if s.isMultisig() {
			accountSize = keysOffset + int(account[1])*PublicKeySize
		}
		reader.ReadFixed("account", accountSize+HashSize)
		if reader.ReadBool("has_sequence") {
			reader.readAccountSequence()
		}
		if s.hasPaymentID() {
			reader.ReadFixed("payment_id", PaymentIDSize)
		}
	case sequencedDomain:
		reader.ReadFixed("signer", PublicKeySize+HashSize)
		reader.readAccountSequence()
	case version2Domain:
		reader.ReadFixed("signer", PublicKeySize+HashSize)
	default:
		reader.ReadFixed("signer", PublicKeySize)
	}
	reader.ReadFixed("nonce", NonceSize)
	reader.ReadUvarint("valid_until_height")
	reader.ReadUint8("operation")
	receiver = reader.ReadAddress("receiver")
	// An amount's length byte is below 128, so it is also a uvarint.
	for _, field := range [...]string{"denom", "amount", "fee"} {
		reader.ReadBytes(field, MaxDenomLength)
	}
	return receiver, reader.ReadBytes("memo", MaxMemoSize)
}
