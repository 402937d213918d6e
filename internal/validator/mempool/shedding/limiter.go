// Package shedding shares a ledger's transaction rate so that an overload refuses the heaviest senders
// first and, among equal senders, the heaviest client addresses.
//
// A transaction has a Level from the recent weight of its sender and of its address. Every level has a
// token bucket with the whole rate, which is charged only for that level and the lighter ones. Heavy
// traffic thus cannot cause a refusal of light traffic, and gets whatever rate the light traffic leaves.
//
// A fee above the lowest class has a second way in. Each such class has a bucket with PriorityShare of the rate, which
// is charged only for that class and the higher ones. Up to that share of the rate, those transactions count as the
// lightest level, so they displace all others. The rest of the rate is shared by level alone, whatever the fees are.
//
// Each resource of a block has its own buckets, and a transaction needs only those of the resources that it uses.
//
// Whether a transaction will pay its fee is unknown at its admission. The rate of those that failed is therefore given out
// again: to all levels, and as a priority only to the lightest senders, for whom one paid fee can void the fewest others.
//
// Each validator charges its peers' bundles too, so the rate holds for the ledger without coordination.
// The package has no clock, and nothing in it is safe for concurrent use.
package shedding

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	usageWindow = 2 * time.Second
	// minCongestionDuration is twice what an empty bucket needs to become half full, so no single burst lasts that long.
	minCongestionDuration = time.Second
	// Each class spans a factor of 4 in recent weight. The second class starts at the base weight.
	senderClassCount  = 8
	senderBaseWeight  = 16
	addressClassCount = 4
	addressBaseWeight = 1024
	levelCount        = senderClassCount * addressClassCount

	// A sender with more than 1/dominantSenderDivisor of the ledger's maximum rate is dominant. All of
	// them together sustain 1/dominantShareDivisor of it, the highest fees first. The adaptive limits react only after a late
	// block, so without this one account could make blocks late by filling them.
	dominantSenderDivisor = 16
	dominantShareDivisor  = 4
)

// PriorityShare is the part of the rate, and of a full block, that goes to the highest fees.
const PriorityShare = 0.75

// Rates configures a Limiter, in units of weight.
type Rates struct {
	// Maximum is the ledger's parameter, and Current the rate per second that applies now.
	Maximum, Current float64
	Burst            float64
	// Failed is the rate of each resource that is admitted beyond Current, in place of failed transactions.
	Failed [ledger.ResourceCount]float64
	// ValidatorCount is the number of validators that share the rate.
	ValidatorCount int
}

// Level ranks a transaction. The zero value is the lightest.
type Level struct {
	FeeClass     protocol.FeeClass
	senderClass  int
	addressClass int
	isDominant   bool
}

func (l Level) getIndex() int { return l.senderClass*addressClassCount + l.addressClass }

// IsHeavy reports whether the sender has a recent weight of at least 256.
func (l Level) IsHeavy() bool { return l.senderClass >= 3 }

// classWeights and classBuckets are indexed by fee class.
type (
	classWeights [protocol.MaxFeeClass + 1]int
	classBuckets [protocol.MaxFeeClass + 1]Bucket
)

// takeTokens charges each bucket for its class and the higher ones.
func (b *classBuckets) takeTokens(now time.Time, weights *classWeights) {
	total := 0
	for class, weight := range slices.Backward(weights[:]) {
		if total += weight; total > 0 {
			b[class].TakeTokens(now, total)
		}
	}
}

// Limiter is the rate limit of one validator.
type Limiter struct {
	senders        *Sketch[protocol.Address]
	addresses      *Sketch[netip.Addr]
	dominantWeight int
	resources      [ledger.ResourceCount]resourceTokens
}

// resourceTokens is the buckets of one resource.
type resourceTokens struct {
	// ledgerTokens are charged for what all validators admit. localTokens are this validator's equal
	// share of the rate, which its peers cannot take.
	ledgerTokens   [levelCount]Bucket
	localTokens    [levelCount]Bucket
	dominantTokens classBuckets
	// feeTokens is unused for class 0. lightFeeTokens, which the lightest senders use, is charged alike and also has Rates.Failed.
	feeTokens, lightFeeTokens classBuckets
	// displacementTokens bounds what the classes above 0 charge to the lightest level.
	displacementTokens Bucket
	// halfFullTime is the latest charge that found getWalletTokens half full.
	halfFullTime time.Time
}

// getWalletTokens returns the bucket of a light sender behind a gateway.
func (t *resourceTokens) getWalletTokens() *Bucket {
	return &t.ledgerTokens[Level{addressClass: addressClassCount - 1}.getIndex()]
}

// NewLimiter returns a limiter with full buckets. It needs SetRates before any other call.
func NewLimiter() *Limiter {
	return &Limiter{senders: NewSketch[protocol.Address](1<<17, usageWindow), addresses: NewSketch[netip.Addr](1<<12, usageWindow)}
}

// SetRates applies rates from now on.
func (l *Limiter) SetRates(now time.Time, rates Rates) {
	for resource := range l.resources {
		l.resources[resource].setRates(now, rates, rates.Failed[resource])
	}
	// At any rate, one plain transaction does not make its sender dominant.
	l.dominantWeight = max(1, int(rates.Maximum*usageWindow.Seconds()/dominantSenderDivisor))
}

func (t *resourceTokens) setRates(now time.Time, rates Rates, failedRate float64) {
	validatorCount := float64(rates.ValidatorCount)
	for index := range levelCount {
		t.ledgerTokens[index].SetRate(now, rates.Current+failedRate, rates.Burst)
		t.localTokens[index].SetRate(now, (rates.Current+failedRate)/validatorCount, rates.Burst/validatorCount)
	}
	for class := range t.feeTokens {
		t.dominantTokens[class].SetRate(now, rates.Maximum/dominantShareDivisor, rates.Burst)
		t.feeTokens[class].SetRate(now, PriorityShare*rates.Current, PriorityShare*rates.Burst)
		t.lightFeeTokens[class].SetRate(now, PriorityShare*rates.Current+failedRate, PriorityShare*rates.Burst)
	}
	t.displacementTokens.SetRate(now, PriorityShare*rates.Current, PriorityShare*rates.Burst)
}

// FindUncongestedFeeClass returns the lowest fee class whose rate of resource is not used up for a light sender behind a
// gateway. A bucket under more demand than its rate stays near empty, and any other near full.
func (l *Limiter) FindUncongestedFeeClass(now time.Time, resource int) protocol.FeeClass {
	tokens := &l.resources[resource]
	if tokens.getWalletTokens().IsHalfFull(now) {
		return 0
	}
	class := protocol.FeeClass(1)
	for class < protocol.MaxFeeClass && !tokens.lightFeeTokens[class].IsHalfFull(now) {
		class++
	}
	return class
}

// IsRateUsedUp reports whether validators refuse light senders of the lowest fee for the rate of resource. A validator that
// only receives bundles sees their charges late, so its bucket then stays low without becoming empty.
func (l *Limiter) IsRateUsedUp(now time.Time, resource int) bool {
	tokens := &l.resources[resource]
	bucket := tokens.getWalletTokens()
	return bucket.GetRefillDelay(now) > 0 || (!bucket.IsHalfFull(now) && now.Sub(tokens.halfFullTime) >= minCongestionDuration)
}

func classifyWeight(weight, baseWeight, classCount int) int {
	return min((bits.Len(uint(weight/baseWeight))+1)/2, classCount-1)
}

// Meter checks and charges the transactions of one request or bundle, at one instant.
type Meter struct {
	limiter      *Limiter
	now          time.Time
	isLocal      bool
	address      netip.Addr
	addressClass int

	addressWeight int
	charges       [ledger.ResourceCount]resourceCharge
}

// resourceCharge is what the transactions of a Meter take of one resource.
type resourceCharge struct {
	isUsed          bool
	weights         [levelCount]int
	dominantWeights classWeights
	// displacingWeight is the part of feeWeights that counts as the lightest level.
	feeWeights       classWeights
	displacingWeight int
}

// MeterBundle returns the meter of a peer's bundle. Its client addresses are unknown, and count as light.
func (l *Limiter) MeterBundle(now time.Time) Meter {
	l.senders.AdvanceTime(now)
	l.addresses.AdvanceTime(now)
	return Meter{limiter: l, now: now}
}

// MeterRequest returns the meter of a request from address.
func (l *Limiter) MeterRequest(now time.Time, address netip.Addr) Meter {
	meter := l.MeterBundle(now)
	meter.isLocal = true
	meter.address = address
	meter.addressClass = classifyWeight(l.addresses.GetWeight(address), addressBaseWeight, addressClassCount)
	return meter
}

// GetSenderWeight returns the recent weight of sender.
func (m *Meter) GetSenderWeight(sender protocol.Address) int {
	return m.limiter.senders.GetWeight(sender)
}

// GetLevel returns the level of a transaction of feeClass whose sender has a recent weight of senderWeight.
func (m *Meter) GetLevel(senderWeight int, feeClass protocol.FeeClass) Level {
	return Level{
		FeeClass:     feeClass,
		senderClass:  classifyWeight(senderWeight, senderBaseWeight, senderClassCount),
		addressClass: m.addressClass,
		isDominant:   senderWeight > m.limiter.dominantWeight,
	}
}

// GetRetryDelay returns 0 if the current rate of resource admits level, and otherwise the time until it does.
func (m *Meter) GetRetryDelay(level Level, resource int) time.Duration {
	tokens, index := &m.limiter.resources[resource], level.getIndex()
	delay := min(tokens.ledgerTokens[index].GetRefillDelay(m.now), tokens.localTokens[index].GetRefillDelay(m.now))
	switch {
	case level.FeeClass == 0:
		return delay
	case level.senderClass == 0:
		return min(delay, tokens.lightFeeTokens[level.FeeClass].GetRefillDelay(m.now))
	default:
		return min(delay, tokens.feeTokens[level.FeeClass].GetRefillDelay(m.now))
	}
}

// HasSpareRate reports whether all levels together, and the dominant senders, have left three quarters of the burst of
// resource. Whatever is admitted only then causes no refusal of another transaction, and raises no fee estimate.
func (m *Meter) HasSpareRate(resource int) bool {
	tokens := &m.limiter.resources[resource]
	all, dominant := &tokens.ledgerTokens[levelCount-1], &tokens.dominantTokens[0]
	return all.getDeficit(m.now) <= all.burst/4 && dominant.getDeficit(m.now) <= dominant.burst/4
}

// GetShareDelay is GetRetryDelay for the share of the dominant senders.
func (m *Meter) GetShareDelay(level Level, resource int) time.Duration {
	if !level.isDominant {
		return 0
	}
	return m.limiter.resources[resource].dominantTokens[level.FeeClass].GetRefillDelay(m.now)
}

// AddTransaction records an admitted transaction, and returns its level. Its sender and its address are charged for its
// scarcest resource.
func (m *Meter) AddTransaction(sender protocol.Address, feeClass protocol.FeeClass, weights ledger.Weights) Level {
	maxWeight := slices.Max(weights[:])
	m.addressWeight += maxWeight
	level := m.GetLevel(m.limiter.senders.AddWeight(sender, maxWeight), feeClass)
	for resource, weight := range weights {
		if weight == 0 {
			continue
		}
		charge := &m.charges[resource]
		charge.isUsed = true
		charge.feeWeights[feeClass] += weight
		if feeClass > 0 && float64(charge.displacingWeight) < m.limiter.resources[resource].displacementTokens.GetTokens(m.now) {
			charge.displacingWeight += weight
		} else {
			charge.weights[level.getIndex()] += weight
		}
		if level.isDominant {
			charge.dominantWeights[feeClass] += weight
		}
	}
	return level
}

// ChargeTokens charges the added transactions. It ends the use of m.
func (m *Meter) ChargeTokens() {
	for resource := range m.charges {
		if charge := &m.charges[resource]; charge.isUsed {
			m.limiter.resources[resource].takeTokens(m.now, charge, m.isLocal)
		}
	}
	if m.isLocal {
		m.limiter.addresses.AddWeight(m.address, m.addressWeight)
	}
}

func (t *resourceTokens) takeTokens(now time.Time, charge *resourceCharge, isLocal bool) {
	if t.getWalletTokens().IsHalfFull(now) {
		t.halfFullTime = now
	}
	t.feeTokens.takeTokens(now, &charge.feeWeights)
	t.lightFeeTokens.takeTokens(now, &charge.feeWeights)
	t.displacementTokens.TakeTokens(now, charge.displacingWeight)
	total := charge.displacingWeight
	for index, weight := range charge.weights {
		total += weight
		t.ledgerTokens[index].TakeTokens(now, total)
		if isLocal {
			t.localTokens[index].TakeTokens(now, total)
		}
	}
	t.dominantTokens.takeTokens(now, &charge.dominantWeights)
}
