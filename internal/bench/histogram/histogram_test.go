package histogram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergedQuantilesUseTheNearestRankAndRoundUp(t *testing.T) {
	var halves [2]Histogram
	for index := range 100 {
		halves[index%2].Record(time.Duration(index)*time.Millisecond + time.Microsecond)
	}
	halves[0].Merge(halves[1])
	require.EqualValues(t, 100, halves[0].Count())
	require.Equal(t, 50*time.Millisecond, halves[0].GetQuantile(0.5))
	require.Equal(t, 99*time.Millisecond, halves[0].GetQuantile(0.99))
	require.Equal(t, 100*time.Millisecond, halves[0].GetQuantile(1))
	require.Equal(t, 50500*time.Microsecond, halves[0].GetMean())
	require.Zero(t, Histogram{}.GetQuantile(0.99))
}
