package shedding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateBlocks returns the admitted rate of 40 blocks of 7 validators.
func simulateBlocks(offeredRate float64, getDelaySeconds func(height int, rate float64) float64) (rates []float64) {
	var limiter DelayLimiter
	for height := range 40 {
		rate := offeredRate
		if height == 0 {
			rate = 0
		} else if limit := limiter.GetLimit(); limit > 0 && limit < rate {
			rate = limit
			limiter.RecordRefusal()
		}
		delay := time.Duration(getDelaySeconds(height, rate) * float64(time.Second))
		limiter.AddSample(BlockSample{Rate: rate, Delay: delay, TargetDelay: 500 * time.Millisecond, WindowLength: 3})
		rates = append(rates, rate)
	}
	return rates
}

func TestSlowDiskLimitsTheRateToThatOfBlocksOnTime(t *testing.T) {
	rates := simulateBlocks(40_000, func(_ int, rate float64) float64 { return 0.1 + rate/50_000 })
	require.Less(t, rates[2], 23_000.0, "after the first late block")
	for _, rate := range rates[12:] {
		require.InEpsilon(t, 20_000, rate, 0.01)
	}
}

func TestDelayThatRefusalsCannotReduceRefusesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		rate   float64
		isLate func(height int) bool
	}{
		"two faulty proposers in a row": {30_000, func(height int) bool { return height%7 >= 5 }},
		"a partition":                   {30_000, func(height int) bool { return height == 9 }},
		"distant validators":            {30_000, func(int) bool { return true }},
		"small blocks that become late": {3000, func(height int) bool { return height > 4 }},
	} {
		rates := simulateBlocks(test.rate, func(height int, _ float64) float64 {
			if test.isLate(height) {
				return 3
			}
			return 0.3
		})
		for height, rate := range rates[1:] {
			require.InDelta(t, test.rate, rate, 0, "%s, height %d", name, height+1)
		}
	}
}

func TestStallAfterALateBlockKeepsTheLimit(t *testing.T) {
	var limiter DelayLimiter
	limiter.AddSample(BlockSample{Rate: 40_000, Delay: 2 * time.Second, TargetDelay: time.Second, WindowLength: 3})
	limiter.AddSample(BlockSample{Rate: 8000, Delay: 8 * time.Second, TargetDelay: time.Second, WindowLength: 3})
	require.InDelta(t, 20_000, limiter.GetLimit(), 0)
}
