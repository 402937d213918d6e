package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// No relayer runs until both ledgers have upgraded, so the latest version must settle every packet of version 2.
func TestVersion2DataUpgradesWithTransfersInFlight(t *testing.T) {
	n := unpackArchive(t, "testdata/version2.tar.gz")
	for _, validator := range n.ListProcesses(devnet.RoleValidator) {
		require.NoError(t, validator.Start())
	}
	n.waitForOutput("status --json", `"protocol_version":2.*"protocol_version":3`)
	n.upgradeLedgerFrom("kestrel", protocol.Version2)
	n.upgradeLedgerFrom("osprey", protocol.Version3)
	n.requireVersionCount(protocol.LatestVersion, 2)
	n.runCommand("submit unsubmitted.tx")
	n.runCommand("submit sequence1.tx")
	n.runCommand("devnet up")

	for _, name := range []string{"limited", "acknowledged", "credited", "unordered", "ordered", "reverse"} {
		n.requireOutcome(name, 0, "acknowledged")
	}
	n.requireOutcome("expired", exitRefunded, "refunded")
	n.requireOutcome("declined", exitRefunded, "refunded")
	n.runCommand("status unsubmitted.tx --wait")
	require.Contains(t, n.runCommand("governance show --ledger osprey --json"), `"remaining_inflow":"499"`)

	// The old journal has paid the only row.
	carol := n.getAddress("carol.key", "osprey")
	n.runCommand("payout payout.csv --key devnet/keys/bob.key")
	n.writeFile("without_journal.csv", n.readFile("payout.csv"))
	require.Contains(t, n.runCommand("payout without_journal.csv --store lost.db --key devnet/keys/bob.key"), "1 of them by earlier runs")
	require.Contains(t, n.runCommand("balance "+carol+" kestrel/uusd kestrel/ukes --json"),
		`[{"denom":"kestrel/uusd","amount":"1011111"},{"denom":"kestrel/ukes","amount":"1000"}]`)
	require.Contains(t, n.runCommand("balance "+n.getAddress("carol.key", "kestrel")+" ukes osprey/uosp --json"),
		`[{"denom":"ukes","amount":"11"},{"denom":"osprey/uosp","amount":"1"}]`)
	require.Regexp(t, `Closing balance at height \d+: .*1011111 kestrel/uusd`, n.runCommand("statement "+carol))
	require.Contains(t, n.runCommand("audit --json"), `"violation_count":0`)
}
