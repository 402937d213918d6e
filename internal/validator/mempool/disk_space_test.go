package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

type fixedDiskGuard struct{ refusesSubmissions, refusesBundles bool }

func (g fixedDiskGuard) RefusesSubmissions() bool { return g.refusesSubmissions }
func (g fixedDiskGuard) RefusesBundles() bool     { return g.refusesBundles }

// A proposer that omitted the bundles which its voters hold would lose its round.
func TestPoolIgnoresPeersPaymentsOnlyDuringAShortageOfTheLedger(t *testing.T) {
	for _, hasShortage := range []bool{false, true} {
		c := newCluster(t, 1, 0)
		pool := c.pools[0]
		pool.options.DiskGuard = fixedDiskGuard{refusesSubmissions: true, refusesBundles: hasShortage}
		transfers := c.signTransfers(0, 2, 1)
		_, err := pool.Submit(testAddress, transfers)
		var overload *OverloadError
		require.ErrorAs(t, err, &overload)
		require.Equal(t, "disk_space", overload.Limit)

		deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(transfers))
		require.Equal(t, hasShortage, len(pool.ListCandidates()) == 0)
	}
}
