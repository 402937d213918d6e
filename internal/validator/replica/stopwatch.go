package replica

import (
	"sync"
	"time"
)

// stopwatch sums the time during which at least one of its measurements runs. It is safe for concurrent use.
type stopwatch struct {
	mutex        sync.Mutex
	runningCount int
	// total is the sum up to updateTime.
	total      time.Duration
	updateTime time.Time
}

func (s *stopwatch) startMeasurement() (stop func()) {
	s.addRunningCount(1)
	return func() { s.addRunningCount(-1) }
}

func (s *stopwatch) getTotal() time.Duration { return s.addRunningCount(0) }

func (s *stopwatch) addRunningCount(delta int) (total time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.runningCount > 0 {
		s.total += now.Sub(s.updateTime)
	}
	s.updateTime = now
	s.runningCount += delta
	return s.total
}
