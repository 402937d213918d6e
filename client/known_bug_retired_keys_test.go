//go:build knownbugs

package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

// See journal/retired-keys-without-a-quorum.md.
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

// TestProcessesOfOneOperatorForgeNoDeposit is the control. See journal/retired-keys-without-a-quorum.md.
func TestKnownBugOnlyListedEndpointForgesWithRetiredKeys(t *testing.T) {
	n := startNetwork(t)
	n.commitValidatorSet(n.Kestrel.DeriveValidators(4, 4))
	n.Osprey.CommitEmptyBlocks(1)
	fork := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	fork.CommitEmptyBlocks(2)
	commitDeposit(fork)
	gateway := n.startMockGateway()
	gateway.kestrel.ledger = fork
	publishBlocksTo(gateway.listServers())
	n.config.Ledgers[0].Endpoints = nil
	n.config.Ledgers[1].Endpoints = nil
	n.openGatewayClient(gateway)

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Empty(t, deposits, "BUG: the only endpoint of a network file forged a deposit with retired keys")
}
