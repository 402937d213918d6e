package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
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
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	encoded, err := proto.Marshal(&proofrelayv1.GetTipsResponse{Tips: []*proofrelayv1.LedgerTip{{LedgerId: "kestrel"}}})
	return &http.Response{StatusCode: http.StatusOK, Header: request.Header, Body: io.NopCloser(bytes.NewReader(encoded))}, err
}

func TestQuorumQueriesSlowDownDuringAnOutageAndNotAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		gateway := &recoveringGateway{recoveryTime: start.Add(10 * time.Minute)}
		ledger := &Ledger{
			config:       LedgerConfig{ID: "kestrel"},
			counterparty: new(Ledger),
			gateways:     []*Endpoint{{gatewayURL: "http://gateway.invalid", HTTPClient: &http.Client{Transport: gateway}}},
			claims:       newClaimRegistry(nil),
		}
		query := func() error {
			if !time.Now().Before(gateway.recoveryTime) {
				return nil
			}
			time.Sleep(time.Second)
			return context.DeadlineExceeded
		}
		failureCount := 0
		for ; ledger.runWithBackoff(t.Context(), query) != nil; failureCount++ {
			require.LessOrEqual(t, time.Until(ledger.backoff.retryTime), min(2*time.Since(start), 48*time.Second))
		}
		require.Less(t, failureCount, 45)
		require.Less(t, gateway.requestCount.Load(), int64(230))
		require.Less(t, time.Since(gateway.recoveryTime), 4500*time.Millisecond)
		require.Zero(t, ledger.backoff.retryTime)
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
