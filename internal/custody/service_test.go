package custody

import (
	"crypto"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/protocol"
)

const dailyLimitSettings = "limits = [{ledger = 'kestrel', denom = 'uusd', per_day = '100'}]"

func TestService(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.GatewayCount = 1
		options.Ledgers[1].FlowLimits = []genesis.FlowLimit{
			{Denom: "kestrel/uwbtc", WindowSeconds: 3600, MaxOutflow: protocol.NewAmount(1), MaxInflow: protocol.NewAmount(100)},
		}
	})
	// A daily total starts again at midnight.
	if untilMidnight := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); untilMidnight < testTimeout {
		time.Sleep(untilMidnight + 5*time.Second)
	}
	runOnWallet := func(name string, test func(*testing.T, *testWallet)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newTestWallet(t, network, 100_000))
		})
	}
	for name, test := range map[string]func(*testing.T, *testWallet, string){
		"an ID pays once": testPaysOnce,
		"an unfunded withdrawal waits or is cancelled": testWaitsOrCancels,
		"a restart resumes open withdrawals":           testResumesAfterRestart,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) { test(t, newTestWallet(t, network, 100_000), location) })
		})
	}
	runOnWallet("an ID pays once through PgBouncer", func(t *testing.T, w *testWallet) {
		testPaysOnce(t, w, custodytest.StartPostgres(t).StartConnectionPool())
	})
	runOnWallet("a refund is final", testReportsRefund)
	runOnWallet("kills and losses at random times repeat nothing", testSurvivesRandomKills)
	runOnWallet("it serves TLS", testServesTLS)
	runOnWallet("a failing signer is the waiting reason", testReportsFailingSigner)
	runOnWallet("a bad request changes nothing", testRefusesBadRequests)
	runOnWallet("every route matches the OpenAPI document", testMatchesDescription)
	runOnWallet("a lost database changes no answer", testSurvivesLostDatabase)
	runOnWallet("the pending rows of an old backup keep the limit", testKeepsLimitAfterLateRestore)
	runOnWallet("a forgotten transaction binds its ID and counts", testWaitsForForgottenTransaction)
	runOnWallet("payments of other programs are recognized", testRecognizesOtherPrograms)
	runOnWallet("limits hold across replicas", testSharesLimits)
	runOnWallet("the limit holds on two primaries", testKeepsLimitOnTwoPrimaries)
	runOnWallet("an ID pays once on two primaries", testPaysOnceOnTwoPrimaries)
	runOnWallet("a cancellation is true on two primaries", testCancelsTruthfullyOnTwoPrimaries)
	runOnWallet("payments during a signer's outage are recognized", testFindsPaymentsMadeDuringSignerOutage)
	runOnWallet("the exact spelling of an ID cannot pay again", testClosesExactSpelling)
	runOnWallet("another program's refund is final once every spelling is used", testClosesRefundOfOtherProgram)
	runOnWallet("a lower validity does not shorten the wait", testWaitsForEarlierValidity)
	runOnWallet("another program's payment holds up a waiting withdrawal", testHoldsWithdrawalAfterOtherPayments)
	runOnWallet("a sweep to an earlier cold address stays a sweep", testIgnoresEarlierColdSweep)
	runOnWallet("a conflict on the other ledger stops nothing", testRestartsAfterConflictOnOtherLedger)
	runOnWallet("a cancellation finds a denom that the signer accepts", testCancelsInDenomOfSigner)
	runOnWallet("a cancellation finds the ledger that has funds", testCancelsOnFundedLedger)
	runOnWallet("a cancellation closes each paying ledger", testCancelsOnEachPayingLedger)
	runOnWallet("a refusal that has ended skips no ledger", testCancelsOnEachLedgerAfterRefusals)
	runOnWallet("a hanging signer gives each withdrawal a reason", testReportsHangingSigner)
	runOnWallet("a killed replica is taken over", testTakesOverKilledReplica)
	runOnWallet("a replica that is paused during a failover keeps the limit", testKeepsLimitAfterPause)
	runOnWallet("a promoted standby has lost commits", testSurvivesLossyFailover)
	runOnWallet("kills lose no deposit, sweep or webhook", testDepositsSurviveKills)
}

func testPaysOnce(t *testing.T, w *testWallet, location string) {
	r := w.startReplica(location, "")
	bodies := map[string]string{
		"send": w.buildBody("kestrel", "kestrel", 1), "Transfer": w.buildBody("kestrel", "osprey", 10), url.PathEscape("a/ü 1"): w.buildBody("osprey", "kestrel", 100),
	}
	var requests sync.WaitGroup
	for id, body := range bodies {
		for range 3 {
			requests.Go(func() { assert.Equal(t, "paid", r.awaitOutcome(http.MethodPut, id, body)) })
		}
	}
	requests.Wait()
	for _, body := range []string{
		w.buildBody("kestrel", "kestrel", 2), w.buildBody("kestrel", "osprey", 1), w.buildBody("osprey", "kestrel", 1),
		strings.Replace(bodies["send"], "{", `{"memo": "rent",`, 1),
	} {
		require.Equal(t, "conflict", r.awaitOutcome(http.MethodPut, "send", body), body)
	}
	require.Equal(t, "conflict", r.awaitOutcome(http.MethodPut, "SEND", bodies["send"]))
	require.Equal(t, "too_late", r.awaitOutcome(http.MethodDelete, "send", ""))
	require.ElementsMatch(t, []string{"withdrawal/send/paid", "withdrawal/transfer/paid", "withdrawal/a/ü 1/paid"}, r.awaitEvents(3))
	w.requireReceived(111)
}

func testWaitsOrCancels(t *testing.T, w *testWallet, location string) {
	r := w.startReplica(location, "")
	body := w.buildBody("kestrel", "osprey", 150_000)
	for _, id := range []string{"first", "second"} {
		r.startWithdrawal(id, body)
		r.awaitField(id, "waiting_reason", "insufficient_funds")
	}
	require.Len(t, r.getObject("/v1/withdrawals")["withdrawals"], 2)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "small", w.buildBody("kestrel", "kestrel", 1)))
	for _, id := range []string{"first", "unknown"} {
		require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, id, ""))
		require.Equal(t, "cancelled", r.awaitOutcome(http.MethodPut, id, w.buildBody("osprey", "osprey", 5)))
	}
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	r.awaitField("second", "state", "paid")
	require.NotContains(t, r.getObject("/v1/withdrawals/second"), "waiting_reason")
	w.requireReceived(150_001)
}

func testResumesAfterRestart(t *testing.T, w *testWallet, location string) {
	r := w.startReplica(location, "")
	r.startWithdrawal("unfunded", w.buildBody("kestrel", "kestrel", 150_000))
	r.startWithdrawal("funded", w.buildBody("osprey", "kestrel", 1))
	r.stop()
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	require.ElementsMatch(t, []string{"withdrawal/unfunded/paid", "withdrawal/funded/paid"}, w.startReplica(location, "").awaitEvents(2))
	w.requireReceived(150_001)

	config, err := LoadConfig(w.writeConfig(location, ""))
	require.NoError(t, err)
	err = Run(t.Context(), Options{Config: config, Signer: protocol.GeneratePrivateKey().Signer(), Logger: slog.New(slog.DiscardHandler)})
	require.ErrorContains(t, err, "the database belongs to public key "+w.key.PublicKey().String())
}

func testReportsRefund(t *testing.T, w *testWallet) {
	w.addFunds(w.network.Kestrel, "uwbtc", 10_000)
	r := w.startReplica("custody.db", "timeout = '5s'")
	body := strings.Replace(w.buildBody("kestrel", "osprey", 60), "uusd", "uwbtc", 1)
	// This payment leaves too little of the inflow limit.
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{ID: "0", Receiver: w.formatReceiver("osprey"), Denom: "uwbtc", Amount: protocol.NewAmount(60)})
	require.Equal(t, "refunded", r.awaitOutcome(http.MethodPut, "1", body))
	require.Equal(t, []string{"withdrawal/1/refunded"}, r.awaitEvents(1))
	r.stop()
	r = w.startReplica("new.db", "ledgers = ['kestrel']")
	require.Equal(t, "refunded", r.awaitOutcome(http.MethodPut, "1", body))
	w.requireReceived(60)
}

// failingSigner signs only once isRepaired is set.
type failingSigner struct {
	crypto.Signer
	isRepaired atomic.Bool
}

func (s *failingSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if !s.isRepaired.Load() {
		return nil, protocol.ErrSignerUnavailable
	}
	return s.Signer.Sign(random, message, options)
}

func testReportsFailingSigner(t *testing.T, w *testWallet) {
	signer := &failingSigner{Signer: w.signer}
	w.signer = signer
	r := w.startReplica("custody.db", "")
	r.startWithdrawal("1", w.buildBody("kestrel", "kestrel", 1))
	r.awaitField("1", "waiting_reason", protocol.ErrSignerUnavailable.Error())
	signer.isRepaired.Store(true)
	r.awaitField("1", "state", "paid")
	require.NotContains(t, r.getObject("/v1/withdrawals/1"), "waiting_reason")
}

// hangingSigner answers once isResumed is closed.
type hangingSigner struct {
	crypto.Signer
	isResumed chan struct{}
}

func (s *hangingSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	<-s.isResumed
	return s.Signer.Sign(random, message, options)
}

func testReportsHangingSigner(_ *testing.T, w *testWallet) {
	signer := &hangingSigner{w.signer, make(chan struct{})}
	w.signer = signer
	r := w.startReplica("custody.db", "")
	defer close(signer.isResumed)
	for _, id := range []string{"signing", "queued"} {
		r.startWithdrawal(id, w.buildBody("kestrel", "kestrel", 1))
		r.awaitField(id, "waiting_reason", "signer")
	}
}

func testSurvivesRandomKills(t *testing.T, w *testWallet) {
	const roundCount, countPerRound = 6, 10
	var r *testReplica
	var expected []string
	for round := range roundCount {
		if r != nil {
			time.Sleep(rand.N(500 * time.Millisecond))
			r.stop()
		}
		r, expected = w.startProcess(fmt.Sprint(round/2, ".db"), "ledgers = ['kestrel']"), nil
		var requests sync.WaitGroup
		for index := range (round + 1) * countPerRound {
			expected = append(expected, fmt.Sprintf("withdrawal/%d/paid", index))
			requests.Go(func() { r.startWithdrawal(fmt.Sprint(index), w.buildBody("kestrel", "osprey", 1)) })
		}
		requests.Wait()
	}
	require.ElementsMatch(t, expected, r.awaitEvents(len(expected)))
	w.requireReceived(len(expected))
}

func testRefusesBadRequests(t *testing.T, w *testWallet) {
	settings := fmt.Sprintf("ledgers = ['kestrel']\nallowed_receivers = [%q]\n"+
		"limits = [{ledger = 'kestrel', denom = 'uusd', per_withdrawal = '10'}]", strings.ToUpper(w.formatReceiver("kestrel")))
	r := w.startReplica("custody.db", settings)
	valid := w.buildBody("kestrel", "kestrel", 10)
	edit := func(old, replacement string) string { return strings.Replace(valid, old, replacement, 1) }
	_, receiver, err := protocol.ParseAnyAddress("receiver", w.formatReceiver("kestrel"))
	require.NoError(t, err)
	for code, bodies := range map[string][]string{
		"invalid_request": {
			edit("{", `{"memo": "`+deposits.FormatColdMemo(receiver)+`",`),
			"", "null", "[]", "{", valid + valid, edit(`"10"`, `10`), edit(`"10"`, `"0"`), edit(`"10"`, `"-1"`), edit(`"10"`, `"1.5"`),
			edit(`"10"`, `"`+strings.Repeat("9", 80)+`"`), edit("{", `{"fee": "1",`), edit("{", `{"amount": "1",`), edit("{", `{"AMOUNT": "1",`),
			edit(`"kestrel"`, `"heron"`), edit("kestrel1", "kestrel1q"), edit("uusd", ""), edit("{", "{\"memo\": \"\xff\","),
			edit("{", `{"memo": "\udce9",`), edit("{", `{"memo": "\\\uD83D\u0041",`),
			edit("{", `{"memo": "\u0000",`), edit("{", `{"memo": "`+strings.Repeat("m", 257)+`",`),
			edit(w.formatReceiver("kestrel"), protocol.FormatAddress("kestrel", protocol.Address{})), edit(w.formatReceiver("kestrel"), w.formatReceiver("heron")),
		},
		"too_large":            {valid + strings.Repeat(" ", 1<<20)},
		"unknown_denom":        {edit("uusd", "ueur")},
		"denom_not_allowed":    {edit("uusd", "ukes")},
		"ledger_not_allowed":   {w.buildBody("osprey", "kestrel", 1)},
		"receiver_not_allowed": {w.buildBody("kestrel", "osprey", 1)},
		"limit_exceeded":       {w.buildBody("kestrel", "kestrel", 11)},
	} {
		for _, body := range bodies {
			assert.Equal(t, code, r.awaitOutcome(http.MethodPut, "1", body), "%.200s", body)
		}
	}
	toSelf := edit(w.formatReceiver("kestrel"), protocol.FormatAddress("kestrel", w.key.Address()))
	_, response := r.sendRequest(http.MethodPut, "/v1/withdrawals/1", toSelf)
	assert.Contains(t, fmt.Sprint(response), "is the hot wallet that pays")
	for _, id := range []string{"%00", "%FF", "%F3%A0%80%80", strings.Repeat("i", 257), "1?force=true&"} {
		assert.Equal(t, "invalid_request", r.awaitOutcome(http.MethodPut, id, valid), id)
		assert.Equal(t, "invalid_request", r.awaitOutcome(http.MethodDelete, id, ""), id)
	}
	for _, test := range []struct {
		method, path, authorization string
		expectedStatus              int
	}{
		{http.MethodPut, "/v1/withdrawals/1", "", http.StatusUnauthorized},
		{http.MethodPut, "/v1/withdrawals/1", "Bearer ", http.StatusUnauthorized},
		{http.MethodDelete, "/v1/withdrawals/1", "Bearer " + testToken[1:], http.StatusUnauthorized},
		{http.MethodGet, "/v1/unknown", testToken, http.StatusUnauthorized},
		{http.MethodPost, "/v1/withdrawals/1", "Bearer " + testToken, http.StatusMethodNotAllowed},
		{http.MethodGet, "/v1/withdrawal/1", "bearer " + testToken, http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, r.url+test.path, strings.NewReader(valid))
		require.NoError(t, err)
		request.Header.Set("Authorization", test.authorization)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		text, _ := io.ReadAll(response.Body)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, test.expectedStatus, response.StatusCode, "%v: %s", test, text)
	}
	require.Empty(t, r.getObject("/v1/withdrawals")["withdrawals"])
	require.Equal(t, "not_found", r.awaitOutcome(http.MethodGet, "1", ""))
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", "\uFEFF"+edit(`"ledger": "kestrel",`, `"memo": "\ud83d\uDE00 \\udce9",`)))
	w.requireReceived(10)
}

func testServesTLS(t *testing.T, w *testWallet) {
	// This server only supplies a certificate for 127.0.0.1, and a client that trusts it.
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	config, err := LoadConfig(w.writeConfig("custody.db", ""))
	require.NoError(t, err)
	config.TLSCertificateFile, config.TLSKeyFile = config.resolvePath("tls.crt"), config.resolvePath("tls.key")
	require.NoError(t, os.WriteFile(config.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(config.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	location := strings.Replace(w.runReplica(config).url, "http:", "https:", 1) + "/v1/status"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, location, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func testMatchesDescription(t *testing.T, w *testWallet) {
	r := w.startReplica("custody.db", "")
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", w.buildBody("kestrel", "osprey", 7)))
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "2", ""))
	withdrawal := r.getObject("/v1/withdrawals/1")
	hotAddress := r.getObject("/v1/status")["hot_wallet"].(jsonObject)["kestrel"].(string)
	network, err := client.LoadNetwork(w.network.NetworkPath())
	require.NoError(t, err)
	decodeProof := func(path string) []byte {
		encoded, err := base64.StdEncoding.DecodeString(r.getObject(path)["proof"].(string))
		require.NoError(t, err)
		return encoded
	}
	for _, path := range []string{"/v1/withdrawals/1/proof", fmt.Sprintf("/v1/transactions/%s/proof", withdrawal["transaction_id"])} {
		proof, err := client.DecodeProof(decodeProof(path))
		require.NoError(t, err)
		verified, err := proof.Verify(network)
		require.NoError(t, err)
		require.Equal(t, withdrawal["transaction_id"], verified.Status.ID.String())
	}
	_, err = client.VerifyBalanceProof(network, decodeProof("/v1/accounts/"+hotAddress+"/balances?proof=true"))
	require.NoError(t, err)

	statement := r.getObject(fmt.Sprintf("/v1/accounts/%s/statement?first_height=%v&last_height=%[2]v", hotAddress, withdrawal["saved_height"]))
	require.Equal(t, jsonObject{"uusd": "99994"}, statement["opening"], "the wallet has paid for its home ledger")
	require.Equal(t, jsonObject{"uusd": "99981"}, statement["closing"])
	row := statement["rows"].([]any)[0].(jsonObject)
	require.Equal(t, []any{"withdrawal", "-7", "", "6"}, []any{row["kind"], row["change"], row["memo"], withdrawal["fee"]})
	today := r.getObject("/v1/accounts/" + hotAddress + "/statement?date=" + time.Now().UTC().Format(time.DateOnly))
	require.Equal(t, r.getObject("/v1/balances")["accounts"].([]any)[0].(jsonObject)["balances"], today["closing"])

	_, registration := r.repeatRequest(http.MethodPost, "/v1/addresses", `{"ledger": "kestrel", "customer_id": "1"}`)
	r.repeatRequest(http.MethodPost, "/v1/addresses/bulk", `{"addresses": [{"ledger": "osprey", "customer_id": "1"}]}`)
	w.payDirectly(w.network.LoadAccount(t, "bob"), w.network.Kestrel, client.PaymentRequest{
		ID: hotAddress, Receiver: registration["address"].(string), Denom: "uusd", Amount: protocol.NewAmount(9),
	})
	for deadline := time.Now().Add(testTimeout); !strings.Contains(fmt.Sprint(r.getObject("/v1/events")), registration["address"].(string)); {
		require.False(t, time.Now().After(deadline))
		time.Sleep(testPollInterval)
	}
	for _, path := range []string{"/v1/withdrawals", "/v1/deposits/status", "/v1/openapi.json"} {
		r.getObject(path)
	}

	config, err := LoadConfig(w.writeConfig("routes.db", ""))
	require.NoError(t, err)
	s, err := openService(t.Context(), Options{Config: config, Signer: w.key.Signer(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer s.close()
	description, _ := loadDescription()
	var described []string
	for path, item := range description.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
			_, isAnswered := answeredRoutes.Load(method + " " + path)
			assert.True(t, isAnswered, "no test has checked a response of %s %s", method, path)
		}
	}
	require.ElementsMatch(t, s.router.ListRoutes(), described)
}

func testSurvivesLostDatabase(t *testing.T, w *testWallet) {
	r := w.startReplica("lost.db", dailyLimitSettings)
	body := w.buildBody("kestrel", "osprey", 60)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "paid", body))
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "cancelled", ""))
	expected := r.getObject("/v1/withdrawals/paid")
	r.stop()

	r = w.startReplica("new.db", dailyLimitSettings)
	require.Equal(t, expected, r.getObject("/v1/withdrawals/paid"))
	require.Equal(t, "conflict", r.awaitOutcome(http.MethodPut, "paid", w.buildBody("kestrel", "osprey", 1)))
	require.Equal(t, "conflict", r.awaitOutcome(http.MethodPut, "paid", w.buildBody("osprey", "osprey", 60)))
	require.Equal(t, "too_late", r.awaitOutcome(http.MethodDelete, "paid", ""))
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "paid", body))
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodPut, "cancelled", w.buildBody("osprey", "osprey", 1)))
	require.Equal(t, "daily_limit_exceeded", r.awaitOutcome(http.MethodPut, "new", w.buildBody("kestrel", "kestrel", 41)))
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "new", w.buildBody("kestrel", "kestrel", 40)))
	require.ElementsMatch(t, []string{"withdrawal/paid/paid", "withdrawal/cancelled/cancelled", "withdrawal/new/paid"}, r.awaitEvents(3))
	w.requireReceived(100)
}

// testWaitsForForgottenTransaction holds back a signed transaction, as a slow pool does, until the service runs on an empty database.
func testWaitsForForgottenTransaction(t *testing.T, w *testWallet) {
	const validity = 8 * time.Second
	ledger := w.network.Kestrel
	w.hasStarted = true
	config := "validity = '8s'\nlimits = [{ledger = 'kestrel', denom = 'uusd', per_day = '100'}, {ledger = 'osprey', denom = 'uosp'}]"
	forgotten, err := ledger.SignSend(t.Context(), w.key, client.PaymentRequest{
		ID: "1", Receiver: w.formatReceiver("kestrel"), Denom: "uusd", Amount: protocol.NewAmount(60), Validity: validity,
	})
	require.NoError(t, err)
	r := w.startReplica("custody.db", config)
	var otherLedger, otherID string
	var requests sync.WaitGroup
	requests.Go(func() { otherLedger = r.awaitOutcome(http.MethodPut, "1", w.buildBody("osprey", "osprey", 60)) })
	requests.Go(func() { otherID = r.awaitOutcome(http.MethodPut, "2", w.buildBody("kestrel", "kestrel", 60)) })
	time.Sleep(time.Second)
	status, _ := ledger.SubmitAndWait(t.Context(), forgotten, client.WaitOptions{})
	requests.Wait()
	if status.State == client.StateExecuted {
		require.Equal(t, []string{"conflict", "daily_limit_exceeded"}, []string{otherLedger, otherID})
	} else { // This process was so slow that the transaction expired.
		require.Equal(t, []string{"paid", "paid"}, []string{otherLedger, otherID})
	}
}

func testRecognizesOtherPrograms(t *testing.T, w *testWallet) {
	// `payout` derives a payment ID from the normalized ID, and the SDK from the exact one.
	for id, identifier := range map[string]string{"007": "7", "Exact": "Exact"} {
		w.payDirectly(w.key, w.network.Osprey, client.PaymentRequest{
			ID: identifier, Receiver: w.formatReceiver("osprey"), Denom: "uosp", Amount: protocol.NewAmount(1), Memo: id,
		})
	}
	r := w.startReplica("custody.db", "")
	for _, id := range []string{"007", "Exact"} {
		require.Equal(t, "conflict", r.awaitOutcome(http.MethodPut, id, w.buildBody("kestrel", "osprey", 1)))
		require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, id, w.buildBody("osprey", "osprey", 1)))
	}
	r.startWithdrawal("raced", w.buildBody("kestrel", "kestrel", 150_000))
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{ID: "raced", Receiver: w.formatReceiver("kestrel"), Denom: "uusd", Amount: protocol.NewAmount(1)})
	r.awaitField("raced", "state", "conflict")
	w.requireReceived(3)
}

func testSharesLimits(t *testing.T, w *testWallet) {
	location := custodytest.StartPostgres(t).URL
	replicas := []*testReplica{w.startReplica(location, dailyLimitSettings), w.startReplica(location, dailyLimitSettings)}
	replicas[1].startWithdrawal("ready", w.buildBody("kestrel", "kestrel", 10))
	var requests sync.WaitGroup
	var paidCount atomic.Int64
	for index := range 40 {
		requests.Go(func() {
			outcome := replicas[index%2].awaitOutcome(http.MethodPut, fmt.Sprint(index), w.buildBody("kestrel", "osprey", 10))
			if assert.Contains(t, []string{"paid", "daily_limit_exceeded"}, outcome); outcome == "paid" {
				paidCount.Add(1)
			}
		})
	}
	requests.Wait()
	replicas[0].awaitField("ready", "state", "paid")
	require.LessOrEqual(t, paidCount.Load(), int64(9))
	// A baseline counts a payment twice if its lookup fails, until the next one is computed.
	for index := paidCount.Load(); index < 9; index++ {
		replicas[0].repeatRequest(http.MethodPut, fmt.Sprint("/v1/withdrawals/late", index), w.buildBody("kestrel", "osprey", 10),
			http.StatusUnprocessableEntity, http.StatusAccepted)
	}
	for _, r := range replicas {
		require.Equal(t, "daily_limit_exceeded", r.awaitOutcome(http.MethodPut, "excess", w.buildBody("kestrel", "osprey", 1)))
	}
	w.requireReceived(100)
}

// startAll starts count transfers of 1, alternately from each ledger, and returns the IDs of their events.
func startAll(w *testWallet, prefix string, count int, replicas ...*testReplica) (eventIDs []string) {
	var requests sync.WaitGroup
	for index := range count {
		ledgerIDs := []string{"kestrel", "osprey"}
		if index%2 == 0 {
			slices.Reverse(ledgerIDs)
		}
		id := fmt.Sprint(prefix, index)
		eventIDs = append(eventIDs, "withdrawal/"+id+"/paid")
		requests.Go(func() {
			replicas[index/2%len(replicas)].startWithdrawal(id, w.buildBody(ledgerIDs[0], ledgerIDs[1], 1))
		})
	}
	requests.Wait()
	return eventIDs
}

func testTakesOverKilledReplica(t *testing.T, w *testWallet) {
	location := custodytest.StartPostgres(t).URL
	survivor, killed := w.startReplica(location, ""), w.startProcess(location, "validity = '3s'")
	killed.startWithdrawal("unfunded", w.buildBody("kestrel", "kestrel", 150_000))
	killed.startWithdrawal("cancelled", w.buildBody("kestrel", "kestrel", 150_000))
	expected := append(startAll(w, "w", 100, killed), "withdrawal/unfunded/paid", "withdrawal/cancelled/cancelled")
	killed.stop()
	require.Equal(t, "cancelled", survivor.awaitOutcome(http.MethodDelete, "cancelled", ""))
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	require.ElementsMatch(t, expected, survivor.awaitEvents(len(expected)))
	w.requireReceived(150_100)
	log, err := os.ReadFile(killed.logPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), testToken)
}

func testSurvivesLossyFailover(t *testing.T, w *testWallet) {
	primary := custodytest.StartPostgres(t)
	const settings = "limits = [{ledger = 'kestrel', denom = 'uusd', per_day = '150100'}, {ledger = 'osprey', denom = 'uosp'}]"
	standby := primary.StartStandby()
	location := primary.GetFailoverURL(standby)
	replicas := []*testReplica{w.startReplica(location, settings), w.startReplica(location, settings)}
	expected := startAll(w, "replicated", 40, replicas...)
	standby.AwaitReplication(primary)
	standby.StopReplication()
	replicas[0].startWithdrawal("unfunded", w.buildBody("kestrel", "kestrel", 150_000))
	require.Equal(t, "paid", replicas[1].awaitOutcome(http.MethodPut, "forgotten", w.buildBody("kestrel", "osprey", 60)))
	startAll(w, "lost", 40, replicas...)
	primary.Kill()
	standby.Promote()

	// Only the memory of the other replica has the first withdrawal, and only the ledger has the second.
	require.Equal(t, "conflict", replicas[1].awaitOutcome(http.MethodPut, "unfunded", w.buildBody("osprey", "kestrel", 1)))
	require.Equal(t, "conflict", replicas[0].awaitOutcome(http.MethodPut, "forgotten", w.buildBody("osprey", "osprey", 60)))
	for _, r := range replicas {
		require.Equal(t, "daily_limit_exceeded", r.awaitOutcome(http.MethodPut, "excess", w.buildBody("kestrel", "kestrel", 1)))
	}
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	replicas[1].startWithdrawal("forgotten", w.buildBody("kestrel", "osprey", 60))
	expected = append(append(expected, startAll(w, "lost", 40, replicas[1])...), "withdrawal/unfunded/paid", "withdrawal/forgotten/paid")
	require.ElementsMatch(t, expected, replicas[0].awaitEvents(len(expected)))
	w.requireReceived(150_140)
}

func testKeepsLimitAfterPause(t *testing.T, w *testWallet) {
	primary := custodytest.StartPostgres(t)
	standby := primary.StartStandby()
	const settings = "validity = '3s'\nlimits = [{ledger = 'kestrel', denom = 'uusd', per_day = '200000'}]"
	running, paused := w.startReplica(primary.GetFailoverURL(standby), settings), w.startProcess(primary.GetFailoverURL(standby), settings)
	awaitReady := func() {
		require.Eventually(t, func() bool { return paused.getObject("/v1/status")["ready"] == true }, testTimeout, testPollInterval)
	}
	awaitReady()
	standby.AwaitReplication(primary)
	standby.StopReplication()
	unfunded := w.buildBody("kestrel", "kestrel", 150_000)
	paused.startWithdrawal("lost", unfunded)
	primary.Kill()
	require.NoError(t, paused.process.Signal(syscall.SIGSTOP))
	standby.Promote()
	running.repeatRequest(http.MethodPut, "/v1/withdrawals/later", unfunded)
	require.NoError(t, paused.process.Signal(syscall.SIGCONT))
	awaitReady()
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	outcomes := []string{paused.awaitOutcome(http.MethodPut, "later", unfunded), paused.awaitOutcome(http.MethodPut, "lost", unfunded)}
	require.ElementsMatch(t, []string{"paid", "daily_limit_exceeded"}, outcomes)
	w.requireReceived(150_000)
}

func testKeepsLimitAfterLateRestore(t *testing.T, w *testWallet) {
	const settings = "ledgers = ['kestrel']\nvalidity = '2s'\nlimits = [{ledger = 'kestrel', denom = 'uusd', per_day = '300000'}]"
	r := w.startReplica("backup.db", settings)
	for _, id := range []string{"first", "second"} {
		r.startWithdrawal(id, w.buildBody("kestrel", "kestrel", 150_000))
	}
	r.stop()
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{ID: "later", Receiver: w.formatReceiver("kestrel"), Denom: "uusd", Amount: protocol.NewAmount(1)})
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	r = w.startReplica("backup.db", settings)
	r.awaitField("second", "waiting_reason", "daily_limit_exceeded")
	r.awaitField("first", "state", "paid")
	require.Equal(t, "cancelled", r.awaitOutcome(http.MethodDelete, "second", ""))
	w.requireReceived(150_001)
}
