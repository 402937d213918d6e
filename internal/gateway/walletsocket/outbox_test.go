package walletsocket

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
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

func TestClientThatReadsLateGetsEveryFrameInOrder(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err = eventloop.AdoptListener(listener)
	require.NoError(t, err)
	defer listener.Close()
	clientSide, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSide.Close()
	serverSide, err := listener.Accept()
	require.NoError(t, err)
	o := newOutbox(serverSide, func() { _ = serverSide.Close() })
	defer o.closeConnection()
	o.writeQueued()

	buildPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 30_000) }
	frameCount := 0
	for ; o.countUnwrittenBytes() < 1<<20; frameCount++ {
		payload := buildPayload(frameCount)
		o.sendFrame(ws.OpBinary, nil, payload[:7], payload[7:])
		time.Sleep(burstInterval) // The sender itself then writes until the kernel's buffers are full.
	}
	for index := range frameCount {
		payload, err := wsutil.ReadServerBinary(clientSide)
		require.NoError(t, err)
		require.True(t, bytes.Equal(buildPayload(index), payload), index)
	}
	o.waitForQueue(0)
}
