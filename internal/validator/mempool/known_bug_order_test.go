//go:build knownbugs

package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// One validator accepted only the second transaction of a request, so the client repeats the request at another.
// See journal/request-order.md.
func TestKnownBugRequestExecutesOutOfOrder(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	request := c.signTransfers(0, 2, 1)
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(request[1:]))
	c.requireAccepted(pool, request...)

	var executed [][]byte
	for _, bundle := range c.finalizeBlock(pool.ListCandidates()...).Block.Bundles {
		for _, transaction := range bundle.Transactions {
			executed = append(executed, transaction.Encoded)
		}
	}
	require.Subset(t, executed, request)
	require.Equal(t, request[0], executed[0], "BUG: a sender's second transaction executed before the first of its request")
}
