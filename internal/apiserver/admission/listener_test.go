package admission

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeSocket struct {
	net.Conn
	address  netip.Addr
	isClosed atomic.Bool
}

func (s *fakeSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: s.address.AsSlice()} }

func (s *fakeSocket) Close() error {
	s.isClosed.Store(true)
	return nil
}

type fakeListener struct {
	net.Listener
	sockets chan net.Conn
}

func (l fakeListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l.sockets; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l fakeListener) Close() error {
	close(l.sockets)
	return nil
}

func TestSheddingListenerServesTheNewestAndClosesWhatItCannotServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := fakeListener{sockets: make(chan net.Conn)}
		limits := DefaultLimits
		limits.MaxConnections = 100
		controller := NewController(limits, nil)
		controller.RegisterConnection(t.Context(), &fakeSocket{address: netip.MustParseAddr("127.0.0.3")})
		listener := controller.NewSheddingListener(source, netip.Addr.IsLoopback)
		connectFrom := func(address string) *fakeSocket {
			socket := &fakeSocket{address: netip.MustParseAddr(address)}
			source.sockets <- socket
			synctest.Wait()
			return socket
		}
		require.True(t, connectFrom("192.0.2.1").isClosed.Load(), "the filter refuses this address")

		expired := connectFrom("127.0.0.1")
		time.Sleep(maxBurstDelay + time.Millisecond)
		wallet := connectFrom("127.0.0.2")
		require.True(t, expired.isClosed.Load())
		var flood []*fakeSocket
		// The queue also uses the descriptors of the connections that are not open.
		for range MaxQueuedConnections + limits.MaxConnections - 1 {
			flood = append(flood, connectFrom("127.0.0.1"))
		}
		require.True(t, flood[4].isClosed.Load(), "a full queue closes the oldest connection of the flood's excess")
		require.False(t, flood[5].isClosed.Load())

		for _, expected := range []*fakeSocket{flood[3], flood[2], flood[1], flood[0], wallet, flood[len(flood)-1]} {
			accepted, err := listener.Accept()
			require.NoError(t, err)
			require.Same(t, expected, accepted)
		}
		require.NoError(t, listener.Close())
		synctest.Wait()
		require.True(t, flood[5].isClosed.Load())
		require.False(t, wallet.isClosed.Load())
	})
}

func TestQueueWaitsOutABurstButNotAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := fakeListener{sockets: make(chan net.Conn)}
		listener := NewController(DefaultLimits, nil).NewSheddingListener(source, netip.Addr.IsLoopback)
		defer listener.Close()
		var sockets []*fakeSocket
		countWaitingAfter := func(duration time.Duration) (waitingCount int) {
			const interval = 300 * time.Millisecond
			for range duration / interval {
				time.Sleep(interval)
				sockets = append(sockets, &fakeSocket{address: netip.MustParseAddr("127.0.0.1")})
				source.sockets <- sockets[len(sockets)-1]
				synctest.Wait()
			}
			for _, socket := range sockets {
				if !socket.isClosed.Load() {
					waitingCount++
				}
			}
			return waitingCount
		}
		require.Equal(t, 13, countWaitingAfter(maxBurstDelay), "none is closed")
		require.Equal(t, 2, countWaitingAfter(maxBurstDelay))

		for range 2 {
			_, err := listener.Accept()
			require.NoError(t, err)
		}
		sockets = nil
		require.Equal(t, 2, countWaitingAfter(maxBurstDelay), "an empty queue does not end the overload")
	})
}

func TestShedConnectionOfAProxyGetsStatus429Once(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
		controller := NewController(limits, nil)
		handler := controller.TrackDeliveries(controller.WrapHandler(Class{MemoryBytes: testMemoryBytes}, http.NotFoundHandler()))
		source := fakeListener{sockets: make(chan net.Conn)}
		listener := controller.NewSheddingListener(source, netip.Addr.IsLoopback)
		defer listener.Close()
		expired := &fakeSocket{address: netip.MustParseAddr("127.0.0.1")}
		source.sockets <- expired
		time.Sleep(maxBurstDelay + time.Millisecond)
		source.sockets <- &fakeSocket{address: expired.address}
		synctest.Wait()

		for _, expectedStatuses := range [][]int{{http.StatusTooManyRequests, http.StatusNotFound}, {http.StatusNotFound}} {
			accepted, err := listener.Accept()
			require.NoError(t, err)
			ctx := controller.RegisterConnection(t.Context(), accepted)
			for _, expectedStatus := range expectedStatuses {
				response := httptest.NewRecorder()
				handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", http.NoBody))
				require.Equal(t, expectedStatus, response.Code)
			}
		}
		require.False(t, expired.isClosed.Load())
	})
}

func TestConnectionFloodEvictsNoPinnedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.MaxConnections = 128
		controller := NewController(limits, nil)
		var pinned []*fakeSocket
		for range 1000 {
			socket := &fakeSocket{address: netip.IPv6Loopback()}
			if controller.PinConnection(controller.RegisterConnection(t.Context(), socket)) {
				pinned = append(pinned, socket)
			}
		}
		synctest.Wait()
		require.Len(t, pinned, 125)
		require.False(t, controller.CanPinNewConnection())
		require.Equal(t, 128, controller.connections.countConnections())
		for _, socket := range pinned {
			require.False(t, socket.isClosed.Load())
		}
	})
}
