package consensus

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"
)

const (
	proposerPingInterval = 200 * time.Millisecond
	// A ping is overdue after minPingTimeout plus twice the recent peak round trip, so that a slow
	// network or a saturated CPU makes no proposer absent. A peer can inflate that peak only to maxPeakRoundTrip.
	minPingTimeout   = 500 * time.Millisecond
	maxPeakRoundTrip = time.Second
)

// proposerProbe pings the validator whose proposal is due. A paused or partitioned one leaves its
// connections open, and tip queries, which go to all peers and are therefore rare, notice it late.
type proposerProbe struct {
	ping func(context.Context, ed25519.PublicKey) error

	mutex sync.Mutex
	// pendingSince holds the time of each unanswered ping, by public key.
	pendingSince  map[string]time.Time
	lastSentAt    time.Time
	peakRoundTrip time.Duration
}

func newProposerProbe(ping func(context.Context, ed25519.PublicKey) error) *proposerProbe {
	return &proposerProbe{ping: ping, pendingSince: make(map[string]time.Time)}
}

// startPing pings proposer, unless it has an unanswered ping or the last ping is recent.
func (p *proposerProbe) startPing(ctx context.Context, proposer ed25519.PublicKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isPending := p.pendingSince[string(proposer)]; isPending || time.Since(p.lastSentAt) < proposerPingInterval {
		return
	}
	sentAt := time.Now()
	p.lastSentAt = sentAt
	p.pendingSince[string(proposer)] = sentAt
	go func() {
		err := p.ping(ctx, proposer)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.pendingSince, string(proposer))
		if err == nil {
			p.peakRoundTrip = min(max(time.Since(sentAt), p.peakRoundTrip*15/16), maxPeakRoundTrip)
		}
	}()
}

func (p *proposerProbe) isOverdue(proposer ed25519.PublicKey) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sentAt, isPending := p.pendingSince[string(proposer)]
	return isPending && time.Since(sentAt) > minPingTimeout+2*p.peakRoundTrip
}
