//go:build knownbugs

package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements(t *testing.T) {
	d := startGatewayDevnet(t, protocol.Version3)
	err := d.refundLostBatch(t)(d.LoadAccount(t, "bob").Address())
	require.NotEqual(t, connect.CodeOutOfRange, connect.CodeOf(err), "BUG: an unrelated account with funds has no statement of indexed blocks: %v", err)
	require.NoError(t, err)
}
