package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
)

func TestRetainedRefundKeepsItsRowAndProofWhenItsSavingBlockExpires(t *testing.T) {
	h := buildHistory(t)
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	x := indexes[0]
	refundCount := 0
	for _, height := range listHeights(h.Kestrel) {
		require.NoError(t, x.PruneBelow(t.Context(), height))
		addHeights(t, x, h.Kestrel, height)
		heights := eventlog.HeightRange{First: height, Last: height}
		requireReconciled(t, x, h.Kestrel, heights)
		for _, row := range readAllRows(t, x, StatementQuery{Address: getAddress(0), Heights: heights, Limit: 100}) {
			if row.Kind == statement.KindRefund {
				refundCount++
				require.Equal(t, h.refundedID, row.TransactionID)
				proof := getRefreshedTransaction(t, x, row.TransactionID).EncodeProof()
				require.Equal(t, lightclient.OutcomeRefunded, verifyProof(t, h.Kestrel, proof).Outcome)
			}
		}
	}
	require.Equal(t, 1, refundCount)
	unsettled, err := x.GetTransaction(h.creditedID)
	require.NoError(t, err)
	require.Nil(t, unsettled, "its credit may be in an expired block")
}
