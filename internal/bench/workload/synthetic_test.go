package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/protocol"
)

func collectTransfers(t *testing.T, workload *Workload) (transfers []Transfer) {
	t.Helper()
	for transfer, err := range workload.Transfers {
		require.NoError(t, err)
		transfers = append(transfers, transfer)
	}
	return transfers
}

func TestSyntheticLoadHasTheSpecifiedDistribution(t *testing.T) {
	definition := &scenario.Scenario{Accounts: 5_000_000, Load: []scenario.Phase{
		{Source: "osprey", Rate: 10_000, Start: 5, Duration: 10, OrderedFraction: 0.2, Timeout: []scenario.Seconds{10, 60}},
	}}
	workload := NewSynthetic(definition, 1, Unsharded)
	transfers := collectTransfers(t, workload)
	computeShare := func(matches func(index int) bool) (share float64) {
		for index := 1; index < len(transfers); index++ {
			if matches(index) {
				share++
			}
		}
		return share / float64(len(transfers)-1)
	}

	require.Equal(t, [2]bool{false, true}, workload.UsesOrdered)
	require.InEpsilon(t, 100_000, len(transfers), 0.02)
	require.Greater(t, transfers[0].Offset, 5*time.Second)
	require.Less(t, transfers[len(transfers)-1].Offset, workload.Duration)
	require.Greater(t, computeShare(func(index int) bool { return transfers[index].Sender == 0 }), 0.1)
	require.InDelta(t, 0.1, computeShare(func(index int) bool { return transfers[index].FirstTimeReceiver != protocol.Address{} }), 0.01)
	require.InDelta(t, 0.2, computeShare(func(index int) bool { return transfers[index].Channel == ChannelOrdered }), 0.01)
	require.InDelta(t, 0.2, computeShare(func(index int) bool { return transfers[index].Timeout < 20*time.Second }), 0.01)
	// An exponential interval exceeds its mean with probability 1/e.
	require.InDelta(t, 0.368, computeShare(func(index int) bool { return transfers[index].Offset-transfers[index-1].Offset > 100*time.Microsecond }), 0.01)
}

func TestSeedAndShardDetermineTheLoad(t *testing.T) {
	definition := &scenario.Scenario{Accounts: 100, Load: []scenario.Phase{{Source: "kestrel", Rate: 4000, Duration: 1}}}
	generate := func(seed uint64, shardIndex int) []Transfer {
		return collectTransfers(t, NewSynthetic(definition, seed, Shard{Index: shardIndex, Count: 2}))
	}
	require.InEpsilon(t, 2000, len(generate(7, 0)), 0.1)
	require.Equal(t, generate(7, 0), generate(7, 0))
	require.NotEqual(t, generate(7, 0), generate(8, 0))
	require.NotEqual(t, generate(7, 0), generate(7, 1))
}

func TestOverlappingPhasesAreMergedByOffset(t *testing.T) {
	definition := &scenario.Scenario{Accounts: 100, Load: []scenario.Phase{
		{Source: "kestrel", Rate: 100, Start: 1, Duration: 2, Sender: new(uint64(42))},
		{Source: "osprey", Rate: 100, Duration: 2},
		{Source: "osprey", Rate: 0, Duration: 2},
	}}
	var previousOffset time.Duration
	for _, transfer := range collectTransfers(t, NewSynthetic(definition, 1, Unsharded)) {
		require.GreaterOrEqual(t, transfer.Offset, previousOffset)
		require.Equal(t, transfer.SourceIndex, transfer.PhaseIndex)
		require.True(t, transfer.PhaseIndex != 0 || transfer.Sender == 42)
		previousOffset = transfer.Offset
	}
	require.Greater(t, previousOffset, 2*time.Second)
}

func TestEachChannelOwnerIsDrawnUniformlyInOneShard(t *testing.T) {
	definition := &scenario.Scenario{Accounts: 100, Load: []scenario.Phase{{Source: "osprey", Rate: 10_000, Duration: 1, OwnChannels: 5}}}
	transferCounts := make([]int, 5)
	for shardIndex, expectedOwners := range []map[uint64]bool{{0: true, 2: true, 4: true}, {1: true, 3: true}} {
		shard := NewSynthetic(definition, 1, Shard{Index: shardIndex, Count: 2})
		require.Equal(t, [2]map[uint64]bool{{}, expectedOwners}, shard.ChannelOwners)
		for _, transfer := range collectTransfers(t, shard) {
			require.True(t, transfer.Channel == ChannelOwn && expectedOwners[transfer.Sender])
			transferCounts[transfer.Sender]++
		}
	}
	require.InEpsilonSlice(t, slices.Repeat([]int{2000}, 5), transferCounts, 0.1)
}

func TestOtherShardsSendWhatASmallLastShardLeaves(t *testing.T) {
	for index, expected := range []float64{490, 490, 20} {
		require.InDelta(t, expected, Shard{Index: index, Count: 3, LastFraction: 0.02}.divideRate(1000), 1e-9)
	}
}

func TestFeeIsAMultipleOfTheLeastThatTheTransferMustPay(t *testing.T) {
	for expected, transfer := range map[string]Transfer{
		"3": {}, "6": {HasPaymentID: true}, "30": {FeeMultiple: 10}, "60": {HasPaymentID: true, FeeMultiple: 10}, "4": {FeeMultiple: 1.1},
	} {
		require.Equal(t, expected, transfer.ComputeFee(protocol.NewAmount(3)).String())
	}
}
