package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	exitUnavailable = 4
	exitConflict    = 12
	exitTooLate     = 14
)

// generate_payments3.sh describes the rows and withdrawals. Each amount is a distinct power of ten.
func TestPaymentsOfRelease030AreNotRepeated(t *testing.T) {
	n := unpackArchive(t, "testdata/payments3.tar.gz")
	n.shortenPaymentIDDelay()
	for _, role := range []devnet.Role{devnet.RoleValidator, devnet.RoleGateway} {
		for _, process := range n.ListProcesses(role) {
			require.NoError(t, process.Start())
		}
	}
	n.waitForOutput("status --json", `"protocol_version":3.*"protocol_version":3`)
	carol := n.getAddress("carol.key", "kestrel")
	writeRow := func(name, id string, amount int) {
		n.writeFile(name+".csv", fmt.Sprintf("id,receiver,amount,denom\n%s,%s,%d,uusd\n", id, carol, amount))
	}
	runPayout := func(exitCode int, expected, arguments string) {
		t.Helper()
		stdout, stderr := n.runWithExitCode(exitCode, "payout --key devnet/keys/bob.key "+arguments)
		require.Contains(t, stdout+stderr, expected)
	}
	writeRow("new", "new", 1_000_000)
	runPayout(exitUnavailable, "need protocol version 4 on both ledgers, but ledger kestrel", "new.csv")
	n.upgradeLedger("kestrel")
	runPayout(exitUnavailable, "but ledger osprey", "new.csv --ledger kestrel")
	_, importError := n.runWithExitCode(exitUnavailable, "custody --config "+n.writeFile("early.toml", n.formatCustodyConfig("early.db", "127.0.0.1:0", true)))
	require.Regexp(t, "import.exchange_database: .* need protocol version 4 on both ledgers, but ledger osprey", importError)
	n.runCommand("devnet up")
	n.requireVersionCount(protocol.LatestVersion, 2)

	// Each file runs with the old stores, and without any store.
	for _, isLost := range []bool{false, true} {
		runCase := func(exitCode int, expected, arguments string) {
			t.Helper()
			if isLost {
				require.NoError(t, os.RemoveAll(filepath.Join(n.workDirectory, "proofrelay")))
			}
			runPayout(exitCode, expected, arguments)
		}
		runCase(0, "2 of 2 withdrawals are paid, 2 of them by earlier runs", "paid.csv")
		for _, name := range []string{"osprey", "executed", "saved", "signed", "new"} {
			runCase(0, "1 of 1 withdrawals are paid", name+".csv")
		}
		for id, paid := range map[string]string{"7": "as 1 uusd", "STRAßE": "as 10 uusd", "executed": "as 1000 uusd", "from-osprey": "from ledger osprey"} {
			writeRow("changed", id, 5)
			runCase(exitRejected, "is paid "+paid, "changed.csv")
		}
		writeRow("repeated", "repeated", 100)
		runCase(exitRejected, "--allow-repeats", "repeated.csv")
	}
	// A cancel neither hides those payments nor lets a command repeat them, with any store.
	for range 2 {
		n.runWithExitCode(exitTooLate, "cancel --ledger kestrel --key devnet/keys/bob.key --id executed")
		require.Contains(t, n.runCommand("status --key devnet/keys/bob.key --id executed"), "1000 uusd")
		n.runCommand("send " + carol + " 1 uusd --key devnet/keys/bob.key --id 7")
		n.runWithExitCode(exitConflict, "send "+carol+" 5 uusd --key devnet/keys/bob.key --id from-osprey")
		require.NoError(t, os.RemoveAll(filepath.Join(n.workDirectory, "proofrelay")))
		runPayout(0, "1 of 1 withdrawals are paid", "executed.csv")
	}
	n.requireCustodyFindsPayout(carol)
	require.Regexp(t, `^1101101 uusd`, n.runCommand("balance "+carol+" uusd"))
	require.Contains(t, n.runCommand("balance --json "+n.getAddress("carol.key", "osprey")+" uosp kestrel/uusd"),
		`[{"denom":"uosp","amount":"1"},{"denom":"kestrel/uusd","amount":"10010"}]`)

	n.requireCustodyResumes(map[string]int{"paid": 1, "saved": 10, "signed": 100, "new": 1000}, 0, "1111")
}

// shortenPaymentIDDelay builds programs whose upgraded ledgers accept payment IDs after three blocks instead of five
// minutes, unless -full-delay is set. No archive has a transaction that is submitted in the remaining time.
func (n *oldNetwork) shortenPaymentIDDelay() {
	if *keepsPaymentIDDelay {
		return
	}
	sourcePath, err := filepath.Abs("../../protocol/version.go")
	require.NoError(n.t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(n.t, err)
	const delay = "active.ActivationHeight + GetMaxValidityBlocks(blockInterval)"
	require.Contains(n.t, string(source), delay)
	overlay := struct{ Replace map[string]string }{make(map[string]string)}
	if n.buildFlags != nil {
		require.NoError(n.t, json.Unmarshal([]byte(n.readFile("overlay.json")), &overlay))
	}
	overlay.Replace[sourcePath] = n.writeFile("version.go", strings.Replace(string(source), delay, "active.ActivationHeight + 3", 1))
	encoded, err := json.Marshal(overlay)
	require.NoError(n.t, err)
	n.buildFlags = []string{"-overlay", n.writeFile("overlay.json", string(encoded))}
	n.Executable = devnettest.BuildCommand(n.t, "proofrelay", n.buildFlags...)
}
