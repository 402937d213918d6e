package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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
				n.openClient()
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

func generateAddresses(count int) []protocol.Address {
	addresses := make([]protocol.Address, count)
	for index := range addresses {
		digest := protocol.HashBytes(protocol.AppendUvarint(nil, uint64(index)))
		addresses[index] = protocol.Address(digest[:])
	}
	return addresses
}

func BenchmarkGetManyBalances(b *testing.B) {
	addresses := generateAddresses(1_000_000)
	n := startNetworkWith(b, ledgertest.Options{ValidatorCount: benchmarkValidatorCount, ExtraAddresses: addresses})
	n.publishFirstBlocks()
	for _, count := range []int{1, 1000, 100_000} {
		b.Run(fmt.Sprint(count, " addresses"), func(b *testing.B) {
			for b.Loop() {
				balances, err := n.kestrel.sdk.GetManyBalances(b.Context(), addresses[:count])
				require.NoError(b, err)
				require.Equal(b, n.Kestrel.State().GetBalances(addresses[count-1]), balances[count-1].Coins)
			}
		})
	}
}

func BenchmarkFollowDepositsToSet(b *testing.B) {
	const transferCount = 20_000
	addresses := generateAddresses(1_000_000)
	n := startNetworkOfSize(b, benchmarkValidatorCount)
	var transactions []protocol.SignedTransaction
	for _, address := range addresses[:transferCount] {
		transactions = append(transactions, n.signTransfer(1, func(transfer *protocol.Transfer) { transfer.Receiver = address }))
	}
	for bundle := range slices.Chunk(transactions, protocol.MaxBundleTransactions) {
		n.commitTogether(bundle...)
	}
	n.RelayUntilIdle()
	n.publishBlocks()
	for _, count := range []int{1, len(addresses)} {
		receivers := client.NewAddressSet(addresses[:count]...)
		b.Run(fmt.Sprint(count, " addresses"), func(b *testing.B) {
			for b.Loop() {
				depositCount := 0
				for page, err := range n.osprey.sdk.FollowDepositsToSet(b.Context(), receivers, client.Cursor{}) {
					require.NoError(b, err)
					if depositCount += len(page.Deposits); page.Height == n.Osprey.Height() {
						break
					}
				}
				require.Equal(b, min(count, transferCount), depositCount)
			}
		})
	}
}
