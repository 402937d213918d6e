package endpoints

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Mean delays of a Backoff.
const (
	// MinBackoff follows the first failure.
	MinBackoff = 250 * time.Millisecond
	// MaxOutageBackoff suits endpoints that are down or behind. A retry costs them little, and the caller
	// notices their recovery soon.
	MaxOutageBackoff = time.Second
	// MaxOverloadBackoff suits endpoints that are slow or refuse work, which every retry prolongs.
	MaxOverloadBackoff = 32 * time.Second
)

// backoffExpiry is the time without a failure after which a Backoff starts over.
const backoffExpiry = 4 * MaxOverloadBackoff

// Backoff spaces the attempts of a failing operation. Each delay is as long as the failures have lasted, so delays
// double, slow attempts count for their duration, and concurrent callers count once. A jitter of ±50% separates
// clients that failed together. The zero value is ready, and safe for concurrent use.
type Backoff struct {
	// DrawJitter returns a number in [0, 1). Nil selects a random one.
	DrawJitter func() float64

	mutex            sync.Mutex
	firstFailureTime time.Time
	retryTime        time.Time
}

// RecordFailure returns the delay before the next attempt, whose mean is at most maxDelay.
func (b *Backoff) RecordFailure(maxDelay time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if now.Sub(b.retryTime) > backoffExpiry {
		b.firstFailureTime = now
	}
	delay := b.ApplyJitter(min(MinBackoff+now.Sub(b.firstFailureTime), maxDelay))
	b.retryTime = now.Add(delay)
	return delay
}

// ApplyJitter returns between 0.5 and 1.5 times meanDelay.
func (b *Backoff) ApplyJitter(meanDelay time.Duration) time.Duration {
	drawJitter := b.DrawJitter
	if drawJitter == nil {
		drawJitter = rand.Float64
	}
	return time.Duration((0.5 + drawJitter()) * float64(meanDelay))
}

// RecordSuccess makes the next failure count as the first.
func (b *Backoff) RecordSuccess() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retryTime = time.Time{}
}

// IsFailing reports whether there was a recent failure and no success since.
func (b *Backoff) IsFailing() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.retryTime) <= backoffExpiry
}

// GetRemainingDelay returns what is left of the latest delay, for callers that share a Backoff.
func (b *Backoff) GetRemainingDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(time.Until(b.retryTime), 0)
}
