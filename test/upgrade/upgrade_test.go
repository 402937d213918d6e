package upgrade

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// Exit codes of proofrelay.
const (
	exitRejected     = 3
	exitRefunded     = 5
	exitNotIncluded  = 6
	exitUndetermined = 10
)

// No relayer runs until both ledgers have upgraded, so the latest version must settle every packet of version 1.
func TestOperatorsUpgradeWithTransfersInFlight(t *testing.T) {
	n := unpackNetwork(t)
	n.shortenPaymentIDDelay()
	n.writeFile("customer.toml", n.readFile("devnet/network.toml"))
	for _, validator := range n.ListProcesses(devnet.RoleValidator) {
		require.NoError(t, validator.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	require.NoError(t, n.WaitUntilReady(ctx))
	require.Contains(t, n.runCommand("status"), fmt.Sprintf("The upgrade to protocol version %d is due", protocol.LatestVersion))
	n.requireVersionCount(1, 2)

	n.runCommand("network upgrade --genesis devnet/genesis.toml")
	for upgradedCount, ledgerID := range []string{"kestrel", "osprey"} {
		n.upgradeLedger(ledgerID)
		n.requireVersionCount(2, 1)
		n.upgradeLedgerFrom(ledgerID, protocol.Version2)
		n.requireVersionCount(protocol.LatestVersion, upgradedCount+1)
		require.Contains(t, n.runCommand("status ordered.tx --json"), `"state":"saved"`)
	}

	// A customer has no genesis, and gets the same file from the ledgers.
	_, stderr := n.runWithExitCode(1, "status --network customer.toml")
	require.Contains(t, stderr, "network upgrade")
	n.runCommand("network upgrade --network customer.toml")
	require.Equal(t, n.readFile("devnet/network.toml"), n.readFile("customer.toml"))

	n.runCommand("network upgrade --network devnet/relayer/honest/0/network.toml")
	require.NoError(t, n.StartHost(""))
	n.requireCompleteUpgrade()
	n.requireExchangeResumes()
}

func TestDevnetUpUpgradesAcrossCrashes(t *testing.T) {
	n := unpackNetwork(t)
	for _, crashPoint := range []struct{ commandLine, pattern string }{
		{"devnet status --json", `"running":true`},
		{"governance show --ledger kestrel --json", `"governance_sequence":[1-9]`},
		{"status --ledger kestrel --json", `"protocol_version":[2-9]`},
		{"governance show --ledger osprey --json", `"governance_sequence":[1-9]`},
	} {
		command := n.newCommand(n.Executable, "devnet", "up")
		require.NoError(t, command.Start())
		n.waitForOutput(crashPoint.commandLine, crashPoint.pattern)
		require.NoError(t, command.Process.Kill())
		_ = command.Wait()
		n.killProcesses()
		// The added gateway's ports were reserved by the killed command, so another test may take them now.
		n.assignFreePorts()
	}
	n.runCommand("devnet up")
	n.requireCompleteUpgrade()

	// The added gateway has indexed the old blocks, but does not claim to know their fees.
	statement := "statement " + n.getAddress("carol.key", "osprey")
	for _, flags := range []string{" --json", " --from 1 --json"} {
		rows, _ := n.runWithExitCode(exitUndetermined, statement+flags)
		require.Len(t, strings.Split(rows, "\n"), 5)
	}
	_, stderr := n.runWithExitCode(exitUndetermined, statement)
	suggestedFlag := regexp.MustCompile(` --from \d+`).FindString(stderr)
	require.Regexp(t, `Closing balance at height \d+: 10001111 kestrel/uusd`, n.runCommand(statement+suggestedFlag))
}

// upgradeLedgerFrom activates each version after version.
func (n *oldNetwork) upgradeLedgerFrom(ledgerID string, version protocol.Version) {
	for range protocol.LatestVersion - version {
		n.upgradeLedger(ledgerID)
	}
}

// upgradeLedger activates the next version as operators do.
func (n *oldNetwork) upgradeLedger(ledgerID string) { n.executeProposal(ledgerID, "upgrade") }

// executeProposal proposes, approves and submits action, which may have flags. It returns the proposal's path.
func (n *oldNetwork) executeProposal(ledgerID, action string) (proposal string) {
	directory := n.t.TempDir()
	proposal = directory + "/proposal.toml"
	n.runCommand("governance propose " + action + " --ledger " + ledgerID + " --output " + proposal)
	submission := "governance submit " + proposal
	// Both ledgers have equally many validators, and all but one of four approve.
	for index := range min(3, len(n.ListProcesses(devnet.RoleValidator))/2) {
		approval := fmt.Sprintf("%s/%d.approval", directory, index)
		n.runCommand(fmt.Sprintf("governance approve %s --key devnet/%s/validator/%d/validator.key -o %s",
			proposal, ledgerID, index, approval))
		submission += " " + approval
	}
	n.runCommand(submission)
	return proposal
}

func (n *oldNetwork) requireVersionCount(version protocol.Version, expectedCount int) {
	n.t.Helper()
	output := n.runCommand("status --json")
	require.Equal(n.t, expectedCount, strings.Count(output, fmt.Sprintf(`"protocol_version":%d`, version)), output)
}

func (n *oldNetwork) requireCompleteUpgrade() {
	t := n.t
	n.requireVersionCount(protocol.LatestVersion, 2)
	for _, name := range []string{"acknowledged", "ordered_acknowledged", "credited", "unordered", "ordered", "reverse"} {
		n.requireOutcome(name, 0, "acknowledged")
	}
	for _, name := range []string{"expired", "ordered_expired", "ordered_blocked"} {
		n.requireOutcome(name, exitRefunded, "refunded")
	}
	n.requireOutcome("customer", 0, "executed")
	n.runWithExitCode(exitNotIncluded, "status expired_unsubmitted.tx")
	n.runWithExitCode(exitNotIncluded, "submit expired_unsubmitted.tx")
	_, stderr := n.runWithExitCode(exitRejected, "submit unsubmitted.tx --json")
	require.Contains(t, stderr, `"code":"obsolete_version"`)

	// Alice paid 1,111 uusd, 3 for each of four credits and 2 for each of three refunds.
	carol := n.getAddress("carol.key", "osprey")
	require.Equal(t, "1111 kestrel/uusd", n.runCommand("balance "+carol))
	require.Equal(t, "11 osprey/uosp", n.runCommand("balance "+n.getAddress("carol.key", "kestrel")))
	require.Equal(t, "999999999998871 uusd",
		n.runCommand("balance "+n.getAddress("devnet/keys/alice.key", "kestrel")+" uusd"))
	// The escrow also backs the delivery share of 1 that each credit paid to the relayer.
	supplies := n.runCommand("status --json")
	require.Contains(t, supplies, `{"denom":"uusd","total":"2000000000000000","escrowed":"1115","held_fees":"0"}`)
	require.Contains(t, supplies, `{"denom":"uosp","total":"2000000000000000","escrowed":"13","held_fees":"0"}`)
	require.Contains(t, supplies, `{"denom":"kestrel/uusd","total":"1115",`)

	// The open channel continues its sequence, and the closed one stays closed.
	transfer := "transfer " + carol + " 10000000 uusd --key devnet/keys/alice.key --wait --json --channel "
	require.EqualValues(t, 2, decodeJSON[statusreport.Transaction](t, n.runCommand(transfer+"1")).Packet.Sequence)
	_, stderr = n.runWithExitCode(exitRejected, transfer+"2")
	require.Contains(t, stderr, `"code":"channel_closed"`)

	// The stored cursor names no ledger, so the rejection gives the text that binds it.
	_, stderr = n.runWithExitCode(exitRejected, "deposits "+carol+" --cursor "+n.readFile("deposit_cursor"))
	boundCursor := regexp.MustCompile(`\d+:\d+@osprey/\w+`).FindString(stderr)
	deposits := n.runCommand("deposits " + carol + " --cursor " + boundCursor)
	require.ElementsMatch(t, []string{"10 kestrel/uusd", "100 kestrel/uusd", "1000 kestrel/uusd", "10000000 kestrel/uusd"},
		regexp.MustCompile(`\d+ kestrel/uusd`).FindAllString(deposits, -1))
	require.Contains(t, n.runCommand("audit --json"), `"violation_count":0`)
}

// requireOutcome compares the status of the payment called name with what the old release reported. Its stored
// bytes must give the same answer.
func (n *oldNetwork) requireOutcome(name string, exitCode int, state string) {
	t := n.t
	old := decodeJSON[statusreport.Transaction](t, n.readFile(name+".json"))
	for _, commandLine := range []string{"status " + old.ID.String(), "submit " + name + ".tx"} {
		stdout, _ := n.runWithExitCode(exitCode, commandLine+" --wait --json")
		current := decodeJSON[statusreport.Transaction](t, stdout)
		require.EqualValues(t, state, current.State, name)
		require.Equal(t, old.Included.Height, current.Included.Height, name)
		require.Equal(t, old.ChannelID, current.ChannelID, name)
		require.Equal(t, old.Payment.Coin, current.Payment.Coin, name)
		require.Equal(t, name, current.Payment.Memo)
		if old.Credited != nil {
			require.Equal(t, old.Credited.Height, current.Credited.Height, name)
		}
	}
}

// requireExchangeResumes repeats the paid and the open withdrawal of the old database, and adds a deposit and
// a withdrawal.
func (n *oldNetwork) requireExchangeResumes() {
	n.runCommand("send " + n.getAddress("hot.key", "kestrel") + " 70 ukes --memo customer --key devnet/keys/alice.key --wait")
	n.requireCustodyResumes(map[string]int{"paid": 1, "open": 10, "new": 100}, 70, "111")
}
