package eventlog

import (
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangesMatchASetOfHeights(t *testing.T) {
	const maxHeight = 20
	rapid.Check(t, func(t *rapid.T) {
		var ranges Ranges
		var expected [maxHeight + 1]bool
		for range 12 {
			heights := rapid.Uint64Range(0, maxHeight)
			operand := HeightRange{heights.Draw(t, "first"), heights.Draw(t, "last")}
			isAdded := rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				ranges = ranges.Union(operand)
			} else {
				ranges = ranges.Subtract(operand)
			}
			for height := operand.First; height <= operand.Last; height++ {
				expected[height] = isAdded
			}
		}
		missing := ranges.Complement(HeightRange{Last: maxHeight})
		for height, isPresent := range expected {
			require.Equal(t, isPresent, ranges.Contains(uint64(height)))
			require.Equal(t, !isPresent, missing.Contains(uint64(height)))
		}
		for index, r := range ranges {
			require.False(t, r.IsEmpty())
			require.True(t, index == 0 || ranges[index-1].Last+1 < r.First)
		}
	})
}

func TestBlockCacheLoadsOnceAndEvictsByEventCount(t *testing.T) {
	cache := NewBlockCache[int]()
	loadCount := 0
	loadWideBlock := func() (int, int, error) {
		loadCount++
		return loadCount, maxCachedEvents + 1, nil
	}
	_, err := cache.GetOrLoad(1, func() (int, int, error) { return 0, 0, io.EOF })
	require.ErrorIs(t, err, io.EOF)
	var readers sync.WaitGroup
	for range 32 {
		readers.Go(func() { _, _ = cache.GetOrLoad(1, loadWideBlock) })
	}
	readers.Wait()
	require.Equal(t, 1, loadCount)
	_, _ = cache.GetOrLoad(2, loadWideBlock)
	require.Equal(t, []uint64{2}, cache.entries.Keys())
}
