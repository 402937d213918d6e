//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

// See journal/bugs/retired-keys-without-a-quorum.md.
func TestKnownBugOfflineProofAcceptsRetiredKeys(t *testing.T) {
	genuine := startNetwork(t)
	genuine.replaceValidators(4)
	// The fork has the same genesis, whose validators continue to sign after the genuine ledger has retired them.
	fork := startNetworkWith(t, ledgertest.Options{})
	require.Equal(t, genuine.config.NetworkID, fork.config.NetworkID)
	fork.Kestrel.CommitEmptyBlocks(10)
	forged := fork.getProof(fork.commitTransfer(7))

	_, err := forged.Verify(genuine.config)
	require.Error(t, err, "BUG: a proof that retired keys forged verifies offline")
}
