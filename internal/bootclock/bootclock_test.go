package bootclock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockFollowsSystemClock(t *testing.T) {
	before := readSystemClock()
	reading := Now().sinceOrigin - originOffset - time.Duration(simulatedSuspension.Load())
	require.LessOrEqual(t, before, reading)
	require.LessOrEqual(t, reading, readSystemClock())
}

func TestClockFollowsFakeTimeAndSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, standardStart := Now(), time.Now()
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, Since(start))
		SimulateSuspension(time.Hour)
		require.Equal(t, time.Hour+time.Minute, Since(start))
		require.Equal(t, time.Minute, time.Since(standardStart))
	})
}

func TestZeroTimeIsBeforeEveryCutoff(t *testing.T) {
	require.True(t, Time{}.Before(Now().Add(-50*365*24*time.Hour)))
	require.False(t, Now().IsZero())
}
