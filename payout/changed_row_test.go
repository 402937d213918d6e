package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestPaidIDWithOtherContentIsRefusedWithoutTheStore(t *testing.T) {
	network := startNetwork(t)
	for _, destination := range network.Client.Ledgers() {
		t.Run("to "+destination.ID(), func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, destination)
			paid := p.runToState(StatePaid).Withdrawal
			require.NoError(t, os.Remove(p.storePath))
			p.AllowRepeats = true
			for field, changeField := range map[string]func(*Withdrawal){
				"receiver": func(w *Withdrawal) { w.Receiver = protocol.FormatAddress(destination.ID(), protocol.Address{1}) },
				"ledger":   func(w *Withdrawal) { w.Receiver = protocol.FormatAddress(destination.Counterparty().ID(), p.receiver) },
				"denom":    func(w *Withdrawal) { w.Denom = "ukes" },
				"amount":   func(w *Withdrawal) { w.Amount = protocol.NewAmount(70) },
			} {
				p.withdrawals[0] = paid
				changeField(&p.withdrawals[0])
				_, err := p.payWithdrawals()
				require.ErrorIs(t, err, ErrReusedID, field)
			}
			p.requirePaymentCount(1)
		})
	}
}
