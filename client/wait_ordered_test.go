package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestWaitAtValidatorsSeesAnEarlyOrderedRefund(t *testing.T) {
	n := startNetwork(t)
	n.commitTogether(n.Kestrel.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}))
	useChannel := func(transfer *protocol.Transfer) { transfer.ChannelID = 1 }
	second := n.signTransfer(8, useChannel)
	require.Empty(t, n.Kestrel.CommitTransactions(n.signTransfer(7, useChannel, setTimeoutHeight(1)), second).Skipped)
	n.Osprey.CommitEmptyBlocks(1)
	n.publishBlocks()
	refundBoth := sync.OnceFunc(func() {
		n.Kestrel.CommitRelays(n.Kestrel.FetchRelay(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.BuildStreamID(0, true)}, 1))
		n.publishBlocks()
	})
	// The periodic query, which finds the refund too, comes after more than a minute.
	ctx, cancel := context.WithTimeout(n.ctx, 15*time.Second)
	defer cancel()

	status, err := n.kestrel.sdk.Wait(ctx, n.newReference(second), client.WaitOptions{OnProgress: func(*client.Status) { refundBoth() }})
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, status.State)
}
