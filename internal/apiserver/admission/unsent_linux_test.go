package admission

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/telemetry"
)

func TestBlockedWriteResumesBeforeThePeerHasReadMegabytes(t *testing.T) {
	source, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer source.Close()
	reader, err := new(net.Dialer).DialContext(t.Context(), "tcp", source.Addr().String())
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.(*net.TCPConn).SetReadBuffer(progressBytes))
	writer, err := NewPacedListener(telemetry.NewTraffic(nil, "api").WrapListener(source)).Accept()
	require.NoError(t, err)
	defer writer.Close()
	writeWithin := func(timeout time.Duration, byteCount int) (int, error) {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(timeout)))
		return writer.Write(make([]byte, byteCount))
	}

	bufferedCount, err := writeWithin(200*time.Millisecond, 32<<20)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, bufferedCount, 8*progressBytes)
	_, err = io.CopyN(io.Discard, reader, int64(bufferedCount))
	require.NoError(t, err)
	_, err = writeWithin(time.Minute, 1)
	require.NoError(t, err)
}
