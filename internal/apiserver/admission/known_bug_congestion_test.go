//go:build knownbugs

package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/delayed-handshakes-forge-congestion.md.
func TestKnownBugEightAddressesForgeCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addressCount, honestNetwork, hostileNetwork = 8, 0, 1
		filter := newCongestionFilter()
		filter.admitHandshake(buildClientAddress(hostileNetwork, 0), nearRoundTrip)
		for honestIndex := range 10 {
			time.Sleep(100 * time.Millisecond)
			require.True(t, filter.admitHandshake(buildClientAddress(honestNetwork, honestIndex), nearRoundTrip))
			for hostileIndex := range addressCount {
				filter.admitHandshake(buildClientAddress(hostileNetwork, hostileIndex), nearRoundTrip+maxDelayLimit)
			}
		}
		require.False(t, filter.isCongested(), "BUG: clients that delay their own handshakes made a free link count as congested")
	})
}
