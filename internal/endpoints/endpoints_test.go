package endpoints_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// sendByName behaves as the prefix of the endpoint's name says, and answers with that prefix.
func sendByName(ctx context.Context, name string) (string, error) {
	behavior, _, _ := strings.Cut(name, "/")
	switch behavior {
	case "silent":
		<-ctx.Done()
		return "", ctx.Err()
	case "failing":
		return "", errors.New("injected failure")
	case "pruned":
		return "", connect.NewWireError(connect.CodeOutOfRange, errors.New("height is pruned"))
	default:
		return behavior, nil
	}
}

func newOrderedPool(options endpoints.Options[string], names ...string) *endpoints.Pool[string] {
	options.StableOrder = true
	pool := endpoints.NewPool(names, options)
	for _, name := range names {
		pool.Demote(name)
	}
	return pool
}

var request = endpoints.Request[string, string]{Send: sendByName}

func TestCallPaysOnceForEachFaultyEndpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := []string{"failing", "pruned", "silent", "honest"}
		pool := newOrderedPool(endpoints.Options[string]{}, names...)
		for _, expectedDuration := range []time.Duration{endpoints.DefaultHedgeDelay, 0} {
			start := time.Now()
			_, responder, err := endpoints.Call(t.Context(), pool, request)
			require.NoError(t, err)
			require.Equal(t, "honest", responder)
			require.Equal(t, expectedDuration, time.Since(start))
		}
		require.Equal(t, []string{"pruned", "honest"}, slices.DeleteFunc(names, pool.IsSuspended))
	})
}

func TestCallAsksSuspendedEndpointsAndReportsEveryFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newOrderedPool(endpoints.Options[string]{}, "failing", "silent")
		pool.SuspendFor("failing", time.Hour)
		_, _, err := endpoints.Call(t.Context(), pool, request)
		var exhausted *endpoints.ExhaustedError
		require.ErrorAs(t, err, &exhausted)
		require.EqualError(t, errors.Join(exhausted.Failures...), "failing: injected failure\nsilent: context deadline exceeded")
	})
}

func TestAskReplacesOnlyTheFaultyMembersOfAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		send := func(ctx context.Context, name string) (string, error) {
			requestCount.Add(1)
			return sendByName(ctx, name)
		}
		order := []string{"silent", "failing", "honest/1", "honest/2", "honest/3", "honest/4"}
		answerCount := 0
		for response := range endpoints.Ask(t.Context(), order, endpoints.Timing{InitialCount: 3}, send) {
			if response.Err == nil {
				answerCount++
			}
			if answerCount == 3 {
				break
			}
		}
		require.EqualValues(t, 5, requestCount.Load())
	})
}

func TestAgreementNeedsMoreThanAThird(t *testing.T) {
	value, ok := endpoints.FindAgreement(t.Context(), []string{"lying", "silent", "honest/1", "honest/2"}, sendByName)
	require.True(t, ok)
	require.Equal(t, "honest", value)
	_, ok = endpoints.FindAgreement(t.Context(), []string{"lying", "failing/1", "failing/2", "honest"}, sendByName)
	require.False(t, ok)
}

func TestSuspensionEndsOnlyAfterASuccessfulProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoveryTime := time.Now().Add(time.Minute)
		probe := func(context.Context, string) error {
			if time.Now().Before(recoveryTime) {
				return errors.New("injected failure")
			}
			return nil
		}
		pool := newOrderedPool(endpoints.Options[string]{Probe: probe}, "first", "second")
		go pool.RunProbes(t.Context())
		pool.Suspend("first", nil)
		time.Sleep(59 * time.Second)
		rotation := pool.NewRotation()
		require.Equal(t, []string{"second", "second"}, []string{rotation.SelectNext(), rotation.SelectNext()})
		time.Sleep(3 * time.Second)
		require.ElementsMatch(t, []string{"first", "second"}, []string{rotation.SelectNext(), rotation.SelectNext()})
	})
}

func TestDistantEndpointIsReinstatedBesideASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		probeDurations := map[string]time.Duration{"distant": 4 * time.Second, "near": 0, "silent": time.Hour}
		probe := func(ctx context.Context, name string) error { return poll.Sleep(ctx, probeDurations[name]) }
		pool := newOrderedPool(endpoints.Options[string]{Probe: probe}, "distant", "near", "silent")
		go pool.RunProbes(t.Context())
		pool.Suspend("distant", nil)
		pool.Suspend("silent", nil)
		time.Sleep(3 * time.Second)
		pool.Suspend("near", nil)
		time.Sleep(4500 * time.Millisecond)
		require.False(t, pool.IsSuspended("distant"))
		require.False(t, pool.IsSuspended("near"))
		require.True(t, pool.IsSuspended("silent"))
	})
}

func TestFallbacksComeBetweenActiveAndSuspendedEndpoints(t *testing.T) {
	options := endpoints.Options[string]{IsFallback: func(name string) bool { return name == "fallback" }}
	pool := newOrderedPool(options, "suspended", "fallback", "active", "preferred")
	pool.SuspendFor("suspended", time.Hour)
	require.Equal(t, []string{"preferred", "active", "fallback", "suspended"}, pool.ListInOrder("preferred"))
}

func TestAcquireSelectsTheLeastLoadedEndpoint(t *testing.T) {
	pool := newOrderedPool(endpoints.Options[string]{}, "first", "second")
	requireAcquired := func(expected string, avoided ...string) {
		endpoint, _ := pool.Acquire(avoided...)
		require.Equal(t, expected, endpoint)
	}
	requireAcquired("first")
	requireAcquired("second")
	pool.Release("second")
	requireAcquired("first", "second")
	requireAcquired("second")
	pool.SuspendFor("second", time.Hour)
	requireAcquired("first", "first")
	pool.SuspendFor("first", time.Hour)
	requireAcquired("")
}

func TestHedgingStopsWhenEveryEndpointIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newOrderedPool(endpoints.Options[string]{}, "first", "second", "third", "fourth")
		var attemptCount atomic.Int64
		slow := endpoints.Request[string, string]{Timing: endpoints.Timing{Latency: new(endpoints.Latency)}}
		slow.Send = func(ctx context.Context, _ string) (string, error) {
			attemptCount.Add(1)
			return "", poll.Sleep(ctx, 5*time.Second)
		}
		for range 4 {
			attemptCount.Store(0)
			_, _, err := endpoints.Call(t.Context(), pool, slow)
			require.NoError(t, err)
		}
		require.EqualValues(t, 1, attemptCount.Load())
	})
}

func TestUnavailableHeightSuspendsNoEndpoint(t *testing.T) {
	pool := newOrderedPool(endpoints.Options[string]{}, "lagging")
	failure := connect.NewWireError(connect.CodeUnavailable, errors.New("future height"))
	send := func(context.Context, string) (string, error) { return "", failure }
	_, _, err := endpoints.Call(t.Context(), pool, endpoints.Request[string, string]{Send: send})
	require.ErrorIs(t, err, failure)
	require.False(t, pool.IsSuspended("lagging"))
}
