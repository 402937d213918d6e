package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func buildInclusions(count int) *TransactionsIncluded {
	included := &TransactionsIncluded{Detailed: true, Transactions: make([]IncludedTransaction, count)}
	for index := range included.Transactions {
		included.Transactions[index] = IncludedTransaction{ID: HashBytes(AppendUvarint(nil, uint64(index))), Kind: OperationTransfer, PacketIndex: index}
	}
	return included
}

func TestEveryLeafOfATreeLeadsToTheRootOfItsLeaves(t *testing.T) {
	for _, count := range []int{1, 2, 3, 15, 16, 17, 33, 100, MaxEventEntries} {
		tree := BuildEntryTree(buildInclusions(count))
		var leafHashes []Hash
		for index := range tree.Len() {
			leafHashes = append(leafHashes, HashLeaf(tree.ProveLeaf(index).Leaf))
		}
		expectedRoot := ComputeMerkleRoot(leafHashes)
		for index := range count {
			root, ok := tree.ProveLeaf(index).Path.ComputeRoot(leafHashes[index])
			require.True(t, ok)
			require.Equal(t, expectedRoot, root, "leaf %d of %d", index, count)
		}
	}
}

func BenchmarkBuildEntryTree(b *testing.B) {
	included := buildInclusions(MaxEventEntries)
	b.ReportAllocs()
	for b.Loop() {
		BuildEntryTree(included)
	}
}
