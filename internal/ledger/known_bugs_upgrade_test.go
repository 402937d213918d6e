//go:build knownbugs

package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugQuotaReturnsOneWindowAfterItsUseDespiteAnUpgrade(t *testing.T) {
	f := newFixtureAt(t, protocol.Version2)
	setFlowLimit(f.Kestrel, nativeDenom, transferFlow, 0)
	f.sendBatch(0, 1000)
	f.Kestrel.CommitEmptyBlocks(kestrelWindowBlocks * 2 / 3)
	f.Kestrel.Upgrade()
	f.Kestrel.CommitEmptyBlocks(kestrelWindowBlocks * 2 / 3)
	remaining := f.Kestrel.State().DescribeDenoms()[0].RemainingOutflow
	require.Equal(t, protocol.NewAmount(transferFlow), *remaining, "BUG: the quota is still in use after its window")
}
