package service

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/gateway/saturation"
)

func TestHeartbeatIntervalGrowsOnlyUnderLoadAndWithinTheClientsBound(t *testing.T) {
	for _, test := range []struct {
		watchCount         int64
		accepted, expected time.Duration
	}{
		{1, time.Hour, time.Second},
		{12_000, time.Hour, time.Second},
		{24_000, time.Hour, 4 * time.Second},
		{24_000, 3 * time.Second, 3 * time.Second},
		{262_144, time.Hour, 15 * time.Second},
		{262_144, 0, time.Second},
	} {
		require.Equal(t, test.expected, computeHeartbeatInterval(test.watchCount, test.accepted), "%+v", test)
	}
}

func TestWatchIsRefusedOnlyWhileTheRunQueueDoesNotDrain(t *testing.T) {
	g := &Gateway{
		saturation:     new(saturation.Monitor),
		refusedWatches: prometheus.NewCounter(prometheus.CounterOpts{Name: "refused_total"}),
	}
	start := time.Now()
	admitAfterSample := func(queueLength int, elapsed time.Duration) error {
		g.saturation.RecordSample(queueLength, start.Add(elapsed))
		return g.admitWatch()
	}
	require.NoError(t, admitAfterSample(0, -time.Minute))
	require.NoError(t, admitAfterSample(math.MaxInt, 0), "a gap between samples is not a backlog")
	require.NoError(t, admitAfterSample(math.MaxInt, 900*time.Millisecond))
	delay, isRefused := client.GetRetryDelay(admitAfterSample(math.MaxInt, time.Second))
	require.True(t, isRefused)
	require.Equal(t, time.Second, delay)
	require.NoError(t, admitAfterSample(100, 2*time.Second))
	require.NoError(t, admitAfterSample(math.MaxInt, 3*time.Second))
}
