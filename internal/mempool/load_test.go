package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestSaturatedCPULimitsWhatClientsAndPeersAdmitTogether(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool, now := c.pools[0], time.Now()
	pool.limits.now = func() time.Time { return now }
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 1, 1)))
	require.InDelta(t, DefaultMaxRate, pool.getRateLimit(), 0)
	for range 8 {
		pool.addLoadSample(saturation.Sample{Rate: 50_000, Utilization: 1})
	}
	require.InDelta(t, 20_000, pool.getRateLimit(), 0)

	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 50, 1)))
	c.requireAccepted(pool, c.signTransfers(1, 150, 1)...)
	refused := c.signTransfers(1, 1, 1)
	_, err := pool.Submit(testAddress, refused)
	require.Equal(t, &OverloadError{Limit: "cpu", RetryAfter: 10*time.Millisecond + minRetryDelay}, err)
	require.EqualValues(t, 201, pool.countVerificationWork())

	now = now.Add(10*time.Millisecond + minRetryDelay)
	c.requireAccepted(pool, refused...)
}
