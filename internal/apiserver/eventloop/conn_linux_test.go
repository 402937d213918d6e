package eventloop

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/net/nettest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startListener(t *testing.T, address string) net.Listener {
	original, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	adopted, err := AdoptListener(original)
	require.NoError(t, err)
	t.Cleanup(func() { _ = adopted.Close() })
	return adopted
}

func connectPair(t *testing.T, listener net.Listener) (clientSide net.Conn, serverSide Conn) {
	clientSide, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = clientSide.Close(), accepted.Close() })
	require.NoError(t, clientSide.SetDeadline(time.Now().Add(time.Minute)))
	return clientSide, FindConn(accepted)
}

// parkConnection reads until the connection would block, and returns a channel that its resumption closes.
func parkConnection(t *testing.T, parked Conn) <-chan struct{} {
	parked.SetNonblocking(true)
	defer parked.SetNonblocking(false)
	_, err := parked.Read(make([]byte, 1))
	require.ErrorIs(t, err, ErrWouldBlock)
	resumed := make(chan struct{})
	parked.Park(func() { close(resumed) })
	return resumed
}

func parkIdleConnections(t *testing.T, listener net.Listener) {
	for range minBatchedConnections {
		_, idle := connectPair(t, listener)
		parkConnection(t, idle)
	}
}

// fillSendBuffer returns what it has written once the kernel accepts no more.
func fillSendBuffer(t *testing.T, writer Conn) (written []byte) {
	for writer.IsFlushed() {
		chunk := make([]byte, MaxWriteBytes)
		_, _ = rand.Read(chunk)
		_, err := writer.Write(chunk)
		require.NoError(t, err)
		written = append(written, chunk...)
	}
	return written
}

func TestRemoteAddressIsThatOfTheClient(t *testing.T) {
	addresses := []string{"127.0.0.1:0"}
	if nettest.SupportsIPv6() {
		addresses = append(addresses, "[::1]:0")
	}
	for _, address := range addresses {
		clientSide, serverSide := connectPair(t, startListener(t, address))
		require.Equal(t, clientSide.LocalAddr().String(), serverSide.RemoteAddr().String())
	}
}

func TestParkedConnectionResumesForEachCause(t *testing.T) {
	for name, cause := range map[string]func(listener net.Listener, clientSide, serverSide net.Conn) error{
		"input":             func(_ net.Listener, clientSide, _ net.Conn) error { _, err := clientSide.Write([]byte{1}); return err },
		"close by the peer": func(_ net.Listener, clientSide, _ net.Conn) error { return clientSide.Close() },
		"local close":       func(_ net.Listener, _, serverSide net.Conn) error { return serverSide.Close() },
		"end of the loop":   func(listener net.Listener, _, _ net.Conn) error { return listener.Close() },
	} {
		listener := startListener(t, "127.0.0.1:0")
		clientSide, serverSide := connectPair(t, listener)
		resumed := parkConnection(t, serverSide)
		require.NoError(t, cause(listener, clientSide, serverSide), name)
		<-resumed
		_, err := serverSide.Read(make([]byte, 1))
		require.Equal(t, name == "input", err == nil, name)
	}
}

func TestEndOfInputIsSeenAfterAShortRead(t *testing.T) {
	listener := startListener(t, "127.0.0.1:0")
	// The loop then batches, so that data and end share an event.
	parkIdleConnections(t, listener)
	for range 20 {
		clientSide, serverSide := connectPair(t, listener)
		resumed := parkConnection(t, serverSide)
		_, err := clientSide.Write([]byte("last"))
		require.NoError(t, err)
		require.NoError(t, clientSide.Close())
		<-resumed
		require.NoError(t, serverSide.SetDeadline(time.Now().Add(10*time.Second)))
		input, err := io.ReadAll(serverSide)
		require.NoError(t, err)
		require.Equal(t, "last", string(input))
	}
}

func TestBlockedTasksDoNotHoldUpTheirBatch(t *testing.T) {
	listener := startListener(t, "127.0.0.1:0")
	parkIdleConnections(t, listener)
	var started sync.WaitGroup
	clientSides := make([]net.Conn, tasksPerWorker)
	for index := range clientSides {
		clientSide, serverSide := connectPair(t, listener)
		clientSides[index] = clientSide
		serverSide.SetNonblocking(true)
		_, err := serverSide.Read(make([]byte, 1))
		require.ErrorIs(t, err, ErrWouldBlock)
		started.Add(1)
		serverSide.Park(func() {
			started.Done()
			started.Wait()
		})
	}
	for _, clientSide := range clientSides {
		_, err := clientSide.Write([]byte{1})
		require.NoError(t, err)
	}
	started.Wait()
}

func TestChangedDeadlineEndsABlockedRead(t *testing.T) {
	_, serverSide := connectPair(t, startListener(t, "127.0.0.1:0"))
	time.AfterFunc(10*time.Millisecond, func() { assert.NoError(t, serverSide.SetReadDeadline(time.Now().Add(10*time.Millisecond))) })
	_, err := serverSide.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestUnsentBytesArriveInOrderOnceThePeerReads(t *testing.T) {
	clientSide, serverSide := connectPair(t, startListener(t, "127.0.0.1:0"))
	expected := slices.Concat(fillSendBuffer(t, serverSide), []byte("last"))
	_, err := serverSide.Write([]byte("last"))
	require.NoError(t, err)
	go func() {
		assert.NoError(t, serverSide.Flush())
		assert.NoError(t, serverSide.Close())
	}()
	actual, err := io.ReadAll(clientSide)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestPeerThatDoesNotReadFailsFlushAndBoundsWrite(t *testing.T) {
	_, serverSide := connectPair(t, startListener(t, "127.0.0.1:0"))
	var err error
	for err == nil {
		fillSendBuffer(t, serverSide)
		require.NoError(t, serverSide.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		err = serverSide.Flush()
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	for range 1000 {
		_, err = serverSide.Write(make([]byte, MaxWriteBytes))
	}
	require.ErrorIs(t, err, errTooManyUnsentBytes)
}

func TestDetachedConnectionIsAnOrdinaryOneAndOutlivesTheLoop(t *testing.T) {
	listener := startListener(t, "127.0.0.1:0")
	clientSide, serverSide := connectPair(t, listener)
	require.NoError(t, serverSide.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := serverSide.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, serverSide.Detach())
	require.Nil(t, FindConn(serverSide))
	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)

	go func() { _, _ = io.Copy(clientSide, clientSide) }()
	_, err = serverSide.Write([]byte{7})
	require.NoError(t, err)
	echo := make([]byte, 1)
	_, err = serverSide.Read(echo)
	require.NoError(t, err)
	require.Equal(t, []byte{7}, echo)
}
