package ledger_test

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// One 12-second block at 30,000 transfers per second.
const (
	benchmarkAccountCount  = 5_000_000
	benchmarkTransferCount = 360_000
	benchmarkBundleSize    = 200
	benchmarkTimeoutBlocks = 3
)

var benchmarkRandom = rand.New(rand.NewPCG(1, 2))

func drawUniformAccount() uint64 { return benchmarkRandom.Uint64N(benchmarkAccountCount) }

// BenchmarkBlock measures each stage of one large block. "zipf" is the traffic of the scenarios;
// "uniform" is the worst case, in which almost every transfer touches two new balances.
func BenchmarkBlock(b *testing.B) {
	addresses := make([]protocol.Address, benchmarkAccountCount)
	for index := range addresses {
		addresses[index] = buildPlaceholderKey(uint64(index)).Address()
	}
	b.Run("zipf", func(b *testing.B) {
		benchmarkStages(b, addresses, rand.NewZipf(benchmarkRandom, 1.1, 1, benchmarkAccountCount-1).Uint64)
	})
	b.Run("uniform", func(b *testing.B) {
		benchmarkStages(b, addresses, drawUniformAccount)
	})
}

func benchmarkStages(b *testing.B, addresses []protocol.Address, drawAccount func() uint64) {
	pair := ledgertest.NewPair(b, ledgertest.Options{ExtraAddresses: addresses})
	source := pair.Osprey
	destination := pair.Kestrel

	// Earlier blocks scatter the trie over the heap, and leave replay IDs and older states behind.
	for range 2 {
		source.CommitBlock(buildTransferBlock(source, drawUniformAccount))
		pair.RelayUntilIdle()
	}

	transfers := buildTransferBlock(source, drawAccount)
	measureStage(b, "prepare_bundles", func(b *testing.B) {
		for _, bundle := range transfers.Bundles {
			_, err := source.Parameters.PrepareBundle(bundle.Body)
			require.NoError(b, err)
		}
	})
	measureStage(b, "admit", func(b *testing.B) {
		for _, bundle := range transfers.Bundles {
			for index := range bundle.Transactions {
				if err := source.State().CheckTransaction(&bundle.Transactions[index]); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
	measureStage(b, "collect_garbage", func(*testing.B) { runtime.GC() })
	measureExecution(b, "send", source.State(), transfers, ledger.Counts{Transactions: benchmarkTransferCount, SentPackets: benchmarkTransferCount})
	measureFinish(b, source.State(), transfers)
	measureStage(b, "propose", func(b *testing.B) {
		builder := source.State().StartProposal(ledger.ProposalOptions{})
		builder.AddBundles(transfers.Bundles)
		require.Equal(b, benchmarkTransferCount, builder.Finish(ledgertest.ProposerAddress, nil).Result.Counts.Transactions)
	})
	source.CommitBlock(transfers)

	deliveries := destination.ListPendingRelays()
	measureStage(b, "prepare_batches", func(b *testing.B) {
		for _, relay := range deliveries {
			_, err := destination.Parameters.PrepareRelay(relay.Envelope, relay.Body.Encoded)
			require.NoError(b, err)
		}
	})
	measureExecution(b, "deliver", destination.State(), destination.BuildRelayBlock(deliveries...), ledger.Counts{CreditedPackets: benchmarkTransferCount})

	beforeDelivery := *destination
	destination.CommitRelays(deliveries...)
	measureExecution(b, "acknowledge", source.State(), source.BuildRelayBlock(source.ListPendingRelays()...), ledger.Counts{AcknowledgedPackets: benchmarkTransferCount})

	*destination = beforeDelivery
	destination.CommitEmptyBlocks(benchmarkTimeoutBlocks)
	measureExecution(b, "refund", source.State(), source.BuildRelayBlock(source.ListPendingRelays()...), ledger.Counts{RefundedPackets: benchmarkTransferCount})
}

// buildPlaceholderKey returns a public key with no private key. Execution verifies no signature.
func buildPlaceholderKey(accountIndex uint64) (publicKey protocol.PublicKey) {
	binary.BigEndian.PutUint64(publicKey[:], accountIndex)
	return publicKey
}

func encodeUnsigned(source *ledgertest.Ledger, accountIndex uint64, operation protocol.Operation) protocol.SignedTransaction {
	transaction := source.BuildTransaction(operation)
	transaction.Signer = buildPlaceholderKey(accountIndex)
	return append(transaction.AppendSignedBytes(nil), make([]byte, protocol.SignatureSize)...)
}

func buildTransferBlock(source *ledgertest.Ledger, drawAccount func() uint64) *ledger.Block {
	block := &ledger.Block{Proposer: ledgertest.ProposerAddress}
	transactions := make([]protocol.SignedTransaction, benchmarkBundleSize)
	for index := range benchmarkTransferCount {
		receiverIndex := drawAccount()
		if index%10 == 0 {
			receiverIndex = benchmarkAccountCount + uint64(index)
		}
		transfer := source.BuildTransfer(1000)
		transfer.Receiver = buildPlaceholderKey(receiverIndex).Address()
		transfer.TimeoutHeight = source.Counterparty.Height() + benchmarkTimeoutBlocks
		transactions[index%benchmarkBundleSize] = encodeUnsigned(source, drawAccount(), transfer)
		if (index+1)%benchmarkBundleSize == 0 {
			block.Bundles = append(block.Bundles, source.BuildBundle(transactions...))
		}
	}
	return block
}

func measureExecution(b *testing.B, name string, state *ledger.State, block *ledger.Block, expected ledger.Counts) {
	measureStage(b, name, func(b *testing.B) {
		result, err := state.Execute(block)
		require.NoError(b, err)
		require.Equal(b, expected, result.Counts)
	})
}

// measureFinish times only what remains at the end of a slot in which the bundles were executed in 12 steps, and
// hashed before the last.
func measureFinish(b *testing.B, state *ledger.State, block *ledger.Block) {
	b.Run("finish", func(b *testing.B) {
		steps := slices.Collect(slices.Chunk(block.Bundles, (len(block.Bundles)+11)/12))
		for b.Loop() {
			b.StopTimer()
			execution := state.StartExecution()
			for index, bundles := range steps {
				if index == len(steps)-1 {
					execution.HashChanges()
				}
				require.NoError(b, execution.AddBundles(bundles))
			}
			b.StartTimer()
			_, err := execution.Finish(block.Proposer, block.Relays)
			require.NoError(b, err)
		}
	})
}

func measureStage(b *testing.B, name string, runStage func(b *testing.B)) {
	measureTransfers(b, name, benchmarkTransferCount, runStage)
}

func measureTransfers(b *testing.B, name string, transfersPerRun int, runStage func(b *testing.B)) {
	b.Run(name, func(b *testing.B) {
		runStage(b) // Verifies proofs and headers, as a relay pool does before a block.
		runtime.GC()
		b.ReportAllocs()
		startCPUTime := getCPUTime(b)
		for b.Loop() {
			runStage(b)
		}
		transferCount := float64(b.N * transfersPerRun)
		b.ReportMetric(float64(b.Elapsed())/transferCount, "wall-ns/transfer")
		b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/transferCount, "cpu-ns/transfer")
	})
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIdleChannels measures a block of one transfer next to many channels with no traffic.
func BenchmarkIdleChannels(b *testing.B) {
	source := ledgertest.NewPair(b, ledgertest.Options{}).Kestrel
	measureBlock := func(b *testing.B) {
		block := &ledger.Block{Bundles: []*ledger.Bundle{source.BuildBundle(source.SignOperation(0, source.BuildTransfer(1)))}}
		for b.Loop() {
			_, err := source.State().Execute(block)
			require.NoError(b, err)
		}
	}
	b.Run("0", measureBlock)
	for range 100 {
		transactions := make([]protocol.SignedTransaction, 1000)
		for index := range transactions {
			transactions[index] = source.SignOperation(0, &protocol.OpenChannel{FeeDenom: nativeDenom, Fee: minimumFee})
		}
		source.CommitTransactions(transactions...)
	}
	b.Run("100000", measureBlock)
}
