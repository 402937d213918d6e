package ledger_test

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const shapeSenderCount = 1000

func newShapePair(b *testing.B) *ledgertest.Pair {
	addresses := make([]protocol.Address, shapeSenderCount)
	for index := range addresses {
		addresses[index] = buildPlaceholderKey(uint64(index)).Address()
	}
	return ledgertest.NewPair(b, ledgertest.Options{ExtraAddresses: addresses})
}

func buildShapedBlock(source *ledgertest.Ledger, count int, buildOperation func(index uint64) protocol.Operation) *ledger.Block {
	transactions := make([]protocol.SignedTransaction, count)
	for index := range uint64(count) {
		transactions[index] = encodeUnsigned(source, index%shapeSenderCount, buildOperation(index))
	}
	return buildBlock(source, slices.Collect(slices.Chunk(transactions, benchmarkBundleSize))...)
}

// BenchmarkOrderedChannels measures one block of each ledger at 3,000 transfers per second, on channel 0 and
// spread at random over 100,000 ordered channels.
func BenchmarkOrderedChannels(b *testing.B) {
	for _, transferCount := range []int{6_000, 36_000} {
		for _, channelCount := range []int{0, 100_000} {
			b.Run(fmt.Sprintf("transfers=%d/channels=%d", transferCount, channelCount), func(b *testing.B) {
				benchmarkChannelStages(b, transferCount, channelCount)
			})
		}
	}
}

func benchmarkChannelStages(b *testing.B, transferCount, channelCount int) {
	pair := newShapePair(b)
	source := pair.Osprey
	destination := pair.Kestrel
	const openingsPerBlock = 25_000
	for range channelCount / openingsPerBlock {
		source.CommitBlock(buildShapedBlock(source, openingsPerBlock, func(uint64) protocol.Operation { return buildOpenChannel(source) }))
	}
	// Each channel has an earlier transfer, so the destination has its end.
	source.CommitBlock(buildShapedBlock(source, channelCount, func(index uint64) protocol.Operation {
		transfer := source.BuildTransfer(1)
		transfer.ChannelID = 1 + index
		return transfer
	}))
	destination.CommitBlock(buildStreamDeliveries(destination))
	pair.RelayUntilIdle()

	measureBlock := func(name string, host *ledgertest.Ledger, block *ledger.Block) {
		measureTransfers(b, name, transferCount, func(b *testing.B) {
			_, err := host.State().Execute(block)
			require.NoError(b, err)
		})
		host.CommitBlock(block)
	}
	measureBlock("send", source, buildShapedBlock(source, transferCount, func(index uint64) protocol.Operation {
		transfer := source.BuildTransfer(1)
		if channelCount > 0 {
			ownedIndex := benchmarkRandom.Uint64N(uint64(channelCount / shapeSenderCount))
			transfer.ChannelID = 1 + ownedIndex*shapeSenderCount + index%shapeSenderCount
		}
		return transfer
	}))
	measureBlock("deliver", destination, buildStreamDeliveries(destination))
	measureBlock("acknowledge", source, source.BuildRelayBlock(source.ListPendingRelays()...))
}

func buildStreamDeliveries(destination *ledgertest.Ledger) *ledger.Block {
	var deliveries []*ledger.Relay
	for batch := range destination.Counterparty.State().Channels().Batches(protocol.BatchID{}) {
		deliveries = append(deliveries, fetchLatestRelay(destination, protocol.RelayReceiveBatch, batch.BatchID))
	}
	return destination.BuildRelayBlock(deliveries...)
}

// BenchmarkWorstBlockMemory measures the largest blocks of the default limits: dust to new addresses, with memos and
// skipped transactions up to the byte limits, and then a full delivery lane of those packets. It reports the prepared
// block's memory plus all that its execution allocates, which bounds the peak.
func BenchmarkWorstBlockMemory(b *testing.B) {
	readMemory := func() (statistics runtime.MemStats) {
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return statistics
	}
	measureMemory := func(unit string, host *ledgertest.Ledger, buildBlock func() *ledger.Block) {
		initial := readMemory()
		block := buildBlock()
		prepared := readMemory()
		host.CommitBlock(block)
		byteCount := prepared.HeapAlloc - initial.HeapAlloc + readMemory().TotalAlloc - prepared.TotalAlloc
		for _, relay := range block.Relays {
			byteCount += uint64(relay.Size()) // Here the body aliases the source's.
		}
		b.ReportMetric(float64(byteCount)/1e6, unit)
	}
	for b.Loop() {
		source := newShapePair(b).Osprey
		count := source.State().Limits().MaxTransactions
		for _, isSend := range []bool{true, false, false, false} {
			measureMemory(map[bool]string{true: "sends-MB", false: "transfers-MB"}[isSend], source, func() *ledger.Block {
				return buildShapedBlock(source, count+count/8*99/100, func(index uint64) protocol.Operation {
					transfer := source.BuildTransfer(1 + index/uint64(count)*ledgertest.InitialBalance)
					transfer.Receiver = buildPlaceholderKey(benchmarkRandom.Uint64()).Address()
					transfer.Memo = strings.Repeat("m", 188)
					if isSend {
						return &protocol.Send{Payment: transfer.Payment}
					}
					return transfer
				})
			})
		}
		measureMemory("deliveries-MB", source.Counterparty, func() *ledger.Block { return buildStreamDeliveries(source.Counterparty) })
	}
}
