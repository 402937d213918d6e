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
		socket := newWebSocket(wallet, bufio.NewReader(wallet))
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

func TestIdleSocketLastsWhileItsGatewayAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wallet, gateway := net.Pipe()
		defer gateway.Close()
		socket := newWebSocket(wallet, bufio.NewReader(wallet))
		readErrors := make(chan error, 1)
		go func() { readErrors <- socket.readMessage(new(proofrelayv1.WalletResponse)) }()

		for startTime := time.Now(); time.Since(startTime) < time.Hour; {
			require.NoError(t, gateway.SetReadDeadline(time.Now().Add(maxSilence+time.Second)))
			header, err := ws.ReadHeader(gateway)
			require.NoError(t, err)
			require.Equal(t, ws.OpPing, header.OpCode)
			require.NoError(t, ws.WriteFrame(gateway, ws.NewPongFrame([]byte("payload"))))
		}
		require.Empty(t, readErrors)
		time.Sleep(maxSilence + pingTimeout + time.Second)
		require.Len(t, readErrors, 1)
	})
}
