package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// generate_payments4.sh describes the IDs. Each amount is a distinct power of ten.
func TestIDsOfRelease040StillCount(t *testing.T) {
	const exitRefunded, exitCancelled = 5, 13
	const key = " --key devnet/keys/bob.key"
	n := unpackArchive(t, "testdata/payments4.tar.gz")
	n.runCommand("devnet up")
	carol := n.getAddress("carol.key", "kestrel")
	// The first pass has the old store, and the second has none.
	for range 2 {
		for id, amount := range map[string]string{"PAID-ROW": "1", "PAID-EXACT": "10", "UNCLAIMED": "100", "EXECUTED": "10000", "PENDING": "100000"} {
			require.Contains(t, n.runCommand("payout "+id+".csv"+key), "1 of 1 withdrawals are paid", id)
			n.runCommand("status --id " + id + key)
			n.runCommand("send " + carol + " " + amount + " uusd --id " + id + key)
			n.runWithExitCode(exitTooLate, "cancel --ledger kestrel --id "+id+key)
		}
		for _, id := range []string{"CANCELLED", "CANCELLED-EXACT", "CANCELLED-NORMALIZED"} {
			n.runWithExitCode(exitRefunded, "payout "+id+".csv"+key)
			n.runWithExitCode(exitCancelled, "status --ledger kestrel --id "+id+key)
			n.runWithExitCode(exitCancelled, "send "+carol+" 1000 uusd --id "+id+key)
		}
		require.NoError(t, os.RemoveAll(filepath.Join(n.workDirectory, "proofrelay")))
	}
	require.Regexp(t, `^110111 uusd`, n.runCommand("balance "+carol+" uusd"))
}
