package batchverify

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/proofrelay/proofrelay/protocol"
)

// verifySignatures returns, for each transaction, whether its signature is valid.
func verifySignatures(transactions []protocol.SignedTransaction) []bool {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(transactions)).ForceNoPublicKeyExpansion()
	options := protocol.NewVerifyOptions()
	for _, transaction := range transactions {
		signer, signature := transaction.Signer(), transaction.Signature()
		verifier.AddWithOptions(signer[:], transaction.SignedBytes(), signature[:], options)
	}
	_, isValid := verifier.Verify(nil)
	return isValid
}
