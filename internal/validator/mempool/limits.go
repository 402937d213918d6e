package mempool

import (
	"cmp"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// version1MaxRate is the highest rate at which 12 seconds of transfers, and a burst of one more
	// second, fit a block of protocol version 1.
	version1MaxRate = 115_000
	// minBurst is the weight that an idle pool admits at once, unless the ledger's rate is very low.
	minBurst = 32_768
	// consensusAllowance is how long after its slot a block may be finalized before a pool that is
	// filled at the maximum rate reaches its capacity.
	consensusAllowance = 4 * time.Second
	// maxBacklog bounds the weight of that allowance. What a block leaves in the pool is checked again while
	// admission and the next proposal wait.
	maxBacklog = 200_000
	// drainingRateFraction applies after a full block. At the whole rate, its backlog would never drain.
	drainingRateFraction = 0.875
	// maxSendDelay is how long bundles may wait for the network before heavy senders are refused. Light ones
	// get twice that. A bundle that a full send queue drops would have to be fetched after the slot.
	maxSendDelay = 150 * time.Millisecond
	// maxOriginBundles bounds the queue of one origin.
	maxOriginBundles = 8192
	// minRetryDelay is the least OverloadError.RetryAfter.
	minRetryDelay = 250 * time.Millisecond
	// A failed transaction pays no fee. A sender with more than maxSenderFailures in about failureWindow is
	// therefore admitted only while it is not heavy.
	maxSenderFailures = 1024
	failureWindow     = 30 * time.Second
)

// OverloadError refuses a whole request, or the transactions of one sender in it.
type OverloadError struct {
	// Limit names the exhausted resource: "capacity", "rate", "cpu", "disk", "network", "peers", "block_delay",
	// "signature_backlog", "dissemination", "sender_share", "sender_failures", "sender_order",
	// "invalid_signatures" or "approvals".
	Limit      string
	RetryAfter time.Duration
}

func newOverloadError(limit string, delay time.Duration) *OverloadError {
	return &OverloadError{Limit: limit, RetryAfter: delay + minRetryDelay}
}

func (e *OverloadError) Error() string {
	return fmt.Sprintf("the transaction pool is at its %s limit; retry after %s", e.Limit, e.RetryAfter.Round(time.Millisecond))
}

// limits are in units of weight, as defined by ledger.BlockLimits.WeighTransaction. Pool.mutex guards them.
type limits struct {
	// capacity bounds the pool for heavy senders. Light ones may add a quarter.
	capacity int
	// loadedCapacity is the capacity at the limit that late blocks have set, or 0. It stops admission until
	// their backlog has drained.
	loadedCapacity int
	// maximumRate is the ledger's. rate is the lowest of all rate limits, and rateName its OverloadError.Limit.
	maximumRate float64
	rate        float64
	rateName    string
	shares      *shedding.Limiter
	// hasRefusals reports whether the fixed rate refused a request since the latest load sample.
	hasRefusals bool
	// The adaptive limits apply only during an overload. The counterparty's blocks deliver this ledger's
	// transfers, so their delay counts too.
	cpu               saturation.Limiter
	blockDelay        saturation.DelayLimiter
	counterpartyDelay saturation.DelayLimiter
	blocks            blockHistory
	bandwidths        []*bandwidthLimit

	senderFailures *shedding.Sketch[protocol.Address]
	clients        clientBacklog
	// now is the monotonic clock of the limits.
	now func() time.Time
}

func newLimits() limits {
	return limits{
		shares:         shedding.NewLimiter(),
		senderFailures: shedding.NewSketch[protocol.Address](1<<14, failureWindow),
		clients:        newClientBacklog(),
		now:            time.Now,
	}
}

func (l *limits) getCapacity(level shedding.Level) int {
	capacity := min(l.capacity, cmp.Or(l.loadedCapacity, l.capacity))
	if level.IsHeavy() {
		return capacity
	}
	return capacity + capacity/4
}

// getPeerCapacity exceeds getCapacity, because validators reach it at slightly different times.
func (l *limits) getPeerCapacity() int { return l.capacity + l.capacity/2 }

// updateRates derives the limits from the ledger's parameter and the load. It requires p.mutex.
func (p *Pool) updateRates() {
	if p.reservations == nil {
		return
	}
	l := &p.limits
	state := p.reservations.state
	l.maximumRate = float64(state.LedgerParameters().Limits.MaxTransactionsPerSecond)
	if state.Version() == protocol.Version1 {
		l.maximumRate = float64(cmp.Or(p.options.MaxRate, version1MaxRate))
	}
	l.rate = l.maximumRate
	l.rateName = "rate"
	l.lowerRate("rate", float64(p.options.MaxRate))
	leastBurst := min(minBurst, l.maximumRate*consensusAllowance.Seconds())
	computeCapacity := func(rate float64) int {
		backlog := min(rate*consensusAllowance.Seconds(), maxBacklog)
		return int(max(leastBurst, rate*p.options.Schedule.BlockInterval.Seconds()+backlog))
	}
	l.capacity = computeCapacity(l.rate)
	l.loadedCapacity = 0
	if limit := l.blockDelay.GetLimit(); limit > 0 {
		l.loadedCapacity = computeCapacity(limit)
	}
	if l.blocks.wasFull {
		l.lowerRate("rate", drainingRateFraction*l.maximumRate)
	}
	l.lowerRate("rate", p.computeFillRate())
	burst := p.applyResourceLimits(leastBurst)
	l.lowerRate("block_delay", l.blockDelay.GetLimit())
	l.lowerRate("block_delay", l.counterpartyDelay.GetLimit())
	l.shares.SetRates(l.now(), shedding.Rates{
		Maximum: l.maximumRate, Current: l.rate, Burst: max(burst, l.rate), ValidatorCount: len(state.Validators()),
	})
}

// lowerRate ignores a rate of 0, which means no limit.
func (l *limits) lowerRate(name string, rate float64) {
	if rate > 0 && rate < l.rate {
		l.rate = rate
		l.rateName = name
	}
}

// checkOverload returns the limit that forbids a transaction of level in request, or nil. It requires
// p.mutex.
func (p *Pool) checkOverload(request *submission, meter *shedding.Meter, level shedding.Level) *OverloadError {
	l := &p.limits
	// The unverified requests of other addresses do not count, because invalid ones cost nothing.
	if p.weight+l.clients.weights[request.clientAddress] >= l.getCapacity(level) || len(p.local.entries) >= maxOriginBundles {
		l.blockDelay.RecordRefusal()
		now := p.options.Now()
		return newOverloadError("capacity", p.options.Schedule.GetNextSlotTime(now).Sub(now))
	}
	if delay := meter.GetRetryDelay(level); delay > 0 {
		l.recordRateRefusal()
		return newOverloadError(l.rateName, delay)
	}
	if request.sendDelay > 2*maxSendDelay || (level.IsHeavy() && request.sendDelay > maxSendDelay) {
		l.blockDelay.RecordRefusal()
		return newOverloadError("dissemination", 0)
	}
	if delay := meter.GetShareDelay(level); delay > 0 {
		return newOverloadError("sender_share", delay)
	}
	if level.IsHeavy() && request.isBacklogNearlyFull {
		return newOverloadError("signature_backlog", 0)
	}
	return nil
}

func (l *limits) recordRateRefusal() {
	if l.rateName == "rate" {
		l.hasRefusals = true
		return
	}
	l.cpu.RecordRefusal(l.now())
	l.blockDelay.RecordRefusal()
	l.counterpartyDelay.RecordRefusal()
}
