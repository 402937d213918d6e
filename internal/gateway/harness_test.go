package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/historyapi"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// testTimeout only ends a test that would otherwise hang.
const testTimeout = 2 * time.Minute

func newTestContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// startServer runs serve on a free loopback port until stop is called or the test ends.
func startServer(t testing.TB, serve func(context.Context, net.Listener) error) (url string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- serve(ctx, listener) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-stopped)
	})
	t.Cleanup(stop)
	return "http://" + listener.Addr().String(), stop
}

type testGateway struct {
	proofrelayv1connect.GatewayServiceClient
	url  string
	stop func()
	// tlsConfig is nil without TLS.
	tlsConfig  *tls.Config
	httpClient *http.Client
}

func startGateway(t testing.TB, options Options) *testGateway {
	options.Directory = cmp.Or(options.Directory, t.TempDir())
	// Parallel tests share the process's run queue, so one test's load would saturate the others' gateways.
	if options.getRunQueueLength == nil {
		options.getRunQueueLength = func() int { return 0 }
	}
	url, stop := startServer(t, func(ctx context.Context, listener net.Listener) error { return Serve(ctx, listener, options) })
	var tlsConfig *tls.Config
	if options.TLSCertificateFile != "" {
		tlsConfig = trustCertificate(t, options.TLSCertificateFile)
		url = strings.Replace(url, "http", "https", 1)
	}
	g := connectGateway(url, tlsConfig)
	g.stop = stop
	return g
}

func connectGateway(url string, tlsConfig *tls.Config) *testGateway {
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true}}
	service := proofrelayv1connect.NewGatewayServiceClient(httpClient, url)
	return &testGateway{GatewayServiceClient: service, url: url, tlsConfig: tlsConfig, httpClient: httpClient}
}

func (g *testGateway) getKestrelService() proofrelayv1connect.LedgerServiceClient {
	return proofrelayv1connect.NewLedgerServiceClient(g.httpClient, g.url+"/kestrel")
}

// waitForCoverage waits until both ledgers satisfy condition.
func (g *testGateway) waitForCoverage(ctx context.Context, t testing.TB, condition func(*proofrelayv1.LedgerCoverage) bool) {
	t.Helper()
	var ledgers []*proofrelayv1.LedgerCoverage
	err := poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		response, err := g.GetCoverage(ctx, connect.NewRequest(new(proofrelayv1.GetCoverageRequest)))
		if err != nil {
			return false
		}
		ledgers = response.Msg.GetLedgers()
		return condition(ledgers[0]) && condition(ledgers[1])
	})
	require.NoError(t, err, "coverage is %v", ledgers)
}

func isCurrentWith(expected ...eventlog.HeightRange) func(*proofrelayv1.LedgerCoverage) bool {
	isSameRange := func(actual *proofrelayv1.HeightRange, expected eventlog.HeightRange) bool {
		return actual.GetFirstHeight() == expected.First && actual.GetLastHeight() == expected.Last
	}
	return func(ledger *proofrelayv1.LedgerCoverage) bool {
		return ledger.GetCurrent() && slices.EqualFunc(ledger.GetRanges(), expected, isSameRange)
	}
}

// fakeNetwork has four fake validators per ledger. Validator i of both ledgers shares faults[i].
type fakeNetwork struct {
	file    *client.Network
	faults  [4]validatorFaults
	ledgers []*syntheticLedger
	// isSourcePaused pauses every validator of Kestrel.
	isSourcePaused atomic.Bool
	// withheldBodies may hold a function of the ledger ID and the height, which makes GetEventBodies fail.
	withheldBodies atomic.Value
	// retained is the heights that the validators of both ledgers have.
	retained atomic.Pointer[retainedHeights]
}

type retainedHeights struct {
	eventlog.HeightRange
	changed chan struct{}
}

type validatorFaults struct {
	isPaused, corruptsEvents atomic.Bool
	// lastConvertingHeight ends an additional range from height 1, which the validator has in the format of an earlier release.
	lastConvertingHeight atomic.Uint64
}

func startFakeNetwork(t testing.TB, shape syntheticShape, lastHeight uint64) *fakeNetwork {
	// Synthetic blocks have no accumulator.
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version3})
	n := new(fakeNetwork)
	n.setHeights(1, lastHeight)
	urls := make(map[string][]string)
	for _, signer := range []*ledgertest.Ledger{pair.Kestrel, pair.Osprey} {
		ledger := newSyntheticLedger(t, signer, shape)
		n.ledgers = append(n.ledgers, ledger)
		for index := range n.faults {
			url, _ := startServer(t, (&fakeValidator{network: n, ledgerID: signer.ID, ledger: ledger, faults: &n.faults[index]}).serveAPI)
			urls[signer.ID] = append(urls[signer.ID], url)
		}
	}
	n.file = networkfile.Build(pair.Genesis, urls)
	return n
}

func (n *fakeNetwork) getKestrelIdentity() protocol.LedgerIdentity {
	return protocol.LedgerIdentity{NetworkID: n.file.NetworkID, LedgerID: "kestrel", GenesisVersion: n.file.GenesisVersion}
}

func (n *fakeNetwork) setHeights(first, last uint64) {
	next := &retainedHeights{HeightRange: eventlog.HeightRange{First: first, Last: last}, changed: make(chan struct{})}
	if previous := n.retained.Swap(next); previous != nil {
		close(previous.changed)
	}
}

// fakeValidator has the part of historyapi.Source that a follower uses.
type fakeValidator struct {
	historyapi.Source
	network  *fakeNetwork
	ledgerID string
	ledger   *syntheticLedger
	faults   *validatorFaults
}

func (v *fakeValidator) WatchHeight() (uint64, <-chan struct{}) {
	retained := v.network.retained.Load()
	return retained.Last, retained.changed
}

func (v *fakeValidator) GetSignedHeader(height uint64) ([]byte, error) {
	if !v.network.retained.Load().Contains(height) && height > v.faults.lastConvertingHeight.Load() {
		return nil, eventlog.ErrPruned
	}
	return v.ledger.getBlock(height).header, nil
}

func (v *fakeValidator) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	return eventlog.DescribeEvents(v.ledger.getBlock(height).events), nil
}

func (v *fakeValidator) ReadEventBodies(height uint64, eventIndexes []int) (bodies [][]byte, _ error) {
	for _, eventIndex := range eventIndexes {
		body := v.ledger.getBlock(height).events[eventIndex].Body
		if v.faults.corruptsEvents.Load() {
			body = slices.Clone(body)
			body[len(body)/2]++
		}
		bodies = append(bodies, body)
	}
	return bodies, nil
}

func (v *fakeValidator) ListSetChangeHeaders(uint64, int) ([][]byte, error) { return nil, nil }

func (v *fakeValidator) GetGenesisValidators() protocol.ValidatorSet { return nil }

// unimplementedService adds a level of embedding, so that the methods of historyapi.Service take precedence.
type unimplementedService struct {
	proofrelayv1connect.UnimplementedLedgerServiceHandler
}

type fakeService struct {
	*historyapi.Service
	unimplementedService
	validator *fakeValidator
}

func (s fakeService) GetStatus(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
	retained := s.validator.network.retained.Load()
	ranges := []*proofrelayv1.HeightRange{{FirstHeight: retained.First, LastHeight: retained.Last}}
	return connect.NewResponse(&proofrelayv1.GetStatusResponse{
		LedgerId: s.validator.ledgerID, NetworkId: s.validator.network.file.NetworkID.String(),
		Height: retained.Last, EarliestHeight: retained.First, RetainedRanges: ranges,
	}), nil
}

func (s fakeService) GetEventBodies(
	ctx context.Context, request *connect.Request[proofrelayv1.GetEventBodiesRequest],
) (*connect.Response[proofrelayv1.GetEventBodiesResponse], error) {
	isWithheld, isSet := s.validator.network.withheldBodies.Load().(func(string, uint64) bool)
	if isSet && isWithheld(s.validator.ledgerID, request.Msg.GetHeight()) {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return s.Service.GetEventBodies(ctx, request)
}

// GetStateProof answers from the state of the first block, whose roots every synthetic block repeats.
func (s fakeService) GetStateProof(
	_ context.Context, request *connect.Request[proofrelayv1.GetStateProofRequest],
) (*connect.Response[proofrelayv1.GetStateProofResponse], error) {
	ledger, height := s.validator.ledger, s.validator.network.retained.Load().Last
	value, proof, err := ledger.signer.GetBlock(1).State.Channels().ProveKey(request.Msg.GetKey())
	return connect.NewResponse(&proofrelayv1.GetStateProofResponse{
		Height: height, Header: ledger.getBlock(height).header, Value: value, Proof: proof,
	}), err
}

// serveEmptyArchive makes the validator's blocks available only from its LedgerService.
func (v *fakeValidator) serveEmptyArchive(writer http.ResponseWriter, request *http.Request) {
	if !strings.HasSuffix(request.URL.Path, layout.ManifestName) {
		http.NotFound(writer, request)
		return
	}
	serveManifest(writer, request, &layout.Manifest{
		FormatVersion: layout.FormatVersion, NetworkID: v.network.file.NetworkID, LedgerID: v.ledgerID,
		Converting: layout.Heights(eventlog.Ranges{}.Union(eventlog.HeightRange{First: 1, Last: v.faults.lastConvertingHeight.Load()})),
	})
}

func serveManifest(writer http.ResponseWriter, request *http.Request, manifest *layout.Manifest) {
	encoded, _ := json.Marshal(manifest)
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(encoded))
}

func (s fakeService) WaitForBlock(
	ctx context.Context, request *connect.Request[proofrelayv1.WaitForBlockRequest],
) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	height, err := s.WaitForHeight(ctx, request.Msg.GetAfterHeight()+1, request.Msg.GetWaitMs())
	return connect.NewResponse(&proofrelayv1.WaitForBlockResponse{Height: height}), err
}

func (v *fakeValidator) serveAPI(ctx context.Context, listener net.Listener) error {
	server, err := apiserver.NewServer(apiserver.Options{Limits: buildWalletLimits(Options{})})
	if err != nil {
		return err
	}
	router := server.NewLedgerRouter(apiserver.LedgerRoutes{
		Ledger: fakeService{Service: historyapi.New(v), validator: v}, Relay: http.NotFoundHandler(),
		Archive: http.HandlerFunc(v.serveEmptyArchive), CheckReady: func() error { return nil },
	})
	return server.Serve(ctx, listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if poll.WaitUntil(request.Context(), 10*time.Millisecond, v.isRunning) == nil {
			router.ServeHTTP(writer, request)
		}
	}))
}

func (v *fakeValidator) isRunning() bool {
	return !v.faults.isPaused.Load() && (!v.ledger.isSource || !v.network.isSourcePaused.Load())
}
