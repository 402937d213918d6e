//go:build knownbugs

package admission

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// See journal/bugs/connections-multiply-request-rate.md.
func TestKnownBugFloodOfShortConnectionsRefusesNewClientsOfItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(DefaultLimits, nil)
		for range 10_000 {
			connectRateClient(t, controller).sendRequestsAndClose(4)
		}
		require.Equal(t, 4, connectRateClient(t, controller).sendRequests(4), "BUG: a wallet was refused for a flood from its address")
	})
}
