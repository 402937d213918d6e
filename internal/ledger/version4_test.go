package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func getEntry(block *ledgertest.FinalizedBlock, key []byte) []byte {
	return block.State.Channels().GetEntry(key)
}

func TestAccumulatorHasEveryBlockFromTheOneBeforeVersion4(t *testing.T) {
	for version, firstHeight := range map[protocol.Version]uint64{protocol.Version3: 2, protocol.Version4: 1} {
		host := newFixtureAt(t, version).Kestrel
		if version == protocol.Version3 {
			host.Upgrade()
		}
		host.CommitEmptyBlocks(9)
		var leafHashes []protocol.Hash
		for height := uint64(1); height <= host.Height(); height++ {
			encoded := getEntry(host.GetBlock(height), protocol.BuildBlockAccumulatorKey())
			if height <= firstHeight {
				require.Nil(t, encoded)
				continue
			}
			leafHashes = append(leafHashes, protocol.BlockLeaf{Height: height - 1, BlockHash: host.GetBlock(height - 1).Header.Hash()}.Hash())
			accumulator, err := protocol.DecodeBlockAccumulator(encoded)
			require.NoError(t, err)
			require.Equal(t, []uint64{firstHeight, height - firstHeight}, []uint64{accumulator.FirstHeight, accumulator.LeafCount})
			require.Equal(t, protocol.ComputeMerkleRoot(leafHashes), accumulator.Root())
		}
	}
}

func TestStateWithoutItsBlockHashExecutesNothing(t *testing.T) {
	host := newFixture(t).Kestrel
	result, err := host.State().Execute(new(ledger.Block))
	require.NoError(t, err)
	require.Panics(t, func() { _, _ = result.State.Execute(new(ledger.Block)) })
}

func TestSealNeedsVersion4AndBlocksBeforeTheAccumulator(t *testing.T) {
	host := newFixtureAt(t, protocol.Version3).Kestrel
	signSeal := func(leafCount uint64) protocol.SignedTransaction {
		seal := protocol.HistorySeal{LeafCount: leafCount, Root: protocol.Hash{byte(leafCount)}}
		return host.SignOperation(0, host.Approve(&protocol.Governance{Action: protocol.ActionSealHistory, Seal: seal}))
	}
	_, err := host.Parameters.PrepareTransaction(signSeal(0))
	require.Equal(t, protocol.CodeInvalidField, protocol.GetRejectionCode(err))
	host.CommitEmptyBlocks(3)
	host.CommitGovernance(*host.BuildUpgrade())
	_, err = host.State().Execute(&ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(signSeal(1))}})
	require.Equal(t, protocol.CodeUpgradePending, protocol.GetRejectionCode(err), "release 0.3.0 cannot decode this block")
	host.CommitEmptyBlocks(1)

	// The first leaf is block 5. The first block of version 4 has no stored accumulator to consult.
	for _, leafCount := range []uint64{4, 2} {
		block := host.CommitTransactions(signSeal(5), signSeal(leafCount))
		require.Len(t, block.Skipped, 1)
		require.ErrorContains(t, block.Skipped[0].Reason, "only 4 blocks")
		seal, err := protocol.DecodeHistorySeal(getEntry(block, protocol.BuildHistorySealKey()))
		require.NoError(t, err)
		require.Equal(t, protocol.HistorySeal{LeafCount: leafCount, Root: protocol.Hash{byte(leafCount)}}, seal)
	}
}

func TestBlockListsTheRootsThatItsRecoveryDiscards(t *testing.T) {
	f := newFixture(t)
	host := f.Kestrel
	f.Osprey.CommitEmptyBlocks(2)
	freeze := host.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	recovery := &protocol.Governance{Action: protocol.ActionRecoverClient, Validators: host.State().Client().Validators(), Height: 7}
	host.Approve(recovery).Sequence++
	for index, approval := range recovery.Approvals {
		recovery.Approvals[index] = recovery.SignApproval(host.ID, host.GetValidatorKey(approval.PublicKey))
	}
	block := host.BuildRelayBlock(host.FetchHeader(1), host.FetchHeader(2))
	block.Bundles = []*ledger.Bundle{host.BuildBundle(host.SignOperation(0, freeze), host.SignOperation(0, recovery))}
	finalized := host.CommitBlock(block)
	require.Empty(t, finalized.Skipped)
	require.Equal(t, []*protocol.RootsVerified{{Roots: []protocol.VerifiedRoot{
		{Height: 1, ProtocolRoot: f.Osprey.GetBlock(1).Trailer.ProtocolRoot},
		{Height: 2, ProtocolRoot: f.Osprey.GetBlock(2).Trailer.ProtocolRoot},
	}}}, ledgertest.DecodeEvents[*protocol.RootsVerified](t, finalized))
	state, err := protocol.DecodeLightClientState(getEntry(finalized, protocol.BuildLightClientKey()))
	require.NoError(t, err)
	require.Empty(t, state.Roots)
	require.EqualValues(t, 7, state.LatestHeight())
}

func TestSettlementCreditsFillEachEventButTheLast(t *testing.T) {
	f := newFixture(t)
	f.sendBatch(0, slices.Repeat([]uint64{1}, protocol.MaxEventEntries)...)
	f.Osprey.CommitEmptyBlocks(1)
	block := f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...)
	events := ledgertest.DecodeEvents[*protocol.SettlementsPaid](t, block)
	require.Len(t, events, 2)
	require.Len(t, events[0].Payments, protocol.MaxEventEntries)
	require.Equal(t, []protocol.SettlementPayment{{
		BatchID: events[0].Payments[0].BatchID, Account: ledgertest.RelayerAddress, Denom: nativeDenom, Fee: protocol.NewAmount(protocol.MaxEventEntries),
	}}, events[1].Payments)

	all := ledgertest.DecodeEvents[protocol.Event](t, block)
	var leafHashes []protocol.Hash
	for _, event := range all {
		leafHashes = append(leafHashes, protocol.HashEventEntries(event))
	}
	roots := ledgertest.DecodeEvents[*protocol.RootsVerified](t, block)[0]
	for offset, expected := range []protocol.Event{&protocol.SettlementsPaid{Payments: events[0].Payments[:1]}, events[1], roots} {
		eventIndex := len(all) - 4 + offset
		proof := protocol.EntryProof{
			Kind: expected.Kind(), Entry: protocol.BuildEntryTree(all[eventIndex]).ProveLeaf(0), EventPath: protocol.NewMerkleTree(leafHashes).BuildPath(eventIndex),
		}
		proven, err := proof.Verify(block.Trailer.EntriesRoot)
		require.NoError(t, err)
		require.Equal(t, expected, proven)
	}
}

func TestFlowLimitsOfTheGenesisBindBlock1(t *testing.T) {
	limit := protocol.NewAmount(transferAmount + 1) // The flow includes the delivery share.
	pair := ledgertest.NewPair(t, ledgertest.Options{FlowLimits: map[string][]genesis.FlowLimit{
		"kestrel": {{Denom: nativeDenom, WindowSeconds: 600, MaxOutflow: limit}},
		"osprey":  {{Denom: "kestrel/uusd", WindowSeconds: 600, MaxInflow: limit}},
	}})
	host := pair.Kestrel
	limitedInbound := host.BuildTransfer(2 * transferAmount)
	limitedInbound.Denom = "uusd"
	block := host.CommitTransactions(signTransfer(host, 0), signTransfer(host, 0), host.SignOperation(0, limitedInbound))
	require.Len(t, block.Skipped, 1)
	require.Equal(t, protocol.CodeFlowLimitExceeded, protocol.GetRejectionCode(block.Skipped[0].Reason))
	delivery := pair.Osprey.CommitRelays(pair.Osprey.ListPendingRelays()...)
	require.Equal(t, protocol.Bitmap{1}, ledgertest.DecodeEvents[*protocol.BatchReceived](t, delivery)[0].Credited)
	require.Len(t, host.CommitTransactions(signTransfer(host, 0)).Skipped, 1, "block 1 has used the quota")
	require.Equal(t, host.State().DescribeDenoms(), restoreState(t, host, host.Height()).DescribeDenoms())
}
