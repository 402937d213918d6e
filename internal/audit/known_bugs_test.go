//go:build knownbugs

package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
)

func TestKnownBugAuditFromAfterLoweredRecovery(t *testing.T) {
	const recoveryHeight = 2
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitEmptyBlocks(recoveryHeight + 1)
	completeTransfer(pair)
	commitRecovery(pair.Osprey, recoveryHeight)
	startHeights := [2]uint64{kestrel: recoveryHeight, osprey: pair.Osprey.Height()}
	completeTransfer(pair)
	recorded := recordHistory(t, pair)
	require.Empty(t, recorded.runAudit(t, [2]uint64{}).Violations)
	require.Empty(t, recorded.runAudit(t, startHeights).Violations, "BUG: a correct history has a violation")
}
