package ledger_test

import (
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

// BenchmarkOrderedChannels measures 12 seconds at 3,000 transfers per second over 20,000 ordered channels.
func BenchmarkOrderedChannels(b *testing.B) {
	const channelCount = 20_000
	const transferCount = 36_000
	source := newShapePair(b).Osprey
	destination := source.Counterparty
	source.CommitBlock(buildShapedBlock(source, channelCount, func(uint64) protocol.Operation { return buildOpenChannel(source) }))
	measureBlock := func(name string, host *ledgertest.Ledger, block *ledger.Block) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := host.State().Execute(block)
				require.NoError(b, err)
			}
		})
		host.CommitBlock(block)
	}
	transfers := buildShapedBlock(source, transferCount, func(index uint64) protocol.Operation {
		transfer := source.BuildTransfer(1)
		transfer.ChannelID = 1 + index*7919%channelCount
		return transfer
	})
	measureFinish(b, source.State(), transfers)
	measureBlock("send", source, transfers)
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
