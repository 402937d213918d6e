package hashindex_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/hashindex"
)

func TestIndexesAreStableAcrossGrowth(t *testing.T) {
	const keyCount = 20_000
	var index hashindex.Index[int]
	for expected := range keyCount {
		_, found := index.Find(-expected)
		require.False(t, found)
		actual, inserted := index.Insert(-expected)
		require.True(t, inserted)
		require.Equal(t, expected, actual)
	}
	for expected, key := range index.Keys() {
		actual, inserted := index.Insert(key)
		require.False(t, inserted)
		require.Equal(t, expected, actual)
		require.Equal(t, -expected, key)
	}
	require.Equal(t, keyCount, index.Len())
}

func TestBuildFindsExactlyItsKeysAtEverySize(t *testing.T) {
	var keys []int
	for keyCount := range 200 {
		index := hashindex.Build(keys)
		for key := range keyCount + 10 {
			position, found := index.Find(key)
			require.Equal(t, key < keyCount, found)
			require.True(t, !found || position == key)
		}
		keys = append(keys, keyCount)
	}
}

func TestParallelBuildAndReserveKeepEveryKey(t *testing.T) {
	keys := make([]int, 100_000)
	for key := range keys {
		keys[key] = key
	}
	index := hashindex.Build(keys)
	for range 2 {
		for key := range len(keys) + 10 {
			position, found := index.Find(key)
			require.True(t, found == (key < len(keys)) && (!found || position == key), "key %d", key)
		}
		index.Reserve(len(keys))
	}
}
