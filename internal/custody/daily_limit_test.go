package custody

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/protocol"
)

// startOnTwoPrimaries promotes a standby while its primary runs, and returns a replica on each. Their signer fails until it is repaired.
func (w *testWallet) startOnTwoPrimaries(settings string) (replicas [2]*testReplica, signer *failingSigner) {
	signer = &failingSigner{Signer: w.signer}
	w.signer = signer
	primary := custodytest.StartPostgres(w.t)
	standby := primary.StartStandby()
	replicas[0] = w.startReplica(primary.URL, settings)
	standby.AwaitReplication(primary)
	standby.Promote()
	replicas[1] = w.startReplica(standby.URL, settings)
	return replicas, signer
}

// Neither payment is in a block before the other is accepted.
func testKeepsLimitOnTwoPrimaries(t *testing.T, w *testWallet) {
	replicas, signer := w.startOnTwoPrimaries(dailyLimitSettings)
	for index, r := range replicas {
		r.startWithdrawal(fmt.Sprint("large", index), w.buildBody("kestrel", "kestrel", 60))
	}
	signer.isRepaired.Store(true)
	var outcomes [2]string
	require.Eventually(t, func() bool {
		for index, r := range replicas {
			row := r.getObject(fmt.Sprint("/v1/withdrawals/large", index))
			outcomes[index] = fmt.Sprint(row["state"], " ", row["waiting_reason"])
			if row["state"] != "paid" && !strings.Contains(outcomes[index], "daily_limit_exceeded") {
				return false
			}
		}
		return true
	}, testTimeout, testPollInterval)
	require.Equal(t, 1, strings.Count(outcomes[0]+outcomes[1], "paid"), outcomes)

	// Each database gets its turn.
	for index, r := range replicas {
		r.awaitOutcome(http.MethodDelete, fmt.Sprint("large", index), "")
		r.startWithdrawal(fmt.Sprint("small", index), w.buildBody("kestrel", "kestrel", 20))
	}
	w.requireReceived(100)
}

// The first replica may have left a transaction that is valid for 12 s, and its database is lost.
func testWaitsForEarlierValidity(t *testing.T, w *testWallet) {
	r := w.startReplica("lost.db", "validity = '12s'\n"+dailyLimitSettings)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", w.buildBody("kestrel", "kestrel", 1)))
	r.stop()
	ledger := w.network.Kestrel
	tip, err := ledger.GetTip(t.Context())
	require.NoError(t, err)
	r = w.startReplica("new.db", "validity = '2s'\n"+dailyLimitSettings)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "2", w.buildBody("kestrel", "kestrel", 1)))
	require.Greater(t, r.getObject("/v1/withdrawals/2")["saved_height"], float64(tip.Height()+ledger.Schedule().CountBlocks(12*time.Second)))
}

func testHoldsWithdrawalAfterOtherPayments(t *testing.T, w *testWallet) {
	r := w.startReplica("custody.db", "limits = [{ledger = 'kestrel', denom = 'uusd', per_day = '200000'}]")
	r.startWithdrawal("unfunded", w.buildBody("kestrel", "kestrel", 150_000))
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{ID: "manual", Receiver: w.formatReceiver("kestrel"), Denom: "uusd", Amount: protocol.NewAmount(80_000)})
	r.awaitField("unfunded", "waiting_reason", "daily_limit_exceeded")
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "unfunded", ""))
	w.requireReceived(80_000)
}

func testIgnoresEarlierColdSweep(t *testing.T, w *testWallet) {
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{
		ID: "sweep", Receiver: w.formatReceiver("kestrel"), Denom: "uusd", Amount: protocol.NewAmount(1000), Memo: deposits.FormatColdMemo(w.receiver),
	})
	r := w.startReplica("custody.db", dailyLimitSettings)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", w.buildBody("kestrel", "kestrel", 100)))
	r.repeatRequest(http.MethodPost, "/v1/addresses", fmt.Sprintf(`{"address": %q, "start_height": 1}`, w.formatReceiver("kestrel")))
	require.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(r.getObject("/v1/events")), "type:sweep") }, testTimeout, testPollInterval)
}

// Kestrel has more blocks than Osprey, so Osprey lacks the height of the conflicting payment.
func testRestartsAfterConflictOnOtherLedger(t *testing.T, w *testWallet) {
	const settings = "limits = [{ledger = 'osprey', denom = 'uosp', per_day = '200000'}]"
	r := w.startReplica("custody.db", settings)
	r.startWithdrawal("1", w.buildBody("osprey", "osprey", 150_000))
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{ID: "1", Receiver: w.formatReceiver("kestrel"), Denom: "uusd", Amount: protocol.NewAmount(1)})
	r.awaitField("1", "state", "conflict")
	require.NotEmpty(t, r.getObject("/v1/withdrawals/1/proof")["proof"])
	r.stop()
	var storedHeight uint64
	db := custodytest.OpenDatabase(t, filepath.Join(w.directory, "custody.db"))
	require.NoError(t, db.Query(t.Context(), database.ScanInto(&storedHeight), `SELECT height FROM saved_heights WHERE ledger = 'osprey'`))
	require.Zero(t, storedHeight)
	require.Equal(t, "paid", w.startReplica("custody.db", settings).awaitOutcome(http.MethodPut, "2", w.buildBody("osprey", "osprey", 1)))
}
