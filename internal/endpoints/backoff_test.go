package endpoints_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
)

func newBackoffWithoutJitter() *endpoints.Backoff {
	return &endpoints.Backoff{DrawJitter: func() float64 { return 0.5 }}
}

func TestBackoffDoublesUpToItsLimitAndCountsConcurrentFailuresOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff := newBackoffWithoutJitter()
		for _, expectedSeconds := range []float64{0.25, 0.5, 1, 2, 4, 8, 16, 32, 32} {
			for range 3 {
				require.Equal(t, expectedSeconds, backoff.RecordFailure(endpoints.MaxOverloadBackoff).Seconds())
			}
			time.Sleep(backoff.GetRemainingDelay())
		}
		require.Equal(t, endpoints.MaxOutageBackoff, backoff.RecordFailure(endpoints.MaxOutageBackoff))
	})
}

func TestBackoffStartsOverAfterASuccessOrAnIdlePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff := newBackoffWithoutJitter()
		for _, reset := range []func(){backoff.RecordSuccess, func() { time.Sleep(time.Hour) }} {
			backoff.RecordFailure(endpoints.MaxOverloadBackoff)
			time.Sleep(time.Minute)
			require.Equal(t, endpoints.MaxOverloadBackoff, backoff.RecordFailure(endpoints.MaxOverloadBackoff))
			reset()
			require.Zero(t, backoff.GetRemainingDelay())
			require.Equal(t, endpoints.MinBackoff, backoff.RecordFailure(endpoints.MaxOverloadBackoff))
		}
	})
}

func TestBackoffSeparatesClientsThatFailTogether(t *testing.T) {
	delays := make(map[time.Duration]bool)
	for range 100 {
		delay := new(endpoints.Backoff).RecordFailure(endpoints.MaxOutageBackoff)
		require.InDelta(t, endpoints.MinBackoff, delay, float64(endpoints.MinBackoff/2))
		delays[delay] = true
	}
	require.Greater(t, len(delays), 50)
}

func TestBudgetLimitsTheHedgesOfAnOverloadToAFifth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 100
		pool := newOrderedPool(endpoints.Options[string]{}, "first", "second", "third", "fourth")
		var attemptCount atomic.Int64
		slow := endpoints.Request[string, string]{Timing: endpoints.Timing{Budget: endpoints.NewRetryBudget(4)}}
		slow.Send = func(ctx context.Context, _ string) (string, error) {
			attemptCount.Add(1)
			return "", poll.Sleep(ctx, 5*time.Second)
		}
		for range requestCount {
			_, _, err := endpoints.Call(t.Context(), pool, slow)
			require.NoError(t, err)
		}
		require.InDelta(t, requestCount*6/5, attemptCount.Load(), 2)
	})
}

func TestBudgetNeverDelaysTheHedgesPastASilentEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timing := endpoints.Timing{Budget: endpoints.NewRetryBudget(2)}
		for range 100 {
			start := time.Now()
			pool := newOrderedPool(endpoints.Options[string]{}, "silent", "honest")
			_, _, err := endpoints.Call(t.Context(), pool, endpoints.Request[string, string]{Timing: timing, Send: sendByName})
			require.NoError(t, err)
			require.Equal(t, endpoints.DefaultHedgeDelay, time.Since(start))
		}
	})
}

func TestEveryGroupPrecedesTheSecondEndpointOfAny(t *testing.T) {
	pool := newOrderedPool(endpoints.Options[string]{
		IsFallback: func(name string) bool { return name == "validator" },
		GetGroup:   func(name string) any { return name[0] },
	}, "a1", "a2", "a3", "validator", "b1", "b2")
	require.Equal(t, []string{"a1", "b1", "validator", "a2", "a3", "b2"}, pool.ListInOrder(""))
	pool.SuspendFor("a1", time.Hour)
	require.Equal(t, []string{"b2", "a2", "validator", "a3", "b1", "a1"}, pool.ListInOrder("b2"))
}
