//go:build knownbugs

package statement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The validators are stopped for the correction until their last date has passed, which leaves the blocks of a plain stall.
// See journal/bugs/corrected-clocks-freeze-block-times.md.
func TestKnownBugPeriodOmitsBlocksDatedByWrongClocks(t *testing.T) {
	wrongBoundCount := 0
	clockIncident{start: time.Hour, duration: time.Hour, clockError: time.Hour, repairDuration: time.Hour}.checkTimeBounds(t, func(_ time.Duration, isCorrect bool, err error) {
		if !isCorrect && err == nil {
			wrongBoundCount++
		}
	})
	assert.Zero(t, wrongBoundCount, "BUG: time bounds select wrong heights after clocks that were an hour ahead were corrected during a stall")
}
