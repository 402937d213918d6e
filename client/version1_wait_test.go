package client_test

import (
	"context"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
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
		health := statusreport.QueryRouteHealth(n.ctx, chain.Unwrap(n.kestrel.sdk), status)
		health.Destination.Stall = "" // The blocks have fixed times.
		return statusreport.DescribeStatus(chain.Unwrap(n.kestrel.sdk), status, statusreport.Conditions{RouteHealth: health})
	}
	require.Contains(t, describeStatus(), "until the governance of osprey resumes "+voucher)

	n.Osprey.CommitRelays(n.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, n.Kestrel.Height()))
	timeoutHeight := n.Osprey.State().ActivationHeight() + n.osprey.sdk.Schedule().CountBlocks(protocol.MaxTimeout)
	require.Contains(t, describeStatus(), fmt.Sprintf("refundable from osprey height %d,", timeoutHeight))
	require.NotZero(t, n.getStatus(reference).Decline.RefundTime)

	injectFault(n.osprey.validators, hideBatchEvents)
	require.Contains(t, describeStatus(), fmt.Sprintf("without crediting it; refundable from osprey height %d,", timeoutHeight))
}

func TestDeclinedVersion1TransferIsRefundableFromItsBoundedTimeoutOnVersion3(t *testing.T) {
	n := startVersion1Network(t)
	reference := n.commitTransfer(7, setTimeoutHeight(math.MaxUint64))
	n.Upgrade()
	require.NoError(t, n.config.AddNetworkID(n.Kestrel.Parameters.NetworkID, protocol.Version1))
	const maxTimeoutBlocks = 10
	n.config.Ledgers[1].BlockInterval.Duration = protocol.MaxTimeout / maxTimeoutBlocks
	voucher := n.Kestrel.Parameters.Outbound().ConvertDenom(n.Kestrel.BuildTransfer(7).Denom)
	n.Osprey.UpdateDenom(voucher, func(denom *protocol.DenomParameters) { denom.Paused = true })
	n.Osprey.CommitRelays(n.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, n.Kestrel.Height()))
	isRefundable := func() bool {
		n.publishBlocks()
		n.openClient()
		return n.getStatus(reference).Refundable
	}
	require.False(t, isRefundable())
	n.Osprey.CommitEmptyBlocks(maxTimeoutBlocks)
	require.False(t, isRefundable(), "version 2 does not bound the timeout")
	n.Kestrel.Upgrade()
	require.True(t, isRefundable())
}

func TestWaitNoticesTheBoundedTimeoutOfADeclinedVersion1Transfer(t *testing.T) {
	n := startVersion1Network(t)
	reference := n.commitTransfer(7, setTimeoutHeight(math.MaxUint64))
	n.Upgrade()
	require.NoError(t, n.config.AddNetworkID(n.Kestrel.Parameters.NetworkID, protocol.Version1))
	const maxTimeoutBlocks = 10
	n.config.Ledgers[1].BlockInterval.Duration = protocol.MaxTimeout / maxTimeoutBlocks
	voucher := n.Kestrel.Parameters.Outbound().ConvertDenom(n.Kestrel.BuildTransfer(7).Denom)
	n.Osprey.UpdateDenom(voucher, func(denom *protocol.DenomParameters) { denom.Paused = true })
	n.Osprey.CommitRelays(n.Osprey.FetchRelay(protocol.RelayKey{Kind: protocol.RelayReceiveBatch}, n.Kestrel.Height()))
	n.Kestrel.Upgrade()
	n.publishBlocks()
	n.openClient()
	// Without the timeout, the next query comes after a long poll has ended.
	ctx, cancel := context.WithTimeout(n.ctx, 15*time.Second)
	defer cancel()

	status, _ := n.kestrel.sdk.Wait(ctx, reference, client.WaitOptions{OnProgress: func(status *client.Status) {
		if status.Refundable {
			cancel()
		} else {
			n.Osprey.CommitEmptyBlocks(maxTimeoutBlocks)
			n.publishBlocks()
		}
	}})
	require.True(t, status.Refundable)
}
