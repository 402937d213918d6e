package dialer

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConnectionHasItsOwnAddressAndCountsBothDirections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var dialer Dialer
	outbound, err := dialer.Dial(t.Context(), SelectLoopbackAddress(0x020304), listener.Addr().String())
	require.NoError(t, err)
	defer outbound.Close()
	inbound, err := listener.Accept()
	require.NoError(t, err)
	defer inbound.Close()
	if runtime.GOOS == "linux" {
		require.Equal(t, "127.3.3.4", inbound.RemoteAddr().(*net.TCPAddr).IP.String())
	}
	_, requestErr := outbound.Write(make([]byte, 10))
	_, responseErr := inbound.Write(make([]byte, 200))
	_, readErr := io.ReadFull(outbound, make([]byte, 200))
	require.NoError(t, errors.Join(requestErr, responseErr, readErr))
	connectionCount, byteCount := dialer.GetTotals()
	require.Equal(t, []uint64{1, 210}, []uint64{connectionCount, byteCount})
}

func TestOverlappingOutagesDelayBothDirectionsAndLoseNoByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		local, remote := net.Pipe()
		stalling := newStallingConnection(local, schedule{
			{Start: start.Add(3 * time.Second), End: start.Add(9 * time.Second)}, {Start: start, End: start.Add(5 * time.Second)},
		})
		defer stalling.Close()
		for _, text := range []string{"ab", "cd"} {
			_, err := io.WriteString(stalling, text)
			require.NoError(t, err)
		}
		require.Zero(t, time.Since(start), "a write to the send buffer does not block")
		go func() { _, _ = io.WriteString(remote, "abcd") }()
		var readers sync.WaitGroup
		for _, source := range []net.Conn{stalling, remote} {
			readers.Go(func() {
				received, _ := io.ReadAll(io.LimitReader(source, 4))
				assert.Equal(t, "abcd", string(received))
				assert.Equal(t, 9*time.Second, time.Since(start))
			})
		}
		readers.Wait()
	})
}
