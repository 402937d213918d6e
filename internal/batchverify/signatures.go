package batchverify

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/proofrelay/proofrelay/internal/batchverify/ifma"
	"github.com/proofrelay/proofrelay/protocol"
)

// A failed batch is checked again in parts of fallbackBatchSize, and only the failed parts one by one,
// which limits what one forgery adds to the cost of its batch.
const fallbackBatchSize = 32

// verifySignatures returns, for each transaction, whether all of its signatures are valid. Every false
// result comes from the library's verification of that transaction alone.
func verifySignatures(transactions []protocol.SignedTransaction) (isValid []bool) {
	if len(transactions) == 1 {
		return []bool{transactions[0].VerifySignatures()}
	}
	if checkBatchEquation(transactions) {
		return slices.Repeat([]bool{true}, len(transactions))
	}
	partSize := 1
	if len(transactions) > fallbackBatchSize {
		partSize = fallbackBatchSize
	}
	for part := range slices.Chunk(transactions, partSize) {
		isValid = append(isValid, verifySignatures(part)...)
	}
	return isValid
}

// checkBatchEquation reports whether every signature is valid.
func checkBatchEquation(transactions []protocol.SignedTransaction) bool {
	return getBackend().verifyBatch(listEntries(transactions))
}

func listEntries(transactions []protocol.SignedTransaction) []ifma.Entry {
	entries := make([]ifma.Entry, 0, len(transactions))
	for _, transaction := range transactions {
		for index := range transaction.SignatureCount() {
			publicKey, signature := transaction.GetSignature(index)
			entries = append(entries, ifma.Entry{
				PublicKey: (*[protocol.PublicKeySize]byte)(publicKey),
				Signature: (*[protocol.SignatureSize]byte)(signature),
				Message:   transaction.SignedBytes(),
			})
		}
	}
	return entries
}

func verifyWithLibrary(entries []ifma.Entry) bool {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(entries)).ForceNoPublicKeyExpansion()
	options := protocol.NewVerifyOptions()
	for _, entry := range entries {
		verifier.AddWithOptions(entry.PublicKey[:], entry.Message, entry.Signature[:], options)
	}
	return verifier.VerifyBatchOnly(nil)
}
