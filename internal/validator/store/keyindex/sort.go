package keyindex

import (
	"cmp"
	"math/bits"
	"slices"
)

// maxBucketBits keeps the offsets of sortEntries in the processor's cache.
const maxBucketBits = 16

// sortEntries sorts by Key. Keys are hashes, so a counting sort by their leading bits leaves a few entries per
// bucket. Keys that a sender chose to share a bucket cost one comparison sort.
func sortEntries(entries []Entry) {
	bucketBits := min(bits.Len(uint(len(entries)/4)), maxBucketBits)
	shift := 64 - bucketBits
	offsets := make([]int, 1<<bucketBits+1)
	for _, entry := range entries {
		offsets[entry.Key>>shift]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	// This moves each offset from the end of its bucket to the start.
	for _, entry := range slices.Clone(entries) {
		offset := &offsets[entry.Key>>shift]
		*offset--
		entries[*offset] = entry
	}
	for bucket := range len(offsets) - 1 {
		slices.SortFunc(entries[offsets[bucket]:offsets[bucket+1]], compareKeys)
	}
}

func compareKeys(a, b Entry) int { return cmp.Compare(a.Key, b.Key) }
