//go:build knownbugs

package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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

func TestKnownBugDeclinedVersion1TransferCountsAsBacklog(t *testing.T) {
	f := newVersion1Fixture(t)
	declined := f.sendBatch(0, 1000)
	for f.Osprey.State().Version() < protocol.Version3 {
		f.Upgrade()
	}
	f.Osprey.UpdateDenom(voucherDenom, func(denom *protocol.DenomParameters) { denom.Paused = true })
	received := ledgertest.DecodeEvents[*protocol.BatchReceived](t, f.Osprey.CommitRelays(f.fetchDelivery(declined)))
	require.Len(t, received, 1)
	f.RelayUntilIdle()
	require.Equal(t, ledger.Backlog{DeclinedCount: 1}, f.Kestrel.State().MeasureBacklog(0, 0), "BUG: the declined transfer is backlog")
}
