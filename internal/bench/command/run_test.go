package command

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

const runCommandLine = "run --scenario scenario.json --report report.json"

func TestTraceRowsEndWithTheExpectedOutcomes(t *testing.T) {
	w := newWorkspace(t, `"faults": [{"at_s": 0, "duration_s": 6, "action": "pause", "target": "relayer/honest/0"}],
		"idle_channels": {"kestrel": 20}, "final_replay": true, "final_rejoin": "kestrel/validator/2",
		"require": {"live_protocol_entries": [0, 0]}, "targets": {"rejected": [0, 0]}`)
	w.writeFile("trace.csv", `offset_ms,source,channel,sender,receiver,denom,amount,timeout_s
		500,kestrel,unordered,1,2,uusd,70,0
		500,kestrel,unordered,1,2,uusd,70,0
		500,osprey,ordered,3,9999,uosp,5,0
		500,osprey,unordered,7,2,uwbtc,5,0
		500,kestrel,unordered,4,2,ukes,1000000000000000,0
		500,kestrel,unordered,4,2,ukes,1,0
		500,kestrel,unordered,5,2,ukes,9,0.1`)
	output := w.startCommand(runCommandLine + " --trace trace.csv --fee 0 --dir devnet").requireExit(exitPassed)
	require.Contains(t, output, "MISSED TARGET: rejected is 2")
	require.Empty(t, w.listRunningPIDs())

	result := w.loadReport("report.json")
	require.Equal(t, report.Counts{Offered: 7, Saved: 5, Rejected: 2, Credited: 4, Refunded: 1}, result.Counts)
	require.Equal(t, map[string]uint64{"insufficient_funds": 2}, result.RejectedByReason)
	require.Positive(t, result.Recovery)
	require.Positive(t, result.BalancesChecked)
	require.Positive(t, result.FinalReplay.Refunds)
	require.Positive(t, *result.Rejoin)
}

func TestNoTransferIsLostToAFailingIngressValidator(t *testing.T) {
	w := newWorkspace(t, `"relayers": {"duplicate": 1},
		"load": [{"source": "kestrel", "rate": 100, "start_s": 0, "duration_s": 10, "ordered_fraction": 0.2}],
		"faults": [
			{"at_s": 1, "duration_s": 2, "action": "partition", "target": "kestrel/validator/0"},
			{"at_s": 4, "duration_s": 2, "action": "pause", "target": "kestrel/validator/1"},
			{"at_s": 7, "duration_s": 1, "action": "kill", "target": "kestrel/validator/*"}]`)
	w.startCommand(runCommandLine + " --seed 5").requireExit(exitPassed)
	result := w.loadReport("report.json")
	require.EqualValues(t, 5, result.Seed)
	require.InEpsilon(t, 1000, result.Offered, 0.15)
	require.Equal(t, result.Offered, result.Credited)
	require.Positive(t, result.LoadGenerator.FailedRequests)
	require.Positive(t, result.MisbehaviorAttempts["duplicate"])
	require.Positive(t, result.RelayIngressRatio)
	require.Zero(t, result.RedundantRelayMessages)
}

func TestClosedOrderedChannelIsReplaced(t *testing.T) {
	w := newWorkspace(t, `"faults": [{"at_s": 0, "duration_s": 4, "action": "pause", "target": "relayer/*/*"}], "load": [
		{"name": "expiring", "source": "kestrel", "rate": 50, "start_s": 0.5, "duration_s": 0.5, "ordered_fraction": 1, "timeout_s": [0.1, 0.1]},
		{"name": "later", "source": "kestrel", "rate": 50, "start_s": 2, "duration_s": 10, "ordered_fraction": 1}]`)
	w.startCommand(runCommandLine).requireExit(exitPassed)
	phases := w.loadReport("report.json").Phases
	require.Equal(t, phases["expiring"].Saved, phases["expiring"].Refunded)
	require.Positive(t, phases["later"].Refunded)
	require.Positive(t, phases["later"].Credited)
}

func TestPendingTransfersFailTheRun(t *testing.T) {
	w := newWorkspace(t, `"relayers": {"honest": 0}, "drain_s": 5, "load": [{"source": "osprey", "rate": 50, "start_s": 0, "duration_s": 1}]`)
	require.Contains(t, w.startCommand(runCommandLine).requireExit(exitFailed), "FAILURE: pending is")
	result := w.loadReport("report.json")
	require.Equal(t, result.Saved, result.Pending)
	require.Greater(t, result.LiveProtocolEntries, result.Pending)
}

func TestInterruptLeavesNoProcessAndNoFile(t *testing.T) {
	w := newWorkspace(t, `"load": [{"source": "kestrel", "rate": 10, "start_s": 0, "duration_s": 600}]`)
	w.writeFile("report.json", "the report of an earlier run")
	run := w.startCommand(runCommandLine)
	require.Eventually(t, func() bool { return len(w.listRunningPIDs()) == 6 }, time.Minute, 50*time.Millisecond)
	pids := w.listRunningPIDs()
	require.NoError(t, run.Process.Signal(os.Interrupt))
	run.requireExit(exitInterrupted)

	for _, pid := range pids {
		require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, time.Minute, 10*time.Millisecond)
	}
	entries, err := os.ReadDir(w.directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "only scenario.json remains")
}

func TestInvalidInputIsRefusedBeforeAnyProcessStarts(t *testing.T) {
	w := newWorkspace(t, `"relayers": {"lazy": 1}`)
	for commandLine, expected := range map[string]string{
		runCommandLine:                 `unknown behavior "lazy"`,
		runCommandLine + " --fee -1":   `"--fee"`,
		"run --scenario scenario.json": `"report"`,
		"load --shard 2/2":             `shard is "2/2"`,
	} {
		require.Contains(t, w.startCommand(commandLine).requireExit(exitNoReport), expected)
	}
}

func TestSeparateCommandsRunOneNetworkFromSeparatelyGeneratedDirectories(t *testing.T) {
	w := newWorkspace(t, `"gateways": 4, "gateway_operators": 2, "tls": true, "wallets_per_connection": 10, "load": [
		{"source": "kestrel", "rate": 100, "start_s": 0, "duration_s": 2},
		{"source": "osprey", "rate": 40, "start_s": 0, "duration_s": 2, "client": "wallet"}],
		"require": {"rejected": [0, 0], "wallet.failed": [0, 0], "wallet.connections_per_transfer": [0.01, 0.9]}`)
	basePort, releasePorts, err := devnet.ReservePorts(33)
	require.NoError(t, err)
	defer releasePorts()
	var hosts, shards []*invocation
	for _, host := range []string{"127.0.0.1", "::ffff:127.0.0.1"} { // Two names of the loopback interface.
		directory := fmt.Sprint("host", len(hosts))
		w.startCommand(fmt.Sprintf("generate --scenario scenario.json --dir %s --seed 1 --genesis-time 2024-01-01T00:00:00Z --base-port %d "+
			"--kestrel-hosts 127.0.0.1,::ffff:127.0.0.1 --osprey-hosts 127.0.0.1 --relayer-hosts 127.0.0.1 "+
			"--gateway-hosts 127.0.0.1,::ffff:127.0.0.1", directory, basePort)).requireExit(exitPassed)
		hosts = append(hosts, w.startCommand("host --dir "+directory+" --host "+host))
	}
	for index := range 2 {
		shards = append(shards, w.startCommand(fmt.Sprintf("load --scenario scenario.json --network host%d/network.toml --shard %[1]d/2 --report shard%[1]d.json", index)))
	}
	for _, shard := range shards {
		shard.requireExit(exitPassed)
	}
	w.startCommand("merge --scenario scenario.json --report merged.json shard0.json shard1.json").requireExit(exitPassed)
	w.startCommand("check --scenario scenario.json --network host0/network.toml --report checked.json").requireExit(exitPassed)
	w.startCommand("plot latency --output latency.svg merged.json").requireExit(exitPassed)
	require.FileExists(t, w.resolvePath("latency.svg"))
	wallets := w.loadReport("merged.json").Wallet
	require.True(t, wallets.Multiplexed)
	require.Equal(t, w.loadReport("merged.json").CreditLatency["osprey"].Count, wallets.Completed)
	require.Greater(t, w.loadReport("merged.json").Credited, w.loadReport("shard0.json").Credited)
	require.Equal(t, w.loadReport("merged.json").Counts, w.loadReport("checked.json").Counts)
	for _, host := range hosts {
		require.NoError(t, host.Process.Signal(syscall.SIGTERM))
		host.requireExit(exitPassed)
	}
}
