package devnet_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyADevnetOfAnOlderVersionIsRestarted(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GenesisVersion = protocol.Version2
	})
	readPID := func() string {
		pid, err := os.ReadFile(filepath.Join(network.ListValidators("kestrel")[0].Directory(), "process.pid"))
		require.NoError(t, err)
		return string(pid)
	}
	firstPID := readPID()
	require.NoError(t, network.RestartIfOutdated(t.Context()))
	secondPID := readPID()
	require.NotEqual(t, firstPID, secondPID)

	require.NoError(t, network.UpgradeProtocol(t.Context()))
	require.NoError(t, network.RestartIfOutdated(t.Context()))
	require.Equal(t, secondPID, readPID())
}
