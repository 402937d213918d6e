package admission

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	handshakeCount = 2000
	nearRoundTrip  = 10 * time.Millisecond
	meanDelayLimit = (minDelayLimit + maxDelayLimit) / 2
)

func buildClientAddress(networkIndex byte, clientIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, networkIndex, byte(clientIndex >> 8), byte(clientIndex)})
}

// listAdmittedClients connects handshakeCount clients of one network, and returns the indexes of the admitted ones.
func listAdmittedClients(filter *congestionFilter, networkIndex byte, roundTrip time.Duration) (admitted []int) {
	for clientIndex := range handshakeCount {
		if filter.admitHandshake(buildClientAddress(networkIndex, clientIndex), roundTrip) {
			admitted = append(admitted, clientIndex)
		}
	}
	return admitted
}

// newCongestedFilter returns a filter whose network 0 has a baseline of nearRoundTrip, and that has no spare accepts.
func newCongestedFilter() *congestionFilter {
	filter := newCongestionFilter()
	listAdmittedClients(filter, 0, nearRoundTrip)
	listAdmittedClients(filter, 0, time.Second)
	return filter
}

func TestRefusedShareGrowsWithTheDelayAndEndsWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newCongestedFilter()
		require.InEpsilon(t, handshakeCount/2, len(listAdmittedClients(filter, 0, nearRoundTrip+meanDelayLimit)), 0.1)
		require.Empty(t, listAdmittedClients(filter, 0, nearRoundTrip+2*maxDelayLimit))
		require.True(t, filter.isCongested())

		time.Sleep(time.Second)
		require.False(t, filter.isCongested(), "the score must expire without handshakes")
		require.Len(t, listAdmittedClients(filter, 0, time.Second), minAcceptRate)

		require.Len(t, listAdmittedClients(filter, 0, nearRoundTrip), handshakeCount)
		require.False(t, filter.isCongested())
	})
}

func TestDistantNetworkIsNotCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newCongestedFilter()
		require.Len(t, listAdmittedClients(filter, 1, 400*time.Millisecond), handshakeCount)
		require.False(t, filter.isCongested())
	})
}

func TestSlowLinksOfTwoThirdsOfTheClientsAreNotCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newCongestionFilter()
		for clientIndex := range handshakeCount {
			roundTrip := nearRoundTrip + time.Duration(clientIndex%3)*time.Second
			require.True(t, filter.admitHandshake(buildClientAddress(0, clientIndex), roundTrip))
			require.False(t, filter.isCongested())
		}
	})
}

func TestLongerRouteBecomesTheBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newCongestedFilter()
		for range time.Minute / time.Second {
			time.Sleep(time.Second)
			filter.admitHandshake(buildClientAddress(0, 0), nearRoundTrip+meanDelayLimit)
		}
		require.Len(t, listAdmittedClients(filter, 0, nearRoundTrip+meanDelayLimit), handshakeCount)
	})
}

func TestGatewaysAdmitTheSameClientsAndOthersAfterAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listAtNewGateway := func() []int { return listAdmittedClients(newCongestedFilter(), 0, nearRoundTrip+meanDelayLimit) }
		admitted := listAtNewGateway()
		require.Equal(t, admitted, listAtNewGateway())
		time.Sleep(time.Minute)
		require.NotEqual(t, admitted, listAtNewGateway())
	})
}

func TestOneClientsDelayedHandshakesAreNotCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filter := newCongestionFilter()
		listAdmittedClients(filter, 0, nearRoundTrip)
		for range handshakeCount {
			filter.admitHandshake(buildClientAddress(0, 0), time.Second)
			require.False(t, filter.isCongested())
		}
	})
}
