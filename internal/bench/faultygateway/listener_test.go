package faultygateway

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestConnectionAboveTheLimitIsClosedUntilAnotherEnds(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &limitedListener{Listener: inner, permits: semaphore.NewWeighted(1)}
	defer listener.Close()
	accepted := make(chan net.Conn, 3)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			accepted <- connection
			_, _ = connection.Write([]byte{1})
		}
	}()
	readFromNewConnection := func() error {
		connection, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		_, err = connection.Read(make([]byte, 1))
		return err
	}

	require.NoError(t, readFromNewConnection())
	require.ErrorIs(t, readFromNewConnection(), io.EOF)
	require.NoError(t, (<-accepted).Close())
	require.NoError(t, readFromNewConnection())
	require.NoError(t, (<-accepted).Close())
}
