// Package bootclock is a monotonic clock that includes the time for which the host was suspended.
//
// The monotonic reading of a time.Time stops during a suspension on Linux and macOS, and so do timers. Evidence with a
// limited lifetime would therefore look recent after a suspension of any length. The wall clock is no substitute,
// because it can be set back. Code that relies on such evidence stores a Time, and compares it with Now at each use.
//
// Inside a testing/synctest bubble, the clock follows the bubble's fake time. Readings from inside and outside a
// bubble are not comparable, and neither are those of different processes.
package bootclock

import (
	"cmp"
	"sync/atomic"
	"time"
)

// originOffset keeps the zero Time far below every reading, also directly after the host has booted.
const originOffset = 100 * 365 * 24 * time.Hour

// simulatedSuspension is the sum of the arguments of SimulateSuspension.
var simulatedSuspension atomic.Int64

// Time is a reading of the clock. The zero Time is at least 100 years before every reading.
type Time struct{ sinceOrigin time.Duration }

// Now returns the current reading, which is never before an earlier one.
func Now() Time {
	offset := originOffset + time.Duration(simulatedSuspension.Load())
	// time.Now has no monotonic reading, which Round(0) strips, only inside a synctest bubble.
	if now := time.Now(); now == now.Round(0) { //nolint:staticcheck // Equal ignores whether there is such a reading.
		return Time{offset + time.Duration(now.UnixNano())}
	}
	return Time{offset + readSystemClock()}
}

// ReadSystemClock returns the underlying clock, which neither a bubble nor SimulateSuspension affects. On Linux and
// macOS it is the time since the host's boot, so its readings are comparable between the processes of one boot.
func ReadSystemClock() time.Duration { return readSystemClock() }

// Since returns the time that has elapsed since start.
func Since(start Time) time.Duration { return Now().Sub(start) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return Time{t.sinceOrigin + duration} }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return t.sinceOrigin - other.sinceOrigin }

// Before reports whether t is earlier than other.
func (t Time) Before(other Time) bool { return t.sinceOrigin < other.sinceOrigin }

// After reports whether t is later than other.
func (t Time) After(other Time) bool { return t.sinceOrigin > other.sinceOrigin }

// Compare returns -1 if t is before other, +1 if it is after other, and otherwise 0.
func (t Time) Compare(other Time) int { return cmp.Compare(t.sinceOrigin, other.sinceOrigin) }

// IsZero reports whether t is the zero Time.
func (t Time) IsZero() bool { return t == Time{} }

// SimulateSuspension advances this clock by duration and leaves time.Now and all timers unchanged. It affects the
// whole process, so only a test that does not run in parallel may call it.
func SimulateSuspension(duration time.Duration) { simulatedSuspension.Add(int64(duration)) }
