package transport_test

import (
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/wsclose/wsclosetest"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
)

func TestSocketEndsWithACloseFrame(t *testing.T) {
	response, err := proto.Marshal(&proofrelayv1.WalletResponse{Response: new(proofrelayv1.WalletResponse_Tips)})
	require.NoError(t, err)
	cases := wsclosetest.ListCases(response, false)
	cases["text message"] = wsclosetest.Case{Input: ws.MustCompileFrame(ws.NewTextFrame(response)), ExpectedStatus: 1003}
	cases["invalid protobuf"] = wsclosetest.Case{Input: ws.MustCompileFrame(ws.NewBinaryFrame([]byte{0xff})), ExpectedStatus: 1007}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			answers := make(chan ws.StatusCode, 1)
			socket := startGateway(t, upgradeWith(func(connection net.Conn) {
				_, _ = connection.Write(testCase.Input)
				status, err := wsclosetest.ReadCloseStatus(connection)
				assert.NoError(t, err)
				answers <- status
			}))
			require.Error(t, requestTips(t.Context(), socket))
			require.Equal(t, testCase.ExpectedStatus, <-answers)
		})
	}
}

func TestUpgradeWithAWrongAcceptHeaderOpensNoSocket(t *testing.T) {
	socket := startGateway(t, func(writer http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
			defer connection.Close()
			fmt.Fprint(connection, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: AAAA\r\n\r\n")
		}
	})
	require.ErrorIs(t, requestTips(t.Context(), socket), transport.ErrNoSocket)
}
