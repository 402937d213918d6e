package runqueue

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testDelay = time.Second

var expiryCases = []struct {
	name string
	// queueDelay lasts for backlogDuration.
	queueDelay, backlogDuration time.Duration
	expected                    time.Duration
}{
	{name: "an idle process waits no longer", expected: testDelay},
	{name: "a backlog postpones the expiry", queueDelay: 100 * time.Millisecond, backlogDuration: time.Hour, expected: testDelay + 1600*time.Millisecond},
	{name: "a backlog that has ended does not count", queueDelay: time.Second, backlogDuration: testDelay / 2, expected: testDelay},
	{name: "a lasting overload has a bound", queueDelay: time.Minute, backlogDuration: time.Hour, expected: testDelay + maxPostponement},
}

func simulateBacklog(queueDelay, duration time.Duration) func() time.Duration {
	endTime := time.Now().Add(duration)
	return func() time.Duration {
		if time.Now().Before(endTime) {
			return queueDelay
		}
		return 0
	}
}

func TestTimersAllowForTheRunQueue(t *testing.T) {
	for _, testCase := range expiryCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				measureDelay := simulateBacklog(testCase.queueDelay, testCase.backlogDuration)
				callDelays := make(chan time.Duration, 2)
				defer scheduleFunc(testDelay, func() { callDelays <- time.Since(start) }, measureDelay)()
				timer := NewTimer(testDelay)
				timer.measureDelay = measureDelay
				for <-timer.C; !timer.HasExpired(); {
					<-timer.C
				}
				require.Equal(t, testCase.expected, time.Since(start))
				require.Equal(t, testCase.expected, <-callDelays)
				time.Sleep(time.Hour)
				require.Empty(t, callDelays)
			})
		})
	}
}

func TestStopCancelsAPostponedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isCalled atomic.Bool
		stop := scheduleFunc(testDelay, func() { isCalled.Store(true) }, simulateBacklog(time.Second, time.Hour))
		time.Sleep(2 * testDelay)
		stop()
		time.Sleep(time.Hour)
		require.False(t, isCalled.Load())
	})
}

// The measurement relies on the order in which the runtime schedules goroutines.
func TestQueueDelayIncludesTheWorkOfWaitingGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const workerCount, workDuration = 100, time.Millisecond
	var started, finished sync.WaitGroup
	var isStopped atomic.Bool
	started.Add(workerCount)
	for range workerCount {
		finished.Go(func() {
			for started.Done(); !isStopped.Load(); runtime.Gosched() {
				for start := time.Now(); time.Since(start) < workDuration; {
					continue
				}
			}
		})
	}
	started.Wait()
	// The runtime serves its global queue out of order once in 61 times.
	delay := measureQueueDelay() + measureQueueDelay() + measureQueueDelay()
	isStopped.Store(true)
	finished.Wait()
	require.Greater(t, delay, workerCount*workDuration/2)
}
