//go:build knownbugs

package payout

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

// An upgraded exchange pays nothing until ReadRetainedBlocks has succeeded.
func TestKnownBugFirstSearchBeforeALaterSetNeedsEveryEndpoint(t *testing.T) {
	p, config := pinLaterSet(t, startNetwork(t))
	p.Ledger = openKestrel(t, config, func(transport http.RoundTripper) http.RoundTripper {
		return stoppedGatewayTransport{transport, config.Gateways[0]}
	})
	p.usePayer(func(payer *Payer) {
		err := payer.ReadRetainedBlocks(p.ctx, 1)
		require.NotErrorIs(t, err, client.ErrUnavailable, "BUG: one failed endpoint stops the first search, although no block is pruned")
		require.NoError(t, err)
	})
}
