package statetree_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
)

var commitmentValue = make(statetree.Bytes, 32)

// encodeBatchKey returns a key of the size of a commitment's.
func encodeBatchKey(batchIndex int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 9, 17), uint64(batchIndex))
}

// runWithTreeSizes passes trees that hold the even batch indexes below 2*keyCount.
func runWithTreeSizes(b *testing.B, run func(b *testing.B, tree byteTree, keyCount int)) {
	for _, keyCount := range []int{1_000, 100_000} {
		editor := byteTree{}.Edit()
		for index := range keyCount {
			editor.Set(encodeBatchKey(2*index), commitmentValue)
		}
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) { run(b, editor.Commit(), keyCount) })
	}
}

// BenchmarkBlock times a block that adds 100 batches and deletes the oldest 100.
func BenchmarkBlock(b *testing.B) {
	runWithTreeSizes(b, func(b *testing.B, tree byteTree, keyCount int) {
		oldest := 0
		for b.Loop() {
			editor := tree.Edit()
			for range 100 {
				editor.Set(encodeBatchKey(2*(oldest+keyCount)), commitmentValue)
				editor.Delete(encodeBatchKey(2 * oldest))
				oldest++
			}
			tree = editor.Commit()
		}
		require.Equal(b, keyCount, tree.Len())
	})
}

// BenchmarkProve alternates between membership and non-membership proofs.
func BenchmarkProve(b *testing.B) {
	runWithTreeSizes(b, func(b *testing.B, tree byteTree, keyCount int) {
		totalSize := 0
		for index := 0; b.Loop(); index++ {
			proof, err := tree.Prove(encodeBatchKey(index * 7919 % (2 * keyCount)))
			if err != nil {
				b.Fatal(err)
			}
			totalSize += proof.Size()
		}
		b.ReportMetric(float64(totalSize)/float64(b.N), "B/proof")
	})
}
