//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugDifferentlyCompactedBatchCopiesAreRefused(t *testing.T) {
	n := startNetworkOfSize(t, 4)
	complete := n.commitBatch(t)
	_, err := n.getBatchFromCopies(compactBatch(t, complete, 1), compactBatch(t, complete, 2))
	require.NoError(t, err, "BUG: both copies have the only unsettled packet")
}
