package keyindex

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateEntries(entryCount int, keyMask uint64) []Entry {
	random := rand.New(rand.NewPCG(1, 2))
	entries := make([]Entry, entryCount)
	for index := range entries {
		entries[index] = NewEntry(random.Uint64()&keyMask, uint64(index), 0)
	}
	return entries
}

func TestSortEntriesOrdersAndKeepsEveryEntry(t *testing.T) {
	for _, entryCount := range []int{0, 1, 3, 4, 1000, 4 << maxBucketBits} {
		for _, keyMask := range []uint64{math.MaxUint64, 0xff, 0xff << 56} {
			original := generateEntries(entryCount, keyMask)
			sorted := slices.Clone(original)
			sortEntries(sorted)
			require.True(t, slices.IsSortedFunc(sorted, compareKeys), "entryCount %d, keyMask %x", entryCount, keyMask)
			restored := make([]Entry, entryCount)
			for _, entry := range sorted {
				restored[entry.Height()] = entry
			}
			require.True(t, slices.Equal(original, restored), "entryCount %d, keyMask %x", entryCount, keyMask)
		}
	}
}

func BenchmarkSortEntries(b *testing.B) {
	entries := generateEntries(200_000, math.MaxUint64)
	for b.Loop() {
		sortEntries(slices.Clone(entries))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(entries)), "ns/entry")
}
