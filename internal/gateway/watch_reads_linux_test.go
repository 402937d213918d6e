package gateway

import (
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// openSocketFrom opens a wallet socket of the client sourceAddress.
func (g *testGateway) openSocketFrom(t *testing.T, sourceAddress net.IP) *testSocket {
	dialer := ws.Dialer{NetDial: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: sourceAddress}}).DialContext}
	connection, _, _, err := dialer.Dial(newTestContext(t), "ws"+strings.TrimPrefix(g.url, "http")+"/v1/wallet")
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return &testSocket{Conn: connection, t: t, reader: connection}
}

func TestWatchOfAnExecutedTransactionQueuesWithTheHistoryReadsOfItsClient(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	g, _ := startCurrentGateway(t, Options{Directory: directory})
	// Opening a FIFO blocks like a stalled disk, so its downloads hold all read slots of 127.0.0.1.
	name := layout.Blocks.FormatSegmentName(1+100*layout.SegmentBlocks, layout.SealedSuffix)
	fifoPath := filepath.Join(directory, "kestrel", "archive", name)
	require.NoError(t, os.MkdirAll(filepath.Dir(fifoPath), 0o700))
	require.NoError(t, syscall.Mkfifo(fifoPath, 0o600))
	var downloads sync.WaitGroup
	defer downloads.Wait()
	resumeReads := sync.OnceFunc(func() {
		fifo, err := os.OpenFile(fifoPath, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = fifo.Close() })
	})
	defer resumeReads()
	for range buildWalletLimits(Options{}).MaxConcurrentReads {
		downloads.Go(func() {
			if response, err := g.httpClient.Head(g.url + "/kestrel" + archive.EndpointPath + "/" + name); assert.NoError(t, err) {
				_ = response.Body.Close()
			}
		})
	}
	probeClient := &http.Client{Timeout: time.Second}
	require.NoError(t, poll.WaitUntil(newTestContext(t), time.Millisecond, func() bool {
		response, err := probeClient.Head(g.url + "/kestrel" + archive.EndpointPath + "/" + layout.ManifestName)
		return err != nil || response.Body.Close() != nil
	}))

	heavySocket := g.openSocket(t, "")
	heavySocket.sendWatch(1, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(0).String()})
	expectedState := describeResponse(g.openSocketFrom(t, net.IPv4(127, 0, 0, 2)).watchTransfer(0))
	require.NoError(t, heavySocket.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
	_, err := heavySocket.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	resumeReads()
	require.NoError(t, heavySocket.SetReadDeadline(time.Now().Add(testTimeout)))
	response := heavySocket.readResponse()
	require.Equal(t, expectedState, describeResponse(response))
	require.NotEmpty(t, response.GetUpdate().GetProof())
}
