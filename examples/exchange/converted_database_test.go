package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// unversionedStore fails the transaction that writes the database's version.
type unversionedStore struct{ store.Store }

func (u unversionedStore) Update(update func(store.Transaction) error) error {
	return u.Store.Update(func(tx store.Transaction) error {
		err := update(tx)
		if version, _ := versions.Get(tx, versionKey); version != 0 {
			return io.ErrClosedPipe
		}
		return err
	})
}

// This test waits five minutes. Its file sorts first, so that with few cores that wait overlaps the other parallel tests.
func TestDatabaseOfRelease020IsMigrated(t *testing.T) {
	c := startPayerTest(t)
	c.addWithdrawals()
	e := c.createDatabase(nil)
	putRecord := func(table, key string, value any) {
		require.NoError(t, e.db.Update(func(tx store.Transaction) error { return store.Table[any](table).Put(tx, key, value) }))
	}
	decoder := json.NewDecoder(bytes.NewReader(c.requests.Bytes()))
	payNextRequest := func() (id string, record map[string]any, signed protocol.SignedTransaction) {
		var request withdrawalRequest
		require.NoError(t, decoder.Decode(&request))
		payment := client.PaymentRequest{Receiver: request.Receiver, Denom: request.Denom, Amount: request.Amount, Memo: request.ID}
		signed, err := c.Kestrel.SignTransfer(c.ctx, c.payerOptions.Key, client.TransferRequest{PaymentRequest: payment})
		require.NoError(t, err)
		_, err = c.Kestrel.SubmitAndWait(c.ctx, signed, client.WaitOptions{Until: client.StateSaved})
		require.NoError(t, err)
		return request.ID, map[string]any{"id": request.ID, "receiver": request.Receiver, "denom": request.Denom, "amount": request.Amount}, signed
	}
	id, record, signed := payNextRequest()
	record["transaction"] = signed
	putRecord("v1/open_withdrawals", id, record)
	id, record, signed = payNextRequest()
	record["recovered_id"] = signed.ID()
	putRecord("v1/open_withdrawals", id, record)
	id, record, signed = payNextRequest()
	record["transaction_id"] = signed.ID()
	putRecord("v1/sent_transfers", id, []any{record})
	id, record, signed = payNextRequest()
	record["transaction"] = signed
	record["outcome"] = "paid"
	putRecord("v1/closed_withdrawals", id, record)

	// An operator may have paid this one by hand, so the expiry of its transfer must not cause a replacement.
	receiver := protocol.FormatAddress("osprey", withdrawalReceiver)
	payment := client.PaymentRequest{Receiver: receiver, Denom: "uusd", Amount: protocol.NewAmount(5), Memo: "manual", Validity: time.Second}
	signed, err := c.Kestrel.SignTransfer(c.ctx, protocol.GeneratePrivateKey(), client.TransferRequest{PaymentRequest: payment})
	require.NoError(t, err)
	putRecord("v1/closed_withdrawals", "manual", map[string]any{
		"id": "manual", "receiver": receiver, "denom": payment.Denom, "amount": payment.Amount, "transaction": signed, "outcome": "unknown",
	})
	putRecord("v1/cursors", "transfers", fmt.Sprintf("%d:0", c.waitForBlocks(c.Kestrel, 0)))

	// The first migration stops between the import and the transaction that writes the version.
	c.payerOptions.Store = unversionedStore{e.db}
	_, err = openPayer(c.ctx, c.payerOptions)
	require.ErrorIs(t, err, io.ErrClosedPipe)

	e = c.restartExchange(c.restartExchange(e))
	outcomeCounts := c.closeWithdrawals(e)
	require.Equal(t, c.expectedPayments, c.collectPayments())
	require.Equal(t, map[string]int{outcomePaid: paymentsPerRun, "unknown": 1}, outcomeCounts)
	unknown, err := closedWithdrawals.Read(e.db, "manual")
	require.NoError(t, err)
	require.Equal(t, signed.ID(), unknown.TransactionID)
}
