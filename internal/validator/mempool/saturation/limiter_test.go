package saturation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// machine simulates a validator whose utilization is linear in the admitted rate.
type machine struct {
	limiter Limiter
	now     time.Time
	// capacity is the rate that causes a utilization of 1.
	capacity float64
}

// load is constant for duration.
type load struct {
	duration         time.Duration
	offeredRate      float64
	otherUtilization float64
}

func newMachine(capacity float64) *machine {
	return &machine{now: time.Unix(1_000_000, 0), capacity: capacity}
}

// applyLoad returns the mean rate that the validator admitted.
func (m *machine) applyLoad(applied load) (admittedRate float64) {
	sampleCount := applied.duration / SampleInterval
	var rateSum float64
	for range sampleCount {
		m.now = m.now.Add(SampleInterval)
		rate := applied.offeredRate
		if limit := m.limiter.GetLimit(); limit > 0 && rate > limit {
			rate = limit
			m.limiter.RecordRefusal(m.now)
		}
		rateSum += rate
		rate = min(rate, m.capacity)
		m.limiter.AddSample(m.now, Sample{Rate: rate, Utilization: min(1, applied.otherUtilization+rate/m.capacity)})
	}
	return rateSum / float64(sampleCount)
}

func TestSustainableLoadIsNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		capacity float64
		cycle    []load
	}{
		"below saturation": {40_000, []load{{duration: time.Minute, offeredRate: 32_000}}},
		"large blocks": {250_000, []load{
			{duration: 8 * time.Second, offeredRate: 100_000},
			{duration: 4 * time.Second, offeredRate: 100_000, otherUtilization: 1},
		}},
		"load that starts during a large block": {250_000, []load{
			{duration: 3 * time.Second, offeredRate: 100_000, otherUtilization: 1},
			{duration: 9 * time.Second, offeredRate: 100_000},
		}},
		"large blocks that activate the limit": {250_000, []load{
			{duration: 4 * time.Second, offeredRate: 100_000},
			{duration: 8 * time.Second, offeredRate: 100_000, otherUtilization: 1},
		}},
		"a low rate on a saturated machine": {40_000, []load{{duration: time.Minute, offeredRate: 9000, otherUtilization: 1}}},
		"bursts on a saturated machine": {40_000, []load{
			{duration: 11 * time.Second, offeredRate: 3000, otherUtilization: 1},
			{duration: time.Second, offeredRate: 23_000, otherUtilization: 1},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(test.capacity)
			for range 5 {
				for _, applied := range test.cycle {
					require.InDelta(t, applied.offeredRate, m.applyLoad(applied), 0)
				}
			}
		})
	}
}

func TestOverloadIsLimitedToTargetUtilization(t *testing.T) {
	for _, capacity := range []float64{20_000, 40_000, 200_000} {
		for _, offeredFraction := range []float64{0.9, 2, 10} {
			m := newMachine(capacity)
			m.applyLoad(load{duration: 4 * time.Second, offeredRate: offeredFraction * capacity})
			require.InEpsilon(t, max(minRate, 0.4*capacity), m.limiter.GetLimit(), 0.001)
			admittedRate := m.applyLoad(load{duration: 5 * time.Minute, offeredRate: offeredFraction * capacity})
			require.InEpsilon(t, 0.55*capacity, admittedRate, 0.01, "capacity %v, offered fraction %v", capacity, offeredFraction)
		}
	}
}

func TestOtherCPUUseLowersTheLimitOnceAndOnlyWhileItLasts(t *testing.T) {
	for offeredRate, expectedLimit := range map[float64]float64{12_000: minRate, 100_000: 40_000} {
		m := newMachine(250_000)
		m.applyLoad(load{duration: 5 * time.Minute, offeredRate: offeredRate, otherUtilization: 1})
		require.InEpsilon(t, expectedLimit, m.limiter.GetLimit(), 0.001)

		m.applyLoad(load{duration: 2 * time.Second, offeredRate: offeredRate})
		require.InDelta(t, offeredRate, m.applyLoad(load{duration: holdDuration, offeredRate: offeredRate}), 0)
		require.Zero(t, m.limiter.GetLimit())
	}
}

func TestStallDoesNotLowerTheLimit(t *testing.T) {
	m := newMachine(100_000)
	m.applyLoad(load{duration: time.Minute, offeredRate: 200_000})
	for range windowSampleCount / 2 {
		m.now = m.now.Add(SampleInterval)
		m.limiter.AddSample(m.now, Sample{Rate: 100, Utilization: 1})
		require.InEpsilon(t, 55_000, m.limiter.GetLimit(), 0.001)
	}
}

func TestRefusalsAtTheFixedLimitActivateTheLimit(t *testing.T) {
	for utilization, expectedLimit := range map[float64]float64{0.8: 68_750, 0.4: 137_500} {
		m := newMachine(0)
		for range minOverloadedSampleCount {
			require.Zero(t, m.limiter.GetLimit())
			m.limiter.AddSample(m.now, Sample{Rate: 100_000, Utilization: utilization, HasRefusals: true})
		}
		require.InEpsilon(t, expectedLimit, m.limiter.GetLimit(), 0.001)
	}
}
