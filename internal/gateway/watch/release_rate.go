package watch

import (
	"math"
	"time"
)

const (
	// targetDelay is just above congestedDelay, so that it also fits a link with a short queue.
	targetDelay = 35 * time.Millisecond
	// Without a measured rate, a release starts at its backlog per initialReleaseDuration, and doubles that every
	// initialDoublingTime. Otherwise it doubles every doublingTime while the link's queue is below idleDelay.
	initialReleaseDuration = 2 * time.Second
	initialDoublingTime    = 150 * time.Millisecond
	doublingTime           = 700 * time.Millisecond
	idleDelay              = congestedDelay / 2
	// The gains are relative changes of the rate per second of excess delay. They keep the loop stable although the
	// delay is measured about 150 ms late.
	proportionalGain = 5
	integralGain     = 10
)

// rateController is a proportional-integral controller that holds the link's queue at targetDelay during one release.
// Its rates are in tasks per second.
type rateController struct {
	// linkRate is the measurement of an earlier release, or 0.
	linkRate float64
	// The rate is at least peakBacklog per maxDuration, which bounds the harm of a false signal.
	maxDuration  time.Duration
	rate         float64
	peakBacklog  int
	wasCongested bool
	// isAtMinRate means that slowing down has not ended the delay, so the release is not its cause.
	isAtMinRate bool
}

// getInitialBurst returns the number of tasks that run before the first measurement.
func (c *rateController) getInitialBurst() float64 {
	if c.linkRate == 0 {
		return tasksPerYield
	}
	return max(c.linkRate*targetDelay.Seconds(), 1)
}

// computeAllowance returns the number of tasks that may run for a step that has taken elapsed.
func (c *rateController) computeAllowance(backlog int, delay, elapsed time.Duration) float64 {
	c.peakBacklog = max(c.peakBacklog, backlog, tasksPerYield)
	minRate := float64(c.peakBacklog) / c.maxDuration.Seconds()
	isCongested := delay > congestedDelay
	headroom := (targetDelay - delay).Seconds()
	switch isSearching := c.linkRate == 0 && !c.wasCongested; {
	case isSearching && isCongested:
		// The search has overshot by an unknown factor.
		c.rate = 2 * minRate
	case isSearching:
		c.rate = max(c.rate*math.Exp2(elapsed.Seconds()/initialDoublingTime.Seconds()), float64(c.peakBacklog)/initialReleaseDuration.Seconds())
	case c.rate == 0:
		c.rate = c.linkRate
	case delay <= idleDelay:
		c.rate *= math.Exp2(elapsed.Seconds() / doublingTime.Seconds())
	default:
		c.rate *= math.Exp(integralGain * max(headroom, -targetDelay.Seconds()) * elapsed.Seconds())
	}
	c.wasCongested = c.wasCongested || isCongested
	c.isAtMinRate = c.rate <= minRate && isCongested
	c.rate = max(min(c.rate, float64(c.peakBacklog)/paceInterval.Seconds()), minRate)
	return max(c.rate*(1+proportionalGain*headroom), minRate) * elapsed.Seconds()
}
