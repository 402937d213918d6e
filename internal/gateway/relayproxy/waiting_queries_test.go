package relayproxy_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
)

func TestQueriesThatWaitForTokensAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		startGateway(t, network)
		network.RunUntil(period)
		gateway := newKestrelClient(network)
		var callers sync.WaitGroup
		var runningCount atomic.Int64
		for index := range uint64(2000) {
			runningCount.Add(1)
			callers.Go(func() {
				request := &proofrelayv1.ListOutgoingBatchesRequest{MinSourceHeight: 1 + index}
				_, _ = gateway.ListOutgoingBatches(t.Context(), connect.NewRequest(request))
				runningCount.Add(-1)
			})
			time.Sleep(time.Microsecond)
		}
		time.Sleep(500 * time.Millisecond)
		waitingCount := runningCount.Load()
		callers.Wait()
		require.Positive(t, waitingCount)
		require.LessOrEqual(t, waitingCount, int64(256))
	})
}
