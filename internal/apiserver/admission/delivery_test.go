package admission

import (
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// stalledClient is an HTTP/2 connection with a flow-control window of 0.
type stalledClient struct {
	framer       *http2.Framer
	requestCount int
	resetCount   atomic.Int64
	isClosed     atomic.Bool
}

func connectStalledClient(t *testing.T, server *http.Server) *stalledClient {
	listener := fakeListener{sockets: make(chan net.Conn)}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute)
	})
	socket, serverSocket := net.Pipe()
	listener.sockets <- serverSocket
	c := &stalledClient{framer: http2.NewFramer(socket, nil)}
	go func() {
		defer c.isClosed.Store(true)
		for reader := http2.NewFramer(nil, socket); ; {
			frame, err := reader.ReadFrame()
			if err != nil {
				return
			}
			if frame.Header().Type == http2.FrameRSTStream {
				c.resetCount.Add(1)
			}
		}
	}()
	_, err := io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, err)
	require.NoError(t, c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	return c
}

func (c *stalledClient) sendRequests(t *testing.T, path string, requestCount int) {
	// This is HPACK for :method GET, :scheme http, :authority and :path.
	headers := append([]byte{0x82, 0x86, 0x01, 1, 'a', 0x04, byte(len(path))}, path...)
	for range requestCount {
		streamID := uint32(2*c.requestCount + 1)
		c.requestCount++
		require.NoError(t, c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: headers, EndStream: true, EndHeaders: true}))
		synctest.Wait()
	}
}

func TestUnreadResponsesWithoutALeaseAreBoundedAndTimeOut(t *testing.T) {
	for name, path := range map[string]string{"redirect": "//", "unknown path": "/unknown", "refusal": "/refused"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const freeCount, excessCount = 100, 50
				controller := NewController(DefaultLimits, nil)
				controller.unleasedCount.Store(maxUnleasedResponses - freeCount)
				router := http.NewServeMux()
				router.Handle("/refused", controller.WrapHandler(Class{}, http.NotFoundHandler()))
				client := connectStalledClient(t, controller.NewServer(router))

				client.sendRequests(t, path, freeCount+excessCount)
				require.EqualValues(t, excessCount, client.resetCount.Load())
				time.Sleep(DefaultLimits.ProgressTimeout)
				synctest.Wait()
				require.EqualValues(t, client.requestCount, client.resetCount.Load())
				require.EqualValues(t, maxUnleasedResponses-freeCount, controller.unleasedCount.Load())
			})
		})
	}
}

func TestUnreadSmallResponseKeepsItsLeaseUntilItIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 10
		var admittedCount atomic.Int64
		controller := NewController(DefaultLimits, nil)
		handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			admittedCount.Add(1)
			_, _ = io.WriteString(writer, "response")
		})
		client := connectStalledClient(t, controller.NewServer(controller.WrapHandler(Class{MemoryBytes: capacity * RequestOverheadBytes}, handler)))

		client.sendRequests(t, "/", 2*capacity)
		require.EqualValues(t, capacity, admittedCount.Load())
		time.Sleep(DefaultLimits.MinEvictionAge)
		client.sendRequests(t, "/", 1)
		require.EqualValues(t, capacity+1, admittedCount.Load())
		require.False(t, client.isClosed.Load())
		time.Sleep(evictionTimeout)
		synctest.Wait()
		require.True(t, client.isClosed.Load())
	})
}
