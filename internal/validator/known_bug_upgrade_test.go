//go:build knownbugs

package validator_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// See journal/bugs/upgraded-votes-omit-network.md.
func TestKnownBugUpgradedVoteIsValidOnAnotherNetwork(t *testing.T) {
	options := defaultCluster
	options.validatorCount = 1
	options.genesisVersion = protocol.Version1
	c := startCluster(t, options)
	for _, upgrade := range []*protocol.Governance{{Version: protocol.Version2}, {Version: protocol.Version3, NetworkID: c.networkID, Sequence: 1}} {
		upgrade.Action = protocol.ActionUpgrade
		upgrade.UpgradeNetworkID = c.networkID
		waitForHeight(c.executeGovernance(c.nodes, upgrade)+3, c.nodes...)
	}
	header, err := c.ledger.GetHeader(t.Context(), c.nodes[0].getHeight())
	require.NoError(t, err)
	publicKey := c.nodes[0].key.PublicKey()
	vote := header.Commit.Votes[0]
	isValidOn := func(identity protocol.LedgerIdentity) bool {
		return ed25519.Verify(publicKey[:], header.Commit.GetSignedBytes(identity.ChainID(), vote), vote.Signature[:])
	}
	identity := c.ledger.Identity()
	require.True(t, isValidOn(identity))
	identity.NetworkID[0]++
	require.False(t, isValidOn(identity), "BUG: a vote of a network that started at version 1 verifies under another network ID")
}
