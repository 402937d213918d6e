package client_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestStatusNamesWhatAVersion1TransferWaitsFor(t *testing.T) {
	n := startVersion1Network(t)
	reference := n.commitTransfer(7, setTimeoutHeight(math.MaxUint64))
	n.Upgrade()
	n.publishBlocks()
	require.NoError(t, n.config.AddNetworkID(n.Kestrel.Parameters.NetworkID, protocol.Version1))
	n.openClient()
	voucher := n.Kestrel.Parameters.Outbound().ConvertDenom(n.getStatus(reference).Packet.Denom)
	n.Osprey.UpdateDenom(voucher, func(denom *protocol.DenomParameters) { denom.Paused = true })
	describeStatus := func() string {
		n.publishBlocks()
		status := n.getStatus(reference)
		health := statusreport.QueryRouteHealth(n.ctx, n.kestrel.sdk, status)
		health.Destination.Stall = "" // The blocks have fixed times.
		return statusreport.DescribeStatus(n.kestrel.sdk, status, statusreport.Conditions{RouteHealth: health})
	}
	require.Contains(t, describeStatus(), "until the governance of osprey resumes "+voucher)

	n.Osprey.CommitRelays(n.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, n.Kestrel.Height()))
	timeoutHeight := n.Osprey.State().ActivationHeight() + n.osprey.sdk.Schedule().CountBlocks(protocol.MaxTimeout)
	require.Contains(t, describeStatus(), fmt.Sprintf("refundable from osprey height %d,", timeoutHeight))
	require.NotZero(t, n.getStatus(reference).Decline.RefundTime)

	injectFault(n.osprey.validators, hideBatchEvents)
	require.Contains(t, describeStatus(), fmt.Sprintf("without crediting it; refundable from osprey height %d,", timeoutHeight))
}
