package payout

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestOnlyNonInclusionDiscardsATransaction(t *testing.T) {
	for _, status := range []client.Status{
		{State: client.StateUnknown},
		{State: client.StateUnknown, HistoryIncomplete: true},
		{State: client.StatePending},
		{State: client.StateSaved, Refundable: true},
		{State: client.StateUndetermined, Cause: client.ErrHistoryPruned},
		{State: client.StateUndetermined, Cause: client.ErrUnavailable},
		{State: client.StateRefunded},
	} {
		entry := &Entry{State: StateSigned, Transaction: []byte{1}}
		entry.applyStatus(&status, true, errors.New("rejected"))
		require.NotContains(t, []State{StateUnsigned, StatePaid}, entry.State, status.State)
		require.NotNil(t, entry.Transaction, status.State)
	}
}
