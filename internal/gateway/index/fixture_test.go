package index

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// history is a pair of ledgers whose blocks have every kind of balance change.
type history struct {
	*ledgertest.Pair
	acknowledgedID, refundedID, creditedID, savedID, sendID, channelID protocol.Hash
}

func getAddress(accountIndex int) protocol.Address {
	return ledgertest.DeriveAccountKey(accountIndex).PublicKey().Address()
}

func commitOperations(t testing.TB, ledger *ledgertest.Ledger, operations ...protocol.Operation) (ids []protocol.Hash) {
	var transactions []protocol.SignedTransaction
	for _, operation := range operations {
		signed := ledger.SignOperation(0, operation)
		transactions = append(transactions, signed)
		ids = append(ids, signed.ID())
	}
	require.Empty(t, ledger.CommitTransactions(transactions...).Skipped)
	return ids
}

func buildHistory(t testing.TB) *history { return buildHistoryAt(t, protocol.LatestVersion) }

func buildHistoryAt(t testing.TB, version protocol.Version) *history {
	h := &history{Pair: ledgertest.NewPair(t, ledgertest.Options{Version: version})}
	buildTransfer := func(memo string, fee uint64) *protocol.Transfer {
		transfer := h.Kestrel.BuildTransfer(1000)
		transfer.Memo = memo
		transfer.Fee = protocol.NewAmount(fee)
		return transfer
	}
	fee := protocol.NewAmount(7)
	h.channelID = commitOperations(t, h.Kestrel, &protocol.OpenChannel{Ordered: true, FeeDenom: "uusd", Fee: fee})[0]
	expiring := buildTransfer("late", 11)
	expiring.TimeoutHeight = 1
	ordered := buildTransfer("invoice", 100)
	ordered.ChannelID = 1
	ordered.Denom = "uusd"
	toSelf := &protocol.Send{Payment: buildTransfer("", 5).Payment}
	toSelf.Receiver = getAddress(0)
	ids := commitOperations(t, h.Kestrel,
		buildTransfer("invoice", 10), expiring, &protocol.Send{Payment: buildTransfer("invoice", 4).Payment}, ordered, toSelf)
	h.acknowledgedID = ids[0]
	h.refundedID = ids[1]
	h.sendID = ids[2]
	commitOperations(t, h.Kestrel, &protocol.CloseChannel{ChannelID: 1, FeeDenom: "ukes", Fee: fee})
	commitOperations(t, h.Osprey, h.Osprey.BuildTransfer(77))
	h.RelayUntilIdle()
	h.Kestrel.CommitGovernance(protocol.Governance{
		Action: protocol.ActionListDenom, Denom: protocol.DenomParameters{Name: "ueur", MinimumFee: fee},
		Supply: protocol.NewAmount(5000), SupplyReceiver: getAddress(0),
	})
	h.creditedID = commitOperations(t, h.Kestrel, buildTransfer("", 3))[0]
	h.Osprey.CommitRelays(h.Osprey.ListPendingRelays()...)
	h.savedID = commitOperations(t, h.Kestrel, buildTransfer("", 3))[0]
	return h
}

func openIndexes(t require.TestingT, filesystem vfs.FS) (indexes [2]*Index, closeIndexes func()) {
	route := protocol.Route{NetworkID: protocol.Hash{1}, SourceID: "kestrel", DestinationID: "osprey"}
	indexes, err := OpenPair(Options{Filesystem: filesystem, Directory: "data", Route: route, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	return indexes, func() {
		require.NoError(t, indexes[0].Close())
		require.NoError(t, indexes[1].Close())
	}
}

func addHeights(t require.TestingT, x *Index, ledger *ledgertest.Ledger, heights ...uint64) {
	for _, height := range heights {
		finalized := ledger.GetBlock(height)
		block, err := NewBlock(finalized.Header, finalized.Events)
		require.NoError(t, err)
		require.NoError(t, x.AddBlocks([]*VerifiedBlock{block}))
	}
}

func listHeights(ledger *ledgertest.Ledger) (heights []uint64) {
	for height := range ledger.Height() {
		heights = append(heights, height+1)
	}
	return heights
}

// indexPair returns Kestrel's index, after adding every block of both ledgers.
func indexPair(t testing.TB, pair *ledgertest.Pair) *Index {
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	t.Cleanup(closeIndexes)
	addHeights(t, indexes[1], pair.Osprey, listHeights(pair.Osprey)...)
	addHeights(t, indexes[0], pair.Kestrel, listHeights(pair.Kestrel)...)
	return indexes[0]
}

func readAllRows(t require.TestingT, x *Index, query StatementQuery) (rows []Row) {
	for {
		page, err := x.ReadStatement(query)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Rows), query.Limit)
		rows = append(rows, page.Rows...)
		if query.Cursor = page.NextCursor; query.Cursor == "" {
			return rows
		}
	}
}

func verifyProof(t testing.TB, source *ledgertest.Ledger, encoded []byte) *lightclient.ProvenTransfer {
	newVerifier := func(ledger *ledgertest.Ledger) lightclient.HeaderVerifier {
		return func(encoded []byte) (*lightclient.Header, error) {
			header, err := lightclient.DecodeHeader(encoded)
			require.NoError(t, err)
			require.Equal(t, ledger.GetBlock(header.Height()).Header.Encode(), encoded)
			return header, nil
		}
	}
	proof, err := lightclient.DecodeTransferProof(encoded)
	require.NoError(t, err)
	proven, err := proof.Verify(
		lightclient.HeaderVerifiers{Source: newVerifier(source), Destination: newVerifier(source.Counterparty)},
	)
	require.NoError(t, err)
	return proven
}
