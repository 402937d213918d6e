//go:build knownbugs

package client_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

// An upgraded exchange repeats this search at each start, and pays nothing until it succeeds.
func TestKnownBugGapBeforeALaterSetNeedsEveryEndpoint(t *testing.T) {
	n := startNetwork(t)
	n.replaceValidators(4)
	n.config.Ledgers[0].Validators = n.Kestrel.State().Validators()
	n.Kestrel.CommitEmptyBlocks(3)
	n.publishBlocks()
	n.openClient()
	injectFault(n.kestrel.validators[:1], failWithCode(connect.CodeInternal))

	gap, err := n.kestrel.sdk.FindGap(n.ctx, 1)
	require.NoError(t, err, "BUG: one failed validator stops the search, although the network file could verify none of its earlier blocks")
	require.Equal(t, client.Gap{NextHeight: 3, HasUnverifiableBlocks: true}, gap)
}
