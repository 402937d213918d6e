package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func indexAllUncredited(t *testing.T, x *Index) {
	latestTime, err := x.GetBlockTime(x.GetLatestRange().Last)
	require.NoError(t, err)
	for hasProgressed := true; hasProgressed; {
		hasProgressed, err = x.IndexUncredited(latestTime.Add(time.Second))
		require.NoError(t, err)
	}
}

func readAllUncredited(t *testing.T, x *Index, limit int) (ids []protocol.Hash, pageCount int) {
	query := UncreditedQuery{Receiver: getAddress(1), Limit: limit}
	for pageCount = 1; ; pageCount++ {
		page, err := x.ReadUncredited(query)
		require.NoError(t, err)
		for _, transfer := range page.Transfers {
			ids = append(ids, transfer.ID)
		}
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return ids, pageCount
		}
	}
}

func countUncreditedKeys(t *testing.T, x *Index) (keyCount int) {
	require.NoError(t, x.disk.Scan(tableUncredited.EncodeKey(), tableUncredited.EncodeUpperBound(), func(_, _ []byte) (bool, error) {
		keyCount++
		return true, nil
	}))
	return keyCount
}

// An index of release 0.2.0 has no such keys.
func TestUncreditedTransfersAreFoundWithAndWithoutTheirKeys(t *testing.T) {
	h := buildHistory(t)
	for range maxUnmatchedReads {
		unrelated := h.Kestrel.BuildTransfer(1)
		unrelated.Receiver = protocol.Address{7}
		commitOperations(t, h.Kestrel, unrelated)
	}
	x := indexPair(t, h.Pair)
	requirePages := func(limit, expectedPageCount int) {
		t.Helper()
		ids, pageCount := readAllUncredited(t, x, limit)
		require.Equal(t, []protocol.Hash{h.savedID, h.refundedID}, ids)
		require.Equal(t, expectedPageCount, pageCount)
	}
	requirePages(50, 3)
	indexAllUncredited(t, x)
	requirePages(50, 1)
	requirePages(1, 2)
}

func TestCreditedAndPrunedTransfersKeepNoUncreditedKey(t *testing.T) {
	h := buildHistory(t)
	x := indexPair(t, h.Pair)
	indexAllUncredited(t, x)
	require.Equal(t, 2, countUncreditedKeys(t, x))

	h.RelayUntilIdle()
	addHeights(t, x, h.Kestrel, listHeights(h.Kestrel)...)
	ids, _ := readAllUncredited(t, x, 50)
	require.Equal(t, []protocol.Hash{h.refundedID}, ids)
	require.Equal(t, 1, countUncreditedKeys(t, x))

	require.NoError(t, x.PruneBelow(t.Context(), h.Kestrel.Height()))
	require.Zero(t, countUncreditedKeys(t, x))
	addHeights(t, x, h.Kestrel, listHeights(h.Kestrel)...)
	ids, _ = readAllUncredited(t, x, 50)
	require.Equal(t, []protocol.Hash{h.refundedID}, ids, "blocks that are copied again must be searched again")
}
