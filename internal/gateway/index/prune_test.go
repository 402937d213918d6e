package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/lightclient"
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
