package saturation

import "time"

// bucket is a token bucket that holds at most one second's tokens. Unlike rate.Limiter, it accepts
// a charge above that, which one request can be.
type bucket struct {
	rate       float64
	tokens     float64
	updateTime time.Time
}

// maxDebt is in tokens. It exceeds the weight of any bundle, and minRate repays it within 2 s.
const maxDebt = 16_384

func (b *bucket) getTokens(now time.Time) float64 {
	return min(b.rate, b.tokens+b.rate*now.Sub(b.updateTime).Seconds())
}

func (b *bucket) setRate(now time.Time, rate float64) {
	*b = bucket{rate: rate, tokens: b.getTokens(now), updateTime: now}
}

func (b *bucket) takeTokens(now time.Time, count int) {
	b.tokens, b.updateTime = max(-maxDebt, b.getTokens(now)-float64(count)), now
}

// getRefillDelay returns the time until the bucket has no debt.
func (b *bucket) getRefillDelay(now time.Time) time.Duration {
	return time.Duration(max(0, -b.getTokens(now)) / b.rate * float64(time.Second))
}
