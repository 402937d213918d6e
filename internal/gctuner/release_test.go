package gctuner

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMemoryIsReleasedOnceAfterALoadAndNeverDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var allocatedBytes, releaseCount atomic.Uint64
		go releaseWhenQuiet(t.Context(), func() { releaseCount.Add(1) }, allocatedBytes.Load)
		for range 600 {
			allocatedBytes.Add(10 << 20)
			time.Sleep(time.Second)
		}
		require.Zero(t, releaseCount.Load())
		time.Sleep(2*quietInterval + time.Second)
		require.EqualValues(t, 1, releaseCount.Load())
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, releaseCount.Load())
	})
}
