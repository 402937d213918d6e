package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestImportKeepsEveryRecordThatMayHavePaid(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	p.SkipHistory = true
	row := p.withdrawals[0]
	expired := Entry{Withdrawal: row, State: StateSigned, Transaction: p.signWithoutSubmitting()}
	p.waitForNextWindow()
	executed, err := p.Ledger.SignSend(t.Context(), p.Key, client.PaymentRequest{Receiver: row.Receiver, Denom: row.Denom, Amount: row.Amount})
	require.NoError(t, err)
	require.True(t, p.executeTransaction(executed))
	refunded := Entry{Withdrawal: row, State: StateRefunded, TransactionID: protocol.Hash{1}}
	requireOutcome := func(first, second Entry, expectedState State, expectedID protocol.Hash) {
		for _, records := range [][]Entry{{first, second}, {second, first}} {
			require.NoError(t, os.Remove(p.storePath))
			for range 2 {
				for _, record := range records {
					p.usePayer(func(payer *Payer) { require.NoError(t, payer.Import([]Entry{record}, nil)) })
				}
				require.Equal(t, expectedID, p.runToState(expectedState).TransactionID)
			}
		}
	}
	for _, failed := range []Entry{expired, refunded} {
		for _, state := range []State{StatePaid, StateSaved, StateSigned} {
			requireOutcome(failed, Entry{Withdrawal: row, State: state, Transaction: executed}, StatePaid, executed.ID())
		}
	}
	requireOutcome(expired, refunded, StateRefunded, refunded.TransactionID)
	p.requirePaymentCount(1)
}
