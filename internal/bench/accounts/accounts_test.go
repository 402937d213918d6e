package accounts

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestCachedKeysEqualDerivedKeys(t *testing.T) {
	set, err := Derive(t.Context(), 4096+1)
	require.NoError(t, err)
	addresses := make(map[protocol.Address]bool)
	for _, index := range []uint64{0, 1, 4096, set.Count() + 5} {
		transaction := protocol.Transaction{LedgerID: "kestrel", Operation: new(protocol.Transfer)}
		signed := set.AppendSigned([]byte("prefix"), &transaction, index)
		expected := transaction.Sign(DeriveKey(index))
		require.Equal(t, append([]byte("prefix"), expected.SignedBytes()...), signed[:len(signed)-protocol.SignatureSize])
		require.True(t, protocol.SignedTransaction(signed[len("prefix"):]).VerifySignatures())
		require.Equal(t, DeriveKey(index).Address(), set.GetAddress(index))
		addresses[set.GetAddress(index)] = true
	}
	require.Len(t, addresses, 4)
}

func TestSignaturesAreValidAndHaveDistinctNonces(t *testing.T) {
	set, err := Derive(t.Context(), 3)
	require.NoError(t, err)
	const signatureCount = 3 * nonceBatchSize
	noncePoints := make(map[[32]byte]bool)
	for index := range uint64(signatureCount) {
		transaction := protocol.Transaction{LedgerID: "kestrel", Operation: new(protocol.Transfer)}
		signed := protocol.SignedTransaction(set.AppendSigned(nil, &transaction, index%set.Count()))
		signature := signed.Signature()
		require.True(t, ed25519.Verify(transaction.Signer[:], signed.SignedBytes(), signature[:]), "signature %d", index)
		noncePoints[[32]byte(signature[:])] = true
	}
	require.Len(t, noncePoints, signatureCount)
}

func BenchmarkSignTransfer(b *testing.B) {
	set, err := Derive(b.Context(), 1)
	require.NoError(b, err)
	transaction := protocol.Transaction{LedgerID: "kestrel", Operation: new(protocol.Transfer)}
	for index, name := range []string{"cached_public_key", "derived_public_key"} {
		b.Run(name, func(b *testing.B) {
			var buffer []byte
			for b.Loop() {
				buffer = set.AppendSigned(buffer[:0], &transaction, uint64(index))
			}
		})
	}
}
