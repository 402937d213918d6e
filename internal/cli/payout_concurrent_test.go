package cli

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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

// announceOspreyRound announces a round of alice that stays pending for protocol.MaxValidity, less two blocks.
func announceOspreyRound(t *testing.T, network *devnettest.Network) {
	tip, err := network.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	expiryHeight := tip.Height() + protocol.GetMaxValidityBlocks(network.Osprey.Schedule().BlockInterval) - 2
	executeOspreySend(t, network, getOspreyWindow(t, network), "announcement", network.LoadAccount(t, "alice").Address(),
		fmt.Sprintf("proofrelay/payout/v1/%016x/%d", 1, expiryHeight))
}

func getOspreyWindow(t *testing.T, network *devnettest.Network) *client.SigningWindow {
	window, err := network.Osprey.GetSigningWindow(t.Context(), client.WindowOptions{})
	require.NoError(t, err)
	return window
}

func TestPayoutWaitsWhileARunWithAnotherStoreLocksItsStore(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	directory := t.TempDir()
	requirePaid := func(id, ledgerID string) {
		output, err := runPayoutRows(t, network, directory, formatPayoutRow(id, ledgerID))
		require.NoError(t, err, output)
	}
	requirePaid("11", "kestrel")
	requirePaid("12", "osprey")
	announceOspreyRound(t, network)
	search := newPayoutRowsCommand(t, network, directory, formatPayoutRow("13", "kestrel"), "--store", filepath.Join(directory, "kestrel.db"))
	startUntilLine(t, search, "Waiting for the other ledger")
	// After this run, no file names the store of the searching run.
	requirePaid("11", "kestrel")

	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("12", "osprey"))
	require.NoError(t, command.Start())
	time.Sleep(5 * boltfile.LockTimeout)
	require.NoError(t, search.Process.Kill())
	_ = search.Wait()
	require.NoError(t, command.Wait())

	locked, err := store.OpenFile(getDefaultStorePath(t, network, directory, network.Osprey))
	require.NoError(t, err)
	defer locked.Close()
	output, err := runPayoutRows(t, network, directory, formatPayoutRow("12", "osprey"))
	require.EqualError(t, err, "exit status 1", "a second paying run is refused: %s", output)
}

func TestPayoutCachesAPaymentThatExecutesDuringItsWait(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	proxies, networkPath := startOspreyProxies(t, network)
	directory := t.TempDir()
	ospreyPath, kestrelPath := filepath.Join(directory, "osprey.db"), filepath.Join(directory, "kestrel.db")
	output, err := runPayoutRows(t, network, directory, formatPayoutRow("11", "osprey"), "--store", ospreyPath, "--history", "ignore")
	require.NoError(t, err, output)
	announceOspreyRound(t, network)
	flags := []string{"--network", networkPath, "--store", kestrelPath, "--ledger", "kestrel", "--wait-timeout", "2m"}
	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", "kestrel"), flags...)
	startUntilLine(t, command, "Waiting for the other ledger")
	executeOspreySend(t, network, getOspreyWindow(t, network), "17", protocol.Address{1}, "")
	require.EqualError(t, command.Wait(), "exit status 3")

	tip, err := network.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+3)
	require.NoError(t, err)
	proxies[0].firstHeight.Store(tip.Height() + 1)
	require.NoError(t, os.Remove(ospreyPath))
	output, _ = runPayoutRows(t, network, directory, formatPayoutRow("17", "kestrel"), flags...)
	require.Contains(t, output, `id "17": is paid as 17 uosp`)

	cachePaths, err := filepath.Glob(kestrelPath + ".*.cache")
	require.NoError(t, err)
	require.Len(t, cachePaths, 1)
	require.NoError(t, os.Truncate(cachePaths[0], 10_000))
	output, err = runPayoutRows(t, network, directory, formatPayoutRow("17", "kestrel"), flags...)
	require.EqualError(t, err, "exit status 1", output)
	require.Contains(t, output, "if that cache is damaged, delete it")
}

func TestPayoutWaitsOnceForAHaltedLedger(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.Ledgers[0].ValidatorCount = 1 })
	directory := t.TempDir()
	output, err := runPayoutRows(t, network, directory, formatPayoutRow("11", "osprey"), "--store", filepath.Join(directory, "osprey.db"))
	require.NoError(t, err, output)
	announceOspreyRound(t, network)
	tip, err := network.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	_, err = network.Osprey.WaitForBlock(t.Context(), tip.Height()+4)
	require.NoError(t, err)
	for _, validator := range network.ListProcesses(devnet.RoleValidator)[3:] {
		require.NoError(t, validator.Kill())
	}

	command := newPayoutRowsCommand(t, network, directory, formatPayoutRow("12", "kestrel"),
		"--store", filepath.Join(directory, "kestrel.db"), "--ledger", "kestrel", "--wait-timeout", "3m")
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var waitStart time.Time
	var lastWaitDuration time.Duration
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "Waiting for the other ledger") {
			waitStart = time.Now()
		} else if strings.Contains(lines.Text(), "the ledger has stalled") {
			lastWaitDuration = time.Since(waitStart)
		}
	}
	require.NoError(t, command.Wait())
	require.Positive(t, lastWaitDuration)
	require.Less(t, lastWaitDuration, stallMargin, "the search of the cache waited again")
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
