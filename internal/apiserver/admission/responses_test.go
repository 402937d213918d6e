package admission

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

func TestOneAddressGetsHalfOfTheBuildSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 20
		var buildCount atomic.Int64
		finished := make(chan struct{})
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if BeginBuild(request.Context()) == nil {
				buildCount.Add(1)
				<-finished
			}
		})
		controller := NewController(DefaultLimits, nil)
		client := connectStalledClient(t, controller.NewServer(controller.WrapHandler(Class{MemoryBytes: testMemoryBytes}, handler)))
		client.sendRequests(t, "/", requestCount)
		require.EqualValues(t, maxConcurrentBuilds/2, buildCount.Load())
		close(finished)
		synctest.Wait()
		require.EqualValues(t, requestCount, buildCount.Load())
	})
}

func TestListElementsAreChargedAndTakeAtMostHalfOfTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const elementCount, capacity = 2048, 20
		var runningCount atomic.Int64
		query := connect.NewRequest(&proofrelayv1.SubmitTransactionsRequest{Transactions: make([][]byte, elementCount)})
		procedure := ChargeResponses(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			runningCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = procedure(request.Context(), query) })
		controller := NewController(DefaultLimits, nil)
		class := Class{MemoryBytes: capacity * elementCount * elementBytes}
		connectStalledClient(t, controller.NewServer(controller.WrapHandler(class, handler))).sendRequests(t, "/", 2*capacity)
		require.EqualValues(t, capacity/2, runningCount.Load())
	})
}
