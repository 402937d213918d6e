package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
)

// recoveringGateway is an http.RoundTripper that answers GetTips from recoveryTime on.
type recoveringGateway struct {
	recoveryTime time.Time
	requestCount atomic.Int64
}

func (g *recoveringGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	_ = request.Body.Close()
	g.requestCount.Add(1)
	if time.Now().Before(g.recoveryTime) {
		return nil, syscall.ECONNREFUSED
	}
	encoded, err := proto.Marshal(&proofrelayv1.GetTipsResponse{Tips: []*proofrelayv1.LedgerTip{{LedgerId: "kestrel"}}})
	return &http.Response{StatusCode: http.StatusOK, Header: request.Header, Body: io.NopCloser(bytes.NewReader(encoded))}, err
}

// saturatedGateway is an http.RoundTripper whose admission queue is full.
type saturatedGateway struct{}

func (saturatedGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{
		StatusCode: http.StatusServiceUnavailable,
		Header:     http.Header{"Content-Type": {"application/json"}, "Retry-After": {"1"}},
		Body:       io.NopCloser(bytes.NewBufferString(`{"code":"unavailable"}`)),
	}, request.Body.Close()
}

func newLedgerWithGateway(gateway http.RoundTripper) *Ledger {
	return &Ledger{
		config:       LedgerConfig{ID: "kestrel"},
		counterparty: new(Ledger),
		gateways:     []*Endpoint{{gatewayURL: "http://gateway.invalid", HTTPClient: &http.Client{Transport: gateway}}},
		claims:       newClaimRegistry(nil),
	}
}

func TestFullAdmissionQueueCountsAsOverloadAndNotAsLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newLedgerWithGateway(saturatedGateway{})
		err := ledger.probeGateway(t.Context())
		require.True(t, hasOverloadRefusal(err))
		unavailable := &unavailableError{ledger: ledger}
		unavailable.addFailure(ledger.gateways[0], err)
		require.NotErrorIs(t, unavailable, errLagging)
	})
}

func TestQuorumQueriesSlowDownDuringAnOutageAndNotAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		gateway := &recoveringGateway{recoveryTime: start.Add(10 * time.Minute)}
		ledger := newLedgerWithGateway(gateway)
		query := func() error {
			if !time.Now().Before(gateway.recoveryTime) {
				return nil
			}
			time.Sleep(probeTimeout - time.Millisecond)
			unavailable := &unavailableError{ledger: ledger}
			unavailable.addFailure(ledger.gateways[0], connect.NewError(connect.CodeUnavailable, syscall.ECONNREFUSED))
			return unavailable
		}
		failureCount := 0
		for ; ledger.runWithBackoff(t.Context(), query) != nil; failureCount++ {
			require.LessOrEqual(t, time.Until(ledger.backoff.retryTime), min(2*time.Since(start), 48*time.Second))
		}
		require.Less(t, failureCount, 45)
		require.Less(t, gateway.requestCount.Load(), int64(10*time.Minute/probeInterval))
		require.Less(t, time.Since(gateway.recoveryTime), 4500*time.Millisecond)
		require.Zero(t, ledger.backoff.retryTime)
	})
}

func TestQuorumQueriesThatTimeOutSlowDownWithoutProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := new(recoveringGateway)
		ledger := newLedgerWithGateway(gateway)
		queryCount := 0
		for start := time.Now(); time.Since(start) < 10*time.Minute; queryCount++ {
			require.Error(t, ledger.runWithBackoff(t.Context(), func() error {
				time.Sleep(time.Second)
				return context.DeadlineExceeded
			}))
			require.LessOrEqual(t, time.Until(ledger.backoff.retryTime), min(2*time.Since(start), 48*time.Second))
		}
		require.Less(t, queryCount, 45)
		require.Zero(t, gateway.requestCount.Load())
	})
}

func TestOverloadRefusalDisablesProbesUntilAQuerySucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := admission.NewRetryError(errors.New("the gateway is saturated"), time.Second)
		refusedQuery := new(unavailableError)
		refusedQuery.addFailure(new(Endpoint), refusal)
		refusedQuery.addFailure(new(Endpoint), context.DeadlineExceeded)
		var backoff quorumBackoff
		countProbes := func(queryErr, probeErr error) (probeCount int) {
			backoff.outageDuration = time.Minute
			backoff.recordFailure(queryErr, time.Now(), time.Now())
			require.NoError(t, backoff.waitForRetry(t.Context(), func(context.Context) error {
				probeCount++
				return probeErr
			}))
			return probeCount
		}
		require.Zero(t, countProbes(refusedQuery, nil))
		require.Zero(t, countProbes(context.DeadlineExceeded, nil))
		backoff.recordSuccess()
		require.Equal(t, 1, countProbes(context.DeadlineExceeded, refusal))
	})
}

func TestConcurrentQuorumFailuresCountOnce(t *testing.T) {
	var backoff quorumBackoff
	now := time.Now()
	for range 100 {
		backoff.recordFailure(context.DeadlineExceeded, now, now)
	}
	require.InEpsilon(t, 0.5, backoff.retryTime.Sub(now).Seconds(), 0.5)
}

func TestCallerWithAFallbackDoesNotWaitForTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var backoff quorumBackoff
		start := time.Now()
		backoff.recordFailure(context.DeadlineExceeded, start, start)
		require.ErrorIs(t, backoff.waitForRetry(disableLagRetry(t.Context()), nil), ErrUnavailable)
		require.Zero(t, time.Since(start))
	})
}
