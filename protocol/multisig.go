package protocol

import (
	"bytes"
	"slices"
)

// MaxMultisigKeys is the most keys of a k-of-n account.
const MaxMultisigKeys = 20

// indexedSignatureSize is the length of a key index and a signature in a k-of-n transaction.
const indexedSignatureSize = 1 + SignatureSize

// MultisigAccount is a k-of-n account: any Threshold of PublicKeys control it.
type MultisigAccount struct {
	Threshold int `json:"threshold" toml:"threshold"`
	// PublicKeys is in ascending order.
	PublicKeys []PublicKey `json:"public_keys" toml:"public_keys"`
}

// NewMultisigAccount returns the account of a sorted copy of publicKeys, or the reason that it is invalid.
// Unlike Validate, it also refuses a key for which anyone can sign.
func NewMultisigAccount(threshold int, publicKeys []PublicKey) (*MultisigAccount, error) {
	for _, publicKey := range publicKeys {
		if err := publicKey.Validate(); err != nil {
			return nil, err
		}
	}
	account := &MultisigAccount{Threshold: threshold, PublicKeys: slices.SortedFunc(slices.Values(publicKeys), comparePublicKeys)}
	return account, account.Validate()
}

func comparePublicKeys(left, right PublicKey) int { return bytes.Compare(left[:], right[:]) }

// Validate checks the threshold, and that the keys are sorted and distinct.
func (a *MultisigAccount) Validate() error {
	if len(a.PublicKeys) == 0 || len(a.PublicKeys) > MaxMultisigKeys {
		return Rejectf(CodeInvalidField, "public_keys", len(a.PublicKeys), "expected 1 to %d keys", MaxMultisigKeys)
	}
	if a.Threshold < 1 || a.Threshold > len(a.PublicKeys) {
		return Rejectf(CodeInvalidField, "threshold", a.Threshold, "expected 1 to %d, the number of keys", len(a.PublicKeys))
	}
	for index := 1; index < len(a.PublicKeys); index++ {
		if comparePublicKeys(a.PublicKeys[index-1], a.PublicKeys[index]) >= 0 {
			return Rejectf(CodeInvalidField, "public_key", a.PublicKeys[index], "is repeated or not in ascending order")
		}
	}
	return nil
}

// Address returns the account's address, on either ledger. Its preimage is longer than a public key,
// so no single key controls it.
func (a *MultisigAccount) Address() Address {
	digest := HashBytes(a.appendFields([]byte(multisigDomain)))
	return Address(digest[:AddressSize])
}

func (a *MultisigAccount) appendFields(buffer []byte) []byte {
	buffer = append(buffer, byte(a.Threshold), byte(len(a.PublicKeys)))
	for _, publicKey := range a.PublicKeys {
		buffer = append(buffer, publicKey[:]...)
	}
	return buffer
}

// readMultisigAccount reads the fields that follow threshold.
func (r *Reader) readMultisigAccount(threshold uint8) *MultisigAccount {
	account := &MultisigAccount{Threshold: int(threshold)}
	for range r.ReadCount("public_keys", MaxMultisigKeys) {
		account.PublicKeys = append(account.PublicKeys, r.ReadPublicKey("public_keys"))
	}
	if err := account.Validate(); err != nil {
		r.Failf("account", "%v", err)
	}
	return account
}

// readMultisigSignatures requires ascending key indexes, so that no key counts twice.
func (r *Reader) readMultisigSignatures(account *MultisigAccount) {
	previousIndex := -1
	for range account.Threshold {
		keyIndex := int(r.ReadUint8("key_index"))
		if keyIndex <= previousIndex || keyIndex >= len(account.PublicKeys) {
			r.Failf("key_index", "is %d, expected %d to %d", keyIndex, previousIndex+1, len(account.PublicKeys)-1)
			return
		}
		previousIndex = keyIndex
		r.ReadFixed("signature", SignatureSize)
	}
}

// CombineSignatures returns the transaction of the account t.Multisig with signatures of its signed bytes.
// It verifies each signature, and uses the first Threshold of them in key order.
func (t *Transaction) CombineSignatures(signatures []Approval) (SignedTransaction, error) {
	if t.Multisig == nil {
		return nil, Rejectf(CodeInvalidField, "signer", t.Signer, "is not a k-of-n account")
	}
	encoded := t.AppendSignedBytes(nil)
	signaturesByKey := make(map[PublicKey]Signature, len(signatures))
	for _, approval := range signatures {
		if !slices.Contains(t.Multisig.PublicKeys, approval.PublicKey) {
			return nil, Rejectf(CodeUnauthorized, "public_key", approval.PublicKey, "is not a key of the account")
		}
		if !approval.PublicKey.Verify(encoded, approval.Signature) {
			return nil, Rejectf(CodeInvalidSignature, "public_key", approval.PublicKey, "signature does not match the transaction")
		}
		signaturesByKey[approval.PublicKey] = approval.Signature
	}
	if len(signaturesByKey) < t.Multisig.Threshold {
		return nil, Rejectf(CodeUnauthorized, "signatures", len(signaturesByKey), "expected %d from distinct keys", t.Multisig.Threshold)
	}
	size := len(encoded) + t.Multisig.Threshold*indexedSignatureSize
	for keyIndex, publicKey := range t.Multisig.PublicKeys {
		if signature, found := signaturesByKey[publicKey]; found {
			encoded = append(append(encoded, byte(keyIndex)), signature[:]...)
		}
	}
	return encoded[:size:size], nil
}
