package admission

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAddressesWithALargeShareOfTheLatestRequestsAreShed(t *testing.T) {
	heavyAddress := netip.MustParseAddr("192.0.2.1")
	getWalletAddress := func(index int) netip.Addr {
		return netip.AddrFrom4([4]byte{10, 0, byte(index >> 10), byte(index >> 2)})
	}
	controller := NewController(DefaultLimits, nil)
	for _, test := range []struct {
		heavyPeriod                     int
		isExpectedShed, isExpectedCause bool
	}{{2, true, true}, {16, true, false}, {64, false, false}} {
		for index := range loadSampleCount {
			if index%test.heavyPeriod == 0 {
				controller.load.recordRequest(heavyAddress)
			} else {
				controller.load.recordRequest(getWalletAddress(index))
			}
		}
		require.False(t, controller.IsAddressShed(heavyAddress))
		require.Equal(t, test.isExpectedCause, controller.ShedHeavyAddresses(), test.heavyPeriod)
		require.Equal(t, test.isExpectedShed, controller.IsAddressShed(heavyAddress), test.heavyPeriod)
		require.False(t, controller.IsAddressShed(getWalletAddress(1)))
		controller.StopShedding()
	}
}
