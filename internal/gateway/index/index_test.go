package index

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func getRefreshedTransaction(t *testing.T, x *Index, id protocol.Hash) *Transaction {
	transaction, err := x.GetInclusion(id)
	require.NoError(t, err)
	require.NotNil(t, transaction)
	require.NoError(t, transaction.RefreshOutcome())
	return transaction
}

func TestProofShowsEachOutcome(t *testing.T) {
	h := buildHistory(t)
	x := indexPair(t, h.Pair)
	for id, expected := range map[protocol.Hash]lightclient.Outcome{
		h.acknowledgedID: lightclient.OutcomeAcknowledged,
		h.refundedID:     lightclient.OutcomeRefunded,
		h.creditedID:     lightclient.OutcomeCredited,
		h.savedID:        lightclient.OutcomeIncluded,
		h.sendID:         lightclient.OutcomeIncluded,
		h.channelID:      lightclient.OutcomeIncluded,
	} {
		transaction := getRefreshedTransaction(t, x, id)
		proven := verifyProof(t, h.Kestrel, transaction.EncodeProof())
		require.Equal(t, id, proven.Transaction.ID)
		require.Equal(t, expected, proven.Outcome)
		details, err := transaction.ReadDetails()
		require.NoError(t, err)
		require.Equal(t, proven.Packet, details.Packet)
		require.Equal(t, id == h.acknowledgedID || id == h.creditedID, details.Credited != nil)
		require.Equal(t, id == h.acknowledgedID || id == h.refundedID, details.Settled != nil)

		require.NoError(t, transaction.SelectCredit())
		isCredit := verifyProof(t, h.Kestrel, transaction.EncodeProof()).Outcome == lightclient.OutcomeCredited
		require.Equal(t, details.Credited != nil, isCredit)
	}
	samePrefix := h.savedID
	samePrefix[protocol.HashSize-1]++
	execution, searched, err := x.FindTransaction(samePrefix)
	require.NoError(t, err)
	require.Nil(t, execution)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: h.Kestrel.Height()}}, searched)
}

func TestCreditOfAForkedBatchIsNotThatOfItsNamesake(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(1))
	pair.Osprey.CommitRelays(pair.Osprey.ListPendingRelays()...)
	pair.Kestrel.Rewind(0)
	id := commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(2))[0]
	x := indexPair(t, pair)
	require.Equal(t, lightclient.OutcomeIncluded, getRefreshedTransaction(t, x, id).Outcome)
	require.Zero(t, readAllRows(t, x.Counterparty(), StatementQuery{Address: getAddress(1), Limit: 1})[0].TransactionID)
}

func TestVersion1HistoryHasOutcomesAndRowsButNoProofs(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version1})
	oldID := commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(5))[0]
	pair.Upgrade()
	newID := commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(6))[0]
	pair.RelayUntilIdle()
	x := indexPair(t, pair)

	old := getRefreshedTransaction(t, x, oldID)
	require.Equal(t, lightclient.OutcomeAcknowledged, old.Outcome)
	require.Nil(t, old.EncodeProof())
	require.Equal(t, newID, verifyProof(t, pair.Kestrel, getRefreshedTransaction(t, x, newID).EncodeProof()).Transaction.ID)
	page, err := x.ReadStatement(StatementQuery{Address: getAddress(0), Limit: 10})
	require.NoError(t, err)
	require.True(t, page.OmitsVersion1Fees)
	require.Equal(t, oldID, page.Rows[0].TransactionID)
	requireReconciled(
		t,
		x,
		pair.Kestrel,
		eventlog.HeightRange{First: pair.Kestrel.State().ActivationHeight(), Last: pair.Kestrel.Height()},
	)
}

func TestPowerLossLeavesOnlyCompleteHeightsCovered(t *testing.T) {
	h := buildHistory(t)
	filesystem := vfs.NewCrashableMem()
	indexes, closeIndexes := openIndexes(t, filesystem)
	defer closeIndexes()
	var syncedHeight uint64
	for _, height := range listHeights(h.Kestrel) {
		addHeights(t, indexes[0], h.Kestrel, height)
		if height%3 == 0 {
			require.NoError(t, indexes[0].Sync())
			syncedHeight = height
		}
		for _, percent := range []int{0, 50, 100} {
			crashed := filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(height, 0))})
			recovered, closeRecovered := openIndexes(t, crashed)
			ranges := recovered[0].GetRanges()
			require.Empty(t, ranges.Complement(eventlog.HeightRange{First: 1, Last: syncedHeight}))
			for _, heights := range ranges {
				requireReconciled(t, recovered[0], h.Kestrel, heights)
			}
			closeRecovered()
		}
	}
}

func TestPruningRemovesEveryKeyOfExpiredBlocksAndNoOther(t *testing.T) {
	h := buildHistory(t)
	listKeys := func(x *Index) (keys []string) {
		require.NoError(t, x.disk.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) (bool, error) {
			keys = append(keys, string(key))
			return true, nil
		}))
		return keys
	}
	pruned := indexPair(t, h.Pair)
	getRefreshedTransaction(t, pruned, h.acknowledgedID)
	indexedHeight := h.Kestrel.Height()
	h.RelayUntilIdle()
	commitOperations(t, h.Kestrel, h.Kestrel.BuildTransfer(1))
	for _, height := range listHeights(h.Kestrel) {
		if height > indexedHeight {
			addHeights(t, pruned, h.Kestrel, height)
		}
		require.NoError(t, pruned.PruneBelow(t.Context(), height))
	}
	fresh, closeFresh := openIndexes(t, vfs.NewMem())
	defer closeFresh()
	addHeights(t, fresh[0], h.Kestrel, h.Kestrel.Height())
	prunedOnce := indexPair(t, h.Pair)
	getRefreshedTransaction(t, prunedOnce, h.acknowledgedID)
	require.NoError(t, prunedOnce.PruneBelow(t.Context(), h.Kestrel.Height()))
	for _, x := range []*Index{pruned, prunedOnce} {
		require.Equal(t, listKeys(fresh[0]), listKeys(x))
		require.Equal(t, fresh[0].GetRanges(), x.GetRanges())
		_, err := x.GetSignedHeader(2)
		require.ErrorIs(t, err, eventlog.ErrPruned)
	}
}

func TestDirectoryOfAnotherNetworkOrFormatIsRefused(t *testing.T) {
	filesystem := vfs.NewMem()
	reopen := func(networkID protocol.Hash) error {
		route := protocol.Route{NetworkID: networkID, SourceID: "kestrel", DestinationID: "osprey"}
		_, err := OpenPair(Options{Filesystem: filesystem, Directory: "data", Route: route, Logger: slog.New(slog.DiscardHandler)})
		return err
	}
	indexes, closeIndexes := openIndexes(t, filesystem)
	batch := indexes[1].disk.NewBatch()
	batch.Set(disk.TableFormatVersion.EncodeKey(), disk.AppendIntegers(nil, formatVersion+1))
	require.NoError(t, indexes[1].disk.Commit(batch))
	closeIndexes()
	require.ErrorContains(t, reopen(protocol.Hash{2}), "belongs to network 0100")
	require.ErrorContains(t, reopen(protocol.Hash{1}), "format version is 3")
}

func FuzzDecodeStoredValues(f *testing.F) {
	f.Add((&coverage{ranges: eventlog.Ranges{{First: 1, Last: 9}}, unresolved: make([]settlement, 2)}).encode())
	f.Add((&statement.Change{Kind: statement.KindDeposit, IsCrossLedger: true, Memo: "memo"}).AppendDetails(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		change := statement.Change{Kind: statement.KindDeposit}
		var decoded *coverage
		var err error
		alloctest.RequireBounded(t, len(encoded), func() {
			_, _ = decodeTransactionLocation(encoded)
			_ = change.DecodeDetails(encoded)
			decoded, err = decodeCoverage(encoded)
		})
		if err == nil {
			require.Equal(t, encoded, decoded.encode())
		}
	})
}

func FuzzStatementCursor(f *testing.F) {
	x := indexPair(f, buildHistory(f).Pair)
	first, err := x.ReadStatement(StatementQuery{Address: getAddress(0), Limit: 3})
	require.NoError(f, err)
	f.Add(first.NextCursor, true)
	f.Add("not a cursor", false)
	f.Fuzz(func(t *testing.T, cursor string, isDescending bool) {
		alloctest.RequireBounded(t, len(cursor), func() { _, _ = decodeStatementCursor(cursor, x.computeCursorOrigin(getAddress(0))) })
		page, err := x.ReadStatement(StatementQuery{Address: getAddress(0), Limit: 3, Cursor: cursor, Descending: isDescending})
		if err != nil {
			require.NoError(t, x.disk.Err())
			return
		}
		for _, row := range page.Rows {
			require.True(t, page.Heights.Contains(row.Height))
		}
	})
}
