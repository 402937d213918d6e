package client_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestStatusNamesAnEarlierDeclinedPacket(t *testing.T) {
	const timeoutHeight uint64 = math.MaxInt64
	n := startVersion1Network(t)
	n.commitTogether(n.Kestrel.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}))
	useChannel := func(transfer *protocol.Transfer) { transfer.ChannelID = 1 }
	first := n.commitTransfer(7, useChannel, setTimeoutHeight(timeoutHeight))
	second := n.commitTransfer(8, useChannel, setTimeoutHeight(timeoutHeight))
	n.Upgrade()
	n.publishBlocks()
	require.NoError(t, n.config.AddNetworkID(n.Kestrel.Parameters.NetworkID, protocol.Version1))
	n.openClient()
	saved := n.getStatus(first)
	voucher := n.Kestrel.Parameters.Outbound().ConvertDenom(saved.Packet.Denom)
	n.Osprey.UpdateDenom(voucher, func(denom *protocol.DenomParameters) { denom.Paused = true })
	n.Osprey.CommitRelays(n.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: saved.StreamID}, n.Kestrel.Height()))
	n.Osprey.UpdateDenom(voucher, func(denom *protocol.DenomParameters) { denom.Paused = false })
	n.Upgrade()
	n.publishBlocks()
	n.openClient()
	require.True(t, n.getStatus(first).Declined)
	refundHeight := n.getStatus(first).DeclinedTimeoutHeight
	require.NotZero(t, refundHeight)
	require.Nil(t, statusreport.QueryConditions(n.ctx, chain.Unwrap(n.kestrel.sdk), n.getStatus(first)).Channel)

	status := n.getStatus(second)
	conditions := statusreport.QueryConditions(n.ctx, chain.Unwrap(n.kestrel.sdk), status)
	conditions.Destination.Stall = "" // The blocks have fixed times.
	description := statusreport.DescribeStatus(chain.Unwrap(n.kestrel.sdk), status, conditions)
	assert.NotContains(t, description, fmt.Sprint(timeoutHeight))
	assert.NotContains(t, description, "waiting for a relayer to deliver it")
	assert.Contains(t, description, "osprey declined an earlier transfer of its ordered channel")
	assert.Contains(t, description, fmt.Sprintf("refundable from osprey height %d,", refundHeight))
}
