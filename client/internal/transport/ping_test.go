package transport

import (
	"bufio"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

func TestOnlyAnUnansweredPingClosesTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wallet, gateway := net.Pipe()
		defer gateway.Close()
		go func() { _, _ = io.Copy(io.Discard, gateway) }()
		socket := &webSocket{stream: wallet, reader: bufio.NewReader(wallet)}
		readErrors := make(chan error, 1)
		go func() { readErrors <- socket.readMessage(new(proofrelayv1.WalletResponse)) }()

		socket.sendPing()
		require.NoError(t, ws.WriteFrame(gateway, ws.NewPongFrame([]byte("payload"))))
		time.Sleep(time.Minute)
		require.Empty(t, readErrors)

		socket.sendPing()
		time.Sleep(time.Minute)
		require.Len(t, readErrors, 1)
	})
}
