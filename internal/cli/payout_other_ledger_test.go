package cli

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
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
		l.requireExit(console.ExitRejected, `id "1": is paid from ledger kestrel`, directory, formatPayoutRow("1", "osprey"), "--ledger", "osprey")
		l.requireExit(console.ExitRejected, `id "2": is paid from ledger osprey`, directory, formatPayoutRow("2", "kestrel"))
	}
}

func TestFirstPayingLedgerBecomesTheHomeLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	keyPath := l.createKey()
	findUse := func(ledger *client.Ledger, id string) paytext.UseKind {
		statuses, err := ledger.FindPayments(t.Context(), devnettest.LoadKey(t, keyPath).Address(), []protocol.PaymentID{protocol.DerivePaymentID(id)})
		require.NoError(t, err)
		return paytext.NewUse(paytext.Slot{}, statuses[0], nil).Kind
	}
	l.fundKey(keyPath, "osprey", "uosp")
	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("1", "osprey"), "--key", keyPath)
	require.Equal(t, paytext.UseCancelled, findUse(l.Osprey, paytext.HomeIdentifier))

	// Anyone can send funds to the other account, so they change nothing, also for a new store.
	l.fundKey(keyPath, "kestrel", "uusd")
	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("2", "osprey"), "--key", keyPath)
	require.Equal(t, paytext.UseNone, findUse(l.Kestrel, "2"))

	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("3", "kestrel"), "--key", keyPath)
	require.Equal(t, paytext.UseClaim, findUse(l.Osprey, "3"))
	require.Equal(t, paytext.UseNone, findUse(l.Kestrel, paytext.HomeIdentifier))

	l.runCommand("send " + protocol.FormatAddress("osprey", protocol.Address{2}) + " all uosp --wait --key " + keyPath)
	l.requireExit(console.ExitRejected, "osprey is the key's home ledger", t.TempDir(), formatPayoutRow("4", "kestrel"), "--key", keyPath)
	require.Equal(t, paytext.UseNone, findUse(l.Kestrel, "4"))
}

// A run on the home ledger has signed a row on another host, and an endpoint withholds that transaction.
func TestPayoutExcludesAPendingRowOfTheOtherLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	l.requireExit(0, "", t.TempDir(), formatPayoutRow("2", "osprey"), "--ledger", "osprey")
	pending, err := l.Osprey.SignSend(t.Context(), l.LoadAccount(t, "alice"),
		client.PaymentRequest{ID: "1", Receiver: protocol.FormatAddress("osprey", protocol.Address{1}), Denom: "uosp", Amount: protocol.NewAmount(1)})
	require.NoError(t, err)

	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("1", "kestrel"), "--ledger", "kestrel")
	_, err = l.Osprey.SubmitAndWait(t.Context(), pending, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrPaymentConflict)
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
	var commands []*exec.Cmd
	for _, ledgerID := range []string{"kestrel", "osprey"} {
		directory := t.TempDir()
		command := newPayoutRowsCommand(t, l.Network, directory, formatPayoutRow("1", ledgerID), "--ledger", ledgerID)
		command.Stderr = t.Output()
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
		if paytext.NewUse(paytext.Slot{}, statuses[0], nil).Kind == paytext.UsePaid {
			usedCount++
		}
	}
	require.Equal(t, 1, usedCount)
}

func TestPayoutWaitsOutWhatRelease040SignedForTheOtherLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	directory := t.TempDir()
	l.requireExit(0, "", directory, formatPayoutRow("1", "kestrel"))
	tip, err := l.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	expiry, id := tip.Height()+8, protocol.DerivePaymentID("2")
	path := filepath.Join(directory, "proofrelay", "payout", l.Kestrel.Identity().NetworkID.String(), l.LoadAccount(t, "alice").PublicKey().String()+".signed")
	database, err := bolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucket([]byte("v1/signed/osprey"))
		require.NoError(t, err)
		return bucket.Put(id[:], binary.BigEndian.AppendUint64(nil, expiry))
	}))
	require.NoError(t, database.Close())

	l.requireExit(0, "1 of 1", directory, formatPayoutRow("2", "kestrel"), "--ledger", "kestrel")
	tip, err = l.Osprey.GetTip(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, tip.Height(), expiry)

	// The first two pages are bbolt's metadata.
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	clear(contents[2*os.Getpagesize():])
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	l.requireExit(1, ".signed", directory, formatPayoutRow("3", "kestrel"))
}

func TestPayoutSignsNothingWhileTheOtherLedgerIsUnreachable(t *testing.T) {
	l := startTwoLedgerTest(t)
	directory := t.TempDir()
	l.requireExit(0, "", directory, formatPayoutRow("1", "kestrel"))
	l.runCommand("send " + protocol.FormatAddress("osprey", protocol.Address{1}) + " 2 uosp --id 2 --key " + l.GetAccountKeyPath("alice"))
	for _, process := range append(l.ListProcesses(devnet.RoleGateway), l.ListProcesses(devnet.RoleValidator)[1]) {
		require.NoError(t, process.Kill())
	}
	l.requireExit(console.ExitUnavailable, "", directory, formatPayoutRow("2", "kestrel"), "--ledger", "kestrel", "--wait-timeout", "3s")
	l.requireExit(0, "1 of 1", t.TempDir(), formatPayoutRow("1", "kestrel"))
	balances, err := l.Kestrel.GetBalances(t.Context(), protocol.Address{1})
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(1), balances.GetAmount("uusd"))
}
