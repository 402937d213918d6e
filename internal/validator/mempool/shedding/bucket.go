package shedding

import "time"

// Bucket is a token bucket. Unlike rate.Limiter, it accepts any charge, because the cost of a request is
// known only after its admission. Its debt is at most one burst, so a flood has no lasting effect. The
// zero value is full once it has a rate.
type Bucket struct {
	rate  float64
	burst float64
	// deficit is burst minus the tokens at updateTime.
	deficit    float64
	updateTime time.Time
}

func (b *Bucket) getDeficit(now time.Time) float64 {
	return max(0, b.deficit-b.rate*now.Sub(b.updateTime).Seconds())
}

// GetTokens returns the tokens, which are negative during a debt.
func (b *Bucket) GetTokens(now time.Time) float64 { return b.burst - b.getDeficit(now) }

// IsHalfFull reports whether the bucket has at least half of its burst.
func (b *Bucket) IsHalfFull(now time.Time) bool { return b.getDeficit(now) <= b.burst/2 }

// SetRate sets the tokens per second, and the most that accumulate.
func (b *Bucket) SetRate(now time.Time, rate, burst float64) {
	*b = Bucket{rate: rate, burst: burst, deficit: min(b.getDeficit(now), 2*burst), updateTime: now}
}

// TakeTokens charges count tokens.
func (b *Bucket) TakeTokens(now time.Time, count int) {
	b.deficit = min(b.getDeficit(now)+float64(count), 2*b.burst)
	b.updateTime = now
}

// GetRefillDelay returns the time until the bucket has no debt.
func (b *Bucket) GetRefillDelay(now time.Time) time.Duration {
	return time.Duration(max(0, -b.GetTokens(now)) / b.rate * float64(time.Second))
}
