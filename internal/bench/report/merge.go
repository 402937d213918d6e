package report

import (
	"errors"
	"fmt"
)

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Offered += other.Offered
	c.Saved += other.Saved
	c.Rejected += other.Rejected
	c.Credited += other.Credited
	c.Refunded += other.Refunded
	c.Pending += other.Pending
}

// AddSlowCreditRecovery raises the entry faultEnd of r.SlowCreditRecovery to seconds.
func (r *Report) AddSlowCreditRecovery(faultEnd string, seconds float64) {
	if r.SlowCreditRecovery == nil {
		r.SlowCreditRecovery = make(map[string]float64)
	}
	r.SlowCreditRecovery[faultEnd] = max(r.SlowCreditRecovery[faultEnd], seconds)
}

// MergeShards combines the reports of all shards of one run, in any order. The figures about the
// whole network come from shard 0, whose report it modifies and returns.
func MergeShards(shards []*Report) (*Report, error) {
	if len(shards) == 0 {
		return nil, errors.New("no report to merge")
	}
	ordered := make([]*Report, len(shards))
	for position, shard := range shards {
		switch {
		case shard.Shard == nil:
			return nil, fmt.Errorf("report %d of %d is not the report of a shard", position+1, len(shards))
		case shard.Shard.Count != len(shards):
			return nil, fmt.Errorf("got %d reports, expected one from each of %d shards", len(shards), shard.Shard.Count)
		case shard.Shard.Index < 0 || shard.Shard.Index >= len(shards) || ordered[shard.Shard.Index] != nil:
			return nil, fmt.Errorf("shard index %d is repeated or out of range", shard.Shard.Index)
		}
		ordered[shard.Shard.Index] = shard
	}
	merged := ordered[0]
	merged.Shard = nil
	for _, shard := range ordered[1:] {
		merged.addShard(shard)
	}
	return merged, nil
}

func (r *Report) addShard(shard *Report) {
	r.Add(shard.Counts)
	r.Errors = append(r.Errors, shard.Errors...)
	r.Violations = append(r.Violations, shard.Violations...)
	r.ViolationCount += shard.ViolationCount
	r.OfferedRate = Round(r.OfferedRate + shard.OfferedRate)
	r.SavedRate = Round(r.SavedRate + shard.SavedRate)
	r.Recovery = max(r.Recovery, shard.Recovery)
	r.LiveProtocolEntries = max(r.LiveProtocolEntries, shard.LiveProtocolEntries)
	r.Slowest = mergeSlowest(r.Slowest, shard.Slowest)
	r.MissedSlots += shard.MissedSlots
	for ledgerID, count := range shard.MissedSlotsBySource {
		r.MissedSlotsBySource[ledgerID] += count
	}
	for faultEnd, seconds := range shard.SlowCreditRecovery {
		r.AddSlowCreditRecovery(faultEnd, seconds)
	}
	for reason, count := range shard.RejectedByReason {
		r.RejectedByReason[reason] += count
	}
	for ledgerID, latency := range shard.CreditLatency {
		GetOrCreate(r.CreditLatency, ledgerID).AddSamples(latency.Histogram)
	}
	for ledgerID, latency := range shard.SaveLatency {
		GetOrCreate(r.SaveLatency, ledgerID).AddSamples(latency.Histogram)
	}
	for ledgerID, latency := range shard.RefundLatency {
		GetOrCreate(r.RefundLatency, ledgerID).AddSamples(latency.Histogram)
	}
	for name, phase := range shard.Phases {
		merged := GetOrCreate(r.Phases, name)
		merged.Add(phase.Counts)
		merged.MissedSlots += phase.MissedSlots
		merged.CreditLatency.AddSamples(phase.CreditLatency.Histogram)
		merged.RefundLatency.AddSamples(phase.RefundLatency.Histogram)
	}
	for ledgerID, count := range shard.RefundedBySource {
		r.RefundedBySource[ledgerID] += count
	}
	if r.Wallet != nil && shard.Wallet != nil {
		r.Wallet.addShard(shard.Wallet)
	}
	if r.Upgrade != nil && shard.Upgrade != nil {
		r.Upgrade.Refused += shard.Upgrade.Refused
		for ledgerID, seconds := range shard.Upgrade.Refusal {
			r.Upgrade.Refusal[ledgerID] = max(r.Upgrade.Refusal[ledgerID], seconds)
		}
	}
	for role, seconds := range shard.RoleCPU.Seconds {
		r.RoleCPU.Seconds[role] = Round(r.RoleCPU.Seconds[role] + seconds)
	}
	r.RoleCPU.ComputeMeans(r.Offered)
	r.LoadGenerator.addShard(&shard.LoadGenerator)
}

func (g *LoadGenerator) addShard(shard *LoadGenerator) {
	g.Lag.AddSamples(shard.Lag.Histogram)
	g.RequestLatency.AddSamples(shard.RequestLatency.Histogram)
	g.OverloadLatency.AddSamples(shard.OverloadLatency.Histogram)
	g.FailedRequests += shard.FailedRequests
	g.RepeatedTransactions += shard.RepeatedTransactions
	for code, count := range shard.Refusals {
		g.Refusals[code] += count
	}
	g.ResubmittedRequests += shard.ResubmittedRequests
	g.CPUSeconds = Round(g.CPUSeconds + shard.CPUSeconds)
	g.PeakResidentBytes = max(g.PeakResidentBytes, shard.PeakResidentBytes)
}
