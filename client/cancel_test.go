package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/paymentcmd"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestCancelUsesBothSpellingsInOneBlock(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	ctx, cancel := context.WithCancel(n.ctx)
	result := make(chan error)
	go func() {
		_, err := n.kestrel.sdk.CancelPayment(ctx, senderKey.Signer(), client.CancelRequest{ID: "INV-7", FeeDenom: n.config.Ledgers[0].Denoms[0].Name})
		result <- err
	}()
	require.Eventually(t, func() bool {
		isPooled := make(map[protocol.PaymentID]bool)
		for _, signed := range listPooled(n.kestrel.validators...) {
			transaction, _ := protocol.DecodeTransaction(signed)
			isPooled[transaction.PaymentID] = true
		}
		return isPooled[protocol.DerivePaymentID("INV-7")] && isPooled[protocol.DerivePaymentID("inv-7")]
	}, testTimeout, 10*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
}

// A pending payment holds the whole balance, so a pool accepts only the cancel that replaces it.
func TestCancelThatLackedFundsIsRepeatedAfterTheOtherSpellings(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	var rejectedID atomic.Value
	injectFault(n.kestrel.validators, editResponses(func(response *proofrelayv1.SubmitTransactionsResponse) {
		if len(response.Results) == 2 {
			rejectedID.CompareAndSwap(nil, response.Results[1].GetId())
		}
		for _, result := range response.Results {
			if result.GetId() == rejectedID.Load() {
				result.Rejection = &proofrelayv1.Rejection{Code: string(protocol.CodeInsufficientFunds)}
			}
		}
	}))
	result := make(chan error, 1)
	go func() {
		_, err := n.kestrel.sdk.CancelPayment(n.ctx, senderKey.Signer(), client.CancelRequest{ID: "INV-7", FeeDenom: n.config.Ledgers[0].Denoms[0].Name})
		result <- err
	}()
	require.Eventually(t, func() bool { return rejectedID.Load() != nil }, testTimeout, 10*time.Millisecond)
	first := listPooled(n.kestrel.validators...)[:2]
	require.Empty(t, n.Kestrel.CommitTransactions(first[0]).Skipped)
	n.publishBlocks()
	var repeated []protocol.SignedTransaction
	require.Eventually(t, func() bool {
		repeated = slices.DeleteFunc(listPooled(n.kestrel.validators...), func(signed protocol.SignedTransaction) bool {
			return signed.ID() == first[0].ID() || signed.ID() == first[1].ID()
		})
		return len(repeated)+len(result) > 0
	}, testTimeout, 10*time.Millisecond)
	require.NotEmpty(t, repeated)
	n.Kestrel.CommitTransactions(repeated[0])
	n.publishBlocks()
	require.NoError(t, <-result)
}

func TestFeeDenomCoversTheEstimate(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	balances, err := n.kestrel.sdk.GetBalances(n.ctx, senderKey.Address())
	require.NoError(t, err)
	first, second := balances.Coins[0].Denom, balances.Coins[1].Denom
	n.Kestrel.UpdateDenom(second, func(denom *protocol.DenomParameters) { denom.MinimumFee = protocol.NewAmount(1) })
	n.publishBlocks()
	// The balance covers this many minimum fees of the first denom twice, but not four times.
	const feeCount = ledgertest.InitialBalance / ledgertest.MinimumFee / 2
	for feeClass, expected := range map[int64]string{0: first, 2: second} {
		for _, validator := range n.kestrel.validators {
			validator.feeClass.Store(feeClass)
		}
		n.openClient()
		require.Equal(t, expected, paymentcmd.SelectFeeDenom(n.ctx, n.kestrel.sdk, senderKey.Address(), feeCount, 0))
	}
}

func TestCancelOnOneLedgerIsFinalOnceTheOtherLedgersPaymentsHaveExpired(t *testing.T) {
	n := startNetwork(t)
	require.Empty(t, n.Kestrel.CommitTransactions(n.Kestrel.SignPayment(0, "w-1", n.Kestrel.BuildCancel())).Skipped)
	findState := func(blockCount uint64) paytext.State {
		n.Osprey.CommitEmptyBlocks(int(blockCount))
		n.publishBlocks()
		n.openClient()
		lookup := paymentcmd.PaymentLookup{Ledger: n.kestrel.sdk, Identifier: "w-1", Sender: senderKey.Address(), SkipHistory: true}
		return lookup.FindOnEitherLedger(n.ctx)[0].State
	}
	// Block 1 of each ledger has the same time.
	require.Equal(t, paytext.StateClosing, findState(1+protocol.GetMaxValidityBlocks(n.osprey.sdk.Schedule().BlockInterval)))
	require.Equal(t, paytext.StateCancelled, findState(1))
}
