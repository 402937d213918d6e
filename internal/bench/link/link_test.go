package link

import (
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// connectPipe returns both ends of a connection under conditions whose offset 0 is start.
func connectPipe(conditions Conditions) (client, server net.Conn, start time.Time) {
	start = time.Now()
	socket, server := net.Pipe()
	clock := new(Clock)
	clock.SetStartTime(start)
	return Path{Conditions: conditions, Clock: clock}.Wrap(socket), server, start
}

func TestLargeEchoTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, start := connectPipe(Conditions{RoundTrip: 80 * time.Millisecond})
		var echo sync.WaitGroup
		echo.Go(func() { _, _ = io.Copy(server, server) })
		message := make([]byte, 1<<20)
		_, err := client.Write(message)
		require.NoError(t, err)
		_, err = io.ReadFull(client, message)
		require.NoError(t, err)
		require.Equal(t, 80*time.Millisecond, time.Since(start))

		require.NoError(t, client.Close())
		echo.Wait()
		require.Equal(t, 120*time.Millisecond, time.Since(start), "the end of the stream is delayed too")
		time.Sleep(time.Second)
	})
}

func TestOverlappingOutagesDelayBothDirectionsAndLoseNoByte(t *testing.T) {
	for _, isClientWriter := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			writer, reader, start := connectPipe(Conditions{Outages: []Outage{{3 * time.Second, 9 * time.Second}, {0, 5 * time.Second}}})
			if !isClientWriter {
				writer, reader = reader, writer
			}
			for _, text := range []string{"ab", "cd"} {
				_, err := io.WriteString(writer, text)
				require.NoError(t, err)
			}
			require.NoError(t, writer.Close())
			require.Zero(t, time.Since(start), "a write to the send buffer does not block")
			received, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, "abcd", string(received))
			require.Equal(t, 9*time.Second, time.Since(start))
		})
	}
}

func TestProxyStallsOnlyDuringAnOutage(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	proxy := NewProxy()
	defer proxy.Close()
	address, err := proxy.AddLink(Conditions{Outages: []Outage{{0, time.Hour}}}, listener.Addr().String())
	require.NoError(t, err)
	client, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	sendByte := func(timeout time.Duration) error {
		_, err := client.Write([]byte{1})
		assert.NoError(t, err)
		assert.NoError(t, server.SetReadDeadline(time.Now().Add(timeout)))
		_, err = server.Read(make([]byte, 1))
		return err
	}

	require.NoError(t, sendByte(time.Minute))
	proxy.SetStartTime(time.Now())
	require.ErrorIs(t, sendByte(100*time.Millisecond), os.ErrDeadlineExceeded)
}
