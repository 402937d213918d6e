package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBundledTransactionKeepsNoFieldOfItsNeighbors(t *testing.T) {
	source := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	var transactions []protocol.SignedTransaction
	for index, denom := range []string{"", "ukes", "ukes", "uusd", "", "ukes"} {
		transfer := source.BuildTransfer(uint64(index + 1))
		transfer.Denom = denom
		transfer.Memo = "memo"[:index%2]
		transfer.ChannelID = uint64(index % 3)
		transactions = append(transactions, source.SignOperation(index, transfer))
	}
	send := source.SignOperation(0, &protocol.Send{Payment: source.BuildTransfer(9).Payment})
	transactions = slices.Insert(transactions, 4, send)
	bundle := source.BuildBundle(transactions...)
	for index, encoded := range transactions {
		expected, err := source.Parameters.PrepareTransaction(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, bundle.Transactions[index], "transaction %d", index)
	}
}
