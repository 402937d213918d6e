package cli

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/fileio/boltfile"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// getDefaultStorePath returns the path of alice's default store for ledger, with XDG_STATE_HOME set to directory.
func getDefaultStorePath(t *testing.T, network *devnettest.Network, directory string, ledger *client.Ledger) string {
	sender := protocol.FormatAddress(ledger.ID(), network.LoadAccount(t, "alice").Address())
	return filepath.Join(directory, "proofrelay", "payout", ledger.Identity().NetworkID.String(), sender+".db")
}

func TestPayoutWaitsForAStoreThatIsCreatedAfterItsOwn(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	proxies, networkPath := startOspreyProxies(t, network)
	directory := t.TempDir()
	kestrelPath, ospreyPath := getDefaultStorePath(t, network, directory, network.Kestrel), getDefaultStorePath(t, network, directory, network.Osprey)
	openOspreyStore := sync.OnceValues(func() (*store.File, error) { return store.OpenFile(ospreyPath) })
	onRequest := func() {
		if _, err := os.Stat(kestrelPath); err == nil {
			_, _ = openOspreyStore()
		}
	}
	proxies[0].onRequest.Store(&onRequest)

	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", "kestrel"), "--network", networkPath)
	startUntilLine(t, command, "Waiting for the key's run on the other ledger")
	window, err := network.Osprey.GetSigningWindow(t.Context(), client.WindowOptions{})
	require.NoError(t, err)
	executeOspreySend(t, network, window, "17", protocol.Address{1}, "")
	ospreyStore, err := openOspreyStore()
	require.NoError(t, err)
	require.NoError(t, ospreyStore.Close())
	require.EqualError(t, command.Wait(), "exit status 3")
}

func TestPayoutKeepsTheCacheCurrentWhileItUsesTheLatestStore(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	proxies, networkPath := startOspreyProxies(t, network)
	directory := t.TempDir()
	runRow := func(id, ledgerID string, flags ...string) string {
		flags = append(flags, "--network", networkPath, "--wait-timeout", "3m", "--store", filepath.Join(directory, ledgerID+".db"))
		output, _ := runPayoutRows(t, network, directory, formatPayoutRow(id, ledgerID), flags...)
		return output
	}
	const paidText, refusalText = "1 of 1 withdrawals are paid", `id "11": is paid as 11 uosp`
	require.Contains(t, runRow("11", "osprey"), paidText)
	tip, err := network.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+3)
	require.NoError(t, err)
	require.Contains(t, runRow("12", "kestrel"), paidText)
	proxies[0].firstHeight.Store(tip.Height() + 1)

	storePath := filepath.Join(directory, "osprey.db")
	locked, err := store.OpenFile(storePath)
	require.NoError(t, err)
	require.Contains(t, runRow("13", "kestrel"), paidText)
	require.Contains(t, runRow("11", "kestrel", "--ledger", "kestrel"), refusalText, "the store is locked")
	require.NoError(t, locked.Close())
	require.NoError(t, os.Remove(storePath))
	require.Contains(t, runRow("11", "kestrel", "--ledger", "kestrel"), refusalText, "the store is lost")
}

func TestPayoutWaitsWhileARunWithAnotherStoreLocksItsStore(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	directory := t.TempDir()
	kestrelPath := filepath.Join(directory, "kestrel.db")
	output, err := runPayoutRows(t, network, directory, formatPayoutRow("11", "kestrel"))
	require.NoError(t, err, output)
	output, err = runPayoutRows(t, network, directory, formatPayoutRow("12", "kestrel"), "--store", kestrelPath)
	require.NoError(t, err, output)

	// A run with --store kestrelPath holds these locks during its search.
	kestrelStore, err := store.OpenFile(kestrelPath)
	require.NoError(t, err)
	ospreyStore, err := store.OpenFile(getDefaultStorePath(t, network, directory, network.Osprey))
	require.NoError(t, err)
	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("13", "osprey"))
	require.NoError(t, command.Start())
	time.Sleep(5 * boltfile.LockTimeout)
	require.NoError(t, ospreyStore.Close())
	require.NoError(t, kestrelStore.Close())
	require.NoError(t, command.Wait())
}

func TestPayoutSearchesRetainedBlocksBeforeItWaitsForTheNextWindow(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	proxies, networkPath := startOspreyProxies(t, network)
	tip, err := network.Osprey.WaitForBlock(t.Context(), 3)
	require.NoError(t, err)
	output, err := runPayoutRows(t, network, t.TempDir(), formatPayoutRow("17", "osprey"))
	require.NoError(t, err, output)
	proxies[0].firstHeight.Store(tip.Height())

	output, err = runPayoutRows(t, network, t.TempDir(), formatPayoutRow("17", "kestrel"), "--network", networkPath, "--first-height", "1")
	require.EqualError(t, err, "exit status 3", output)
	require.NotContains(t, output, "Waiting for the other ledger", "the payment may be pruned during a wait")
}
