//go:build knownbugs

package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The clocks stay ahead for a while before they are corrected. See journal/reclassified-known-issues.md.
func TestKnownBugPeriodOmitsBlocksDatedByWrongClocks(t *testing.T) {
	for _, duration := range []time.Duration{10 * time.Minute, time.Hour, 5 * time.Hour} {
		wrongBoundCount := 0
		clockIncident{start: time.Hour, duration: duration, clockError: time.Hour}.checkTimeBounds(t, func(_ time.Duration, isCorrect bool, err error) {
			if !isCorrect && err == nil {
				wrongBoundCount++
			}
		})
		assert.Zero(t, wrongBoundCount, "BUG: time bounds select wrong heights after the clocks were an hour ahead for %s", duration)
	}
}
