//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// See journal/bugs/refund-time-ignores-earlier-transfers.md.
func TestKnownBugRefundTimeIgnoresAnEarlierDeclinedTransfer(t *testing.T) {
	const earlierTimeoutHeight = 5
	n := startNetwork(t)
	n.commitTogether(n.Kestrel.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}))
	useChannel := func(transfer *protocol.Transfer) { transfer.ChannelID = 1 }
	first := n.commitTransfer(7, useChannel, setTimeoutHeight(earlierTimeoutHeight))
	second := n.commitTransfer(8, useChannel, setTimeoutHeight(1000))
	n.Osprey.UpdateDenom(n.Kestrel.Parameters.Outbound().ConvertDenom(n.Kestrel.BuildTransfer(1).Denom), func(denom *protocol.DenomParameters) { denom.Paused = true })
	n.RelayUntilIdle()
	n.publishBlocks()
	earlier, later := n.getStatus(first).Decline, n.getStatus(second).Decline
	require.NotNil(t, earlier)
	require.NotNil(t, later)

	n.Osprey.CommitEmptyBlocks(earlierTimeoutHeight)
	n.RelayUntilIdle()
	n.publishBlocks()
	require.Equal(t, client.StateRefunded, n.getStatus(second).State, "the earlier timeout must refund both")
	require.Equal(t, earlier.RefundTime, later.RefundTime, "BUG: the refund time is that of the transfer's own timeout")
}
