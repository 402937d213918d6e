//go:build knownbugs

package client_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestKnownBugCursorOfAnotherLedgerSkipsDeposits(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	var cursor client.Cursor
	for page, err := range n.osprey.sdk.FollowDeposits(n.ctx, receiver, cursor) {
		require.NoError(t, err)
		cursor = page.Cursor
		break
	}
	if deposits, err := collectDeposits(n.ctx, n.kestrel, cursor); err == nil {
		require.Equal(t, len(expected), len(deposits), "BUG: a cursor of another ledger skips deposits without an error")
	}
}

func TestKnownBugStatusReportsAnArchiveOutageAsPruning(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.RelayUntilIdle()
	archive := n.pruneAllButOneValidator()
	require.Equal(t, client.StateAcknowledged, n.getStatus(reference).State)
	injectFault(archive, failWithCode(connect.CodeUnavailable))
	n.openClient()
	status, err := n.kestrel.sdk.GetStatus(n.ctx, reference)
	if err == nil {
		err = status.Cause
	}
	require.NotErrorIs(t, err, client.ErrHistoryPruned, "BUG: an endpoint that is down retains the block")
}
