package mempool

import (
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
)

const (
	// DefaultMaxRate is the highest rate at which 12 seconds of transfers, and a burst of one more
	// second, fit one block. Above it, saved transfers would queue for delivery.
	DefaultMaxRate = 115_000
	// minBurst is the least number of transactions that an idle pool admits at once.
	minBurst = 32_768
	// consensusAllowance is how long after its slot a block may be finalized before a pool that is
	// filled at the maximum rate reaches its capacity.
	consensusAllowance = 4 * time.Second
	// maxOriginBundles bounds the queue of one origin.
	maxOriginBundles = 8192
	// bytesPerWeight makes a block's limits on count and on bytes the same weight.
	bytesPerWeight = ledger.MaxLaneBytes / ledger.MaxBlockTransactions
	// minRetryDelay is the least OverloadError.RetryAfter.
	minRetryDelay = 250 * time.Millisecond
)

// OverloadError refuses a whole request before any of its transactions is parsed.
type OverloadError struct {
	// Limit names the exhausted resource: "capacity", "rate", "cpu" or "signature_backlog".
	Limit      string
	RetryAfter time.Duration
}

func (e *OverloadError) Error() string {
	return fmt.Sprintf("the transaction pool is at its %s limit; retry after %s", e.Limit, e.RetryAfter.Round(time.Millisecond))
}

// limits are in units of weight: one per transaction, and more for large transactions.
type limits struct {
	capacity int
	// tokens is charged for what peers admit as well, so that it limits the whole ledger's rate.
	tokens *rate.Limiter
	// hasRefusals reports whether tokens refused a request since the latest load sample.
	hasRefusals bool
	// cpu is the rate that the machine sustains. It applies only during an overload.
	cpu     saturation.Limiter
	clients clientBacklog
	// now is the monotonic clock of cpu and clients.
	now func() time.Time
}

func newLimits(maxRate int, blockInterval time.Duration) limits {
	return limits{
		capacity: max(minBurst, int(float64(maxRate)*(blockInterval+consensusAllowance).Seconds())),
		tokens:   rate.NewLimiter(rate.Limit(maxRate), max(minBurst, maxRate)),
		clients:  newClientBacklog(),
		now:      time.Now,
	}
}

// getPeerCapacity exceeds capacity, because validators reach capacity at slightly different times.
func (l *limits) getPeerCapacity() int { return l.capacity + l.capacity/4 }

// chargeTokens takes weight tokens. The debt is bounded, so that a flood has no lasting effect.
func (l *limits) chargeTokens(weight int, isLocal bool) {
	l.cpu.ChargeTokens(l.now(), weight, isLocal)
	if l.tokens.Tokens() > -float64(l.tokens.Burst()) {
		l.tokens.ReserveN(time.Now(), weight)
	}
}

func computeWeight(transactionCount, byteCount int) int {
	return max(transactionCount, byteCount/bytesPerWeight)
}

func (e *entry) getWeight() int { return computeWeight(len(e.transactions), e.byteCount) }

// checkOverload returns the limit that forbids another request from address, or nil. It requires
// p.mutex.
func (p *Pool) checkOverload(address netip.Addr) *OverloadError {
	// The unverified requests of other addresses do not count, because invalid ones cost nothing.
	if p.weight+p.limits.clients.weights[address] >= p.limits.capacity || len(p.local.entries) >= maxOriginBundles {
		now := p.options.Now()
		return &OverloadError{Limit: "capacity", RetryAfter: p.options.Schedule.GetNextSlotTime(now).Sub(now) + minRetryDelay}
	}
	if tokens := p.limits.tokens.Tokens(); tokens <= 0 {
		p.limits.hasRefusals = true
		refillSeconds := -tokens / float64(p.limits.tokens.Limit())
		return &OverloadError{Limit: "rate", RetryAfter: time.Duration(refillSeconds*float64(time.Second)) + minRetryDelay}
	}
	if retryDelay := p.limits.cpu.CheckRequest(p.limits.now()); retryDelay > 0 {
		return &OverloadError{Limit: "cpu", RetryAfter: retryDelay + minRetryDelay}
	}
	backlog := 0
	for _, source := range p.origins {
		backlog += source.unverifiedWeight
	}
	if p.limits.clients.isFull(p.limits.now(), address, backlog) {
		return &OverloadError{Limit: "signature_backlog", RetryAfter: minRetryDelay}
	}
	return nil
}
