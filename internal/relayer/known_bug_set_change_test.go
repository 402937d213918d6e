//go:build knownbugs

package relayer_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugRelayerUploadsAnInvalidFirstSetChange(t *testing.T) {
	require.Zero(t, relayWithInvalidSetChange(t, 0, true), "endpoints that serve the genesis set")
	require.Zero(t, relayWithInvalidSetChange(t, 0, false), "BUG: without the genesis set, the relayer uploads an invalid set change")
}
