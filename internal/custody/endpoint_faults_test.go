package custody

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

const kestrelBlocksPath = "/kestrel" + proofrelayv1connect.LedgerServiceGetBlockEventsProcedure

// Only testIgnoresDeniedHistory makes transfers, because it stops the relayers.
func TestServiceWithFaultyEndpoints(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 2
	})
	for name, test := range map[string]func(*testing.T, *testWallet){
		"one of two gateways cannot end a withdrawal":   testIgnoresDeniedHistory,
		"a new database pays without earlier blocks":    testPaysWithoutEarlierBlocks,
		"a gateway that withholds blocks stops no scan": testScansPastWithheldBlocks,
		"a replica that is cut off gives up its work":   testTakesOverIsolatedReplica,
		"stored withdrawals answer without a ledger":    testAnswersWithoutOtherLedger,
		"a term outlives the retention of its block":    testRemembersPrunedTerm,
		"a window that signing refuses stops the start": testRefusesInvalidWindow,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newTestWallet(t, network, 100_000))
		})
	}
}

// gatewayFault answers a request in place of a gateway, or returns false.
type gatewayFault func(http.ResponseWriter, *http.Request) (isAnswered bool)

// startBehindFaults runs the service on a new database, with only the gateways listed. Gateway i has faults[i].
func (w *testWallet) startBehindFaults(settings string, faults ...gatewayFault) *testReplica {
	return w.runReplica(w.configureFaults(settings, faults...))
}

func (w *testWallet) configureFaults(settings string, faults ...gatewayFault) *Config {
	network, err := client.LoadNetwork(w.network.NetworkPath())
	require.NoError(w.t, err)
	text, err := os.ReadFile(w.network.NetworkPath())
	require.NoError(w.t, err)
	var replacements []string
	for _, ledger := range network.Ledgers {
		replacements = append(replacements, "'"+ledger.Endpoints[0]+"'", "")
	}
	for index, fault := range faults {
		target, err := url.Parse(network.Gateways[index])
		require.NoError(w.t, err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !fault(writer, request) {
				proxy.ServeHTTP(writer, request)
			}
		}))
		w.t.Cleanup(server.Close)
		replacements = append(replacements, network.Gateways[index], server.URL)
	}
	directory := w.t.TempDir()
	config, err := LoadConfig(w.writeConfig(filepath.Join(directory, "custody.db"), "validity = '3s'\n"+settings))
	require.NoError(w.t, err)
	config.NetworkFile = filepath.Join(directory, "network.toml")
	require.NoError(w.t, os.WriteFile(config.NetworkFile, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	return config
}

// The first gateway claims that it has searched no block for the outcome of a transfer that has timed out.
func testIgnoresDeniedHistory(t *testing.T, w *testWallet) {
	relayers := w.network.ListProcesses(devnet.RoleRelayer)
	for _, relayer := range relayers {
		require.NoError(t, relayer.Kill())
	}
	denial, err := proto.Marshal(&proofrelayv1.GetBatchEventsResponse{FirstHeight: math.MaxInt64})
	require.NoError(t, err)
	var denialCount atomic.Int64
	r := w.startBehindFaults("timeout = '3s'", func(writer http.ResponseWriter, request *http.Request) bool {
		if path.Base(request.URL.Path) != "GetBatchEvents" {
			return false
		}
		denialCount.Add(1)
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(denial)
		return true
	})
	body := w.buildBody("kestrel", "osprey", 1)
	r.startWithdrawal("1", body)
	r.awaitField("1", "state", "saved")
	status, err := w.network.Kestrel.FindPayment(t.Context(), w.key.Address(), "1")
	require.NoError(t, err)
	_, err = w.network.Osprey.WaitForBlock(t.Context(), status.Packet.TimeoutHeight)
	require.NoError(t, err)
	earlierCount := denialCount.Load()
	require.Eventually(t, func() bool { return denialCount.Load() > earlierCount+2 }, testTimeout, testPollInterval)
	require.Equal(t, "saved", r.getObject("/v1/withdrawals/1")["state"])

	require.NoError(t, relayers[0].Start())
	require.Equal(t, "refunded", r.awaitOutcome(http.MethodPut, "1", body))
	w.requireReceived(0)
}

func testPaysWithoutEarlierBlocks(t *testing.T, w *testWallet) {
	tip, err := w.network.Kestrel.GetTip(t.Context())
	require.NoError(t, err)
	refuseBlocks := func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := path.Base(request.URL.Path) == "GetStatement" || strings.Contains(request.URL.Path, "/archive/")
		if strings.HasSuffix(request.URL.Path, kestrelBlocksPath) {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			var query proofrelayv1.GetBlockEventsRequest
			isRefused = proto.Unmarshal(body, &query) != nil || query.GetFirstHeight() < tip.Height()
		}
		if isRefused {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeOutOfRange, nil))
		}
		return isRefused
	}
	r := w.startBehindFaults("", refuseBlocks, refuseBlocks)
	body := w.buildBody("kestrel", "kestrel", 1)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", body))
	r.stop()

	receiver := w.formatReceiver("kestrel")
	r = w.startBehindFaults("", refuseBlocks, refuseBlocks)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", strings.Replace(body, receiver, strings.ToUpper(receiver)+" ", 1)))
	w.requireReceived(1)
}

func testScansPastWithheldBlocks(t *testing.T, w *testWallet) {
	// The service selects a gateway at random, so the one that gets the first request becomes the faulty one.
	var faultyHost atomic.Pointer[string]
	withholdBlocks := func(_ http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, kestrelBlocksPath) {
			return false
		}
		if faultyHost.CompareAndSwap(nil, &request.Host); *faultyHost.Load() != request.Host {
			return false
		}
		_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after that.
		<-request.Context().Done()
		return true
	}
	r := w.startBehindFaults("", withholdBlocks, withholdBlocks)
	_, registration := r.repeatRequest(http.MethodPost, "/v1/addresses", `{"ledger": "kestrel", "customer_id": "1", "start_height": 1}`)
	address := registration["address"].(string)
	w.payDirectly(w.key, w.network.Kestrel, client.PaymentRequest{ID: "deposit", Receiver: address, Denom: "uusd", Amount: protocol.NewAmount(9)})
	for deadline := time.Now().Add(testTimeout); !strings.Contains(fmt.Sprint(r.getObject("/v1/events")), address); time.Sleep(testPollInterval) {
		require.False(t, time.Now().After(deadline))
	}
	require.NotNil(t, faultyHost.Load())
}

func testTakesOverIsolatedReplica(t *testing.T, w *testWallet) {
	var isCutOff atomic.Bool
	refuseAll := func(writer http.ResponseWriter, _ *http.Request) bool {
		if !isCutOff.Load() {
			return false
		}
		writer.WriteHeader(http.StatusBadGateway)
		return true
	}
	config := w.configureFaults("", refuseAll, refuseAll)
	connected := w.startReplica(config.Database, "")
	isolated := w.runReplica(config)
	isolated.startWithdrawal("1", w.buildBody("kestrel", "kestrel", 150_000))
	isCutOff.Store(true)
	require.Eventually(t, func() bool {
		return strings.Contains(fmt.Sprint(isolated.getObject("/v1/status")["waiting_reason"]), "needs an answer of ledger")
	}, testTimeout, testPollInterval)
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	connected.awaitField("1", "state", "paid")
	isCutOff.Store(false)
	require.Eventually(t, func() bool { return isolated.getObject("/v1/status")["ready"] == true }, testTimeout, testPollInterval)
	w.requireReceived(150_000)
}

// A payment waits for the other ledger, from which a command may have paid its ID.
func testAnswersWithoutOtherLedger(t *testing.T, w *testWallet) {
	var isCutOff atomic.Bool
	refuseOsprey := func(writer http.ResponseWriter, request *http.Request) bool {
		if !isCutOff.Load() || !strings.Contains(request.URL.Path, "/osprey/") {
			return false
		}
		writer.WriteHeader(http.StatusBadGateway)
		return true
	}
	config := w.configureFaults("", refuseOsprey, refuseOsprey)
	r := w.runReplica(config)
	paid, unfunded := w.buildBody("kestrel", "kestrel", 1), w.buildBody("kestrel", "kestrel", 150_000)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "Paid", paid))
	r.startWithdrawal("unfunded", unfunded)
	isCutOff.Store(true)
	requireStatus := func(expected int, method, path, body string) {
		status, response := r.sendRequest(method, "/v1/withdrawals"+path, body)
		require.Equal(t, expected, status, "%s %s: %v", method, path, response)
	}
	for range 2 {
		r.awaitField("unfunded", "waiting_reason", "look up the ID")
		requireStatus(http.StatusOK, http.MethodPut, "/Paid", paid)
		requireStatus(http.StatusAccepted, http.MethodPut, "/unfunded", unfunded)
		requireStatus(http.StatusConflict, http.MethodDelete, "/Paid", "")
		for _, path := range []string{"", "/Paid", "/unfunded", "/Paid/proof"} {
			requireStatus(http.StatusOK, http.MethodGet, path, "")
		}
		r.stop()
		r = w.runReplica(config)
	}
	w.addFunds(w.network.Kestrel, "uusd", 1_000_000)
	isCutOff.Store(false)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "unfunded", unfunded))
	w.requireReceived(150_001)
}

// The wait for a term of unknown validity exceeds testTimeout.
func testRemembersPrunedTerm(t *testing.T, w *testWallet) {
	var prunedHeight, refusalCount atomic.Uint64
	refusePruned := func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/kestrel"+proofrelayv1connect.LedgerServiceGetPaymentEventsProcedure) {
			return false
		}
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		var query proofrelayv1.GetPaymentEventsRequest
		if proto.Unmarshal(body, &query) != nil || slices.Max(query.GetHeights()) > prunedHeight.Load() {
			return false
		}
		refusalCount.Add(1)
		writer.Header().Set("Content-Type", "application/proto") // The empty response has no block.
		return true
	}
	config := w.configureFaults(dailyLimitSettings, refusePruned, refusePruned)
	r := w.runReplica(config)
	require.Equal(t, "paid", r.awaitOutcome(http.MethodPut, "1", w.buildBody("kestrel", "kestrel", 1)))
	prunedHeight.Store(uint64(r.getObject("/v1/withdrawals/1")["saved_height"].(float64)))
	r.stop()
	require.Equal(t, "paid", w.runReplica(config).awaitOutcome(http.MethodPut, "2", w.buildBody("kestrel", "kestrel", 1)))
	require.NotZero(t, refusalCount.Load())
}

func testRefusesInvalidWindow(t *testing.T, w *testWallet) {
	for _, setting := range []string{"validity = '1h'", "validity = '-1s'", "timeout = '9999h'", "timeout = '-1s'"} {
		config, err := LoadConfig(w.writeConfig("custody.db", setting))
		if err == nil {
			var s *service
			if s, err = openService(t.Context(), Options{Config: config, Signer: w.signer, Logger: slog.New(slog.DiscardHandler)}); err == nil {
				s.close()
			}
		}
		require.ErrorContains(t, err, strings.Fields(setting)[0], setting)
	}
}
