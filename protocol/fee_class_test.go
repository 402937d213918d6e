package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeeClassDoublesFromTheLowestFee(t *testing.T) {
	for _, test := range []struct {
		fee, minimumFee, feeCount uint64
		expected                  FeeClass
	}{
		{3, 3, 1, 0}, {5, 3, 1, 0}, {6, 3, 1, 1}, {6, 3, 2, 0}, {30, 3, 1, 3}, {1535, 3, 1, 8}, {30_000, 3, 1, MaxFeeClass}, {0, 0, 1, 0}, {2, 0, 1, 1},
	} {
		require.Equal(t, test.expected, ClassifyFee(NewAmount(test.fee), NewAmount(test.minimumFee), test.feeCount), "%+v", test)
	}
	largest, err := ParseAmount("fee", "115792089237316195423570985008687907853269984665640564039457584007913129639935")
	require.NoError(t, err)
	require.Zero(t, ClassifyFee(largest, largest, 1))
}
