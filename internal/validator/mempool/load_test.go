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
	pool := c.pools[0]
	now := time.Now()
	pool.limits.now = func() time.Time { return now }
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(0, 1, 1)))
	require.InDelta(t, 40_000, pool.getRateLimit(), 0)
	for range 8 {
		pool.addLoadSample(saturation.Sample{Rate: 50_000, Utilization: 1})
	}
	require.InDelta(t, 20_000, pool.getRateLimit(), 0)

	chargeLightSenders(pool, minBurst-10)
	for accountIndex := range 2 {
		deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(accountIndex, 10, 1)))
	}
	refused := c.signTransfers(2, 1, 1)
	_, err := pool.Submit(testAddress, refused)
	require.ErrorContains(t, err, "cpu limit; retry after 251ms")
	require.EqualValues(t, 21, pool.countVerificationWork())

	now = now.Add(10*time.Millisecond + minRetryDelay)
	c.requireAccepted(pool, refused...)
}

func TestOnlyLastingRefusalsAtTheFixedRateActivateTheCPULimit(t *testing.T) {
	for refusalCount, expectedLimit := range map[int]float64{1: 0, 8: 55_000} {
		pool := newCluster(t, 1, 1).pools[0]
		chargeLightSenders(pool, 2*minBurst)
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
