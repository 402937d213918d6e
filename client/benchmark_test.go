package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

const benchmarkValidatorCount = 21

// commitTransfers commits transfers of the amounts 1 to transferCount, in blocks of one full bundle.
func (n *testNetwork) commitTransfers(transferCount int) (references []client.Reference) {
	transactions := make([]protocol.SignedTransaction, transferCount)
	for index := range transactions {
		transactions[index] = n.signTransfer(uint64(index + 1))
		references = append(references, n.newReference(transactions[index]))
	}
	for bundle := range slices.Chunk(transactions, protocol.MaxBundleTransactions) {
		require.Empty(n.t, n.Kestrel.CommitTransactions(bundle...).Skipped)
	}
	return references
}

func BenchmarkDepositBacklog(b *testing.B) {
	for name, backlog := range map[string]struct{ depositCount, emptyBlockCount int }{
		"20000 deposits":    {depositCount: 20_000},
		"5000 empty blocks": {emptyBlockCount: 5_000},
	} {
		b.Run(name, func(b *testing.B) {
			n := startNetworkOfSize(b, benchmarkValidatorCount)
			n.commitTransfers(backlog.depositCount)
			n.RelayUntilIdle()
			n.Osprey.CommitEmptyBlocks(backlog.emptyBlockCount)
			n.publishBlocks()
			for b.Loop() {
				deposits, err := collectDeposits(b.Context(), n.osprey, client.Cursor{})
				require.NoError(b, err)
				require.Len(b, deposits, backlog.depositCount)
			}
		})
	}
}

func BenchmarkGetBalances(b *testing.B) {
	n := startNetworkOfSize(b, benchmarkValidatorCount)
	n.Kestrel.CommitEmptyBlocks(1)
	n.publishBlocks()
	for b.Loop() {
		_, err := n.kestrel.sdk.GetBalances(b.Context(), receiver)
		require.NoError(b, err)
	}
}

func BenchmarkGetStatuses(b *testing.B) {
	n := startNetworkOfSize(b, benchmarkValidatorCount)
	references := n.commitTransfers(20_000)
	n.RelayUntilIdle()
	n.publishBlocks()
	for name, queried := range map[string][]client.Reference{"1 transfer": references[:1], "20000 transfers": references} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				statuses, err := n.kestrel.sdk.GetStatuses(b.Context(), queried)
				require.NoError(b, err)
				require.False(b, slices.ContainsFunc(statuses, func(status *client.Status) bool { return status.State != client.StateAcknowledged }))
			}
		})
	}
}
