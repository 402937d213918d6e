//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The set is replaced while no clock of the client advances, as in a pause that its hypervisor hides.
func TestKnownBugHiddenPauseKeepsARetiredSetCurrent(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	_, err := n.kestrel.sdk.GetTip(n.ctx)
	require.NoError(t, err)

	n.replaceValidators(4)
	n.publishBlocks()

	signedByRetired := n.Kestrel.GetHeaderTemplate(1)
	signedByRetired.Height = 4
	_, err = n.kestrel.sdk.VerifyHeader(n.ctx, n.kestrel.sdk.Endpoints()[0], n.Kestrel.SignHeader(signedByRetired).Encode())
	require.Error(t, err, "BUG: the confirmation from before the pause accepted a header of the retired set")
}
