package shedding

import (
	"math"
	"time"
)

// A probe doubles its size, as TCP doubles its window, until the size has added minProbeDuration to the time of
// an empty probe. The earlier probes also use up the burst allowance of a throttled disk or link.
const (
	emptyProbeCount  = 3
	minProbeBytes    = 512 << 10
	maxProbeBytes    = 8 << 20
	minProbeDuration = 150 * time.Millisecond
)

// MeasureBandwidth returns the bytes per second of a disk or a link. runProbe returns how long it takes to
// transfer byteCount bytes. Latency alone never gives a low result.
func MeasureBandwidth(runProbe func(byteCount int) (time.Duration, error)) (float64, error) {
	latency := time.Duration(math.MaxInt64)
	for range emptyProbeCount {
		duration, err := runProbe(0)
		if err != nil {
			return 0, err
		}
		latency = min(latency, duration)
	}
	for byteCount := minProbeBytes; ; byteCount *= 2 {
		duration, err := runProbe(byteCount)
		if err != nil {
			return 0, err
		}
		// An idle connection needs up to six round trips for its first probe, and three for each later one.
		roundTripCount := time.Duration(3)
		if byteCount == minProbeBytes {
			roundTripCount = 6
		}
		if duration -= roundTripCount * latency; duration >= minProbeDuration || byteCount == maxProbeBytes {
			return float64(byteCount) / max(duration, time.Millisecond).Seconds(), nil
		}
	}
}
