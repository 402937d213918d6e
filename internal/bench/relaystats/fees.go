package relaystats

import (
	"maps"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// summarizeFees converts counts of paid packets, each worth the relay share of fee, into income.
func summarizeFees(paidPackets map[protocol.Address]uint64, fee protocol.Amount, relayers []*devnet.Process) report.Fees {
	share, _ := protocol.SplitFee(fee)
	fees := report.Fees{ByBehavior: map[string]*report.BehaviorFees{}, ByRelayer: map[string]float64{}}
	unattributed := maps.Clone(paidPackets)
	for _, relayer := range relayers {
		address := relayer.PublicKey.Address()
		delete(unattributed, address)
		income := float64(paidPackets[address]) * share.Float64()
		fees.ByRelayer[relayer.Name] = income
		behavior := report.GetOrCreate(fees.ByBehavior, relayer.Group)
		behavior.RelayerCount++
		behavior.Total += income
		behavior.Max = max(behavior.Max, income)
		behavior.Mean = report.Divide(behavior.Total, float64(behavior.RelayerCount))
	}
	for address, packetCount := range unattributed {
		fees.ByRelayer[protocol.FormatAddress(scenario.Ledgers[0].ID, address)] = float64(packetCount) * share.Float64()
	}
	if honest := fees.ByBehavior[devnet.HonestGroup]; honest != nil && honest.Mean > 0 {
		for _, behavior := range fees.ByBehavior {
			behavior.RatioToHonest = new(report.Divide(behavior.Mean, honest.Mean))
		}
	}
	return fees
}
