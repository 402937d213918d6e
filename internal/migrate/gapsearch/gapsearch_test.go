package gapsearch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
)

func TestSearchSkipsNoServedBlockOfAnyHistory(t *testing.T) {
	const maxHeight = 10
	falseClaim := eventlog.Ranges{{First: 2, Last: 3}, {First: 6, Last: 100}}
	for bitmap := range 1 << (maxHeight - 1) {
		served := eventlog.Ranges{{First: maxHeight, Last: maxHeight}}
		for height := uint64(1); height < maxHeight; height++ {
			if bitmap>>(height-1)&1 == 1 {
				served = served.Union(eventlog.HeightRange{First: height, Last: height})
			}
		}
		search := Search{
			ProbeBlock: func(height uint64) (bool, error) { return served.Contains(height), nil },
			QueryBounds: func(uint64) (uint64, []eventlog.Ranges, error) {
				return maxHeight, []eventlog.Ranges{falseClaim, served}, nil
			},
		}
		for firstHeight := uint64(1); firstHeight <= maxHeight; firstHeight++ {
			height, err := search.FindEnd(firstHeight)
			require.NoError(t, err)
			expected := served.Intersect(eventlog.HeightRange{First: firstHeight, Last: maxHeight})[0].First
			require.Equal(t, expected, height, "heights %s from %d", served, firstHeight)
		}
	}
}
