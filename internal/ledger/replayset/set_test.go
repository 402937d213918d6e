package replayset

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math/bits"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/alloctest"
)

func deriveID(index int) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
}

func addIDs(set Set, validUntilHeight uint64, indexes ...int) Set {
	editor := set.Edit()
	for _, index := range indexes {
		editor.Add(deriveID(index), validUntilHeight)
	}
	return editor.Commit(1)
}

func TestEveryVersionMatchesAModelThroughExpiryAbandonmentAndRestarts(t *testing.T) {
	const idCount, blockCount = 300, 12
	getValidUntil := func(index int) uint64 { return uint64(1 + index%5*3) }
	rapid.Check(t, func(t *rapid.T) {
		sets := []Set{{}}
		models := []map[int]bool{{}}
		for height := uint64(1); height <= blockCount; {
			editor := sets[height-1].Edit()
			model := maps.Clone(models[height-1])
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, idCount-1), 0, 80).Draw(t, "block") {
				if !model[index] && getValidUntil(index) >= height {
					editor.Add(deriveID(index), getValidUntil(index))
					model[index] = true
				}
			}
			set := editor.Commit(height)
			maps.DeleteFunc(model, func(index int, _ bool) bool { return getValidUntil(index) <= height })
			if rapid.Bool().Draw(t, "restart") {
				set = restoreSet(t, set)
			}
			if !rapid.Bool().Draw(t, "abandon") {
				sets = append(sets, set)
				models = append(models, model)
				height++
			}
		}
		for height, set := range sets {
			actual := map[int]bool{}
			for index := range idCount {
				if set.Contains(deriveID(index), getValidUntil(index)) {
					actual[index] = true
				}
			}
			require.Equal(t, models[height], actual)
			require.Len(t, actual, set.Len())
		}
	})
}

func restoreSet(t require.TestingT, set Set) Set {
	var stream bytes.Buffer
	require.NoError(t, set.WriteSnapshot(&stream))
	stream.WriteString("next section")
	restored, err := ReadSnapshot(&stream, maxBucketCount)
	require.NoError(t, err)
	require.Equal(t, set.Digest(), restored.Digest())
	require.Equal(t, "next section", stream.String())
	return restored
}

func TestDigestCoversIDsAndHeightsButNotBlockBoundaries(t *testing.T) {
	expected := addIDs(Set{}, 9, 1, 2, 3).Digest()
	base := addIDs(Set{}, 9, 1)
	require.NotEqual(t, expected, addIDs(base, 9, 2, 4).Digest())
	require.NotEqual(t, expected, addIDs(Set{}, 8, 1, 2, 3).Digest())
	require.Equal(t, expected, addIDs(base, 9, 2, 3).Digest())
	require.Equal(t, expected, addIDs(restoreSet(t, base), 9, 2, 3).Digest())
	require.Equal(t, Set{}.Digest(), base.Edit().Commit(9).Digest())
}

func TestRunCountIsLogarithmicInTheNumberOfBlocks(t *testing.T) {
	var set Set
	for index := 1; index <= 1000; index++ {
		set = addIDs(set, 9, index)
		require.LessOrEqual(t, len(set.buckets[9].runs), bits.Len(uint(index)))
	}
	require.Equal(t, 1000, restoreSet(t, set).Len())
}

const maxBucketCount = 150

func TestSnapshotWithTooManyBucketsIsRefused(t *testing.T) {
	var snapshot bytes.Buffer
	require.NoError(t, addIDs(addIDs(Set{}, 9, 1, 2), 12, 3).WriteSnapshot(&snapshot))
	_, err := ReadSnapshot(bytes.NewReader(snapshot.Bytes()), 2)
	require.NoError(t, err)
	_, err = ReadSnapshot(&snapshot, 1)
	require.ErrorContains(t, err, "replay bucket count 2 exceeds the limit of 1")
}

func FuzzReadSnapshot(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, addIDs(addIDs(Set{}, 9, 1, 2), 12, 3).WriteSnapshot(&seed))
	f.Add(seed.Bytes())
	f.Add(seed.Bytes()[:seed.Len()-1])
	f.Add(bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const bufferBytes = 2 << 20
		alloctest.RequireAtMost(t, bufferBytes+alloctest.DefaultBytesPerInputByte*len(encoded), func() {
			_, _ = ReadSnapshot(bytes.NewReader(encoded), maxBucketCount)
		})
		reader := bytes.NewReader(encoded)
		set, err := ReadSnapshot(reader, maxBucketCount)
		if err != nil {
			return
		}
		var rewritten bytes.Buffer
		require.NoError(t, set.WriteSnapshot(&rewritten))
		require.Equal(t, encoded[:len(encoded)-reader.Len()], rewritten.Bytes())
	})
}

// BenchmarkBlock records and commits the IDs of a block of 1.2 million transactions.
func BenchmarkBlock(b *testing.B) {
	ids := make([][32]byte, 1_200_000)
	for index := range ids {
		ids[index] = deriveID(index)
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	var set Set
	for b.Loop() {
		editor := Set{}.Edit()
		for _, id := range ids {
			editor.Add(id, 25)
		}
		set = editor.Commit(1)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.True(b, set.Contains(ids[0], 25))
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(ids)), "ns/ID")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(len(ids)), "B/ID")
}
