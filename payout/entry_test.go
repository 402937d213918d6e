package payout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyAProofChangesAnEntry(t *testing.T) {
	for _, state := range []client.State{client.StateUnknown, client.StatePending, client.StateNotIncluded} {
		entry := &Entry{State: StateSigned, TransactionID: protocol.Hash{1}}
		entry.applyStatus(nil, &client.Status{ID: protocol.Hash{2}, State: state})
		require.Equal(t, &Entry{State: StateSigned, TransactionID: protocol.Hash{1}}, entry, state)
	}
}

func TestUnicodeFormsOfAMemoAreEqual(t *testing.T) {
	known := Withdrawal{Memo: "caf\u00e9"}
	require.True(t, Withdrawal{Memo: "cafe\u0301"}.HasSamePayment(known))
	require.False(t, Withdrawal{Memo: "cafe"}.HasSamePayment(known))
}
