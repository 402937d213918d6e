// Package shedding shares a ledger's transaction rate so that an overload refuses the heaviest senders
// first and, among equal senders, the heaviest client addresses.
//
// A transaction has a Level from the recent weight of its sender and of its address. Every level has a
// token bucket with the whole rate, which is charged only for that level and the lighter ones. Heavy
// traffic thus cannot cause a refusal of light traffic, and gets whatever rate the light traffic leaves.
//
// Each validator charges its peers' bundles too, so the rate holds for the ledger without coordination.
// The package has no clock, and nothing in it is safe for concurrent use.
package shedding

import (
	"math/bits"
	"net/netip"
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
	// them together sustain 1/dominantShareDivisor of it. The adaptive limits react only after a late
	// block, so without this one account could make blocks late by filling them.
	dominantSenderDivisor = 16
	dominantShareDivisor  = 4
)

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
	senderClass  int
	addressClass int
	isDominant   bool
}

func (l Level) getIndex() int { return l.senderClass*addressClassCount + l.addressClass }

// IsHeavy reports whether the sender has a recent weight of at least 256.
func (l Level) IsHeavy() bool { return l.senderClass >= 3 }

// Limiter is the rate limit of one validator.
type Limiter struct {
	senders        *Sketch[protocol.Address]
	addresses      *Sketch[netip.Addr]
	dominantWeight int
	// ledgerTokens are charged for what all validators admit. localTokens are this validator's equal
	// share of the rate, which its peers cannot take.
	ledgerTokens   [levelCount]Bucket
	localTokens    [levelCount]Bucket
	dominantTokens Bucket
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
	l.dominantTokens.SetRate(now, rates.Maximum/dominantShareDivisor, rates.Burst)
	// At any rate, one plain transaction does not make its sender dominant.
	l.dominantWeight = max(1, int(rates.Maximum*usageWindow.Seconds()/dominantSenderDivisor))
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

	weights        [levelCount]int
	dominantWeight int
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

// GetLevel returns the level of a sender with a recent weight of senderWeight.
func (m *Meter) GetLevel(senderWeight int) Level {
	return Level{
		senderClass:  classifyWeight(senderWeight, senderBaseWeight, senderClassCount),
		addressClass: m.addressClass,
		isDominant:   senderWeight > m.limiter.dominantWeight,
	}
}

// GetRetryDelay returns 0 if the current rate admits level, and otherwise the time until it does.
func (m *Meter) GetRetryDelay(level Level) time.Duration {
	index := level.getIndex()
	return min(m.limiter.ledgerTokens[index].GetRefillDelay(m.now), m.limiter.localTokens[index].GetRefillDelay(m.now))
}

// GetShareDelay is GetRetryDelay for the share of the dominant senders.
func (m *Meter) GetShareDelay(level Level) time.Duration {
	if !level.isDominant {
		return 0
	}
	return m.limiter.dominantTokens.GetRefillDelay(m.now)
}

// AddTransaction records an admitted transaction.
func (m *Meter) AddTransaction(sender protocol.Address, weight int) {
	level := m.GetLevel(m.limiter.senders.AddWeight(sender, weight))
	m.weights[level.getIndex()] += weight
	if level.isDominant {
		m.dominantWeight += weight
	}
}

// ChargeTokens charges the added transactions. It ends the use of m.
func (m *Meter) ChargeTokens() {
	total := 0
	for index, weight := range m.weights {
		total += weight
		m.limiter.ledgerTokens[index].TakeTokens(m.now, total)
		if m.isLocal {
			m.limiter.localTokens[index].TakeTokens(m.now, total)
		}
	}
	m.limiter.dominantTokens.TakeTokens(m.now, m.dominantWeight)
	if m.isLocal {
		m.limiter.addresses.AddWeight(m.address, total)
	}
}
