package virtual

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testDelay = 40 * time.Millisecond

type fixture struct {
	client, server   *Process
	dialed, accepted net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		network := NewNetwork(1, func(int, int) time.Duration { return testDelay })
		f := fixture{client: network.AddHost("client", 0).NewProcess(), server: network.AddHost("server", 1).NewProcess()}
		opened, err := f.server.Listen("0.0.0.0:1")
		require.NoError(t, err)
		f.dialed, err = f.client.Dial(t.Context(), time.Time{}, opened.Addr().String())
		require.NoError(t, err)
		f.accepted, err = opened.Accept()
		require.NoError(t, err)
		test(t, f)
	})
}

func requireDeliveryAfter(t *testing.T, sender, receiver net.Conn, transmissionDelay time.Duration) {
	earliest := time.Now().Add(transmissionDelay + testDelay)
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	_, err = receiver.Read(make([]byte, 1))
	require.NoError(t, err)
	require.WithinRange(t, time.Now(), earliest, earliest.Add(testDelay/4))
}

func TestJitterKeepsTheOrderOfDataAndClose(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		var expected []byte
		for value := range byte(100) {
			expected = append(expected, value)
			_, err := f.dialed.Write([]byte{value})
			require.NoError(t, err)
		}
		require.NoError(t, f.dialed.Close())
		received, err := io.ReadAll(f.accepted)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	})
}

func TestCutDelaysOneDirectionUntilARetransmission(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.client.host.CutLink(f.server.host, 2*time.Second)
		requireDeliveryAfter(t, f.accepted, f.dialed, 0)
		requireDeliveryAfter(t, f.dialed, f.accepted, (1+2+4+8)*minRetransmissionTimeout)
	})
}

func TestIsolatedHostCausesTimeoutsUntilItReturns(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.server.host.Isolate(time.Minute)
		f.server.Kill()
		_, err := f.client.Dial(t.Context(), time.Now().Add(time.Second), f.dialed.RemoteAddr().String())
		require.True(t, os.IsTimeout(err), err)
		require.NoError(t, f.dialed.SetDeadline(time.Now().Add(time.Second)))
		_, err = f.dialed.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, f.dialed.SetDeadline(time.Time{}))
		_, err = f.dialed.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = f.client.Dial(t.Context(), time.Time{}, f.dialed.RemoteAddr().String())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
