package mempool

import (
	"cmp"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// version1MaxRate is the highest rate at which 12 seconds of transfers, and a burst of one more
	// second, fit a block of protocol version 1.
	version1MaxRate = 115_000
	// minCapacity is the least capacity for light senders. A request is admitted whole, so at a low rate a few
	// heavy ones would otherwise fill the pool.
	minCapacity = 32_768
	// consensusAllowance is how long after its slot a block may be finalized before a pool that is
	// filled at the whole rate reaches its capacity.
	consensusAllowance = 2 * time.Second
	// maxSendDelay is how long bundles may wait for the network before heavy senders are refused. Light ones
	// get twice that. A bundle that a full send queue drops would have to be fetched after the slot.
	maxSendDelay = 150 * time.Millisecond
	// maxOriginBundles bounds the queue of one origin.
	maxOriginBundles = 8192
	// minRetryDelay is the least OverloadError.RetryAfter.
	minRetryDelay = 250 * time.Millisecond
	// diskSpaceRetryDelay is long, because only an operator can end that limit.
	diskSpaceRetryDelay = 5 * time.Second
	// A failed transaction pays no fee. A sender with more than maxSenderFailures in about failureWindow is
	// therefore admitted only while it is not heavy.
	maxSenderFailures = 1024
	failureWindow     = 30 * time.Second
)

// OverloadError refuses a whole request, or the transactions of one sender in it.
type OverloadError struct {
	// Limit names the exhausted resource: "capacity", "rate", "disk", "disk_space", "network", "block_delay",
	// "signature_backlog", "dissemination", "sender_share", "sender_failures", "invalid_signatures" or "approvals".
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
	// maximumRate is the ledger's. rate is what applies now, and rateName its OverloadError.Limit.
	maximumRate float64
	rate        float64
	rateName    string
	// peerCapacity bounds the pool for peers' bundles. It is above any honest validator's own capacity.
	peerCapacity int
	shares       *shedding.Limiter
	// The delay limits apply only during an overload. The counterparty's blocks deliver this ledger's
	// transfers, so their delay counts too.
	blockDelay        shedding.DelayLimiter
	counterpartyDelay shedding.DelayLimiter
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

// getCapacity returns the weight at which the pool refuses level. Until the slot that is one block at the current
// rate, because whatever does not fit would wait a further interval. Heavy senders of the lowest fee leave the last sixteenth to the
// others. Each fee class may exceed the capacity of the one below, because it goes first in the block, and the highest
// stays below limits.peerCapacity. It requires p.mutex.
func (p *Pool) getCapacity(level shedding.Level) int {
	schedule := p.options.Schedule
	sinceSlot := p.options.Now().Sub(schedule.GetNextSlotTime(p.limits.blocks.commitTime))
	capacity := int(p.limits.rate * (schedule.BlockInterval + min(max(sinceSlot, 0), consensusAllowance)).Seconds())
	if level.IsHeavy() && level.FeeClass == 0 {
		return capacity - capacity/16
	}
	capacity = max(capacity, minCapacity)
	if feeClass := int(level.FeeClass); feeClass > 0 {
		capacity += capacity * (8 + feeClass) / 64
	}
	return capacity
}

func (p *Pool) getRateLimit() float64 {
	p.lockAtTip()
	defer p.mutex.Unlock()
	return p.limits.rate
}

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
	l.peerCapacity = int(1.5 * max(minCapacity, l.maximumRate*(p.options.Schedule.BlockInterval+consensusAllowance).Seconds()))
	for _, limit := range l.bandwidths {
		l.lowerRate(limit.name, limit.getRate(l.maximumRate))
	}
	l.lowerRate("block_delay", l.blockDelay.GetLimit())
	l.lowerRate("block_delay", l.counterpartyDelay.GetLimit())
	l.shares.SetRates(l.now(), shedding.Rates{
		Maximum: l.maximumRate, Current: l.rate, Burst: l.rate, ValidatorCount: len(state.Validators()),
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
	if guard := p.options.DiskGuard; guard != nil && guard.RefusesSubmissions() {
		return newOverloadError("disk_space", diskSpaceRetryDelay)
	}
	if delay := meter.GetRetryDelay(level); delay > 0 {
		l.recordRefusal()
		return newOverloadError(l.rateName, delay)
	}
	// The unverified requests of other addresses do not count, because invalid ones cost nothing.
	if p.weight+l.clients.weights[request.clientAddress] >= p.getCapacity(level) || p.local.entryCount >= maxOriginBundles {
		l.recordRefusal()
		now := p.options.Now()
		return newOverloadError("capacity", p.options.Schedule.GetNextSlotTime(now).Sub(now))
	}
	if request.sendDelay > 2*maxSendDelay || (level.IsHeavy() && request.sendDelay > maxSendDelay) {
		l.recordRefusal()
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

func (l *limits) recordRefusal() {
	l.blockDelay.RecordRefusal()
	l.counterpartyDelay.RecordRefusal()
}
