package dialer

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"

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
