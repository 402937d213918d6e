package custody

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// Neither payment is in a block before the other is accepted. The first round also decides the key's home ledger.
func testPaysOnceOnTwoPrimaries(t *testing.T, w *testWallet) {
	replicas, signer := w.startOnTwoPrimaries("")
	ledgerIDs := [2]string{"kestrel", "osprey"}
	paidCount := 0
	for _, id := range []string{"first", "Second"} {
		signer.isRepaired.Store(false)
		for index, r := range replicas {
			r.startWithdrawal(id, w.buildBody(ledgerIDs[index], ledgerIDs[index], 100))
		}
		signer.isRepaired.Store(true)
		var outcomes []string
		for index, r := range replicas {
			outcomes = append(outcomes, r.awaitOutcome(http.MethodPut, id, w.buildBody(ledgerIDs[index], ledgerIDs[index], 100)))
		}
		// While the home ledger is undecided, each can claim the ID on the other's ledger.
		if id == "Second" || outcomes[0] != "cancelled" || outcomes[1] != "cancelled" {
			require.ElementsMatch(t, []string{"paid", "conflict"}, outcomes, id)
			paidCount++
		}
	}
	w.requireReceived(100 * paidCount)
}

// One database pays from Osprey, while the other cancels the ID without knowing its content.
func testCancelsTruthfullyOnTwoPrimaries(t *testing.T, w *testWallet) {
	replicas, signer := w.startOnTwoPrimaries("")
	body := w.buildBody("osprey", "osprey", 100)
	replicas[0].startWithdrawal("1", body)
	status, _ := replicas[1].repeatRequest(http.MethodDelete, "/v1/withdrawals/1", "")
	require.Equal(t, http.StatusAccepted, status)
	signer.isRepaired.Store(true)
	outcomes := fmt.Sprint(replicas[0].awaitOutcome(http.MethodPut, "1", body), " ", replicas[1].awaitOutcome(http.MethodDelete, "1", ""))
	expectedAmount, isConsistent := map[string]int{"cancelled cancelled": 0, "paid too_late": 100}[outcomes]
	require.True(t, isConsistent, outcomes)
	w.requireReceived(expectedAmount)
}

func testFindsPaymentsMadeDuringSignerOutage(t *testing.T, w *testWallet) {
	signer := &failingSigner{Signer: w.signer}
	w.signer = signer
	r := w.startReplica("custody.db", "")
	body := w.buildBody("osprey", "osprey", 100)
	for _, id := range []string{"W-1", "w-2"} {
		r.startWithdrawal(id, body)
		r.awaitField(id, "waiting_reason", protocol.ErrSignerUnavailable.Error())
	}
	payment := client.PaymentRequest{ID: "W-1", Receiver: w.formatReceiver("osprey"), Denom: "uosp", Amount: protocol.NewAmount(100)}
	w.payDirectly(w.key, w.network.Osprey, payment)
	payment.ID, payment.Denom = "w-2", "uusd"
	w.payDirectly(w.key, w.network.Kestrel, payment)
	signer.isRepaired.Store(true)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "W-1", body))
	require.Equal(t, "conflict", r.awaitOutcome(http.MethodPut, "w-2", body))
	w.requireReceived(200)
}

// An offline signer, or an SDK of release 0.4.0, signs the exact spelling without any lookup.
func testClosesExactSpelling(t *testing.T, w *testWallet) {
	r := w.startReplica("custody.db", dailyLimitSettings)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "Paid", w.buildBody("kestrel", "kestrel", 60)))
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "Cancelled", ""))
	for _, id := range []string{"Paid", "Cancelled"} {
		w.requireIDClosed(w.network.Kestrel, "uusd", id)
	}
	r.stop()

	// The claim and the term count toward no limit.
	r = w.startReplica("new.db", dailyLimitSettings)
	require.Equal(t, "cancelled", r.getObject("/v1/withdrawals/Cancelled")["state"])
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "rest", w.buildBody("kestrel", "kestrel", 40)))
	w.requireReceived(100)

	// A statement shows only their fees.
	statement := r.getObject("/v1/accounts/" + protocol.FormatAddress("kestrel", w.key.Address()) + "/statement?first_height=1")
	var payments []string
	balance := 0
	for _, entry := range statement["rows"].([]any) {
		row := entry.(jsonObject)
		change, err := strconv.Atoi(row["change"].(string))
		require.NoError(t, err)
		if balance += change; row["kind"] != "fee" {
			payments = append(payments, fmt.Sprint(row["kind"], " ", change))
		}
	}
	require.Equal(t, []string{"deposit 100000", "withdrawal -60", "withdrawal -40"}, payments)
	require.Equal(t, jsonObject{"uusd": strconv.Itoa(balance)}, statement["closing"])
}

// The SDK's transfer uses only the exact spelling, so its refund leaves the normalized one open.
func testClosesRefundOfOtherProgram(t *testing.T, w *testWallet) {
	w.addFunds(w.network.Kestrel, "uwbtc", 10_000)
	// The test's network lets Osprey credit 100 uwbtc in all.
	transaction, err := w.network.Kestrel.BuildPayment(t.Context(), client.TransferRequest{
		PaymentRequest: client.PaymentRequest{ID: "Refund", Receiver: w.formatReceiver("osprey"), Denom: "uwbtc", Amount: protocol.NewAmount(1)},
		Timeout:        5 * time.Second,
	})
	require.NoError(t, err)
	transaction.Operation.(*protocol.Transfer).Amount = protocol.NewAmount(101)
	signed, err := transaction.SignWith(w.signer)
	require.NoError(t, err)
	_, err = w.network.Kestrel.SubmitAndWait(t.Context(), signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	r := w.startReplica("custody.db", "")
	require.Equal(t, "refunded", r.awaitOutcome(http.MethodPut, "Refund", strings.Replace(w.buildBody("kestrel", "osprey", 101), "uusd", "uwbtc", 1)))
	status, err := w.network.Kestrel.FindPayment(t.Context(), w.key.Address(), "refund")
	require.NoError(t, err)
	require.Equal(t, client.StateCancelled, status.State)
}
