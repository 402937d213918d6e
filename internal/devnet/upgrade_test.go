package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestNetworkIDInTheClientsFileDoesNotCompleteAnUpgrade(t *testing.T) {
	devnet := createDevnet(t, func(*Options) {})
	isOutdated, err := devnet.HasOutdatedFiles()
	require.NoError(t, err)
	require.False(t, isOutdated)

	// This is what `network upgrade` leaves in a devnet of release 0.1.0.
	network, err := client.LoadNetwork(devnet.NetworkPath())
	require.NoError(t, err)
	network.GenesisVersion = protocol.Version1
	require.NoError(t, network.Save(devnet.NetworkPath()))
	isOutdated, err = devnet.HasOutdatedFiles()
	require.NoError(t, err)
	require.True(t, isOutdated)
}
