package mempool

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// version1MaxRate is the highest rate at which 12 seconds of transfers, and a burst of one more
	// second, fit a block of protocol version 1.
	version1MaxRate = 115_000
	// maxSendDelay is how long bundles may wait for the network before heavy senders are refused. Light ones
	// get twice that. A bundle that a full send queue drops would have to be fetched after the slot.
	maxSendDelay = 150 * time.Millisecond
	// maxOriginBundles bounds the queue of one origin.
	maxOriginBundles = 8192
	// minRetryDelay is the least OverloadError.RetryAfter.
	minRetryDelay = 250 * time.Millisecond
	// diskSpaceRetryDelay is long, because only an operator can end that limit.
	diskSpaceRetryDelay = 5 * time.Second
)

// OverloadError refuses a whole request, or the transactions of one sender in it.
type OverloadError struct {
	// Limit names the exhausted resource: "capacity", "rate", "disk", "disk_space", "network", "block_delay",
	// "signature_backlog", "dissemination", "sender_share", "sender_failures", "sequence_failures", "invalid_signatures" or "approvals".
	Limit      string
	RetryAfter time.Duration
}

func newOverloadError(limit string, delay time.Duration) *OverloadError {
	return &OverloadError{Limit: limit, RetryAfter: delay + minRetryDelay}
}

func (e *OverloadError) Error() string {
	return fmt.Sprintf("the transaction pool is at its %s limit; retry after %s", e.Limit, e.RetryAfter.Round(time.Millisecond))
}

// limits apply to each resource, in the units of ledger.Weights. Pool.mutex guards them.
type limits struct {
	// maximumRate is the ledger's. rate is what applies now, and rateName its OverloadError.Limit.
	maximumRate float64
	rate        float64
	rateName    string
	// failedRates is shedding.Rates.Failed, and failures its source.
	failedRates [ledger.ResourceCount]float64
	failures    failureHistory
	// gapFailures has those that failed behind a gap in their account sequences.
	gapFailures failureHistory
	// peerCapacity bounds the pool's transactions for peers' bundles. It is above any honest validator's own capacity.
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
	l.rate = math.Inf(1)
	l.lowerRate("rate", float64(p.options.MaxRate))
	for _, limit := range l.bandwidths {
		l.lowerRate(limit.name, limit.getRate(l.maximumRate))
	}
	l.lowerRate("block_delay", l.blockDelay.GetLimit())
	l.lowerRate("block_delay", l.counterpartyDelay.GetLimit())
	// A failed transaction takes no room in a block, but it does load the machines.
	spareRate := max(0, l.rate-l.maximumRate)
	if l.rate >= l.maximumRate {
		l.rate, l.rateName = l.maximumRate, "rate"
	}
	interval := p.options.Schedule.BlockInterval
	for resource, weight := range l.failures.recent {
		l.failedRates[resource] = min(float64(weight)/interval.Seconds(), shedding.PriorityShare*l.maximumRate, spareRate)
	}
	l.peerCapacity = int(1.5 * max(minCapacity, (l.maximumRate+l.failedRates[ledger.TransactionResource])*(interval+consensusAllowance).Seconds()))
	l.shares.SetRates(l.now(), shedding.Rates{
		Maximum: l.maximumRate, Current: l.rate, Burst: l.rate, Failed: l.failedRates, ValidatorCount: len(state.Validators()),
	})
}

// lowerRate ignores a rate of 0, which means no limit.
func (l *limits) lowerRate(name string, rate float64) {
	if rate > 0 && rate < l.rate {
		l.rate = rate
		l.rateName = name
	}
}

// checkOverload is the groupCheck before the verification of request. It requires p.mutex.
func (p *Pool) checkOverload(
	request *submission, meter *shedding.Meter, level shedding.Level, resources resourceSet, weights ledger.Weights,
) *OverloadError {
	l := &p.limits
	if guard := p.options.DiskGuard; guard != nil && guard.RefusesSubmissions() {
		return newOverloadError("disk_space", diskSpaceRetryDelay)
	}
	var rateDelay, shareDelay time.Duration
	for resource, isUsed := range resources {
		if isUsed {
			rateDelay = max(rateDelay, meter.GetRetryDelay(level, resource))
			shareDelay = max(shareDelay, meter.GetShareDelay(level, resource))
		}
	}
	switch {
	case rateDelay > 0:
		l.recordRefusal()
		return newOverloadError(l.rateName, rateDelay)
	// The unverified requests of other addresses do not count, because invalid ones cost nothing.
	case p.local.entryCount >= maxOriginBundles || p.lacksRoom(level, resources, weights, l.clients.weights[request.clientAddress]):
		return p.refuseForCapacity()
	case request.sendDelay > 2*maxSendDelay || (level.IsHeavy() && request.sendDelay > maxSendDelay):
		l.recordRefusal()
		return newOverloadError("dissemination", 0)
	case shareDelay > 0:
		return newOverloadError("sender_share", shareDelay)
	case level.IsHeavy() && request.isBacklogNearlyFull:
		return newOverloadError("signature_backlog", 0)
	}
	return nil
}

// recheckCapacity is the groupCheck after the verification of a request. It requires p.mutex.
func (p *Pool) recheckCapacity(_ *submission, _ *shedding.Meter, level shedding.Level, resources resourceSet, weights ledger.Weights) *OverloadError {
	resources[ledger.TransactionResource] = false // The signature backlog bounds what concurrent requests add to it.
	if p.lacksRoom(level, resources, weights, 0) {
		return p.refuseForCapacity()
	}
	return nil
}

// refuseForCapacity requires p.mutex.
func (p *Pool) refuseForCapacity() *OverloadError {
	p.limits.recordRefusal()
	now := p.options.Now()
	return newOverloadError("capacity", p.options.Schedule.GetNextSlotTime(now).Sub(now))
}

func (l *limits) recordRefusal() {
	l.blockDelay.RecordRefusal()
	l.counterpartyDelay.RecordRefusal()
}
