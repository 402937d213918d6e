package gateway

import (
	"io"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/wsclose/wsclosetest"
)

func TestSocketEndsWithOneCloseFrame(t *testing.T) {
	t.Parallel()
	g, _ := startCurrentGateway(t, Options{})
	request, err := proto.Marshal(&proofrelayv1.WalletRequest{Request: new(proofrelayv1.WalletRequest_GetTips)})
	require.NoError(t, err)
	cases := wsclosetest.ListCases(request, true)
	cases["unread rest of an oversized message"] = wsclosetest.Case{
		Input: ws.MustCompileFrame(ws.MaskFrame(ws.NewBinaryFrame(make([]byte, 50_000)))), ExpectedStatus: ws.StatusMessageTooBig,
	}
	// The text is valid protobuf: an unknown field with the byte 0xff.
	cases["text with invalid UTF-8"] = wsclosetest.Case{
		Input: ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame([]byte("\x7a\x01\xff")))), ExpectedStatus: ws.StatusInvalidFramePayloadData,
	}
	sockets := make(map[string]*testSocket)
	for name, testCase := range cases {
		sockets[name] = g.openSocket(t, "")
		_, err := sockets[name].Write(testCase.Input)
		require.NoError(t, err, name)
	}
	for name, socket := range sockets {
		status, err := wsclosetest.ReadCloseStatus(socket)
		require.NoError(t, err, name)
		require.Equal(t, cases[name].ExpectedStatus, status, name)
		_, err = ws.ReadHeader(socket)
		require.ErrorIs(t, err, io.EOF, name)
	}
}
