//go:build knownbugs

package cli

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

// The run on Osprey searches Kestrel, and then waits for a pending round. See journal/payout-signs-after-stale-search.md.
func TestKnownBugPayoutSignsAfterAStaleSearch(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	window := getOspreyWindow(t, network)
	executeOspreySend(t, network, window, "announcement", network.LoadAccount(t, "alice").Address(),
		fmt.Sprintf("proofrelay/payout/v1/%016x/%d", 1, window.ValidUntilHeight))
	command := newPayoutRowsCommand(t, network, t.TempDir(), formatPayoutRow("17", "osprey"))
	startUntilLine(t, command, "may be pending")

	kestrelWindow, err := network.Kestrel.GetSigningWindow(t.Context(), client.WindowOptions{})
	require.NoError(t, err)
	send, err := kestrelWindow.BuildSend(t.Context(), "17", client.PaymentRequest{
		Receiver: protocol.FormatAddress("kestrel", protocol.Address{1}), Denom: "uusd", Amount: protocol.NewAmount(17),
	})
	require.NoError(t, err)
	status, err := network.Kestrel.SubmitAndWait(t.Context(), send.Sign(network.LoadAccount(t, "alice")), client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateExecuted, status.State)
	require.Error(t, command.Wait(), "BUG: id 17 was paid on Osprey long after its payment on Kestrel")
}

// The run on Osprey waits before the second run on Kestrel starts. See journal/payout-runs-starve-other-ledger.md.
func TestKnownBugSuccessivePayoutRunsStarveTheOtherLedger(t *testing.T) {
	network, directory := startVersion2Network(t), t.TempDir()
	storePath := filepath.Join(directory, "kestrel.db")
	first := newPayoutRowsCommand(t, network, directory, formatPayoutRow("100", "kestrel"), "--store", storePath)
	startUntilLine(t, first, "Waiting for the other ledger")
	waiting := newPayoutRowsCommand(t, network, directory, formatPayoutRow("17", "osprey"), "--wait-timeout", "5m")
	startUntilLine(t, waiting, "Waiting for the key's run on the other ledger")
	require.NoError(t, first.Wait())
	for id := 101; id <= 102; id++ {
		output, err := runPayoutRows(t, network, directory, formatPayoutRow(strconv.Itoa(id), "kestrel"), "--store", storePath)
		require.NoError(t, err, output)
	}
	require.NoError(t, waiting.Wait(), "BUG: later runs on Kestrel kept a waiting run on Osprey from paying")
}
