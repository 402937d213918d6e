package payout

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// payFromTip pays id to another receiver, with Options.FirstHeight at the tip of the next window.
func (p *payoutTest) payFromTip(id string) (firstHeight uint64) {
	p.waitForNextWindow()
	tip, err := p.Ledger.GetTip(p.t.Context())
	require.NoError(p.t, err)
	run := *p
	run.FirstHeight = tip.Height()
	receiver := protocol.FormatAddress(p.Ledger.ID(), protocol.GeneratePrivateKey().Address())
	run.withdrawals = []Withdrawal{{ID: id, Receiver: receiver, Coin: testCoin, Memo: id}}
	run.runToState(StatePaid)
	return run.FirstHeight
}

func TestFirstHeightAppliesOnlyToItsPayer(t *testing.T) {
	network := startNetwork(t)
	for name, isMemoID := range map[string]bool{"ID in the nonce": false, "ID in the memo": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.IsMemoID, p.Window.Validity = isMemoID, shortValidity
			p.withdrawals[0].Memo = p.withdrawals[0].ID
			paidID := p.runToState(StatePaid).TransactionID
			require.NoError(t, os.Remove(p.storePath))
			firstHeight := p.payFromTip("2")

			config, err := client.LoadNetwork(network.NetworkPath())
			require.NoError(t, err)
			p.Ledger = openKestrel(t, config, func(honest http.RoundTripper) http.RoundTripper {
				return omittingTransport{RoundTripper: honest, firstHeight: firstHeight}
			})
			_, err = p.payWithdrawals()
			p.requirePaymentCount(1)
			require.ErrorIs(t, err, client.ErrHistoryPruned)

			archival := *p
			archival.Ledger, archival.FirstHeight = network.Kestrel, 2
			require.Equal(t, paidID, archival.runToState(StatePaid).TransactionID)
			p.requirePaymentCount(1)

			// Only block 1 remains unread.
			p.withdrawals[0].ID, p.withdrawals[0].Memo = "3", "3"
			_, err = p.payWithdrawals()
			require.ErrorIs(t, err, client.ErrHistoryPruned)
			p.FirstHeight = 2
			p.runToState(StatePaid)
		})
	}
}

func TestCheckUnusedIDsReadsSkippedBlocks(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	p.runToState(StatePaid)
	require.NoError(t, os.Remove(p.storePath))
	p.payFromTip("2")
	p.usePayer(func(payer *Payer) { require.ErrorIs(t, payer.CheckUnusedIDs(t.Context(), []string{"1"}), ErrReusedID) })
}
