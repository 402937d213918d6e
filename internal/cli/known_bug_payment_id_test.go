//go:build knownbugs

package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// See journal/bugs/programs-without-claims-repeat-an-id.md.
func TestKnownBugCommandRepeatsAPendingIDOfTheOtherLedger(t *testing.T) {
	l := startTwoLedgerTest(t)
	flags, path := " --id order-7 --key "+l.GetAccountKeyPath("alice"), filepath.Join(t.TempDir(), "pending.tx")
	// The file stands for a transaction that an endpoint withholds.
	l.runCommand("send " + protocol.FormatAddress("kestrel", protocol.Address{1}) + " 1 uusd --sign-only " + path + flags)
	l.runCommand("send " + protocol.FormatAddress("osprey", protocol.Address{1}) + " 1 uosp" + flags)
	require.Error(t, l.newCommand("submit "+path).Run(), "BUG: order-7 is paid from both ledgers")
}
