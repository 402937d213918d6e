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
// Each validator charges its peers' bundles too, so the rate holds for the ledger without coordination.
// The package has no clock, and nothing in it is safe for concurrent use.
package shedding

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	usageWindow = 2 * time.Second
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
	// ledgerTokens are charged for what all validators admit. localTokens are this validator's equal
	// share of the rate, which its peers cannot take.
	ledgerTokens   [levelCount]Bucket
	localTokens    [levelCount]Bucket
	dominantTokens classBuckets
	// feeTokens is unused for class 0. displacementTokens bounds what the other classes charge to the lightest level.
	feeTokens          classBuckets
	displacementTokens Bucket
}

// NewLimiter returns a limiter with full buckets. It needs SetRates before any other call.
func NewLimiter() *Limiter {
	return &Limiter{senders: NewSketch[protocol.Address](1<<17, usageWindow), addresses: NewSketch[netip.Addr](1<<12, usageWindow)}
}

// SetRates applies rates from now on.
func (l *Limiter) SetRates(now time.Time, rates Rates) {
	validatorCount := float64(rates.ValidatorCount)
	for index := range levelCount {
		l.ledgerTokens[index].SetRate(now, rates.Current, rates.Burst)
		l.localTokens[index].SetRate(now, rates.Current/validatorCount, rates.Burst/validatorCount)
	}
	for class := range l.feeTokens {
		l.dominantTokens[class].SetRate(now, rates.Maximum/dominantShareDivisor, rates.Burst)
		l.feeTokens[class].SetRate(now, PriorityShare*rates.Current, PriorityShare*rates.Burst)
	}
	l.displacementTokens.SetRate(now, PriorityShare*rates.Current, PriorityShare*rates.Burst)
	// At any rate, one plain transaction does not make its sender dominant.
	l.dominantWeight = max(1, int(rates.Maximum*usageWindow.Seconds()/dominantSenderDivisor))
}

// FindUncongestedFeeClass returns the lowest fee class whose rate is not used up for a light sender behind a gateway.
// A bucket under more demand than its rate stays near empty, and any other near full.
func (l *Limiter) FindUncongestedFeeClass(now time.Time) protocol.FeeClass {
	if l.ledgerTokens[Level{addressClass: addressClassCount - 1}.getIndex()].IsHalfFull(now) {
		return 0
	}
	class := protocol.FeeClass(1)
	for class < protocol.MaxFeeClass && !l.feeTokens[class].IsHalfFull(now) {
		class++
	}
	return class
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

// GetRetryDelay returns 0 if the current rate admits level, and otherwise the time until it does.
func (m *Meter) GetRetryDelay(level Level) time.Duration {
	index := level.getIndex()
	delay := min(m.limiter.ledgerTokens[index].GetRefillDelay(m.now), m.limiter.localTokens[index].GetRefillDelay(m.now))
	if level.FeeClass > 0 {
		return min(delay, m.limiter.feeTokens[level.FeeClass].GetRefillDelay(m.now))
	}
	return delay
}

// GetShareDelay is GetRetryDelay for the share of the dominant senders.
func (m *Meter) GetShareDelay(level Level) time.Duration {
	if !level.isDominant {
		return 0
	}
	return m.limiter.dominantTokens[level.FeeClass].GetRefillDelay(m.now)
}

// AddTransaction records an admitted transaction.
func (m *Meter) AddTransaction(sender protocol.Address, feeClass protocol.FeeClass, weight int) {
	level := m.GetLevel(m.limiter.senders.AddWeight(sender, weight), feeClass)
	m.feeWeights[feeClass] += weight
	if feeClass > 0 && float64(m.displacingWeight) < m.limiter.displacementTokens.GetTokens(m.now) {
		m.displacingWeight += weight
	} else {
		m.weights[level.getIndex()] += weight
	}
	if level.isDominant {
		m.dominantWeights[feeClass] += weight
	}
}

// ChargeTokens charges the added transactions. It ends the use of m.
func (m *Meter) ChargeTokens() {
	m.limiter.feeTokens.takeTokens(m.now, &m.feeWeights)
	m.limiter.displacementTokens.TakeTokens(m.now, m.displacingWeight)
	total := m.displacingWeight
	for index, weight := range m.weights {
		total += weight
		m.limiter.ledgerTokens[index].TakeTokens(m.now, total)
		if m.isLocal {
			m.limiter.localTokens[index].TakeTokens(m.now, total)
		}
	}
	m.limiter.dominantTokens.takeTokens(m.now, &m.dominantWeights)
	if m.isLocal {
		m.limiter.addresses.AddWeight(m.address, total)
	}
}
