package walletsocket

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

func TestOutboxJoinsMessagesAndClosesAClientThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSide, serverSide := net.Pipe()
		o := newOutbox(serverSide, func() { _ = serverSide.Close() })
		o.sendFrame(ws.OpText, nil, []byte("a"))
		o.sendFrame(ws.OpText, nil, []byte("b"))
		go o.writeQueued()
		buffer := make([]byte, 100)
		byteCount, err := clientSide.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, "\x81\x01a\x81\x01b", string(buffer[:byteCount]))

		startTime := time.Now()
		for range 10 {
			o.sendFrame(ws.OpBinary, nil, make([]byte, maxUnwrittenBytes))
		}
		require.Zero(t, time.Since(startTime), "a push must not wait for its client")
		o.waitForQueue(maxUnwrittenBytes)
		require.Equal(t, writeTimeout, time.Since(startTime))
		_, err = clientSide.Read(buffer)
		require.Error(t, err)
	})
}
