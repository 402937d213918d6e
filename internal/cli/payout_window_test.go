package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// startVersion2Network returns a network on which every payout run waits for the next signing window.
func startVersion2Network(t *testing.T) *devnettest.Network {
	return devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GenesisVersion = protocol.Version2
	})
}

// requireProgressLine kills command once it has printed text.
func requireProgressLine(t *testing.T, command *exec.Cmd, text string) {
	startUntilLine(t, command, text)
	require.NoError(t, command.Process.Kill())
	_ = command.Wait()
}

func TestPayoutRunsThatWaitForOneWindowPayAnIDOnce(t *testing.T) {
	t.Parallel()
	network, directory := startVersion2Network(t), t.TempDir()
	newCommand := func(ledgerID string) *exec.Cmd {
		return newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", ledgerID), "--store", filepath.Join(directory, ledgerID+".db"))
	}
	first := newCommand("kestrel")
	startUntilLine(t, first, "Waiting for the other ledger")
	second := newCommand("osprey")
	startUntilLine(t, second, "Waiting for the key's run on the other ledger")
	require.NoError(t, first.Wait())
	require.EqualError(t, second.Wait(), "exit status 3")
}

func TestPayoutSearchesTheOtherLedgerUntilItsOwnWaitEnds(t *testing.T) {
	t.Parallel()
	network := startVersion2Network(t)
	command := newPayoutRowsCommand(t, network, t.TempDir(), formatPayoutRow("17", "kestrel"))
	startUntilLine(t, command, "Waiting for the other ledger")

	// Kestrel's window cannot end while its only validator is stopped.
	validator := network.ListProcesses(devnet.RoleValidator)[0]
	require.NoError(t, validator.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = validator.Signal(syscall.SIGCONT) })
	_, err := network.Osprey.WaitForBlock(t.Context(), getOspreyWindow(t, network).ValidUntilHeight+10)
	require.NoError(t, err)
	executeOspreySend(t, network, getOspreyWindow(t, network), "17", protocol.Address{1}, "")
	require.NoError(t, validator.Signal(syscall.SIGCONT))
	require.EqualError(t, command.Wait(), "exit status 3")
}

func TestPayoutWithDefaultStoresWaitsForALockedLatestStore(t *testing.T) {
	t.Parallel()
	network, directory := startVersion2Network(t), t.TempDir()
	latestPath := filepath.Join(directory, "latest.db")
	for _, flags := range [][]string{nil, {"--store", latestPath}} {
		requireProgressLine(t, newPayoutRowsCommand(t, network, directory, formatPayoutRow("11", "osprey"), flags...), "Waiting for the other ledger")
	}
	locked, err := store.OpenFile(latestPath)
	require.NoError(t, err)
	requireProgressLine(t, newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", "kestrel")), "Waiting for the key's run on the other ledger")
	require.NoError(t, locked.Close())

	// The latest store's path now names the run's own store.
	require.NoError(t, os.Remove(latestPath))
	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", "kestrel"), "--store", latestPath, "--wait-timeout", "1m")
	requireProgressLine(t, command, "Waiting for the other ledger")
}
