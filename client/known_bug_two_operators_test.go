//go:build knownbugs

package client_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// See journal/bugs/one-of-two-operators-down.md.
func TestKnownBugOneOfTwoOperatorsDownStopsResults(t *testing.T) {
	n := startNetwork(t)
	running, stopped := n.startMockGateway(), n.startMockGateway()
	n.publishFirstBlocks()
	publishBlocksTo(slices.Concat(running.listServers(), stopped.listServers()))
	n.config.Ledgers[0].Endpoints = nil
	n.config.Ledgers[1].Endpoints = nil
	n.openGatewayClient(running, stopped)
	_, err := n.kestrel.sdk.GetBalances(n.ctx, receiver)
	require.NoError(t, err)

	injectFault(stopped.listServers(), failWithCode(connect.CodeUnavailable))
	n.openGatewayClient(running, stopped)
	_, err = n.kestrel.sdk.GetBalances(n.ctx, receiver)
	require.NoError(t, err, "BUG: with two operators and no validator listed, the loss of one leaves a wallet without results")
}
