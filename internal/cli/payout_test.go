package cli

import (
	"bufio"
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
	"github.com/proofrelay/proofrelay/internal/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRefundedRowIsListedAndSetsTheExitCode(t *testing.T) {
	entry := &payout.Entry{Withdrawal: payout.Withdrawal{ID: "9"}, State: payout.StateRefunded}
	var failure *exitError
	require.ErrorAs(t, checkPayoutOutcome([]*payout.Entry{{State: payout.StatePaid}, entry}), &failure)
	require.EqualValues(t, 5, failure.code)
	var output strings.Builder
	payoutReport{Withdrawals: []withdrawalReport{newWithdrawalReport(entry)}}.writeText(&output)
	require.Contains(t, output.String(), "id \"9\"\trefunded")
}

func TestPayoutPaysEachRowOnceAcrossKills(t *testing.T) {
	const rowCount = 20_000
	const killCount = 8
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
	require.Equal(t, protocol.NewAmount(devnet.DemoBalance-rowCount*(7+devnet.DefaultMinimumFee)),
		sender.GetAmount("uusd"))
	for ledger, addresses := range receivers {
		balances, err := ledger.GetManyBalances(t.Context(), addresses)
		require.NoError(t, err)
		for _, balance := range balances {
			require.Len(t, balance.Coins, 1)
			require.Equal(t, protocol.NewAmount(7), balance.Coins[0].Amount)
		}
	}
}
