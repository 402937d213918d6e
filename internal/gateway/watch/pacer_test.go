package watch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runPacedBlock schedules taskCount tasks at once, a second after a sign of congestion, and
// returns the delay of each in the order of their creation.
// isCongested gets the number of tasks that have run, and the elapsed time.
func runPacedBlock(t *testing.T, taskCount int, maxDuration time.Duration, isCongested func(runCount int, elapsed time.Duration) bool) []time.Duration {
	return runBlock(t, time.Second, taskCount, maxDuration, isCongested)
}

// runBlock is runPacedBlock with a sign of congestion that has congestionAge.
func runBlock(
	t *testing.T, congestionAge time.Duration, taskCount int, maxDuration time.Duration, isCongested func(int, time.Duration) bool,
) []time.Duration {
	delays := make([]time.Duration, taskCount)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().Add(congestionAge)
		runCount := 0
		queue := NewPacer(1, maxDuration, func() bool { return time.Now().Before(start) || isCongested(runCount, time.Since(start)) })
		queue.SampleCongestion()
		time.Sleep(congestionAge)
		for index := range delays {
			queue.NewTask(func() {
				delays[index] = time.Since(start)
				runCount++
			}).Schedule()
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, taskCount, runCount)
	})
	require.True(t, slices.IsSorted(delays), "the oldest task must run first")
	require.Zero(t, delays[0])
	return delays
}

func TestPacerAddsNoDelayWithoutRecentCongestion(t *testing.T) {
	delays := runBlock(t, congestionMemory+time.Second, 10_000, 3*time.Second, func(int, time.Duration) bool { return false })
	require.Zero(t, slices.Max(delays))
}

func TestCongestionInterruptsAnUnpacedRelease(t *testing.T) {
	delays := runBlock(t, time.Hour, 10_000, 3*time.Second, func(runCount int, _ time.Duration) bool { return runCount >= 1000 })
	require.Zero(t, delays[999])
	require.Greater(t, delays[2000], time.Second/2)
}

func TestPacedQueueFinishesSoonWithoutCongestion(t *testing.T) {
	delays := runPacedBlock(t, 10_000, 3*time.Second, func(int, time.Duration) bool { return false })
	require.Less(t, slices.Max(delays), 600*time.Millisecond)
}

func TestPacedQueueFinishesInTimeDespiteLastingCongestion(t *testing.T) {
	delays := runPacedBlock(t, 10_000, 3*time.Second, func(int, time.Duration) bool { return true })
	require.Greater(t, slices.Max(delays), congestedReleaseDuration*9/10)
	require.LessOrEqual(t, slices.Max(delays), congestedReleaseDuration+paceInterval)
}

func TestPacedQueueUsesOverHalfOfALinkWithoutALongQueue(t *testing.T) {
	const taskCount, transmissionTime = 10_000, 200 * time.Microsecond
	var idleTime, maxQueueDelay time.Duration
	sentCount := 0
	delays := runPacedBlock(t, taskCount, 3*time.Second, func(runCount int, elapsed time.Duration) bool {
		idleTime = max(idleTime, elapsed-paceInterval) + time.Duration(runCount-sentCount)*transmissionTime
		sentCount = runCount
		maxQueueDelay = max(maxQueueDelay, idleTime-elapsed)
		return idleTime-elapsed > 30*time.Millisecond
	})
	require.Less(t, maxQueueDelay, 100*time.Millisecond)
	require.Less(t, slices.Max(delays), 2*taskCount*transmissionTime)
}

func TestPacedQueueFinishesWithinAQuarterOfAShortBlockInterval(t *testing.T) {
	const maxDuration = time.Second / 4
	delays := runPacedBlock(t, 20_000, maxDuration, func(int, time.Duration) bool { return false })
	require.LessOrEqual(t, slices.Max(delays), maxDuration)
}

func TestOtherWorkWaitsForABurstButNotForLong(t *testing.T) {
	const taskDuration = 100 * time.Microsecond
	for taskCount, expected := range map[int]time.Duration{minBurstLength - 1: 0, 1000: 999 * taskDuration, 10_000: maxBurstPriority} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewPacer(1, time.Second, func() bool { return false })
			start := time.Now()
			for range taskCount {
				queue.NewTask(func() { time.Sleep(taskDuration) }).Schedule()
			}
			queue.WaitForBurst()
			require.Equal(t, expected, time.Since(start))
			time.Sleep(time.Minute)
			require.Nil(t, queue.burst.Load())
		})
	}
}
