package admission

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

const testMemoryBytes = 1 << 20

type testServer struct {
	*Controller
	t       *testing.T
	address string
	// results receives the read or write error of each handler.
	results chan error
}

// startServer serves a handler that reads the whole request. /download then writes 64 MiB, and any
// other path the caller's identity.
func startServer(t *testing.T, configure func(*Limits)) *testServer {
	limits := DefaultLimits
	limits.ProgressTimeout = time.Hour
	configure(&limits)
	s := &testServer{Controller: NewController(limits, nil), t: t, results: make(chan error, 1024)}
	class := Class{MemoryBytes: testMemoryBytes, MaxRequestBytes: testMemoryBytes}
	server := s.NewServer(s.WrapHandler(class, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		switch {
		case err != nil:
			_ = s.errorWriter.Write(writer, request, err)
		case request.URL.Path == "/download":
			_, err = writer.Write(make([]byte, 64<<20))
		default:
			_, err = fmt.Fprint(writer, caller.FromContext(request.Context()))
		}
		s.results <- err
	})))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	s.address = listener.Addr().String()
	return s
}

// newClient returns an HTTP/2 client with a connection of its own.
func (s *testServer) newClient() *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

func (s *testServer) postBody(client *http.Client, path string, body io.Reader) (status int, responseBody string) {
	response, err := client.Post("http://"+s.address+path, "application/json", body)
	require.NoError(s.t, err)
	defer response.Body.Close()
	encoded, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(encoded)
}

// sendHeaders opens an HTTP/1.1 connection, announces a body and sends none of it.
func (s *testServer) sendHeaders(path string, contentLength int) net.Conn {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = socket.Close() })
	_, err = fmt.Fprintf(socket, "POST %s HTTP/1.1\r\nHost: test\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", path, contentLength)
	require.NoError(s.t, err)
	return socket
}

func (s *testServer) waitForLimitHits(limit string, count int) {
	require.Eventually(s.t, func() bool { return testutil.ToFloat64(s.refusals.WithLabelValues(limit)) >= float64(count) }, time.Minute, time.Millisecond)
}

func TestConnectionFloodEvictsItselfAndAdmitsNewClients(t *testing.T) {
	s := startServer(t, func(limits *Limits) { limits.MaxConnections = 8 })
	established := s.newClient()
	_, identity := s.postBody(established, "/", nil)
	for range 40 {
		s.sendHeaders("/", 100)
	}
	s.waitForLimitHits("connections", 33)
	require.Equal(t, 8, s.connections.countConnections())

	_, laterIdentity := s.postBody(established, "/", nil)
	require.Equal(t, identity, laterIdentity)
	_, newIdentity := s.postBody(s.newClient(), "/", nil)
	require.Contains(t, newIdentity, "{127.0.0.1 ")
	require.NotEqual(t, identity, newIdentity)
}

func TestRequestFloodDoesNotUseTheRateOfAnotherConnection(t *testing.T) {
	s := startServer(t, func(limits *Limits) {
		limits.ConnectionRequestRate = 2
		limits.AddressRequestRate = 3
	})
	flooder := s.newClient()
	status := http.StatusOK
	body := ""
	for status == http.StatusOK {
		status, body = s.postBody(flooder, "/", nil)
	}
	require.Equal(t, http.StatusTooManyRequests, status)
	require.Contains(t, body, "RetryDelay")
	honest := s.newClient()
	for range 4 {
		status, _ = s.postBody(honest, "/", nil)
		require.Equal(t, http.StatusOK, status)
	}
}

// slowReader yields one byte every 10 ms, forever.
type slowReader struct{}

func (slowReader) Read([]byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return 1, nil
}

func TestSlowBodiesTimeOut(t *testing.T) {
	s := startServer(t, func(limits *Limits) { limits.ProgressTimeout = time.Second })
	stalledUpload := s.sendHeaders("/", 100)
	s.sendHeaders("/download", 0)
	_, body := s.postBody(s.newClient(), "/", slowReader{})
	require.Contains(t, body, "request body is too slow")
	response, err := http.ReadResponse(bufio.NewReader(stalledUpload), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	for range 3 {
		require.Error(t, <-s.results)
	}
}

func TestStalledUploadsCannotHoldTheMemoryBudget(t *testing.T) {
	s := startServer(t, func(limits *Limits) { limits.MinEvictionAge = 0 })
	const capacity = testMemoryBytes / RequestOverheadBytes
	for range capacity + 10 {
		s.sendHeaders("/", testMemoryBytes)
	}
	s.waitForLimitHits("memory_eviction", 1)
	status, _ := s.postBody(s.newClient(), "/", bytes.NewReader(make([]byte, testMemoryBytes/4)))
	require.Equal(t, http.StatusOK, status)
}

func TestStalledDownloadsCannotHoldTheMemoryBudget(t *testing.T) {
	s := startServer(t, func(limits *Limits) { limits.MinEvictionAge = 0 })
	for range 2 {
		response, err := s.newClient().Post("http://"+s.address+"/download", "application/json", nil)
		require.NoError(t, err)
		defer response.Body.Close()
	}
	_, body := s.postBody(s.newClient(), "/download", nil)
	require.Equal(t, 64<<20, len(body))
	first := <-s.results
	second := <-s.results
	require.True(t, first != nil || second != nil, "a stalled download must have been aborted")
}

func TestEvictionIsChargedToTheAddressThatUsesMore(t *testing.T) {
	heavy := netip.MustParseAddr("192.0.2.1")
	light := netip.MustParseAddr("192.0.2.2")
	for name, test := range map[string]struct {
		minEvictionAge  time.Duration
		requester       netip.Addr
		expectedVictims []netip.Addr
	}{
		"recent, for the same address":  {time.Hour, heavy, nil},
		"recent, for a lighter address": {time.Hour, light, []netip.Addr{heavy}},
		"slow, for the same address":    {0, heavy, []netip.Addr{heavy}},
		"slow, for a lighter address":   {0, light, []netip.Addr{heavy}},
	} {
		limits := DefaultLimits
		limits.MinEvictionAge = test.minEvictionAge
		budget := NewController(limits, nil).NewBudget(Class{MemoryBytes: 90})
		var victims []netip.Addr
		for _, address := range []netip.Addr{light, heavy, heavy} {
			lease := budget.NewLease(address, 0, func() { victims = append(victims, address) })
			require.True(t, lease.ReserveBytes(30))
			lease.SetEvictable(true)
		}
		require.Equal(t, test.expectedVictims != nil, budget.NewLease(test.requester, 0, nil).ReserveBytes(10), name)
		require.Equal(t, test.expectedVictims, victims, name)
	}
}

func TestFullAdmissionQueueRefusesRequestsUntilItShrinks(t *testing.T) {
	s := startServer(t, func(*Limits) {})
	client := s.newClient()
	s.queueLength.Store(maxQueueLength)
	status, body := s.postBody(client, "/", http.NoBody)
	require.Equal(t, http.StatusServiceUnavailable, status, body)
	s.queueLength.Add(-1)
	for range 3 {
		status, body = s.postBody(client, "/", http.NoBody)
		require.Equal(t, http.StatusOK, status, body)
	}
}

func TestFullQueueAnswersWithRetryAfter(t *testing.T) {
	s := startServer(t, func(*Limits) {})
	s.queueLength.Store(maxQueueLength)
	response, err := s.newClient().Post("http://"+s.address, "application/json", http.NoBody)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	require.Equal(t, "1", response.Header.Get("Retry-After"))
}

func TestRefusedEventSourceGetsAnEmptyStream(t *testing.T) {
	s := startServer(t, func(limits *Limits) {
		limits.ConnectionRequestRate = 0
		limits.AddressRequestRate = 0
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.address, http.NoBody)
	require.NoError(t, err)
	request.Header.Set("Accept", "text/event-stream")
	response, err := s.newClient().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
}
