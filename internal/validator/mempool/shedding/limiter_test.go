package shedding

import (
	"encoding/binary"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// flow offers rate transactions per second from senderCount senders in turn. Address 0 is a peer.
type flow struct {
	rate, senderCount int
	address           byte
	expectedRate      float64
}

// simulateFlows returns the steady rate that a limit of 10,000/s, shared by 4 validators, admits of each flow, and the
// lowest uncongested fee class. feeClasses has those of the first flows, and the others have class 0.
func simulateFlows(flows []flow, feeClasses ...protocol.FeeClass) ([]float64, protocol.FeeClass) {
	feeClasses = append(feeClasses, make([]protocol.FeeClass, len(flows))...)
	const stepsPerSecond, warmUpSeconds, measuredSeconds = 100, 20, 20
	now := time.Unix(1_000_000, 0)
	limiter := NewLimiter()
	limiter.SetRates(now, Rates{Maximum: 10_000, Current: 10_000, Burst: 10_000, ValidatorCount: 4})
	rates := make([]float64, len(flows))
	for step := range (warmUpSeconds + measuredSeconds) * stepsPerSecond {
		now = now.Add(time.Second / stepsPerSecond)
		for flowIndex, offered := range flows {
			meter := limiter.MeterRequest(now, netip.AddrFrom4([4]byte{192, 0, 2, offered.address}))
			if offered.address == 0 {
				meter = limiter.MeterBundle(now)
			}
			count := offered.rate / stepsPerSecond
			for offset := range count {
				sender := protocol.Address{byte(flowIndex)}
				binary.BigEndian.PutUint32(sender[1:], uint32((step*count+offset)%offered.senderCount))
				// The sketch's seed is random, and one new sender in two million shares both counters with heavy ones.
				if step*count+offset < offered.senderCount && meter.GetLevel(meter.GetSenderWeight(sender), 0).IsHeavy() {
					sender[5] = 1
				}
				level := meter.GetLevel(meter.GetSenderWeight(sender)+1, feeClasses[flowIndex])
				if offered.address != 0 && meter.GetRetryDelay(level, ledger.TransactionResource)+meter.GetShareDelay(level, ledger.TransactionResource) > 0 {
					continue
				}
				meter.AddTransaction(sender, feeClasses[flowIndex], ledger.Weights{ledger.TransactionResource: 1})
				if step >= warmUpSeconds*stepsPerSecond {
					rates[flowIndex] += 1.0 / measuredSeconds
				}
			}
			meter.ChargeTokens()
		}
	}
	return rates, limiter.FindUncongestedFeeClass(now, ledger.TransactionResource)
}

func TestOverloadRefusesTheHeaviestTrafficFirst(t *testing.T) {
	const many = 1_000_000
	for name, flows := range map[string][]flow{
		"no overload":                       {{8500, many, 1, 8500}, {1200, 1, 1, 1200}},
		"uniform overload":                  {{20_000, many, 1, 10_000}},
		"heavy senders behind one gateway":  {{3000, many, 1, 3000}, {30_000, 50, 1, 7000}},
		"one dominant sender":               {{3000, many, 1, 3000}, {30_000, 1, 1, 2500}},
		"several dominant senders":          {{3000, many, 1, 3000}, {30_000, 3, 1, 2500}},
		"many senders from another address": {{1000, many, 1, 1000}, {30_000, many, 2, 9000}},
		"peers share the rate":              {{4000, many, 0, 4000}, {20_000, many, 1, 6000}},
		"peers cannot take the local share": {{30_000, many, 0, 30_000}, {20_000, many, 1, 2500}},
	} {
		t.Run(name, func(t *testing.T) {
			rates, _ := simulateFlows(flows)
			requireRates(t, flows, rates)
		})
	}
}

func requireRates(t *testing.T, flows []flow, rates []float64) {
	for index, rate := range rates {
		tolerance := 0.06
		if flows[index].expectedRate == float64(flows[index].rate) {
			tolerance = 1e-6
		}
		require.InEpsilon(t, flows[index].expectedRate, rate, tolerance, "flow %d has rate %v", index, rate)
	}
}

func TestHigherFeeIsAdmittedFirstAndLeavesAQuarterOfTheRate(t *testing.T) {
	const many = 1_000_000
	for name, test := range map[string]struct {
		flows            []flow
		feeClasses       []protocol.FeeClass
		expectedEstimate protocol.FeeClass
	}{
		"no overload":               {[]flow{{4000, many, 1, 4000}, {4000, many, 1, 4000}}, []protocol.FeeClass{3}, 0},
		"minimum fees overload":     {[]flow{{1000, many, 1, 1000}, {20_000, many, 1, 9000}}, []protocol.FeeClass{3}, 1},
		"higher fees alone":         {[]flow{{20_000, many, 1, 10_000}}, []protocol.FeeClass{2}, 3},
		"higher fees overload":      {[]flow{{1000, many, 1, 1000}, {20_000, 50, 1, 7000}, {2000, many, 1, 2000}}, []protocol.FeeClass{4, 2}, 0},
		"heavy senders pay more":    {[]flow{{30_000, 50, 1, 7500}, {20_000, many, 1, 2500}}, []protocol.FeeClass{1}, 2},
		"a peer admits higher fees": {[]flow{{5000, many, 0, 5000}, {20_000, many, 1, 5000}}, []protocol.FeeClass{1}, 1},
		"dominant senders":          {[]flow{{2000, 1, 1, 2000}, {30_000, 1, 1, 680}}, []protocol.FeeClass{3}, 0},
		"a dominant sender":         {[]flow{{30_000, 1, 1, 2500}, {3000, many, 1, 3000}}, []protocol.FeeClass{9}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			rates, estimate := simulateFlows(test.flows, test.feeClasses...)
			requireRates(t, test.flows, rates)
			require.Equal(t, test.expectedEstimate, estimate)
		})
	}
}
