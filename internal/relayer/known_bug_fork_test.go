//go:build knownbugs

package relayer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
)

// TestForkIsFoundLongAfterItsBlock is the control. See journal/displaced-forged-header-is-not-found.md.
func TestKnownBugDisplacedForgedHeaderIsNotFound(t *testing.T) {
	const retainedRootCount = 256
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		acceptForgedHeader(network)
		for range retainedRootCount {
			network.Osprey.CommitEmptyBlocks(1)
			network.Kestrel.CommitLatestHeader()
		}
		network.RunUntil(240 * time.Second)
		startCountingRelayer(network)
		network.RunUntil(360 * time.Second)
		require.True(t, network.Kestrel.State().Client().IsFrozen(), "BUG: the light client accepted a forged header, and a later relayer did not freeze it")
	})
}
