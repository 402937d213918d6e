package cli

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/payoutfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// twoLedgerTest runs payout for alice, who has funds on both ledgers.
type twoLedgerTest struct {
	*devnettest.Network
	t *testing.T
}

func startTwoLedgerTest(t *testing.T) twoLedgerTest {
	t.Parallel()
	return twoLedgerTest{devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) }), t}
}

// formatPayoutRow returns a send on ledgerID whose amount is its numeric id.
func formatPayoutRow(id, ledgerID string) string {
	denom := map[string]string{"kestrel": "uusd", "osprey": "uosp"}[ledgerID]
	return fmt.Sprintf("%s,%s,%s,%s\n", id, protocol.FormatAddress(ledgerID, protocol.Address{1}), id, denom)
}

func (l twoLedgerTest) requireExit(expectedCode int, expectedText, directory, rows string, flags ...string) {
	l.t.Helper()
	command := newPayoutRowsCommand(l.t, l.Network, directory, rows, flags...)
	output, _ := command.CombinedOutput()
	require.Equal(l.t, expectedCode, command.ProcessState.ExitCode(), "%s", output)
	require.Contains(l.t, string(output), expectedText)
}

func TestPayoutRefusesAnIDThatTheOtherLedgerHasPaid(t *testing.T) {
	l := startTwoLedgerTest(t)
	directory := t.TempDir()
	l.requireExit(0, "", directory, formatPayoutRow("1", "kestrel"))
	l.requireExit(0, "", directory, formatPayoutRow("2", "osprey"), "--ledger", "osprey")
	for _, directory := range []string{directory, t.TempDir()} {
		l.requireExit(console.ExitRejected, `id "1": is paid as 1 uusd`, directory, formatPayoutRow("1", "osprey"), "--ledger", "osprey")
		l.requireExit(console.ExitRejected, `id "2": is paid as 2 uosp`, directory, formatPayoutRow("2", "kestrel"))
	}
}

func TestPayoutWithoutLedgerFlagPaysFromOneLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	l.requireExit(console.ExitUsage, "pass --ledger osprey", t.TempDir(), formatPayoutRow("1", "osprey"))

	// A key with funds only on the second ledger needs no flag. Its first run there records that before it signs a row.
	keyPath := l.createKey()
	l.fundKey(keyPath, "osprey", "uosp")
	l.requireExit(0, "Recording on ledger osprey", t.TempDir(), formatPayoutRow("1", "osprey"), "--key", keyPath)
	directory := t.TempDir()
	l.requireExit(0, "1 of 1", directory, formatPayoutRow("2", "osprey"), "--key", keyPath)
	statuses, err := l.Osprey.FindPayments(t.Context(), devnettest.LoadKey(t, keyPath).Address(),
		[]protocol.PaymentID{protocol.DerivePaymentID(payoutfile.ClaimIdentifier), protocol.DerivePaymentID("1")})
	require.NoError(t, err)
	require.Equal(t, client.StateCancelled, statuses[0].State)
	require.Less(t, statuses[0].Included.Height, statuses[1].Included.Height)

	// Another run may have a pending payment of id 3 on the second ledger when the key gets funds on the first.
	l.fundKey(keyPath, "kestrel", "uusd")
	l.requireExit(console.ExitUsage, "has selected ledger osprey", t.TempDir(), formatPayoutRow("3", "kestrel"), "--key", keyPath)
	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("3", "kestrel"), "--key", keyPath, "--ledger", "kestrel")

	// Anyone can send such funds, so they do not stop a store that has confirmed the selection.
	l.requireExit(0, "1 of 1", directory, formatPayoutRow("4", "osprey"), "--key", keyPath)
}

// A payment that is pending on the first ledger can execute once the emptied account is funded again.
func TestPayoutWithoutLedgerFlagWaitsAfterFundsLeftTheFirstLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	keyPath := l.createKey()
	l.fundKey(keyPath, "osprey", "uosp")
	l.fundKey(keyPath, "kestrel", "uusd")
	l.runCommand("send " + protocol.FormatAddress("kestrel", protocol.Address{2}) + " all uusd --wait --key " + keyPath)
	command := newPayoutRowsCommand(t, l.Network, t.TempDir(), formatPayoutRow("1", "osprey"), "--key", keyPath)
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if strings.Contains(lines.Text(), "Retrying") && strings.Contains(lines.Text(), "has had funds on ledger kestrel") {
			return
		}
		t.Log(lines.Text())
	}
	t.Fatal("the run ended without waiting")
}

func (l twoLedgerTest) createKey() (path string) {
	path = filepath.Join(l.t.TempDir(), "carol.key")
	l.runCommand("keys new " + path + " --unencrypted")
	return path
}

func (l twoLedgerTest) fundKey(path, ledgerID, denom string) {
	address := protocol.FormatAddress(ledgerID, devnettest.LoadKey(l.t, path).Address())
	l.runCommand("send " + address + " 100 " + denom + " --wait --key " + l.GetAccountKeyPath("alice"))
}

func (l twoLedgerTest) runCommand(commandLine string) {
	_, err := exec.CommandContext(l.t.Context(), l.Executable, append(strings.Fields(commandLine), "--network", l.NetworkPath())...).Output()
	require.NoError(l.t, err, commandLine)
}

func TestPayoutRefusesADenomThatGovernanceListedOnBothLedgers(t *testing.T) {
	l := startTwoLedgerTest(t)
	proposal := filepath.Join(t.TempDir(), "proposal.toml")
	l.runCommand("governance propose list-denom --ledger osprey --denom uusd --supply 5000 --minimum-fee 3 --symbol OUSD --decimals 6 --output " +
		proposal + " --receiver " + protocol.FormatAddress("osprey", protocol.Address{2}))
	l.runCommand("governance approve " + proposal + " --output " + proposal + ".approval --key " + filepath.Join(l.Directory, "osprey/validator/0/validator.key"))
	l.runCommand("governance submit " + proposal + " " + proposal + ".approval")
	l.requireExit(console.ExitUsage, `both ledgers have denom "uusd"; pass --ledger`, t.TempDir(), formatPayoutRow("1", "kestrel"))
	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("1", "kestrel"), "--ledger", "kestrel")
}

func TestConcurrentPayoutRunsPayAnIDFromOneLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	stateDirectory := t.TempDir()
	var commands []*exec.Cmd
	for _, ledgerID := range []string{"kestrel", "osprey"} {
		directory := t.TempDir()
		command := newPayoutRowsCommand(t, l.Network, directory, formatPayoutRow("1", ledgerID), "--ledger", ledgerID, "--store", filepath.Join(directory, "db"))
		command.Env, command.Stderr = append(command.Env, "XDG_STATE_HOME="+stateDirectory), t.Output()
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	successCount := 0
	for _, command := range commands {
		if command.Wait() == nil {
			successCount++
		}
	}
	require.Equal(t, 1, successCount)
	usedCount := 0
	for _, ledger := range l.Client.Ledgers() {
		statuses, err := ledger.FindPayments(t.Context(), l.LoadAccount(t, "alice").Address(), []protocol.PaymentID{protocol.DerivePaymentID("1")})
		require.NoError(t, err)
		if statuses[0].State != client.StateUnknown {
			usedCount++
		}
	}
	require.Equal(t, 1, usedCount)
}

func TestPayoutWaitsOutWhatWasSignedForTheOtherLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	directory := t.TempDir()
	l.requireExit(0, "", directory, formatPayoutRow("1", "kestrel"))
	paths, err := filepath.Glob(filepath.Join(directory, "proofrelay", "payout", "*", "*.signed"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	tip, err := l.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	expiry := tip.Height() + 8
	signed := []payoutfile.SignedID{{PaymentID: protocol.DerivePaymentID("2"), ValidUntilHeight: expiry}}
	require.NoError(t, payoutfile.SignedIDs{Path: paths[0], LedgerID: "osprey", OtherLedgerID: "kestrel"}.Reserve(t.Context(), signed, 0))

	l.requireExit(0, "1 of 1", directory, formatPayoutRow("2", "kestrel"), "--ledger", "kestrel")
	tip, err = l.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, tip.Height(), expiry)
}

func TestPayoutRunOnAHaltedLedgerBlocksOnlyItsOwnIDs(t *testing.T) {
	l := startTwoLedgerTest(t)
	directory := t.TempDir()
	l.requireExit(0, "", directory, formatPayoutRow("1", "osprey"), "--ledger", "osprey")
	for _, process := range append(l.ListProcesses(devnet.RoleGateway), l.ListProcesses(devnet.RoleValidator)[1]) {
		require.NoError(t, process.Kill())
	}
	// This run holds the default store of Osprey until the test ends.
	stalled := newPayoutRowsCommand(t, l.Network, t.TempDir(), formatPayoutRow("2", "osprey"), "--ledger", "osprey")
	stalled.Env = append(stalled.Env, "XDG_STATE_HOME="+directory)
	progress, err := stalled.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, stalled.Start())
	t.Cleanup(func() { _ = stalled.Wait() })
	_, err = progress.Read(make([]byte, 1))
	require.NoError(t, err)

	l.requireExit(0, "Ledger osprey was not searched", directory, formatPayoutRow("3", "kestrel"), "--ledger", "kestrel")
	l.requireExit(console.ExitUnavailable, "", directory, formatPayoutRow("4", "kestrel"), "--wait-timeout", "2s")
	l.requireExit(console.ExitUnavailable, "", directory, formatPayoutRow("1", "kestrel"), "--ledger", "kestrel", "--wait-timeout", "5s")
}
