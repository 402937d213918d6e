package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPayoutPaysEachRowOnceAcrossKills(t *testing.T) {
	const rowCount = 20_000
	const killCount = 8
	const homeFee = 2 * devnet.DefaultMinimumFee
	network := devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 1
	})
	receivers := map[*client.Ledger][]protocol.Address{}
	var rows strings.Builder
	rows.WriteString("id,receiver,amount,denom\n")
	for index := range rowCount {
		ledger := network.Osprey
		if index%10 == 0 {
			ledger = network.Kestrel
		}
		receiver := protocol.Address{1, byte(index), byte(index >> 8)}
		receivers[ledger] = append(receivers[ledger], receiver)
		fmt.Fprintf(&rows, "%d,%s,7,uusd\n", index, protocol.FormatAddress(ledger.ID(), receiver))
	}
	path := filepath.Join(t.TempDir(), "withdrawals.csv")
	require.NoError(t, os.WriteFile(path, []byte(rows.String()), 0o600))
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	newCommand := func() *exec.Cmd {
		arguments := []string{"payout", path, "--network", network.NetworkPath(), "--key", network.GetAccountKeyPath("alice")}
		return exec.CommandContext(t.Context(), network.Executable, arguments...)
	}

	// The growing delay after the first progress line spreads the kills over signing, storing, submitting and
	// querying. The result must not depend on where they land.
	for index := range killCount {
		command := newCommand()
		progress, err := command.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		line, _ := bufio.NewReader(progress).ReadString('\n')
		require.Contains(t, line, "of 20000 paid")
		t.Log(strings.TrimSpace(line))
		time.Sleep(time.Duration(index*index) * 25 * time.Millisecond)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait()
	}
	output, err := newCommand().CombinedOutput()
	require.NoError(t, err, "%s", output)
	output, err = newCommand().Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "20000 of 20000 withdrawals are paid, 20000 of them by earlier runs")

	// The sender's balance also shows a second payment that is still in flight.
	sender, err := network.Kestrel.GetBalances(t.Context(), network.LoadAccount(t, "alice").Address())
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(devnet.DemoBalance-(7+2*devnet.DefaultMinimumFee)*rowCount-homeFee), sender.GetAmount("uusd"))
	for ledger, addresses := range receivers {
		balances, err := ledger.GetManyBalances(t.Context(), addresses)
		require.NoError(t, err)
		for _, balance := range balances {
			require.Len(t, balance.Coins, 1)
			require.Equal(t, protocol.NewAmount(7), balance.Coins[0].Amount)
		}
	}
}

// runPayoutRows pays rows, which lack the header, from rows.csv in directory. That also has the default stores.
func runPayoutRows(t *testing.T, network *devnettest.Network, directory, rows string, flags ...string) (string, error) {
	output, err := newPayoutRowsCommand(t, network, directory, rows, flags...).CombinedOutput()
	return string(output), err
}

func newPayoutRowsCommand(t *testing.T, network *devnettest.Network, directory, rows string, flags ...string) *exec.Cmd {
	path := filepath.Join(directory, "rows.csv")
	require.NoError(t, os.WriteFile(path, []byte("id,receiver,amount,denom\n"+rows), 0o600))
	arguments := []string{"payout", path, "--network", network.NetworkPath(), "--key", network.GetAccountKeyPath("alice")}
	command := exec.CommandContext(t.Context(), network.Executable, append(arguments, flags...)...)
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+directory)
	return command
}

func TestPayoutImportsJournalIDsThatDifferOnlyInCaseFolding(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	receiver := protocol.FormatAddress(network.Kestrel.ID(), protocol.Address{1})
	directory := t.TempDir()
	journalPath := filepath.Join(directory, "rows.csv.journal")
	rows := "Braun," + receiver + ",1000,uusd\n"
	records := make(map[string]migrate.Record)
	for id, amount := range map[string]uint64{"Weiß": 1, "Weiss": 10, "Maß": 100, "Mass": 100} {
		withdrawal := migrate.Withdrawal{ID: id, Receiver: receiver, Coin: protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(amount)}}
		records[strings.ToLower(id)] = migrate.Record{Withdrawal: withdrawal, State: migrate.StatePaid, TransactionID: protocol.HashBytes([]byte(id))}
		rows += fmt.Sprintf("%s,%s,%d,uusd\n", id, receiver, amount)
	}
	writeJournal(t, network, journalPath, records)
	output, _ := runPayoutRows(t, network, directory, rows, "--key", network.GetAccountKeyPath("bob"))
	require.Contains(t, output, "but this run has")

	for range 2 {
		output, err := runPayoutRows(t, network, directory, rows)
		require.NoError(t, err, output)
	}
	require.NoError(t, os.Remove(journalPath))
	for rows, expected := range map[string]string{
		rows:                              "5 of them by earlier runs",
		"WEISS," + receiver + ",1,uusd\n": "is paid as 10 uusd",
		"Fuß," + receiver + ",2,uusd\nFuss," + receiver + ",3,uusd\n": `is also listed as "Fuß"`,
	} {
		output, _ := runPayoutRows(t, network, directory, rows)
		require.Contains(t, output, expected)
	}
	balances, err := network.Kestrel.GetBalances(t.Context(), protocol.Address{1})
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(1000), balances.GetAmount("uusd"))
}

// writeJournal creates a journal of release 0.2.0 for alice on Kestrel.
func writeJournal(t *testing.T, network *devnettest.Network, path string, records map[string]migrate.Record) {
	journal, err := store.OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, journal.Update(func(tx store.Transaction) error {
		owner := fmt.Appendf(nil, "format 1, network %s, sender %s",
			network.Kestrel.Identity().NetworkID, protocol.FormatAddress(network.Kestrel.ID(), network.LoadAccount(t, "alice").Address()))
		return errors.Join(tx.Put("metadata", "owner", owner), store.Table[migrate.Record]("entries").PutAll(tx, records))
	}))
	require.NoError(t, journal.Close())
}
