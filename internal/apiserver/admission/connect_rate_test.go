package admission

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsOfOneAddressWaitForTheirRateBeforeTheFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.AddressConnectRate = 10
		limits.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("192.0.2.3/32")}
		controller := NewController(limits, nil)
		// listDelays returns the delay of the first read of each connection that is not closed.
		listDelays := func(address string, connectionCount int) (delays []time.Duration) {
			source := fakeListener{sockets: make(chan net.Conn, connectionCount)}
			for range connectionCount {
				source.sockets <- &fakeSocket{address: netip.MustParseAddr(address)}
			}
			require.NoError(t, source.Close())
			listener := controller.LimitConnectRate(source)
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				var delay time.Duration
				if resumeTime := socket.(*pacedConnection).resumeTime.Load(); resumeTime != nil {
					delay = time.Until(*resumeTime)
				}
				delays = append(delays, delay)
			}
			return delays
		}
		delays := listDelays("192.0.2.1", 1000)
		require.Len(t, delays, 40)
		require.Zero(t, delays[19], "the burst is 20 connections")
		require.Equal(t, maxConnectDelay, delays[39])
		require.Equal(t, make([]time.Duration, 1), listDelays("192.0.2.2", 1))
		require.Equal(t, make([]time.Duration, 1000), listDelays("192.0.2.3", 1000))
		time.Sleep(maxConnectDelay + time.Second)
		require.Equal(t, make([]time.Duration, 1), listDelays("192.0.2.1", 1), "a closed connection leaves no debt")
	})
}
