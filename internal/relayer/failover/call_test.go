package failover

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
)

func newTestPool() *Pool {
	pool := &Pool{Ledger: new(client.Ledger), onSuspend: func(*Validator, error) {}}
	for range 4 {
		pool.Validators = append(pool.Validators, &Validator{Endpoint: new(client.Endpoint)})
	}
	return pool
}

// callFirst runs a request that prefers the pool's first validator.
func callFirst(ctx context.Context, pool *Pool, latency *Latency, send func(ctx context.Context, isFirst bool) error) (*Validator, error) {
	_, responder, err := Call(ctx, pool, Request[any]{
		Preferred: pool.Validators[0],
		Latency:   latency,
		Send: func(ctx context.Context, validator *Validator) (any, error) {
			return nil, send(ctx, validator == pool.Validators[0])
		},
	})
	return responder, err
}

func TestUnresponsiveValidatorCostsOneHedgeDelayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, start := newTestPool(), time.Now()
		for range 3 {
			responder, err := callFirst(t.Context(), pool, new(Latency), func(ctx context.Context, isFirst bool) error {
				if isFirst {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			require.NoError(t, err)
			require.NotSame(t, pool.Validators[0], responder)
		}
		require.Equal(t, minHedgeDelay, time.Since(start))
	})
}

func TestHedgingStopsWhenEveryValidatorIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, latency := newTestPool(), new(Latency)
		var attemptCount atomic.Int64
		for range 4 {
			attemptCount.Store(0)
			_, err := callFirst(t.Context(), pool, latency, func(ctx context.Context, _ bool) error {
				attemptCount.Add(1)
				_ = poll.Sleep(ctx, 5*time.Second)
				return ctx.Err()
			})
			require.NoError(t, err)
		}
		require.EqualValues(t, 1, attemptCount.Load())
	})
}

func TestInvalidAnswersSuspendButUnavailableHeightsDoNot(t *testing.T) {
	for failure, expectedCount := range map[error]int{
		errors.New("invalid proof"): 4,
		connect.NewWireError(connect.CodeUnavailable, errors.New("future height")): 0,
	} {
		pool := newTestPool()
		_, err := callFirst(t.Context(), pool, new(Latency), func(context.Context, bool) error { return failure })
		require.ErrorIs(t, err, failure)
		_, suspended := pool.shuffleValidators()
		require.Len(t, suspended, expectedCount)
	}
}

func TestRotationVisitsEachActiveValidatorBeforeRepeating(t *testing.T) {
	pool := newTestPool()
	pool.Suspend(pool.Validators[0], errOvertaken)
	rotation, visited := pool.NewRotation(), make(map[*Validator]bool)
	for range 3 {
		visited[rotation.SelectNext()] = true
	}
	require.Len(t, visited, 3)
	require.False(t, visited[pool.Validators[0]])
}

func TestValidatorIsBehindOnlyWhileARecentProofShowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newTestPool()
		pool.RecordProvenHeight(10)
		require.Error(t, pool.CheckHeight(8))
		require.NoError(t, pool.CheckHeight(9))
		time.Sleep(finalizationSkew)
		require.Error(t, pool.CheckHeight(9))
		require.NoError(t, pool.CheckHeight(10))
		time.Sleep(provenHeightLifetime)
		require.NoError(t, pool.CheckHeight(1))
	})
}
