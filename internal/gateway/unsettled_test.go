package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
)

var timedOutBlocks = syntheticShape{batchesPerBlock: 1, packetsPerBatch: 1, isTimedOut: true}

func TestWatchOfARefundableTransferEndsWhenTheSourceIsLost(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, timedOutBlocks, 3)
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}))
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(0).String()})
	requireNextState(t, stream, "SAVED")

	network.isSourcePaused.Store(true)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(readStreamEnd(t, stream)))
}

func TestTransferBeforeAGapIsNotReportedAsSaved(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, timedOutBlocks, 3)
	options := Options{Network: network.file, Directory: t.TempDir()}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}))
	require.Equal(t, proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED, g.findTransfer(t, 0).GetStatus().GetState())
	g.stop()

	network.setHeights(50, 60)
	g = startGateway(t, options)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}, eventlog.HeightRange{First: 50, Last: 60}))
	id := deriveTransferID(0).String()
	var err error
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		_, err = g.GetTransferProof(ctx, connect.NewRequest(&proofrelayv1.GetTransferProofRequest{Id: id}))
		return connect.CodeOf(err) != connect.CodeUnavailable
	}))
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err))
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: id})
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(readStreamEnd(t, stream)))
}
