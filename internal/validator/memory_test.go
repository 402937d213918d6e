package validator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentKeepsAFixedHeadroomWithinBounds(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: maxGCPercent, heapHeadroomBytes: 100, 2 * heapHeadroomBytes: 50, 16 << 30: minGCPercent} {
		require.Equal(t, expected, computeGCPercent(liveBytes), "liveBytes %d", liveBytes)
	}
}
