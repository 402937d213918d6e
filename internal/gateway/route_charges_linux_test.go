package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/protocol"
)

var loopbackProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

// TestEveryRouteIsChargedToItsClient takes the routes and socket messages from the routers and the protobuf descriptors.
func TestEveryRouteIsChargedToItsClient(t *testing.T) {
	t.Setenv("GOMAXPROCS", "2") // The memory budgets of the devnet's processes depend on it.
	d := startGatewayDevnet(t, protocol.LatestVersion)
	replacer := d.buildReplacer(t)
	var routers []*http.ServeMux
	options := Options{Network: d.file, Directory: t.TempDir(), TrustedProxies: loopbackProxies}
	first := options
	first.inspectRouter = func(router *http.ServeMux) { routers = append(routers, router) }
	g := startGateway(t, first)
	g.waitForCoverage(newTestContext(t), t, hasAllHistory)
	g.stop()
	samples := listSamples(t, replacer, routers)

	t.Run("disk reads", func(t *testing.T) { testDiskReads(t, options, samples) })
	t.Run("request rate", func(t *testing.T) { testRequestRate(t, options, samples) })
	t.Run("floods", func(t *testing.T) { d.testFloods(t, samples) })
}

// sendSample sends sample repeatCount times as a proxy's client, and returns the last result: "ok", or a failure.
func sendSample(ctx context.Context, g *testGateway, sample routeSample, clientAddress string, repeatCount int) (result string) {
	header := http.Header{"X-Forwarded-For": {clientAddress}}
	if sample.isSocketMessage {
		connection, _, _, err := ws.Dialer{Header: ws.HandshakeHeaderHTTP(header)}.Dial(ctx, "ws"+strings.TrimPrefix(g.url, "http")+"/v1/wallet")
		if err != nil {
			return err.Error()
		}
		defer connection.Close()
		defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
		return sendSocketSample(connection, sample, repeatCount)
	}
	for range repeatCount {
		request := sample.buildRequest(ctx, g.url)
		request.Header.Set("X-Forwarded-For", clientAddress)
		response, err := g.httpClient.Do(request)
		if err != nil {
			return err.Error()
		}
		body, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		// A stream reports its failure after status 200.
		if response.StatusCode >= http.StatusMultipleChoices || (sample.contentType == "application/connect+proto" && strings.Contains(string(body), `{"error"`)) {
			return string(body)
		}
	}
	return "ok"
}

func sendSocketSample(connection net.Conn, sample routeSample, repeatCount int) (result string) {
	for range repeatCount {
		if err := wsutil.WriteClientBinary(connection, sample.body); err != nil {
			return err.Error()
		}
	}
	for range repeatCount {
		if sample.name == "cancel" && repeatCount == 1 {
			break // Only its refusal has a response.
		}
		encoded, err := wsutil.ReadServerBinary(connection)
		if err != nil {
			return err.Error()
		}
		if response := new(proofrelayv1.WalletResponse); proto.Unmarshal(encoded, response) != nil || response.GetError() != nil {
			return response.String()
		}
	}
	return "ok"
}

// testRequestRate shows that each route passes admission, which also charges its memory until its last byte is written.
func testRequestRate(t *testing.T, options Options, samples []routeSample) {
	options.editLimits = func(limits *admission.Limits) { limits.AddressRequestRate, limits.ConnectionRequestRate = 1, 1 }
	g := startGateway(t, options)
	ctx := newTestContext(t)
	g.waitForCoverage(ctx, t, hasAllHistory)
	var clients sync.WaitGroup
	for index, sample := range samples {
		clients.Go(func() {
			clientAddress := netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}).String()
			var result string
			// Only a client that is faster than the rate is refused, and a response may be another failure.
			for ctx.Err() == nil && !strings.Contains(result, "request rate exceeds") {
				result = sendSample(ctx, g, sample, clientAddress, 10)
			}
			assert.NoError(t, ctx.Err(), "%s was never refused; the last result was %s", sample.name, result)
		})
	}
	clients.Wait()
}

// testDiskReads holds the only read slot of a client. None of its requests may then read the disk of a gateway whose
// caches are empty, except for the one key that a submission looks up.
func testDiskReads(t *testing.T, options Options, samples []routeSample) {
	const clientAddress = "192.0.2.1"
	stalledName := layout.Blocks.FormatSegmentName(1+100*layout.SegmentBlocks, layout.SealedSuffix)
	stalled, resumed := make(chan struct{}), make(chan struct{})
	resumeReads := sync.OnceFunc(func() { close(resumed) })
	defer resumeReads()
	var isStalled atomic.Bool
	var requestReadCount atomic.Int64
	options.editLimits = func(limits *admission.Limits) { limits.MaxConcurrentReads = 2 }
	options.filesystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, stalledName) {
			close(stalled)
			<-resumed
		} else if operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpFileReadAt {
			stack := string(debug.Stack())
			hasFrame := func(name string) bool { return strings.Contains(stack, name) }
			if slices.ContainsFunc([]string{"admission.(*Controller).WrapHandler", "walletsocket."}, hasFrame) && !hasFrame("findLocation") {
				requestReadCount.Add(1)
				assert.False(t, isStalled.Load(), "a request read %s without a read slot:\n%s", operation.Path, stack)
			}
		}
		return nil
	}))
	g := startGateway(t, options)
	ctx := newTestContext(t)
	g.waitForCoverage(ctx, t, hasAllHistory)
	writeSampleSegment(t, filepath.Join(options.Directory, "kestrel"))

	var clients sync.WaitGroup
	clients.Go(func() {
		sendSample(ctx, g, routeSample{method: http.MethodGet, path: "/kestrel/archive/" + stalledName}, clientAddress, 1)
	})
	<-stalled
	isStalled.Store(true)
	for _, sample := range samples {
		clients.Go(func() { sendSample(ctx, g, sample, clientAddress, 1) })
	}
	time.Sleep(time.Second) // A request that waits for the slot gives no signal.
	isStalled.Store(false)
	resumeReads()
	clients.Wait()
	require.Positive(t, requestReadCount.Load())

	// A sample that fails early would reach neither the disk nor a large response.
	for _, sample := range samples {
		expected, result := "ok", ""
		if sample.name == "GatewayService/ConfirmSubmissions" {
			expected = "operator" // The gateway has no operator key.
		}
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if result = sendSample(ctx, g, sample, clientAddress, 1); result == "ok" || !strings.Contains(result, "unavailable") {
				break
			}
		}
		assert.True(t, result == expected || (expected != "ok" && strings.Contains(result, expected)), "%s: %s", sample.name, result)
	}
}
