package deposits

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// The expected key was computed with Python and OpenSSL from the description in docs/custody.md.
func TestDerivedKeyIsFixed(t *testing.T) {
	seed := NewSeed(protocol.NewPrivateKey([protocol.SeedSize]byte{1}))
	require.Equal(t, "d6c0c12187c82024bde3ea6132bb624930b19f1f8e92e34dd71ae61152a84eaf", seed.DeriveKey("customer 7").PublicKey().String())
}

func TestDatabaseRefusesAnotherSeed(t *testing.T) {
	db := custodytest.OpenDatabase(t, filepath.Join(t.TempDir(), "custody.db"), Schema)
	seed := NewSeed(protocol.GeneratePrivateKey())
	for _, accepted := range []*Seed{nil, seed, seed} {
		require.NoError(t, BindSeed(t.Context(), db, accepted))
	}
	for _, refused := range []*Seed{nil, NewSeed(protocol.GeneratePrivateKey())} {
		require.ErrorContains(t, BindSeed(t.Context(), db, refused), seed.key.PublicKey().String())
	}
}

// scanTest is a backend and the service that it uses. Each has its own seed, so several share a devnet.
type scanTest struct {
	*testing.T
	*devnettest.Network
	service *Service
	cursor  string
	// credits counts the deliveries of each deposit, by ID. payments has their data.
	credits  map[string]int
	payments map[string]Payment
}

func newScanTest(t *testing.T, network *devnettest.Network, location string) *scanTest {
	s := &scanTest{T: t, Network: network, credits: make(map[string]int), payments: make(map[string]Payment)}
	s.service = &Service{Client: network.Client, Seed: NewSeed(protocol.GeneratePrivateKey()), HotAddress: protocol.GeneratePrivateKey().Address()}
	s.openDatabase(location)
	return s
}

// openDatabase selects a new file for an empty location. Running scanners keep the earlier database.
func (s *scanTest) openDatabase(location string) {
	if location == "" {
		location = filepath.Join(s.TempDir(), "custody.db")
	}
	s.service = new(*s.service)
	s.service.DB = custodytest.OpenDatabase(s, location, events.Schema, Schema)
}

func (s *scanTest) newScanner() *Scanner {
	return s.service.NewScanner(s.service.Client.Ledgers()[0], slog.New(slog.NewTextHandler(s.Output(), nil)), nil)
}

func (s *scanTest) startReplica() (stop func()) {
	scanner := s.newScanner()
	return custodytest.RunLoops(s, scanner.FollowTip, scanner.ScanEarlierBlocks)
}

func (s *scanTest) sendRequest(method, path, body string) (status int, response string) {
	router := httpapi.NewRouter([]string{"token"}, slog.Default(), nil)
	s.service.AddRoutes(router)
	request, recorder := httptest.NewRequestWithContext(s.Context(), method, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer token")
	router.ServeHTTP(recorder, request)
	return recorder.Code, recorder.Body.String()
}

// register repeats its request through a failover.
func (s *scanTest) register(registration Registration) (registered Registration) {
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		results, err := s.service.Register(s.Context(), []Registration{registration})
		require.NoError(t, err)
		registered = results[0]
	}, time.Minute, 20*time.Millisecond)
	return registered
}

func (s *scanTest) deriveAddress(customerID string) Registration {
	return s.register(Registration{Ledger: "kestrel", CustomerID: customerID})
}

func (s *scanTest) deposit(amount uint64, receivers ...string) (height uint64) {
	return custodytest.PayEach(s, s.Kestrel, s.LoadAccount(s, "alice"), "uusd", amount, "", receivers...)
}

func (s *scanTest) waitForStatus(condition func(LedgerStatus) bool) (status Status) {
	require.EventuallyWithT(s, func(t *assert.CollectT) {
		code, response := s.sendRequest("GET", "/v1/deposits/status", "")
		require.Equal(t, http.StatusOK, code, response)
		status = Status{}
		require.NoError(t, json.Unmarshal([]byte(response), &status))
		require.True(t, condition(status.Ledgers["kestrel"]), response)
	}, time.Minute, 20*time.Millisecond)
	return status
}

// requireTotals reads the log once it is complete up to height, and compares the sums of its distinct deposits by customer.
func (s *scanTest) requireTotals(height uint64, expected map[string]uint64) {
	s.Helper()
	s.waitForStatus(func(status LedgerStatus) bool { return status.CompleteHeight >= height })
	s.requireTotalsNow(expected)
}

func (s *scanTest) requireTotalsNow(expected map[string]uint64) {
	s.Helper()
	page, err := events.ReadPage(s.Context(), s.service.DB, s.cursor, 10_000)
	require.NoError(s, err)
	for _, event := range page.Events {
		var payment Payment
		require.NoError(s, json.Unmarshal(event.Data.(json.RawMessage), &payment))
		if event.Type == EventDeposit {
			s.credits[event.ID]++
			s.payments[event.ID] = payment
		}
	}
	s.cursor = page.Cursor
	totals := make(map[string]uint64)
	for _, payment := range s.payments {
		amount, _ := payment.Amount.Uint64()
		totals[payment.CustomerID] += amount
	}
	require.Equal(s, expected, totals)
}

func TestOnDevnet(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	for name, test := range map[string]func(*scanTest){
		"invalid registrations change nothing":         testInvalidRegistrations,
		"a refused concurrent request changes nothing": testConcurrentRegistrations,
		"fee income has events":                        testIncome,
		"a registration during a scan is not lost":     testRegistrationDuringAScan,
		"a lost database yields the same event IDs":    testLostDatabase,
		"a promoted replica loses no deposit":          testPromotedReplica,
		"imported blocks are not credited again":       testImportedBlocks,
		"an unavailable block delays no later one":     testUnavailableBlocks,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newScanTest(t, network, ""))
		})
	}
	t.Run("two replicas report each deposit once", func(t *testing.T) {
		t.Parallel()
		custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) { testTwoReplicas(newScanTest(t, network, location)) })
	})
}

func testInvalidRegistrations(s *scanTest) {
	registered := s.deriveAddress("7")
	valid := `{"ledger": "osprey", "customer_id": "8"}`
	for body, expected := range map[string]string{
		`{}`:                   "400 .*expected an address",
		`{"customer_id": "8"}`: "400 .*and a ledger",
		`{"ledger": "heron", "customer_id": "8"}`:                                     "400 .*heron",
		`{"ledger": "osprey", "customer_id": "9", "customer_id": "10"}`:               "400 .*twice",
		`{"ledger": "osprey", "customer_id": 8}`:                                      "400 .*cannot be a JSON number",
		`{"ledger": "osprey", "customer_id": "\u0000"}`:                               "400 .*control characters",
		`{"ledger": "osprey", "customer_id": "8", "start_height": -1}`:                "400 .*start_height",
		`{"ledger": "osprey", "customer_id": "9", "start_height": 9999999}`:           "400 .*start_height",
		`{"ledger": "osprey", "address": "` + registered.Address + `"}`:               "400 .*kestrel",
		`{"address": "` + registered.Address[:len(registered.Address)-1] + `"}`:       "400 .*address",
		`{"address": "` + strings.ToUpper(registered.Address) + `"}`:                  `409 .*customer_id \\"7\\"`,
		`{"address": "` + registered.Address + `", "customer_id": "8", "ledger": ""}`: `409 .*customer_id \\"7\\"`,
	} {
		for path, body := range map[string]string{"/v1/addresses": body, "/v1/addresses/bulk": `{"addresses": [` + valid + `,` + body + `]}`} {
			status, response := s.sendRequest("POST", path, body)
			require.Regexp(s, expected, fmt.Sprint(status, " ", response), body)
		}
	}
	for _, body := range []string{`{}`, `{"addresses": [` + strings.Repeat(valid+",", MaxBulkLength) + valid + `]}`} {
		status, _ := s.sendRequest("POST", "/v1/addresses/bulk", body)
		require.Equal(s, http.StatusBadRequest, status)
	}
	require.EqualValues(s, 1, s.waitForStatus(func(LedgerStatus) bool { return true }).CustomerAddressCount)
	require.Equal(s, registered, s.deriveAddress("7"))
	require.Equal(s, registered, s.register(Registration{Ledger: "kestrel", CustomerID: "7", StartHeight: registered.StartHeight + 1}))
}

// Each request has one address of its own, and one that all of them ask for.
func testConcurrentRegistrations(s *scanTest) {
	const roundCount, requestCount = 5, 8
	for range roundCount {
		shared := protocol.FormatAddress("kestrel", protocol.GeneratePrivateKey().Address())
		var requests sync.WaitGroup
		for index := range requestCount {
			requests.Go(func() {
				status, response := s.sendRequest("POST", "/v1/addresses/bulk", fmt.Sprintf(
					`{"addresses": [{"address": %q, "customer_id": "%d"}, {"ledger": "kestrel", "customer_id": "%[1]s %[2]d"}]}`, shared, index))
				assert.Contains(s, []int{http.StatusOK, http.StatusConflict}, status, response)
			})
		}
		requests.Wait()
	}
	require.EqualValues(s, 2*roundCount, s.waitForStatus(func(LedgerStatus) bool { return true }).CustomerAddressCount)
}

func testTwoReplicas(s *scanTest) {
	s.startReplica()
	s.startReplica()
	var bulk Bulk
	for index := range 100 {
		bulk.Addresses = append(bulk.Addresses, Registration{Ledger: "kestrel", CustomerID: fmt.Sprint(index)})
	}
	registered, err := s.service.Register(s.Context(), bulk.Addresses)
	require.NoError(s, err)
	expected := make(map[string]uint64)
	var receivers []string
	for _, registration := range registered {
		receivers, expected[registration.CustomerID] = append(receivers, registration.Address), 5
	}
	external := protocol.FormatAddress("kestrel", protocol.GeneratePrivateKey().Address())
	externalHeight := s.deposit(5, append(receivers, external)...)
	height := custodytest.PayEach(s, s.Osprey, s.LoadAccount(s, "bob"), "uosp", 30, "<memo>", receivers[0])
	expected["0"] += 30
	s.requireTotals(height, expected)

	s.register(Registration{Address: external, CustomerID: "external", StartHeight: externalHeight + 1})
	s.requireTotals(height, expected)
	s.register(Registration{Address: external, CustomerID: "external", StartHeight: 1})
	expected["external"] = 5
	s.requireTotals(height, expected)
	for id, count := range s.credits {
		require.Equal(s, 1, count, id)
	}

	_, address, err := protocol.ParseAnyAddress("address", receivers[0])
	require.NoError(s, err)
	for page, err := range s.Kestrel.ReadDeposits(s.Context(), address, s.Kestrel.NewCursor(height), height) {
		require.NoError(s, err)
		payment := s.payments[page.Deposits[0].ID]
		require.WithinDuration(s, page.Time, payment.Time, time.Second)
		payment.Time, payment.TransactionID = time.Time{}, protocol.Hash{}
		require.Equal(s, Payment{
			Ledger: "kestrel", Height: height, Address: receivers[0], CustomerID: "0", Memo: "<memo>",
			Sender: protocol.FormatAddress("osprey", s.LoadAccount(s, "bob").Address()), Coin: protocol.Coin{Denom: "osprey/uosp", Amount: protocol.NewAmount(30)},
		}, payment)
	}
}

// The address is registered after a scan has looked up the receivers of its block, and before that scan commits.
func testRegistrationDuringAScan(s *scanTest) {
	address := protocol.FormatAddress("kestrel", s.service.Seed.DeriveKey("7").Address())
	height := s.deposit(5, address)
	s.register(Registration{Ledger: "kestrel", CustomerID: "8", StartHeight: height})
	var states [2]*scanState
	for index := range states {
		var err error
		states[index], err = s.newScanner().loadState(s.Context())
		require.NoError(s, err)
	}
	s.register(Registration{Ledger: "kestrel", CustomerID: "7", StartHeight: height})
	for index, state := range states {
		var batch database.Batch
		var isStored bool
		require.NoError(s, state.markScanned(&batch, height, &client.DepositPage{Height: height}, &isStored))
		require.NoError(s, s.service.DB.Write(s.Context(), &batch))
		require.Equal(s, index == 0, isStored, "the second scan has read an outdated state")
	}
	s.startReplica()
	s.requireTotals(height, map[string]uint64{"7": 5})
}

// The hot wallet is registered again before the address that was swept to it.
func testLostDatabase(s *scanTest) {
	stop := s.startReplica()
	customer := s.deriveAddress("7")
	hot := s.register(Registration{Address: protocol.FormatAddress("kestrel", s.service.HotAddress)})
	s.deposit(100_000, customer.Address, hot.Address)
	key := s.service.Seed.DeriveKey("7")
	memo := s.service.Seed.FormatSweepMemo(key.Address(), s.service.HotAddress)
	custodytest.PayEach(s, s.Kestrel, key, "uusd", 20, memo, hot.Address)
	height := custodytest.PayEach(s, s.Kestrel, s.LoadAccount(s, "bob"), "uusd", 3, memo, hot.Address) // A copied memo is no sweep.
	s.requireTotals(height, map[string]uint64{"7": 100_000, "": 100_003})
	stop()

	height = s.deposit(400, customer.Address)
	s.openDatabase("")
	s.startReplica()
	s.register(hot)
	s.requireTotals(height, map[string]uint64{"7": 100_000, "": 100_003})
	require.Equal(s, customer, s.register(Registration{Ledger: "kestrel", CustomerID: "7", StartHeight: customer.StartHeight}))
	s.requireTotals(height, map[string]uint64{"7": 100_400, "": 100_003})
	require.Len(s, s.credits, 4)
}

// Both replicas keep running. The standby lacks one address, and deposits of which the backend has read only some.
func testPromotedReplica(s *scanTest) {
	primary := custodytest.StartPostgres(s)
	s.openDatabase(primary.URL)
	early := s.deriveAddress("early")
	standby := primary.StartStandby()
	s.openDatabase(primary.GetFailoverURL(standby))
	s.startReplica()
	s.startReplica()
	standby.StopReplication()
	late := s.deriveAddress("late")
	s.requireTotals(s.deposit(1, early.Address, late.Address), map[string]uint64{"early": 1, "late": 1})
	height := s.deposit(10, early.Address, late.Address)
	s.waitForStatus(func(status LedgerStatus) bool { return status.CompleteHeight >= height })

	primary.Kill()
	standby.Promote()
	height = s.deposit(100, early.Address, late.Address)
	s.requireTotals(height, map[string]uint64{"early": 111, "late": 1})
	require.EqualValues(s, 1, s.waitForStatus(func(LedgerStatus) bool { return true }).CustomerAddressCount)
	s.register(late)
	s.requireTotals(height, map[string]uint64{"early": 111, "late": 111})
}

// On Kestrel, the relayer earns a delivery share of one transfer and a settlement share of the other.
func testIncome(s *scanTest) {
	s.startReplica()
	alice := s.LoadAccount(s, "alice")
	height := custodytest.PayEach(s, s.Osprey, alice, "uosp", 1, "", protocol.FormatAddress("kestrel", alice.Address()))
	_, err := s.Kestrel.Pay(s.Context(), alice.Signer(), client.TransferRequest{PaymentRequest: client.PaymentRequest{
		ID: "income", Receiver: protocol.FormatAddress("osprey", alice.Address()), Denom: "uusd", Amount: protocol.NewAmount(1),
	}}, client.WaitOptions{})
	require.NoError(s, err)
	var relayer protocol.Address
	for block, err := range s.Kestrel.ReadEvents(s.Context(), height, height, protocol.EventBatchReceived) {
		require.NoError(s, err)
		relayer = block.Events[0].(*protocol.BatchReceived).FeeReceiver
	}
	s.register(Registration{Address: protocol.FormatAddress("kestrel", relayer), StartHeight: 1})
	balances, err := s.Kestrel.GetBalances(s.Context(), relayer)
	require.NoError(s, err)
	s.waitForStatus(func(status LedgerStatus) bool { return status.CompleteHeight >= balances.Height })
	page, err := events.ReadPage(s.Context(), s.service.DB, "", 10_000)
	require.NoError(s, err)
	sums := make(map[string]protocol.Amount)
	for _, event := range page.Events {
		var payment Payment
		require.NoError(s, json.Unmarshal(event.Data.(json.RawMessage), &payment))
		if event.Type == EventIncome && payment.Height <= balances.Height {
			sums[payment.Denom], _ = sums[payment.Denom].Add(payment.Amount)
		}
	}
	require.Equal(s, map[string]protocol.Amount{"uusd": balances.GetAmount("uusd"), "osprey/uosp": balances.GetAmount("osprey/uosp")}, sums)
}

func testImportedBlocks(s *scanTest) {
	hot := protocol.FormatAddress("kestrel", s.service.HotAddress)
	var heights []uint64
	for _, amount := range []uint64{1, 10, 100, 1000} {
		heights = append(heights, s.deposit(amount, hot))
	}
	var batch database.Batch
	require.NoError(s, ImportAddress(&batch, "kestrel", s.service.HotAddress, heights[1], eventlog.Ranges{{First: heights[2], Last: heights[2]}}))
	require.NoError(s, s.service.DB.Write(s.Context(), &batch))
	s.startReplica()
	s.requireTotals(heights[3], map[string]uint64{"": 1010})
	s.register(Registration{Address: hot, StartHeight: 1})
	s.requireTotals(heights[3], map[string]uint64{"": 1011})
}

func testUnavailableBlocks(s *scanTest) {
	customer := s.deriveAddress("7")
	prunedHeight := s.deposit(1, customer.Address)
	_, err := s.Kestrel.WaitForBlock(s.Context(), prunedHeight)
	require.NoError(s, err)
	s.service.Client = connectToPrunedKestrel(s, prunedHeight+1)
	stop := s.startReplica()
	s.waitForStatus(func(status LedgerStatus) bool { return status.LatestHeight > 0 })
	height := s.deposit(10, customer.Address)
	status := s.waitForStatus(func(status LedgerStatus) bool { return status.LatestHeight >= height })
	require.Equal(s, customer.StartHeight-1, status.Ledgers["kestrel"].CompleteHeight)
	s.requireTotalsNow(map[string]uint64{"7": 10})
	stop()

	s.service.FirstHeights = map[string]uint64{"kestrel": prunedHeight + 1}
	stop = s.startReplica()
	s.requireTotals(height, map[string]uint64{"7": 10})
	stop()

	s.service.Client, s.service.FirstHeights = s.Client, nil
	s.startReplica()
	s.requireTotals(height, map[string]uint64{"7": 11})
}

// connectToPrunedKestrel returns a client whose validator serves no events below firstHeight.
func connectToPrunedKestrel(s *scanTest, firstHeight uint64) *client.Client {
	validator := s.Kestrel.ValidatorEndpoints()[0]
	target, err := url.Parse(validator.URL)
	require.NoError(s, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	routes.Handle("/archive/segments/", http.NotFoundHandler())
	const path = proofrelayv1connect.LedgerServiceGetBlockEventsProcedure
	routes.Handle(path, connect.NewUnaryHandlerSimple(path,
		func(ctx context.Context, request *proofrelayv1.GetBlockEventsRequest) (*proofrelayv1.GetBlockEventsResponse, error) {
			if request.GetFirstHeight() < firstHeight {
				return nil, connect.NewError(connect.CodeOutOfRange, errors.New("height is pruned"))
			}
			response, err := validator.BlockService.GetBlockEvents(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			return response.Msg, nil
		}))
	server := httptest.NewServer(routes)
	s.Cleanup(server.Close)
	network, err := client.LoadNetwork(s.NetworkPath())
	require.NoError(s, err)
	network.Ledgers[0].Endpoints[0] = server.URL
	pruned, err := client.New(network, client.WithHTTPClient(http.DefaultClient))
	require.NoError(s, err)
	s.Cleanup(pruned.Close)
	return pruned
}
