package index

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

func getBalances(ledger *ledgertest.Ledger, address protocol.Address, height uint64) map[string]uint64 {
	balances := make(map[string]uint64)
	for _, coin := range ledger.GetBlock(height).State.GetBalances(address) {
		balances[coin.Denom], _ = coin.Amount.Uint64()
	}
	return balances
}

// requireReconciled compares the rows of every account with the ledger's own balances, and returns their kinds.
func requireReconciled(
	t require.TestingT,
	x *Index,
	ledger *ledgertest.Ledger,
	heights eventlog.HeightRange,
) map[statement.Kind]bool {
	addresses := []protocol.Address{getAddress(0), getAddress(1), ledgertest.RelayerAddress, ledgertest.ProposerAddress, {}}
	for _, validator := range ledger.State().Validators() {
		addresses = append(addresses, validator.PublicKey.Address())
	}
	kinds := make(map[statement.Kind]bool)
	for _, address := range addresses {
		balances := getBalances(ledger, address, heights.First-1)
		for _, row := range readAllRows(t, x, StatementQuery{Address: address, Heights: heights, Limit: 5}) {
			kinds[row.Kind] = true
			change, _ := row.Amount.Uint64()
			if row.Kind.IsDebit() {
				change = -change
			}
			balances[row.Denom] += change
		}
		maps.DeleteFunc(balances, func(_ string, amount uint64) bool { return amount == 0 })
		require.Equal(t, getBalances(ledger, address, heights.Last), balances, "address %x, heights %v", address, heights)
	}
	return kinds
}

func TestOpeningBalancePlusRowsIsTheClosingBalanceOfEveryRange(t *testing.T) {
	h := buildHistory(t)
	kestrel := indexPair(t, h.Pair)
	kinds := make(map[statement.Kind]bool)
	for x, ledger := range map[*Index]*ledgertest.Ledger{kestrel: h.Kestrel, kestrel.Counterparty(): h.Osprey} {
		for _, last := range listHeights(ledger) {
			for first := uint64(1); first <= last; first++ {
				maps.Copy(kinds, requireReconciled(t, x, ledger, eventlog.HeightRange{First: first, Last: last}))
			}
		}
	}
	require.Len(t, kinds, int(statement.KindListedSupply), "the history must have every kind")
}

func TestStatementIsCompleteOrRefusedWhateverTheOrderOfBlocks(t *testing.T) {
	histories := []*history{buildHistoryAt(t, protocol.Version3), buildHistoryAt(t, protocol.Version4)}
	rapid.Check(t, func(t *rapid.T) {
		h := histories[rapid.IntRange(0, 1).Draw(t, "history")]
		indexes, closeIndexes := openIndexes(t, vfs.NewMem())
		defer closeIndexes()
		x := indexes[0]
		for _, height := range rapid.Permutation(listHeights(h.Kestrel)).Draw(t, "order") {
			addHeights(t, x, h.Kestrel, height, height)
			page, err := x.ReadStatement(StatementQuery{Limit: 1})
			require.NoError(t, err)
			requireReconciled(t, x, h.Kestrel, page.Heights)
			if page.Heights.First--; page.Heights.First > 0 {
				_, err = x.ReadStatement(StatementQuery{Heights: page.Heights, Limit: 1})
				require.ErrorIs(t, err, eventlog.ErrPruned)
			}
		}
		require.Empty(t, x.coverage.Load().unresolved)
	})
}

func TestPagesOfAnySizeAndDirectionHaveTheSameRows(t *testing.T) {
	x := indexPair(t, buildHistory(t).Pair)
	all := readAllRows(t, x, StatementQuery{Address: getAddress(0), Limit: 1000})
	invoices := slices.DeleteFunc(slices.Clone(all), func(row Row) bool { return row.Memo != "invoice" })
	require.Len(t, invoices, 6)
	for memo, expected := range map[*string][]Row{nil: all, new("invoice"): invoices, new("inv"): nil} {
		for limit := 1; limit <= 4; limit++ {
			query := StatementQuery{Address: getAddress(0), Memo: memo, Limit: limit}
			require.Equal(t, expected, readAllRows(t, x, query))
			query.Descending = true
			descending := readAllRows(t, x, query)
			slices.Reverse(descending)
			require.Equal(t, expected, descending)
		}
	}
}

func TestTimesSelectBlocksAndNeverHidePrunedOnes(t *testing.T) {
	h := buildHistory(t)
	x := indexPair(t, h.Pair)
	// Each served commit is a second older than the one that the next header records.
	query := StatementQuery{
		Schedule: protocol.Schedule{GenesisTime: h.Genesis.Time, BlockInterval: 2 * time.Second},
		Address:  getAddress(0), Limit: 100,
		StartTime: h.Kestrel.GetBlock(3).Header.Time(), EndTime: h.Kestrel.GetBlock(5).Header.Time(),
	}
	page, err := x.ReadStatement(query)
	require.NoError(t, err)
	require.Equal(t, eventlog.HeightRange{First: 2, Last: 3}, page.Heights)
	require.True(t, page.Rows[0].Time.Equal(query.StartTime))

	require.NoError(t, x.PruneBelow(t.Context(), 3))
	_, err = x.ReadStatement(query)
	require.ErrorIs(t, err, eventlog.ErrPruned)
}

func TestPeriodBeforeAGapIsServedByTime(t *testing.T) {
	h := buildHistory(t)
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	lastHeight := slices.Max(listHeights(h.Kestrel))
	require.Greater(t, lastHeight, uint64(6))
	addHeights(t, indexes[0], h.Kestrel, 1, 2, 3, 4, 5, lastHeight)
	query := StatementQuery{
		Schedule: protocol.Schedule{GenesisTime: h.Genesis.Time, BlockInterval: 2 * time.Second},
		Address:  getAddress(0), Limit: 100,
		StartTime: h.Kestrel.GetBlock(3).Header.Time(), EndTime: h.Kestrel.GetBlock(5).Header.Time(),
	}
	expected := readAllRows(t, indexPair(t, h.Pair), query)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, readAllRows(t, indexes[0], query))

	query.EndTime = h.Kestrel.GetBlock(6).Header.Time()
	_, err := indexes[0].ReadStatement(query)
	require.ErrorIs(t, err, eventlog.ErrPruned, "only the missing header 6 shows that block 5 is after the period")
}

func TestDepositGetsItsTransactionIDOnceTheSourceBlockIsIndexed(t *testing.T) {
	h := buildHistory(t)
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	addHeights(t, indexes[1], h.Osprey, listHeights(h.Osprey)...)
	query := StatementQuery{Address: getAddress(1), Descending: true, Limit: 10}
	require.Zero(t, readAllRows(t, indexes[1], query)[0].TransactionID)

	addHeights(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)...)
	deposit := readAllRows(t, indexes[1], query)[0]
	require.Equal(t, h.creditedID, deposit.TransactionID)
	require.Equal(t, "kestrel/ukes", deposit.Denom)
	require.Equal(t, getAddress(0), deposit.Counterparty)
}

func TestAcknowledgementOfAMissingBatchAffectsOnlyItsFeeReceiver(t *testing.T) {
	h := buildHistoryAt(t, protocol.Version3)
	firstHeight := h.Kestrel.Height() + 1
	h.RelayUntilIdle()
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	addHeights(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)[firstHeight-1:]...)
	query := StatementQuery{Address: getAddress(0), Heights: eventlog.HeightRange{First: firstHeight}, Limit: 1}
	_, err := indexes[0].ReadStatement(query)
	require.NoError(t, err)
	query.Address = ledgertest.RelayerAddress
	_, err = indexes[0].ReadStatement(query)
	require.ErrorIs(t, err, eventlog.ErrPruned)
}

func TestCopiedBatchCompletesAStatementUntilItsBlockAddsTheTransactionID(t *testing.T) {
	h := buildHistoryAt(t, protocol.Version3)
	complete := indexPair(t, h.Pair)
	savingHeight := getRefreshedTransaction(t, complete, h.refundedID).Height()
	filesystem := vfs.NewMem()
	indexes, closeIndexes := openIndexes(t, filesystem)
	addHeights(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)[savingHeight:]...)
	query := StatementQuery{Address: getAddress(0), Heights: eventlog.HeightRange{First: savingHeight + 1, Last: h.Kestrel.Height()}, Limit: 100}
	_, err := indexes[0].ReadStatement(query)
	require.ErrorIs(t, err, eventlog.ErrPruned)

	_, events, err := complete.ReadEvents(savingHeight, protocol.EventBatchSent)
	require.NoError(t, err)
	for _, event := range events {
		require.NoError(t, indexes[0].AddCopiedBatch(event.(*protocol.BatchSent)))
	}
	requireReconciled(t, indexes[0], h.Kestrel, query.Heights)
	closeIndexes()
	indexes, closeIndexes = openIndexes(t, filesystem)
	defer closeIndexes()
	requireReconciled(t, indexes[0], h.Kestrel, query.Heights)

	addHeights(t, indexes[0], h.Kestrel, savingHeight)
	require.Equal(t, readAllRows(t, complete, query), readAllRows(t, indexes[0], query))
}

func TestSettlementOfVersion4NeedsNoEarlierBlock(t *testing.T) {
	h := buildHistory(t)
	require.Empty(t, h.Kestrel.CommitTransactions(h.Kestrel.SignPayment(0, "cancelled", h.Kestrel.BuildCancel())).Skipped)
	complete := indexPair(t, h.Pair)
	savingHeight := getRefreshedTransaction(t, complete, h.refundedID).Height()
	filesystem := vfs.NewMem()
	indexes, closeIndexes := openIndexes(t, filesystem)
	addHeights(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)[savingHeight:]...)
	query := StatementQuery{Address: getAddress(0), Heights: eventlog.HeightRange{First: savingHeight + 1, Last: h.Kestrel.Height()}, Limit: 100}
	require.Contains(t, requireReconciled(t, indexes[0], h.Kestrel, query.Heights), statement.KindSettlementFeeIncome)
	closeIndexes()
	indexes, closeIndexes = openIndexes(t, filesystem)
	defer closeIndexes()
	requireReconciled(t, indexes[0], h.Kestrel, query.Heights)
	require.Empty(t, indexes[0].ListUnexplainedSettlements())

	rows := readAllRows(t, indexes[0], query)
	refund := rows[slices.IndexFunc(rows, func(row Row) bool { return row.Kind == statement.KindRefund })]
	require.Empty(t, refund.FormatCounterparty("kestrel", "osprey"))
	_, err := indexes[0].ReadStatement(StatementQuery{Address: query.Address, Heights: query.Heights, Memo: new("late"), Limit: 100})
	require.ErrorIs(t, err, eventlog.ErrPruned, "the refund may have this memo")

	addHeights(t, indexes[0], h.Kestrel, savingHeight)
	require.Equal(t, readAllRows(t, complete, query), readAllRows(t, indexes[0], query))
}
