package main

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBlocksThatRelease020SkippedAreRead(t *testing.T) {
	c := startPayerTest(t)
	c.payerOptions.Window.Validity = withdrawalValidity
	paying := &proofrelayv1.HeightRange{FirstHeight: c.waitForBlocks(c.Kestrel, time.Second)}
	c.requests.WriteString(formatRequest("17", receiverText, "uusd"))
	require.Equal(t, map[string]int{outcomePaid: 1}, c.closeWithdrawals(c.openExchange(nil)))
	paying.LastHeight = c.waitForBlocks(c.Kestrel, 0)
	recentHeight := c.waitForBlocks(c.Kestrel, time.Second)

	// The database was lost, and release 0.2.0 began another with a -first-withdrawal-height above the payment.
	e := c.createDatabase(nil)
	cursor := client.Cursor{Height: c.waitForBlocks(c.Kestrel, withdrawalValidity)}
	require.NoError(t, e.db.Update(func(tx store.Transaction) error { return cursors.Put(tx, legacyCursorKey, cursor) }))
	c.payerOptions.Ledger = c.connectToPrunedKestrel(recentHeight, paying)
	e = c.restartExchange(e)

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() {
		results <- runPayer(ctx, e.db, e.payer, 1)
		cancel()
	}()
	for closed := (*withdrawal)(nil); closed == nil && ctx.Err() == nil; time.Sleep(roundInterval) {
		var err error
		closed, err = closedWithdrawals.Read(e.db, "17")
		require.NoError(t, err)
	}
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)
	require.NoError(t, c.ctx.Err())
	require.Len(t, c.collectPayments()["17"], 1)
}

// The ledger began with protocol version 3, so only the closed record shows that release 0.2.0 has run.
func TestBackupOfRelease020WithoutOpenWithdrawalsWaitsForPendingPayments(t *testing.T) {
	c := startPayerTest(t)
	c.payerOptions.Window.Validity = withdrawalValidity
	payment := client.PaymentRequest{Receiver: receiverText, Denom: "uusd", Amount: protocol.NewAmount(5), Memo: "16"}
	signed, err := c.Kestrel.SignTransfer(c.ctx, c.payerOptions.Key, client.TransferRequest{PaymentRequest: payment})
	require.NoError(t, err)
	e := c.createDatabase(nil)
	require.NoError(t, e.db.Update(func(tx store.Transaction) error {
		request := withdrawalRequest{ID: payment.Memo, Receiver: payment.Receiver, Denom: payment.Denom, Amount: payment.Amount}
		record := legacyWithdrawal{withdrawalRequest: request, Transaction: signed, Outcome: outcomePaid}
		return store.Table[legacyWithdrawal](closedWithdrawals).Put(tx, request.ID, record)
	}))
	e = c.restartExchange(e)

	withdrawals := []payout.Withdrawal{withdrawalRequest{ID: "17", Receiver: receiverText, Denom: "uusd", Amount: payment.Amount}.convertToPayout()}
	for range 2 {
		entries, err := e.payer.RunRound(c.ctx, withdrawals)
		require.ErrorIs(t, err, payout.ErrUnannouncedPayments)
		require.Equal(t, payout.StateUnsigned, entries[0].State)
		// Release 0.2.0 may have used a longer -validity.
		c.waitForBlocks(c.Kestrel, withdrawalValidity)
	}
}
