//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestKnownBugCursorWithoutOriginSkipsDepositsOfAnotherLedger(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	var stored client.Cursor
	for page, err := range n.osprey.sdk.ReadDeposits(n.ctx, receiver, client.Cursor{}, 1) {
		require.NoError(t, err)
		stored = client.Cursor{Height: page.Cursor.Height} // As release 0.2.0 stored it.
	}
	if deposits, err := collectDeposits(n.ctx, n.kestrel, stored); err == nil {
		require.Len(t, deposits, len(expected), "BUG: Kestrel's follower accepted Osprey's cursor %s, and skipped deposits", stored)
	}
}
