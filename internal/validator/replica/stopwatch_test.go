package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopwatchCountsOverlappingMeasurementsOnceAndNoIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var watch stopwatch
		time.AfterFunc(2*time.Second, watch.startMeasurement())
		time.Sleep(time.Second)
		require.Equal(t, time.Second, watch.getTotal())
		time.AfterFunc(2*time.Second, watch.startMeasurement())
		time.Sleep(time.Minute)
		require.Equal(t, 3*time.Second, watch.getTotal())
	})
}
