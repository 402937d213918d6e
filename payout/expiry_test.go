package payout

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// unattestedTransport simulates endpoints that have every block, and neither find nor attest any transaction.
type unattestedTransport struct{ http.RoundTripper }

func (u unattestedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := u.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusOK && path.Base(request.URL.Path) == "GetTransaction" {
		_ = response.Body.Close()
		response.Body = io.NopCloser(new(bytes.Buffer))
	}
	return response, err
}

func TestBlocksDecideAnExpiredTransactionWithoutAttestations(t *testing.T) {
	network := startNetwork(t)
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	config.Gateways = nil
	for name, isSubmitted := range map[string]bool{"submitted": true, "dropped": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.Window.Validity = shortValidity
			expected := StateUnsigned
			if signed := p.signWithoutSubmitting(); isSubmitted && p.executeTransaction(signed) {
				expected = StatePaid
			}
			p.waitForNextWindow()
			p.Ledger = openKestrel(t, config, func(honest http.RoundTripper) http.RoundTripper { return unattestedTransport{honest} })
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			p.usePayer(func(payer *Payer) {
				state := StateSigned
				for state == StateSigned {
					entries, err := payer.RunRound(ctx, p.withdrawals)
					require.NotEmpty(t, entries, err)
					state = entries[0].State
				}
				require.Equal(t, expected, state)
			})
		})
	}
}

func TestBlocksDecideATransactionWithAPrunedWindowRightAfterItsExpiry(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	entry := &Entry{Withdrawal: p.withdrawals[0], State: StateSigned, Transaction: p.signWithoutSubmitting()}
	reference, err := entry.buildReference()
	require.NoError(t, err)
	entry.TransactionID = reference.ID
	_, err = p.Ledger.WaitForBlock(p.ctx, reference.ValidUntilHeight)
	require.NoError(t, err)
	statuses := []*client.Status{{State: client.StateUnknown, HistoryIncomplete: true}}
	p.usePayer(func(payer *Payer) {
		require.NoError(t, payer.resolveExpired(p.ctx, []*Entry{entry}, statuses, reference.ValidUntilHeight+1))
	})
	require.Equal(t, client.StateNotIncluded, statuses[0].State)
}

func TestShorterWindowWaitsForAPendingRoundOfALostStore(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.IsMemoID = true
	p.withdrawals[0].Memo = p.withdrawals[0].ID
	p.Window.Validity = 10 * shortValidity
	withheld := p.signWithoutSubmitting()
	require.NoError(t, os.Remove(p.storePath))

	p.Window.Validity = shortValidity
	p.waitForNextWindow()
	for range 5 {
		_, _ = p.runRound()
	}
	p.executeTransaction(withheld)
	p.runToState(StatePaid)
	p.requirePaymentCount(1)
}

func TestMemoIDWithAnotherAmountWaitsForAPendingRoundOfALostStore(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.IsMemoID = true
	p.withdrawals[0].Memo = p.withdrawals[0].ID
	p.Window.Validity = 10 * shortValidity
	withheld := p.signWithoutSubmitting()
	require.NoError(t, os.Remove(p.storePath))

	p.withdrawals[0].Amount = protocol.NewAmount(70)
	for range 5 {
		_, _ = p.runRound()
	}
	if p.executeTransaction(withheld) {
		_, err := p.payWithdrawals()
		require.ErrorIs(t, err, ErrReusedID)
		p.requirePaymentCount(1)
	}
}
