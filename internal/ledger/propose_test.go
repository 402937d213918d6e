package ledger_test

import (
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func fetchAllHeaders(host *ledgertest.Ledger) (headers []*ledger.Relay) {
	for height := uint64(1); height <= host.Counterparty.Height(); height++ {
		headers = append(headers, host.FetchHeader(height))
	}
	return headers
}

func listHeaderHeights(block *ledger.Block) (heights []uint64) {
	for _, relay := range block.Relays {
		if relay.Message.Kind == protocol.RelayHeader {
			heights = append(heights, relay.Message.Height)
		}
	}
	return heights
}

// buildTransferBundle returns a bundle of funded transfers followed by unfunded ones.
func buildTransferBundle(host *ledgertest.Ledger, fundedCount, unfundedCount int) *ledger.Bundle {
	var transactions []protocol.SignedTransaction
	for _, amount := range slices.Concat(slices.Repeat([]uint64{1}, fundedCount), slices.Repeat([]uint64{ledgertest.InitialBalance}, unfundedCount)) {
		transactions = append(transactions, host.SignOperation(0, host.BuildTransfer(amount)))
	}
	return host.BuildBundle(transactions...)
}

func TestProposalHasOnlyNeededChangingAndNewestHeaders(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 1000)
		delivery := f.fetchDelivery(id)
		changeHeight := replaceValidators(f.Kestrel, f.Kestrel.DeriveValidators(10, 4))
		duplicate := f.fetchDelivery(id)
		f.Kestrel.CommitEmptyBlocks(3)

		candidates := &ledger.Block{Relays: append([]*ledger.Relay{delivery, duplicate}, fetchAllHeaders(f.Osprey)...)}
		block, proposal := f.Osprey.CommitProposal(candidates, ledger.ProposalOptions{})
		require.Equal(t, []uint64{1, changeHeight, f.Kestrel.Height()}, listHeaderHeights(proposal.Block))
		require.Equal(t, 1, block.Counts.CreditedPackets)
	})
}

func TestProposalLeavesOutMessagesWhoseHeadersDoNotFit(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		var deliveries []*ledger.Relay
		for range ledger.MaxBlockHeaders + 5 {
			deliveries = append(deliveries, f.fetchDelivery(f.sendBatch(0, 1000)))
		}
		candidates := &ledger.Block{Relays: slices.Concat(deliveries, fetchAllHeaders(f.Osprey))}
		for _, expectedCount := range []int{ledger.MaxBlockHeaders, 5} {
			block, _ := f.Osprey.CommitProposal(candidates, ledger.ProposalOptions{})
			require.Equal(t, expectedCount, block.Counts.CreditedPackets)
		}
	})
}

func TestProposalDeliversOldestSourceBlockFirst(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		channelID := f.openOrderedChannel(false)
		expectedOrder := []protocol.BatchID{f.sendBatch(channelID, 1000), f.sendBatch(0, 1000), f.sendBatch(channelID, 1000)}
		candidates := &ledger.Block{Relays: fetchAllHeaders(f.Osprey)}
		for _, id := range slices.Backward(expectedOrder) {
			candidates.Relays = append(candidates.Relays, f.fetchDelivery(id))
		}
		block, _ := f.Osprey.CommitProposal(candidates, ledger.ProposalOptions{})
		var order []protocol.BatchID
		for _, event := range ledgertest.DecodeEvents[*protocol.BatchReceived](t, block) {
			order = append(order, event.Batch.BatchID)
		}
		require.Equal(t, expectedOrder, order)
	})
}

func TestProposalWithEvidenceHasNoOtherRelayMessage(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		delivery := f.fetchDelivery(f.sendBatch(0, 1000))
		evidence := buildEvidence(f.Osprey)
		_, proposal := f.Osprey.CommitProposal(&ledger.Block{Relays: []*ledger.Relay{f.Osprey.FetchHeader(1), delivery, evidence}}, ledger.ProposalOptions{})
		require.Equal(t, []*ledger.Relay{evidence}, proposal.Block.Relays)
	})
}

func TestProposalKeepsRepacksOrDropsBundlesByFailureCount(t *testing.T) {
	host := newFixture(t).Kestrel
	kept := buildTransferBundle(host, 2, 2)
	repacked := buildTransferBundle(host, 1, 2)
	dropped := buildTransferBundle(host, 0, 1)
	block, proposal := host.CommitProposal(&ledger.Block{Bundles: []*ledger.Bundle{kept, repacked, dropped}}, ledger.ProposalOptions{})

	require.Equal(t, []*ledger.Bundle{kept, host.BuildBundle(repacked.Transactions[0].Encoded)}, proposal.Block.Bundles)
	require.Equal(t, proposal.Block.Bundles[1:], proposal.RepackedBundles)
	require.Len(t, block.Skipped, 2)
}

func TestDeliveriesAndTransactionsShareLimitedBlock(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		const maxBytes = 32 << 10
		candidates := new(ledger.Block)
		for range 60 {
			f.sendBatch(0, slices.Repeat([]uint64{1000}, 10)...)
		}
		for range 1000 {
			candidates.Bundles = append(candidates.Bundles, buildTransferBundle(f.Osprey, 1, 0))
		}
		candidates.Relays = f.Osprey.BuildRelayBlock(f.Osprey.ListPendingRelays()...).Relays

		block, proposal := f.Osprey.CommitProposal(candidates, ledger.ProposalOptions{MaxBytes: maxBytes})
		size := cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(block.Items))
		require.LessOrEqual(t, size, int64(maxBytes))
		require.Greater(t, size, int64(maxBytes/2))
		require.Greater(t, block.Counts.CreditedPackets, 150)
		require.Greater(t, block.Counts.Transactions, 150)
		require.Equal(t, candidates.Bundles[:len(proposal.Block.Bundles)], proposal.Block.Bundles)
	})
}

func TestPlannedBlockEqualsProposal(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		var planned *ledger.Block
		_, proposal := f.Kestrel.CommitProposal(f.buildMixedBlock(), ledger.ProposalOptions{OnPlan: func(block *ledger.Block) { planned = block }})
		require.Equal(t, proposal.Block, planned)
	})
}

func TestDividingABlockIntoStepsChangesNoResult(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		block := f.buildMixedBlock()
		for range 4 {
			transactions := []protocol.SignedTransaction{f.Kestrel.SignOperation(100, f.Kestrel.BuildTransfer(1))}
			for range protocol.MaxBatchPackets / 2 {
				send := &protocol.Send{Payment: f.Kestrel.BuildTransfer(1).Payment}
				transactions = append(transactions, signTransfer(f.Kestrel, 0), signTransfer(f.Kestrel, 1), f.Kestrel.SignOperation(3, send))
			}
			block.Bundles = append(block.Bundles, f.Kestrel.BuildBundle(transactions...))
		}
		parent := f.Kestrel.State()
		expected := f.Kestrel.CommitBlock(block)
		builder := parent.StartProposal(ledger.ProposalOptions{})
		for index := range block.Bundles {
			included, consumedCount := builder.AddBundles(block.Bundles[index : index+1])
			require.Equal(t, 1, consumedCount)
			require.True(t, parent.Version() == protocol.Version1 || slices.Equal(block.Bundles[index:index+1], included))
			builder.HashChanges()
		}
		for _, result := range []*ledger.Result{builder.Finish(block.Proposer, block.Relays).Result, executeInSteps(t, parent, block)} {
			require.Equal(t, expected.Trailer, result.Trailer)
			require.Equal(t, expected.Events, result.Events)
			require.Equal(t, encodeSnapshot(t, expected.State), encodeSnapshot(t, result.State))
		}
	})
}
