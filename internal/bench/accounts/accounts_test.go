package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestCachedKeysSignLikeDerivedKeys(t *testing.T) {
	set, err := Derive(t.Context(), derivationChunkSize+1)
	require.NoError(t, err)
	addresses := make(map[protocol.Address]bool)
	for _, index := range []uint64{0, 1, derivationChunkSize, set.Count() + 5} {
		transaction := protocol.Transaction{LedgerID: "kestrel", Operation: new(protocol.Transfer)}
		signed := set.AppendSigned([]byte("prefix"), &transaction, index)
		require.Equal(t, append([]byte("prefix"), transaction.Sign(DeriveKey(index))...), signed)
		require.Equal(t, DeriveKey(index).Address(), set.GetAddress(index))
		addresses[set.GetAddress(index)] = true
	}
	require.Len(t, addresses, 4)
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
