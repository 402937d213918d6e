package relaystats

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// relayShares holds, by batch and packet index, what the delivery of each unsettled packet of one ledger earns. Its
// settlement earns the same.
type relayShares map[protocol.BatchID][]float64

func (r relayShares) addBatches(feesByBatch map[protocol.BatchID][]protocol.Amount) {
	for id, fees := range feesByBatch {
		shares := make([]float64, len(fees))
		for index, fee := range fees {
			share, _ := protocol.SplitFee(fee)
			shares[index] = share.Float64()
		}
		r[id] = shares
	}
}

func (r relayShares) sumShares(id protocol.BatchID, packets protocol.Bitmap) (sum float64) {
	for index, share := range r[id] {
		if packets.IsSet(index) {
			sum += share
		}
	}
	return sum
}

// settleBatch returns what event earns, and deletes its batch once nothing more can be earned.
func (r relayShares) settleBatch(event *protocol.BatchSettled) (sum float64) {
	shares := r[event.Batch.BatchID]
	for index, share := range shares {
		if event.Acknowledged.IsSet(index) || event.Refunded.IsSet(index) {
			sum += share
			shares[index] = 0
		}
	}
	if len(shares) == 0 || slices.Max(shares) == 0 {
		delete(r, event.Batch.BatchID)
	}
	return sum
}

// summarizeFees attributes the incomes of fee receivers to relayers and their behaviors.
func summarizeFees(incomes map[protocol.Address]float64, relayers []*devnet.Process) report.Fees {
	fees := report.Fees{ByBehavior: map[string]*report.BehaviorFees{}, ByRelayer: map[string]float64{}}
	unattributed := maps.Clone(incomes)
	for _, relayer := range relayers {
		address := relayer.PublicKey.Address()
		delete(unattributed, address)
		income := incomes[address]
		fees.ByRelayer[relayer.Name] = income
		behavior := report.GetOrCreate(fees.ByBehavior, relayer.Group)
		behavior.RelayerCount++
		behavior.Total += income
		behavior.Max = max(behavior.Max, income)
		behavior.Mean = report.Divide(behavior.Total, float64(behavior.RelayerCount))
	}
	for address, income := range unattributed {
		fees.ByRelayer[protocol.FormatAddress(scenario.Ledgers[0].ID, address)] = income
	}
	if honest := fees.ByBehavior[devnet.HonestGroup]; honest != nil && honest.Mean > 0 {
		for _, behavior := range fees.ByBehavior {
			behavior.RatioToHonest = new(report.Divide(behavior.Mean, honest.Mean))
		}
	}
	return fees
}
