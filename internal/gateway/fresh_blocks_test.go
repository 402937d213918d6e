package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
)

func TestCreditOfALargeBlockDoesNotWaitForItsBodies(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	const transfersPerBlock = 48 * 1000
	network := startFakeNetwork(t, syntheticShape{batchesPerBlock: 48, packetsPerBatch: 1000}, 1)
	// Like real validators, the fake ones have a block before they announce it. Otherwise the gateway would seem to lag.
	for _, ledger := range network.ledgers {
		ledger.getBlock(2)
		ledger.getBlock(3)
	}
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 1}))

	// Block 2 stays incomplete on both ledgers, and Osprey's block 3 too.
	network.withheldBodies.Store(func(ledgerID string, height uint64) bool { return ledgerID == "osprey" || height == 2 })
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{
		Id: deriveTransferID(2 * transfersPerBlock).String(), Until: proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED,
	})
	requireNextState(t, stream, "UNKNOWN")
	network.setHeights(1, 3)
	for stream.Msg().GetState() != proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED {
		hasMessage := stream.Receive()
		require.True(t, hasMessage, "the stream ended: %v", stream.Err())
	}
	require.Equal(t, lightclient.OutcomeCredited, verifyTransferProof(t, network.file, stream.Msg().GetProof()).Outcome)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 1}))

	network.withheldBodies.Store(func(string, uint64) bool { return false })
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}))
}
