package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestCreditOfABatchFromPrunedHistoryIsCountedOrRefuted(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, 1000))
	pair.Kestrel.CommitEmptyBlocks(2)
	pair.Osprey.CommitRelays(pair.Osprey.ListPendingRelays()...)
	pair.Osprey.CommitRelays(pair.Osprey.ListPendingRelays()...)
	startHeights := [2]uint64{kestrel: 2}
	requireOneUnchecked := func() {
		report := recordHistory(t, pair).runAudit(t, startHeights)
		require.Empty(t, report.Violations)
		require.Equal(t, 1, report.Ledgers[kestrel].UncheckedPackets)
	}
	requireOneUnchecked()
	pair.RelayUntilIdle()
	completeTransfer(pair)
	requireOneUnchecked()

	for expected, mutate := range map[string]func(history, *protocol.BatchReceived){
		"credited again":                  func(h history, first *protocol.BatchReceived) { h.addToTip(osprey, first) },
		"had already credited batch 1000": func(_ history, first *protocol.BatchReceived) { first.Batch.BatchIndex = 1000 },
		"had not sent it": func(h history, first *protocol.BatchReceived) {
			forged := *first
			forged.Batch.BatchIndex = 1000
			h.addToTip(osprey, &forged)
		},
	} {
		recorded := recordHistory(t, pair)
		mutate(recorded, listEvents[*protocol.BatchReceived](recorded[osprey]...)[0])
		require.Contains(t, fmt.Sprint(recorded.runAudit(t, startHeights).Violations), expected)
	}
}
