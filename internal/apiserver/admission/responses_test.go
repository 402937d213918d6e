package admission

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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
