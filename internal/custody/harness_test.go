package custody

import (
	"bytes"
	"context"
	"crypto"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	testToken        = "0123456789abcdef0123456789abcdef"
	testTimeout      = 2 * time.Minute
	testPollInterval = 50 * time.Millisecond
)

type jsonObject = map[string]any

// testWallet is a hot wallet of its own, so that tests can share a devnet.
type testWallet struct {
	t         testing.TB
	network   *devnettest.Network
	key       protocol.PrivateKey
	signer    crypto.Signer
	directory string
	// receiver is an address that only this wallet pays.
	receiver protocol.Address
	// hasStarted means that the key may have signed.
	hasStarted bool
}

// newTestWallet has amount of uusd on kestrel, and of uosp on osprey.
func newTestWallet(t testing.TB, network *devnettest.Network, amount uint64) *testWallet {
	w := newEmptyWallet(t, network)
	w.addNativeFunds(amount)
	return w
}

func newEmptyWallet(t testing.TB, network *devnettest.Network) *testWallet {
	w := &testWallet{
		t: t, network: network, key: protocol.GeneratePrivateKey(), directory: t.TempDir(), receiver: protocol.GeneratePrivateKey().Address(),
	}
	w.signer = w.key.Signer()
	require.NoError(t, keyfile.Write(filepath.Join(w.directory, "hot.key"), w.key, ""))
	require.NoError(t, keyfile.Write(filepath.Join(w.directory, "deposits.key"), protocol.GeneratePrivateKey(), ""))
	require.NoError(t, os.WriteFile(filepath.Join(w.directory, "token"), []byte(testToken+"\r\n"), 0o600))
	return w
}

func (w *testWallet) addNativeFunds(amount uint64) {
	w.addFunds(w.network.Kestrel, "uusd", amount)
	w.addFunds(w.network.Osprey, "uosp", amount)
}

func (w *testWallet) addFunds(ledger *client.Ledger, denom string, amount uint64) {
	w.payDirectly(w.network.LoadAccount(w.t, "alice"), ledger, client.PaymentRequest{
		ID: protocol.GeneratePrivateKey().PublicKey().String(), Receiver: protocol.FormatAddress(ledger.ID(), w.key.Address()),
		Denom: denom, Amount: protocol.NewAmount(amount),
	})
}

// payDirectly pays without the service.
func (w *testWallet) payDirectly(key protocol.PrivateKey, ledger *client.Ledger, payment client.PaymentRequest) {
	_, err := ledger.Pay(w.t.Context(), key.Signer(), client.TransferRequest{PaymentRequest: payment}, client.WaitOptions{Until: client.StateCredited})
	require.NoError(w.t, err)
}

func (w *testWallet) formatReceiver(ledgerID string) string {
	return protocol.FormatAddress(ledgerID, w.receiver)
}

// buildBody pays the native denom of sourceID to the wallet's receiver on destinationID.
func (w *testWallet) buildBody(sourceID, destinationID string, amount int) string {
	denom := map[string]string{"kestrel": "uusd", "osprey": "uosp"}[sourceID]
	return fmt.Sprintf(`{"ledger": %q, "receiver": %q, "denom": %q, "amount": "%d"}`, sourceID, w.formatReceiver(destinationID), denom, amount)
}

// requireReceived waits, because the test's client may not know the latest block yet.
func (w *testWallet) requireReceived(expected int) {
	for deadline := time.Now().Add(testTimeout); w.sumReceived() < expected && time.Now().Before(deadline); {
		time.Sleep(testPollInterval)
	}
	require.Equal(w.t, expected, w.sumReceived())
}

// sumReceived returns the total of all denoms that the receiver has on both ledgers.
func (w *testWallet) sumReceived() (total int) {
	for _, ledger := range w.network.Client.Ledgers() {
		balances, err := ledger.GetBalances(w.t.Context(), w.receiver)
		require.NoError(w.t, err)
		for _, coin := range balances.Coins {
			amount, _ := coin.Amount.Uint64()
			total += int(amount)
		}
	}
	return total
}

// writeConfig returns the path of a configuration whose section [withdrawals] has settings.
func (w *testWallet) writeConfig(location, settings string) string {
	file, err := os.CreateTemp(w.directory, "*.toml")
	require.NoError(w.t, err)
	defer file.Close()
	_, err = fmt.Fprintf(file, "version = 1\nnetwork_file = %q\nkey_file = 'hot.key'\ntoken_file = 'token'\ndatabase = %q\n"+
		"listen_address = '127.0.0.1:0'\n[deposits]\nseed_file = 'deposits.key'\n[withdrawals]\n%s\n", w.network.NetworkPath(), location, settings)
	require.NoError(w.t, err)
	return file.Name()
}

// testReplica checks every response against the OpenAPI document.
type testReplica struct {
	t   testing.TB
	url string
	// stop ends the replica. The service does nothing at its end, so that equals a crash.
	stop func()
	// logPath and process are set by startProcess.
	logPath string
	process *os.Process
}

// startReplica runs the service in this process.
func (w *testWallet) startReplica(location, settings string) *testReplica {
	if !strings.Contains(settings, "validity") {
		settings = "validity = '3s'\n" + settings
	}
	config, err := LoadConfig(w.writeConfig(location, settings))
	require.NoError(w.t, err)
	return w.runReplica(config)
}

func (w *testWallet) runReplica(config *Config) *testReplica {
	ctx, cancel := context.WithCancel(w.t.Context())
	addresses, result := make(chan string, 1), make(chan error, 1)
	options := Options{
		Config: config, Signer: w.signer, IsNewKey: !w.hasStarted, Logger: telemetry.NewLogger(w.t.Output(), slog.LevelInfo),
		OnListen: func(address string) { addresses <- address },
	}
	w.hasStarted = true
	go func() { result <- Run(ctx, options) }()
	r := &testReplica{t: w.t}
	select {
	case address := <-addresses:
		r.url = "http://" + address
	case err := <-result:
		require.FailNow(w.t, "the service did not start", "%v", err)
	}
	r.stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(w.t, <-result)
	})
	w.t.Cleanup(r.stop)
	return r
}

var addressPattern = regexp.MustCompile(`"custody service started","address":"([^"]+)"`)

// startProcess runs `proofrelay custody`, which stop kills.
func (w *testWallet) startProcess(location, settings string) *testReplica {
	configPath := w.writeConfig(location, settings)
	r := &testReplica{t: w.t, logPath: configPath + ".log"}
	log, err := os.Create(r.logPath)
	require.NoError(w.t, err)
	defer log.Close()
	command := exec.Command(w.network.Executable, "custody", "--config", configPath)
	command.Stderr = log
	require.NoError(w.t, command.Start())
	w.hasStarted, r.process = true, command.Process
	r.stop = sync.OnceFunc(func() {
		assert.NoError(w.t, command.Process.Kill())
		_ = command.Wait() // It reports the signal.
	})
	w.t.Cleanup(func() {
		r.stop()
		if text, _ := os.ReadFile(r.logPath); w.t.Failed() || testing.Verbose() {
			w.t.Logf("%s", text[max(0, len(text)-4096):])
		}
	})
	for deadline := time.Now().Add(testTimeout); r.url == ""; time.Sleep(testPollInterval) {
		text, err := os.ReadFile(r.logPath)
		require.NoError(w.t, err)
		if match := addressPattern.FindSubmatch(text); match != nil {
			r.url = "http://" + string(match[1])
		}
		require.False(w.t, time.Now().After(deadline) || bytes.Contains(text, []byte("Error: ")), "%s", text)
	}
	return r
}

// loadDescription returns the OpenAPI document, changed so that it refuses every field that it does not describe.
var loadDescription = sync.OnceValues(func() (*openapi3.T, routers.Router) {
	description, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	if err != nil {
		panic(err)
	}
	router, err := legacy.NewRouter(description)
	if err != nil {
		panic(err)
	}
	var closeSchema func(schema *openapi3.SchemaRef)
	closeSchema = func(schema *openapi3.SchemaRef) {
		if schema == nil {
			return
		}
		for _, nested := range append(openapi3.SchemaRefs{schema.Value.Items, schema.Value.AdditionalProperties.Schema}, schema.Value.AnyOf...) {
			closeSchema(nested)
		}
		for _, property := range schema.Value.Properties {
			schema.Value.WithoutAdditionalProperties()
			closeSchema(property)
		}
	}
	for _, path := range description.Paths.Map() {
		for _, operation := range path.Operations() {
			for _, response := range operation.Responses.Map() {
				closeSchema(response.Value.Content.Get("application/json").Schema)
			}
		}
	}
	return description, router
})

// answeredRoutes has each route that has given a valid response below status 400.
var answeredRoutes sync.Map

func (r *testReplica) sendRequest(method, path, body string) (int, jsonObject) {
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.url+path, strings.NewReader(body))
	require.NoError(r.t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(r.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	var decoded jsonObject
	require.NoError(r.t, json.NewDecoder(bytes.NewReader(text)).Decode(&decoded), string(text))

	_, router := loadDescription()
	request.URL.Path = request.URL.EscapedPath()
	route, _, err := router.FindRoute(request)
	require.NoError(r.t, err, path)
	described := route.Operation.Responses.Default()
	if response.StatusCode < http.StatusBadRequest {
		described = route.Operation.Responses.Status(response.StatusCode)
		require.NotNil(r.t, described, "%s %s has status %d", method, path, response.StatusCode)
		for name := range request.URL.Query() {
			require.NotNil(r.t, append(append(openapi3.Parameters{}, route.Operation.Parameters...), route.PathItem.Parameters...).GetByInAndName("query", name), name)
		}
		answeredRoutes.Store(method+" "+route.Path, true)
	}
	require.NoError(r.t, described.Value.Content.Get(response.Header.Get("Content-Type")).Schema.Value.VisitJSON(decoded), string(text))
	return response.StatusCode, decoded
}

// repeatRequest repeats the request while its status is among statuses, as a backend does.
func (r *testReplica) repeatRequest(method, path, body string, statuses ...int) (int, jsonObject) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(testPollInterval) {
		status, response := r.sendRequest(method, path, body)
		isRepeated := status == http.StatusServiceUnavailable
		for _, repeated := range statuses {
			isRepeated = isRepeated || status == repeated
		}
		if !isRepeated {
			return status, response
		}
		require.False(r.t, time.Now().After(deadline), "%s %s: %v", method, path, response)
	}
}

func (r *testReplica) getObject(path string) jsonObject {
	status, response := r.repeatRequest(http.MethodGet, path, "")
	require.Equal(r.t, http.StatusOK, status, "%s: %v", path, response)
	return response
}

// startWithdrawal returns once the withdrawal is accepted.
func (r *testReplica) startWithdrawal(id, body string) {
	status, response := r.repeatRequest(http.MethodPut, "/v1/withdrawals/"+id, body, http.StatusUnprocessableEntity)
	require.Contains(r.t, []int{http.StatusOK, http.StatusAccepted}, status, response)
}

// awaitOutcome repeats a PUT or a DELETE, and returns its final state or the code of its error.
func (r *testReplica) awaitOutcome(method, id, body string) string {
	_, response := r.repeatRequest(method, "/v1/withdrawals/"+id+"?wait=1", body, http.StatusAccepted)
	if failure, hasFailed := response["error"].(jsonObject); hasFailed {
		return failure["code"].(string)
	}
	return response["state"].(string)
}

// awaitField polls a withdrawal until its field contains expected.
func (r *testReplica) awaitField(id, field, expected string) {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(testPollInterval) {
		_, response := r.sendRequest(http.MethodGet, "/v1/withdrawals/"+id, "")
		if strings.Contains(fmt.Sprint(response[field]), expected) {
			return
		}
		require.False(r.t, time.Now().After(deadline), "%v", response)
	}
}

// awaitEvents returns the IDs of all withdrawal events, once there are at least count.
func (r *testReplica) awaitEvents(count int) (ids []string) {
	cursor := ""
	for deadline := time.Now().Add(testTimeout); len(ids) < count; {
		page := r.getObject("/v1/events?wait=1&cursor=" + cursor)
		for _, event := range page["events"].([]any) {
			if event := event.(jsonObject); event["type"] == "withdrawal" {
				ids = append(ids, event["id"].(string))
			}
		}
		cursor = page["cursor"].(string)
		require.False(r.t, time.Now().After(deadline), "%d of %d events", len(ids), count)
	}
	return ids
}
