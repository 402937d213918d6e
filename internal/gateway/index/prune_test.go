package index

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRetentionKeepsEveryBlockOfAnUnsettledTransfer(t *testing.T) {
	h := buildHistory(t)
	h.Kestrel.CommitEmptyBlocks(3)
	h.Osprey.CommitEmptyBlocks(3)
	source := indexPair(t, h.Pair)
	for range 2 { // Each ledger needs a result of the other.
		for _, x := range []*Index{source, source.counterparty} {
			firstHeight, err := x.FindFirstRetainedHeight(t.Context(), time.Now().AddDate(100, 0, 0))
			require.NoError(t, err)
			require.NoError(t, x.PruneBelow(t.Context(), firstHeight))
		}
	}
	require.Greater(t, source.counterparty.GetLatestRange().First, uint64(1))
	credited := getRefreshedTransaction(t, source, h.creditedID)
	require.Equal(t, lightclient.OutcomeCredited, verifyProof(t, h.Kestrel, credited.EncodeProof()).Outcome)
	require.Equal(t, lightclient.OutcomeIncluded, getRefreshedTransaction(t, source, h.savedID).Outcome)
	require.False(t, source.HasTransaction(h.acknowledgedID), "a settled transfer has expired")
}

func TestSingleOldBlockExpiresAfterItsSettlement(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version3})
	id := commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(1000))[0]
	savingHeight := pair.Kestrel.Height()
	pair.Kestrel.CommitEmptyBlocks(3)
	pair.RelayUntilIdle()
	pair.Kestrel.CommitEmptyBlocks(1)
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	addHeights(t, indexes[0], pair.Kestrel, append(listHeights(pair.Kestrel)[savingHeight+1:], savingHeight)...)

	require.NoError(t, indexes[0].PruneBelow(t.Context(), savingHeight+3))
	require.Equal(t, lightclient.OutcomeAcknowledged, getRefreshedTransaction(t, indexes[0], id).Outcome)
	require.NoError(t, indexes[0].PruneBelow(t.Context(), pair.Kestrel.Height()))
	require.False(t, indexes[0].HasTransaction(id))
}
