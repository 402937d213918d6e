package index

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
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
			firstHeight, err := x.FindFirstRetainedHeight(t.Context(), x.GetLatestRange(), time.Now().AddDate(100, 0, 0))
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

func TestSplitRangeIsNeededOnlyForATransferThatWasUnsettledAtTheExpiry(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(1000))
	savingHeight := pair.Kestrel.Height()
	pair.Kestrel.CommitEmptyBlocks(4)
	unsettledHeight := pair.Kestrel.Height()
	pair.RelayUntilIdle()
	pair.Kestrel.CommitEmptyBlocks(2)
	heights, afterAllBlocks := listHeights(pair.Kestrel), time.Now().AddDate(100, 0, 0)
	for name, test := range map[string]struct {
		indexed        []uint64
		damagedHeight  uint64
		expiryTime     time.Time
		expectedHeight uint64
	}{
		"unsettled, with a later block damaged": {heights[:unsettledHeight], savingHeight + 2, afterAllBlocks, savingHeight},
		"unsettled, with its own block damaged": {heights[:unsettledHeight], savingHeight, afterAllBlocks, savingHeight},
		"settled after the expiry time":         {slices.Concat(heights[:savingHeight], heights[savingHeight+2:]), 0, time.Time{}, savingHeight},
		"settled within the gap":                {slices.Concat(heights[:savingHeight], heights[len(heights)-1:]), 0, afterAllBlocks, 0},
	} {
		t.Run(name, func(t *testing.T) {
			indexes, closeIndexes := openIndexes(t, vfs.NewMem())
			defer closeIndexes()
			x := indexes[0]
			require.NoError(t, x.Archive.SetFirstHeight(1))
			addHeights(t, x, pair.Kestrel, test.indexed...)
			if test.damagedHeight != 0 {
				damageBlock(t, x, test.damagedHeight)
				_, err := x.Archive.CheckSegment(t.Context(), 1)
				require.NoError(t, err)
				x.refreshRanges()
			}
			latest := x.GetLatestRange()
			height, err := x.FindNeededSplitHeight(t.Context(), SplitQuery{
				Latest: latest, Split: x.ListSplitHeights(latest), ExpiryTime: test.expiryTime,
				IsInFlight: func(_ context.Context, id protocol.BatchID) (bool, error) {
					return pair.Kestrel.GetBlock(latest.Last).State.Channels().GetEntry(protocol.BuildCommitmentKey(id)) != nil, nil
				},
			})
			require.NoError(t, err)
			require.Equal(t, test.expectedHeight, height)
			if height == 0 {
				require.NoError(t, x.PruneBelow(t.Context(), latest.First))
				require.Equal(t, eventlog.Ranges{latest}, x.GetRanges(), "only a block before protocol version 4 is kept singly")
			}
		})
	}
}
