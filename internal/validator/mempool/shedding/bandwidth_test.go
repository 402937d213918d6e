package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeasurementFindsAThrottleDespiteItsBurstAllowance(t *testing.T) {
	const bandwidth = 12e6
	allowance := 3 << 20
	var total time.Duration
	measured, err := MeasureBandwidth(func(byteCount int) (time.Duration, error) {
		throttledCount := max(0, byteCount-allowance)
		allowance = max(0, allowance-byteCount)
		duration := time.Millisecond + time.Duration(float64(throttledCount)/bandwidth*float64(time.Second))
		total += duration
		return duration, nil
	})
	require.NoError(t, err)
	require.InEpsilon(t, bandwidth, measured, 0.01)
	require.Less(t, total, time.Second)
}

func TestRoundTripsOfSlowStartAreNoLowBandwidth(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	for _, connectionCount := range []int{1, 3, 20} {
		congestionWindow := connectionCount * 10 * 1448
		measured, err := MeasureBandwidth(func(byteCount int) (time.Duration, error) {
			duration := roundTrip
			for ; byteCount > congestionWindow; duration += roundTrip {
				byteCount -= congestionWindow
				congestionWindow *= 2
			}
			return duration, nil
		})
		require.NoError(t, err)
		require.Greater(t, measured, 1e9)
	}
}
