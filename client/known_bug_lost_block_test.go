//go:build knownbugs

package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

// See journal/bugs/followers-wait-for-lost-blocks.md.
func TestKnownBugFollowerWaitsForABlockThatEveryNodeHasDeleted(t *testing.T) {
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(5)
	pruneHistory(n.kestrel.validators, n.Kestrel.Height())
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishFirstBlocks()

	ctx, cancel := context.WithTimeout(n.ctx, 10*time.Second)
	defer cancel()
	_, err := collectDeposits(ctx, n.kestrel, client.Cursor{})
	require.Error(t, err)
	require.NoError(t, ctx.Err(), "BUG: a follower ends only with its context, although every node has deleted its next block")
}
