package watch

import (
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	blockInterval = 12 * time.Second
	// slowLinkRate is in tasks per second, and signalLag is how late a fakePath reports the delay of its queue.
	slowLinkRate = 1000
	signalLag    = 100 * time.Millisecond
)

// fakePath is a link with an unbounded queue, on which each task takes transmissionTime.
type fakePath struct {
	mutex            sync.Mutex
	transmissionTime time.Duration
	// forgedDelay is added to the reported delay.
	forgedDelay    time.Duration
	transmissions  []transmission
	reservationEnd time.Time
}

type transmission struct{ sendTime, endTime time.Time }

func (p *fakePath) sendTask() (queueDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	queueDelay = p.computeQueueDelay(time.Now())
	p.transmissions = append(p.transmissions, transmission{time.Now(), time.Now().Add(queueDelay + p.transmissionTime)})
	return queueDelay
}

func (p *fakePath) computeQueueDelay(instant time.Time) time.Duration {
	for _, sent := range slices.Backward(p.transmissions) {
		if !sent.sendTime.After(instant) {
			return max(sent.endTime.Sub(instant), 0)
		}
	}
	return 0
}

func (p *fakePath) GetPathDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.forgedDelay + p.computeQueueDelay(time.Now().Add(-signalLag))
}

func (p *fakePath) ReservePath(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reservationEnd = time.Now().Add(duration)
}

func (p *fakePath) setForgedDelay(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.forgedDelay = delay
}

func countNoWatches() int { return 0 }

// newPacingPacer returns a Pacer that has just seen a congestion, and has measured no rate.
func newPacingPacer(interval time.Duration, path *fakePath) *Pacer {
	pacer := NewPacer(1, interval, path, countNoWatches)
	path.setForgedDelay(time.Second)
	pacer.SampleDelay()
	path.setForgedDelay(0)
	return pacer
}

type releaseResult struct {
	// startDelays has the delay of each task, in the order of their creation.
	startDelays                               []time.Duration
	duration, maxQueueDelay, reservedDuration time.Duration
}

// runRelease schedules taskCount tasks at once, and returns a minute later.
func runRelease(t *testing.T, pacer *Pacer, path *fakePath, taskCount int) (result releaseResult) {
	start := time.Now()
	// The worker starts only after the last task is scheduled.
	isScheduled := make(chan struct{})
	for index := range taskCount {
		pacer.NewTask(func() {
			<-isScheduled
			require.Len(t, result.startDelays, index, "the oldest task must run first")
			result.duration = time.Since(start)
			result.startDelays = append(result.startDelays, result.duration)
			result.maxQueueDelay = max(result.maxQueueDelay, path.sendTask())
		}).Schedule()
	}
	close(isScheduled)
	time.Sleep(time.Minute)
	synctest.Wait()
	require.Len(t, result.startDelays, taskCount)
	require.Zero(t, result.startDelays[0])
	result.reservedDuration = max(path.reservationEnd.Sub(start), 0)
	return result
}

func TestPacerCostsNothingWithoutRecentCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := new(fakePath)
		pacer := newPacingPacer(blockInterval, path)
		pacer.linkRate.Store(slowLinkRate)
		time.Sleep(congestionMemory + time.Second)
		result := runRelease(t, pacer, path, 10_000)
		require.Zero(t, result.duration)
		require.Zero(t, result.reservedDuration)
		require.Equal(t, math.MaxInt, pacer.GetWatchLimit())
	})
}

func TestCongestionInterruptsAnUnpacedRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := new(fakePath)
		pacer := NewPacer(1, blockInterval, path, countNoWatches)
		pacer.NewTask(func() { path.setForgedDelay(time.Second) }).Schedule()
		result := runRelease(t, pacer, path, 10_000)
		require.Greater(t, result.startDelays[1000], time.Second/2)
	})
}

func TestPacedReleaseFinishesSoonWithoutCongestion(t *testing.T) {
	for interval, expectedLimit := range map[time.Duration]time.Duration{blockInterval: 600 * time.Millisecond, time.Second: time.Second / 4} {
		synctest.Test(t, func(t *testing.T) {
			path := new(fakePath)
			require.LessOrEqual(t, runRelease(t, newPacingPacer(interval, path), path, 20_000).duration, expectedLimit)
		})
	}
}

func TestLastingFalseSignalDelaysAReleaseForABoundedTimeAndSetsNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &fakePath{forgedDelay: time.Second}
		pacer := NewPacer(1, blockInterval, path, countNoWatches)
		result := runRelease(t, pacer, path, 10_000)
		require.Greater(t, result.duration, 2*blockInterval*9/10)
		require.LessOrEqual(t, result.duration, 2*blockInterval+paceInterval)
		require.Less(t, result.reservedDuration, blockInterval/4)
		require.Equal(t, math.MaxInt, pacer.GetWatchLimit())
	})
}

func TestReleaseOnAFreeLinkLiftsTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := new(fakePath)
		pacer := newPacingPacer(blockInterval, path)
		pacer.linkRate.Store(slowLinkRate)
		require.LessOrEqual(t, runRelease(t, pacer, path, pacer.GetWatchLimit()).duration, blockInterval/4)
		require.Equal(t, math.MaxInt, pacer.GetWatchLimit())
	})
}

func TestCongestionDuringASmallReleaseSetsNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &fakePath{forgedDelay: time.Second}
		pacer := NewPacer(1, blockInterval, path, func() int { return 10_000 })
		require.Zero(t, runRelease(t, pacer, path, 1000).reservedDuration)
		require.Equal(t, math.MaxInt, pacer.GetWatchLimit())
	})
}

func TestMeasuredLinkIsFullWithAShortQueueAndReservedOnlyForALongRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &fakePath{transmissionTime: time.Second / slowLinkRate}
		pacer := newPacingPacer(blockInterval, path)
		runRelease(t, pacer, path, 10*slowLinkRate)
		require.InEpsilon(t, slowLinkRate*blockInterval.Seconds(), pacer.GetWatchLimit(), 0.1)

		result := runRelease(t, pacer, path, 10*slowLinkRate)
		require.Less(t, result.duration, 10500*time.Millisecond)
		require.Less(t, result.maxQueueDelay, 3*targetDelay)
		require.InDelta(t, (result.duration - blockInterval/4).Seconds(), result.reservedDuration.Seconds(), 1)

		require.Zero(t, runRelease(t, pacer, path, 2*slowLinkRate).reservedDuration)
	})
}

func TestOtherWorkWaitsForABurstButNotForLong(t *testing.T) {
	const taskDuration = 100 * time.Microsecond
	for taskCount, expected := range map[int]time.Duration{minBurstLength - 1: 0, 1000: 999 * taskDuration, 10_000: maxBurstPriority} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewPacer(1, time.Second, new(fakePath), countNoWatches)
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
