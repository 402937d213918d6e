package watch

import (
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/gateway/saturation"
)

const (
	// A wallet that has waited for lateAge has missed its block. Its confirmations of both validator sets are about
	// to expire, which triples its remaining requests.
	lateAge = 25 * time.Second
	// These rates are in late wallets per second and processor. They leave room for new wallets.
	maxCreditRatePerProcessor  = 100
	busyCreditRatePerProcessor = 20
	// burstDuration makes up for sleeps that end late.
	burstDuration = 50 * time.Millisecond
	// maxReconnectionBacklog is how far reconnecting wallets may get ahead of the rate.
	maxReconnectionBacklog = 500 * time.Millisecond
)

// Pacer bounds the rate of late wallets' outcomes over all blocks of both ledgers. When relaying resumes after an
// outage, a few blocks credit every waiting wallet, and their requests would otherwise time out and be repeated.
type Pacer struct {
	Saturation     *saturation.Monitor
	ProcessorCount int

	mutex   sync.Mutex
	dueTime time.Time
}

func isLate(startTime, now time.Time) bool {
	return !startTime.IsZero() && now.Sub(startTime) >= lateAge
}

// AllowCredit reports whether a wallet that has waited since startTime may get an outcome that it found by
// reconnecting. A refusal is not charged, since that wallet may leave before its turn.
func (p *Pacer) AllowCredit(startTime time.Time) bool {
	now := time.Now()
	if !isLate(startTime, now) {
		return true
	}
	p.mutex.Lock()
	isAllowed := p.dueTime.Sub(now) < maxReconnectionBacklog
	p.mutex.Unlock()
	if isAllowed {
		p.chargeCredit(startTime, now)
	}
	return isAllowed
}

// chargeCredit returns when the caller may wake more wallets, after it has woken one at now that has waited since
// startTime, if that is not zero.
func (p *Pacer) chargeCredit(startTime, now time.Time) time.Time {
	if !isLate(startTime, now) {
		return now
	}
	rate := maxCreditRatePerProcessor
	if p.Saturation.IsBusy() {
		rate = busyCreditRatePerProcessor
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if earliest := now.Add(-burstDuration); p.dueTime.Before(earliest) {
		p.dueTime = earliest
	}
	p.dueTime = p.dueTime.Add(time.Second / time.Duration(rate*p.ProcessorCount))
	return p.dueTime
}
