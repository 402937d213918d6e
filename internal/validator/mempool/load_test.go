package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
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

func TestOnlyLastingRefusalsAtTheFixedRateActivateTheCPULimit(t *testing.T) {
	for refusalCount, expectedLimit := range map[int]float64{1: 0, 8: 55_000} {
		pool := newCluster(t, 1, 1).pools[0]
		pool.limits.chargeTokens(minBurst, true)
		pool.limits.chargeTokens(minBurst, true)
		for sampleIndex := range 8 {
			if sampleIndex < refusalCount {
				_, err := pool.Submit(testAddress, nil)
				require.ErrorContains(t, err, "rate limit")
			}
			pool.addLoadSample(saturation.Sample{Rate: 80_000, Utilization: 0.8})
		}
		require.InDelta(t, expectedLimit, pool.limits.cpu.GetLimit(), 1)
	}
}
