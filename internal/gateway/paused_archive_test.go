package gateway

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/eventlog"
)

// While a validator is paused, each request for a pruned height lasts until its timeout.
func TestBackfillRequestsTwoPrunedHeightsPerWindow(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 30)
	network.setHeights(25, 30)
	var mutex sync.Mutex
	prunedHeights := make(map[uint64]bool)
	urls := network.file.Ledgers[0].Endpoints
	urls[0] = startInterceptingProxy(t, urls[0], func(_ http.ResponseWriter, request *http.Request) bool {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		var query proofrelayv1.GetBlockEventsRequest
		if request.URL.Path != proofrelayv1connect.LedgerServiceGetBlockEventsProcedure || proto.Unmarshal(body, &query) != nil {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		if height := query.GetFirstHeight(); height < 25 {
			prunedHeights[height] = true
		}
		return false
	})
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 25, Last: 30}))
	g.waitForPrunedHeight(ctx, t, 1)
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, map[uint64]bool{1: true, 24: true}, prunedHeights)
}
