package admission

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestSheddingListenerResetsAConnectionWhoseHandshakeWasDelayed(t *testing.T) {
	controller := NewController(DefaultLimits, nil)
	// A negative baseline makes every round trip that the kernel reports a delayed one.
	controller.congestion.admitHandshake(netip.MustParseAddr("127.0.0.1"), -time.Hour)
	controller.congestion.spareAccepts = rate.NewLimiter(0, 0)
	source, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := controller.NewSheddingListener(source, netip.Addr.IsLoopback)
	defer listener.Close()
	controller.congestion.mutex.Lock()
	controller.congestion.score = congestedScore
	controller.congestion.mutex.Unlock()

	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", source.Addr().String())
	if err == nil {
		defer socket.Close()
		_ = socket.SetReadDeadline(time.Now().Add(time.Minute))
		_, err = socket.Read(make([]byte, 1))
	}
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
