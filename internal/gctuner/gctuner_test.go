package gctuner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentKeepsAFixedHeadroomWithinBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: maxGCPercent, heapHeadroomBytes: 100, 2 * heapHeadroomBytes: 50, 16 << 30: minGCPercent} {
		require.Equal(t, expected, computeGCPercent(liveBytes, 0), "liveBytes %d", liveBytes)
	}
}

func TestGCPercentRisesWithTheAllocationRateWithinTheLoadedHeap(t *testing.T) {
	require.Equal(t, 75, computeGCPercent(800<<20, 2400<<20))
	require.Equal(t, 100, computeGCPercent(800<<20, 1<<40))
	require.Equal(t, 60, computeGCPercent(1250<<20, 1<<40))
	require.Equal(t, minGCPercent, computeGCPercent(2*loadedHeapBytes, 1<<40))
}
