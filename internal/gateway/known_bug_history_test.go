//go:build knownbugs

package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements(t *testing.T) {
	err := startGatewayDevnet(t, protocol.Version3).queryStatementAcrossLostBatch(t)
	require.NotEqual(t, connect.CodeOutOfRange, connect.CodeOf(err), "BUG: an unrelated account has no statement of indexed blocks: %v", err)
	require.NoError(t, err)
}
