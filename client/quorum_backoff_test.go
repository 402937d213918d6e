package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuorumQueriesSlowDownDuringAnOutageAndNotAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ledger Ledger
		failQuery := func() error {
			time.Sleep(time.Second)
			return context.DeadlineExceeded
		}
		queryCount := 0
		for start := time.Now(); time.Since(start) < 10*time.Minute; queryCount++ {
			require.Error(t, ledger.runWithBackoff(t.Context(), failQuery))
			require.LessOrEqual(t, ledger.backoff.getDelay(time.Now()), min(2*time.Since(start), 48*time.Second))
		}
		require.Less(t, queryCount, 45)
		require.NoError(t, ledger.runWithBackoff(t.Context(), func() error { return nil }))
		require.Zero(t, ledger.backoff.getDelay(time.Now()))
	})
}

func TestConcurrentQuorumFailuresCountOnce(t *testing.T) {
	var backoff quorumBackoff
	now := time.Now()
	for range 100 {
		backoff.recordFailure(now, now)
	}
	require.InEpsilon(t, 0.5, backoff.getDelay(now).Seconds(), 0.5)
}
