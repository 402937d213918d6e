package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestTimeBoundDoesNotWaitForASilentArchiveOfOlderBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a timeout")
	}
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(200)
	pruneHistory(n.kestrel.validators, n.Kestrel.Height())
	n.Kestrel.CommitEmptyBlocks(20)
	startTime := n.Kestrel.GetBlock(n.Kestrel.Height()).Header.Time()
	commitDeposit(n.Kestrel)
	n.Kestrel.CommitEmptyBlocks(2)
	n.publishFirstBlocks()
	mirror := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	t.Cleanup(mirror.Close)
	n.config.Ledgers[0].Archives = []string{mirror.URL}
	n.openClient()

	// The archive reader gives a silent source 33 s.
	ctx, cancel := context.WithTimeout(n.ctx, 30*time.Second)
	defer cancel()
	statement, err := n.kestrel.sdk.GetCombinedStatement(ctx, []protocol.Address{receiver}, client.StatementRequest{StartTime: startTime})
	require.NoError(t, err)
	require.Equal(t, 1, statement.RowCount)
}
