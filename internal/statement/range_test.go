package statement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImpossibleOrUnfinishedRangeIsRefused(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	past := now.Add(-time.Hour)
	future := now.Add(time.Minute)
	for expectedError, selected := range map[string]Range{
		"the range ends at height 4": {FirstHeight: 5, LastHeight: 4},
		"is after end_time":          {StartTime: now, EndTime: past},
		"start_time":                 {StartTime: future},
		"the range is unfinished":    {StartTime: past, EndTime: future},
	} {
		require.ErrorContains(t, selected.Validate(now), expectedError)
	}
	for _, selected := range []Range{{}, {FirstHeight: 5}, {FirstHeight: 5, LastHeight: 5}, {EndTime: now}, {LastHeight: 5, EndTime: future}} {
		require.NoError(t, selected.Validate(now))
	}
}

func TestFindHeightByTime(t *testing.T) {
	var callCount int
	findHeight := func(second int64, lastHeight uint64, getSecond func(height uint64) int64) uint64 {
		callCount = 0
		height, err := FindHeightByTime(time.Unix(second, 0), lastHeight, 2*time.Second, func(height uint64) (time.Time, error) {
			callCount++
			return time.Unix(getSecond(height), 0), nil
		})
		require.NoError(t, err)
		return height
	}
	secondsWithStalls := []int64{2, 4, 6, 40, 42, 43, 46, 100, 102}
	for second := range int64(105) {
		expectedIndex, _ := slices.BinarySearch(secondsWithStalls, second)
		actual := findHeight(second, uint64(len(secondsWithStalls)), func(height uint64) int64 { return secondsWithStalls[height-1] })
		require.EqualValues(t, expectedIndex+1, actual, "second %d", second)
	}
	require.EqualValues(t, 501, findHeight(1001, 1_000_000, func(height uint64) int64 { return 2 * int64(height) }))
	require.Equal(t, 3, callCount)
}
