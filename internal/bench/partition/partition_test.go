package partition

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startEchoServer(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return listener.Addr().String()
}

func readByte(connection net.Conn, timeout time.Duration) error {
	_ = connection.SetReadDeadline(time.Now().Add(timeout))
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestBlockedLinkStallsAndResumesWithoutLoss(t *testing.T) {
	network := NewNetwork()
	defer network.Close()
	address, err := network.AddLink("client", "server", startEchoServer(t))
	require.NoError(t, err)
	established, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer established.Close()
	_, err = established.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, readByte(established, time.Minute))

	heal := network.Isolate(Member{Name: "server"})
	dialedWhileBlocked, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer dialedWhileBlocked.Close()
	for _, connection := range []net.Conn{established, dialedWhileBlocked} {
		_, err = connection.Write([]byte{2})
		require.NoError(t, err)
		require.ErrorIs(t, readByte(connection, 100*time.Millisecond), os.ErrDeadlineExceeded)
	}

	heal()
	require.NoError(t, readByte(established, time.Minute))
	require.NoError(t, readByte(dialedWhileBlocked, time.Minute))
}

func TestMembersOfASideReachOnlyEachOther(t *testing.T) {
	network := NewNetwork()
	defer network.Close()
	network.Isolate(Member{Name: "a", Side: 1})
	network.Isolate(Member{Name: "b", Side: 1})
	network.Isolate(Member{Name: "c", Side: 2})
	for ends, expected := range map[[2]string]bool{
		{"a", "b"}: false, {"d", "e"}: false, {"a", "c"}: true, {"a", "d"}: true, {"d", "a"}: true, {"c", "d"}: true,
	} {
		isBlocked, _ := network.getState(link{from: ends[0], to: ends[1]})
		require.Equal(t, expected, isBlocked, ends)
	}
}
