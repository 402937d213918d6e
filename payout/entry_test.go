package payout

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyAProofEndsATransaction(t *testing.T) {
	for _, status := range []client.Status{
		{State: client.StateUnknown},
		{State: client.StateUnknown, HistoryIncomplete: true},
		{State: client.StatePending},
		{State: client.StateSaved, Refundable: true},
		{State: client.StateUndetermined, Cause: client.ErrHistoryPruned},
		{State: client.StateUndetermined, Cause: client.ErrUnavailable},
	} {
		status.ID = protocol.Hash{1}
		entry := &Entry{State: StateSigned, TransactionID: status.ID}
		entry.applyStatus(&status, true, errors.New("rejected"))
		require.Contains(t, []State{StateSigned, StateSaved}, entry.State, status.State)
		require.Equal(t, status.ID, entry.TransactionID, status.State)
	}
}

func TestUnicodeFormsOfAMemoAreEqual(t *testing.T) {
	known := Withdrawal{Memo: "caf\u00e9"}
	require.NoError(t, Withdrawal{Memo: "cafe\u0301"}.checkUnchanged(known, StatePaid))
	require.ErrorIs(t, Withdrawal{Memo: "cafe"}.checkUnchanged(known, StatePaid), ErrReusedID)
}
