package keyindex

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/fileio/disk/disktest"
)

// buildIndex flushes one run per height, and returns the entries that each key must find.
func buildIndex(t *testing.T, runCount uint64, generateKey func(*rand.Rand) uint64) (*Index, map[uint64][]Entry) {
	t.Helper()
	return buildIndexIn(t, vfs.NewMem(), runCount, generateKey)
}

func buildIndexIn(t *testing.T, filesystem vfs.FS, runCount uint64, generateKey func(*rand.Rand) uint64) (*Index, map[uint64][]Entry) {
	t.Helper()
	d, err := disk.Open(filesystem, "data", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	index, err := Open(d, 0)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	expected := map[uint64][]Entry{}
	for height := uint64(1); height <= runCount; height++ {
		entries := make([]Entry, 1+random.IntN(1500))
		for eventIndex := range entries {
			entry := NewEntry(generateKey(random), height, eventIndex)
			entries[eventIndex], expected[entry.Key] = entry, append(expected[entry.Key], entry)
		}
		index.Add(height, entries)
		require.NoError(t, index.Flush())
	}
	return index, expected
}

func verifyIndex(t *testing.T, index *Index, expected map[uint64][]Entry) {
	t.Helper()
	for key := range expected {
		for _, probe := range []uint64{key, key + 1} {
			matches, _, err := index.Find(probe)
			require.NoError(t, err)
			require.Equal(t, expected[probe], matches)
		}
	}
}

func TestFindMatchesAMapForAnyKeyDistribution(t *testing.T) {
	for name, generateKey := range map[string]func(*rand.Rand) uint64{
		"uniform":     (*rand.Rand).Uint64,
		"exponential": func(random *rand.Rand) uint64 { return random.Uint64() >> random.UintN(64) },
		"duplicates":  func(random *rand.Rand) uint64 { return random.Uint64N(20) << 59 },
		"extremes":    func(random *rand.Rand) uint64 { return random.Uint64N(4) - 2 },
	} {
		t.Run(name, func(t *testing.T) {
			index, expected := buildIndex(t, mergeWidth+1, generateKey)
			require.NoError(t, index.Merge(math.MaxUint64, nil))
			require.Equal(t, []run{{1, mergeWidth, 1}, {mergeWidth + 1, mergeWidth + 1, 0}}, index.runs)
			verifyIndex(t, index, expected)
		})
	}
}

func TestMergeRespectsSpanAndCancellation(t *testing.T) {
	index, _ := buildIndex(t, mergeWidth, (*rand.Rand).Uint64)
	canceled := make(chan struct{})
	close(canceled)
	require.NoError(t, index.Merge(mergeWidth-1, nil))
	require.NoError(t, index.Merge(mergeWidth, canceled))
	require.Len(t, index.runs, mergeWidth)
	require.NoError(t, index.Merge(mergeWidth, nil))
	require.Len(t, index.runs, 1)
}

func TestOpenRemovesTheInputsOfAnInterruptedMerge(t *testing.T) {
	index, expected := buildIndex(t, mergeWidth, (*rand.Rand).Uint64)
	merged, err := mergeRuns(index.disk, index.runs, nil)
	require.NoError(t, err)
	index, err = Open(index.disk, mergeWidth)
	require.NoError(t, err)
	names, err := index.disk.ListFiles(runDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{merged.formatFileName()}, names)
	verifyIndex(t, index, expected)
}

func TestMergeWaitsForRoomOnTheDisk(t *testing.T) {
	filesystem := disktest.NewLimitedFS()
	index, expected := buildIndexIn(t, filesystem, mergeWidth, (*rand.Rand).Uint64)
	filesystem.SetAvailableBytes(int64(len(expected)) * entrySize / 2)
	require.NoError(t, index.Merge(math.MaxUint64, nil))
	require.Len(t, index.runs, mergeWidth)

	filesystem.SetAvailableBytes(int64(len(expected)) * entrySize * 2)
	require.NoError(t, index.Merge(math.MaxUint64, nil))
	require.Len(t, index.runs, 1)
	verifyIndex(t, index, expected)
}

func TestMergeDelaySpreadsTheLargeMergesOfValidators(t *testing.T) {
	const groupSpan = mergeWidth * mergeWidth
	for _, mergeDelay := range []uint64{0, 5} {
		index, _ := buildIndex(t, groupSpan-1, (*rand.Rand).Uint64)
		index.mergeDelay = mergeDelay
		height := uint64(groupSpan - 1)
		for index.runs[0].level < 2 {
			height++
			index.Add(height, nil)
			require.NoError(t, index.Flush())
			require.NoError(t, index.Merge(math.MaxUint64, nil))
		}
		require.Equal(t, groupSpan+mergeDelay, height)
	}
}
