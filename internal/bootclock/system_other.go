//go:build !linux && !darwin

package bootclock

import (
	"sync"
	"time"
)

var (
	mutex        sync.Mutex
	previousTime = time.Now()
	elapsed      time.Duration
)

// readSystemClock advances by the progress of the monotonic clock or of the wall clock, whichever is greater. It
// therefore also counts a step forward of the wall clock, which makes evidence expire early.
func readSystemClock() time.Duration {
	mutex.Lock()
	defer mutex.Unlock()
	now := time.Now()
	elapsed += max(now.Sub(previousTime), now.Round(0).Sub(previousTime.Round(0)))
	previousTime = now
	return elapsed
}
