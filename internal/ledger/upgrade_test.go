package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestUpgradeKeepsBalancesChannelsAndBatchesInFlight(t *testing.T) {
	f := newVersion1Fixture(t)
	model := newPromiseModel(t, f.Pair)
	channelID := f.openOrderedChannel(false)
	credited := f.sendBatch(channelID, 3)
	model.checkNewBlocks()
	f.Osprey.CommitRelays(f.fetchDelivery(credited))
	f.sendBatch(channelID, 1000)
	f.sendBatch(0, 2, 1000)
	before := f.Kestrel.State()

	f.Upgrade()
	after := f.Kestrel.State()
	require.Equal(t, before.BalancesRoot(), after.BalancesRoot())
	require.Equal(t, before.ListSupplies(), after.ListSupplies())
	require.Equal(t, slices.Collect(before.Channels().Batches(protocol.BatchID{})), slices.Collect(after.Channels().Batches(protocol.BatchID{})))
	// The credited packet has expired by now, so a moved receipt would refund it.
	_, _, err := f.Osprey.State().BuildRelayMessage(protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: channelID})
	require.ErrorIs(t, err, ledger.ErrNotProvable)
	requireNoEffect(t, f.Osprey, channel.ErrAlreadyReceived, f.fetchDelivery(credited))
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeUpgradePending, signTransfer(f.Kestrel, channelID)), "2 packets")

	model.finishTransfers()
	require.Equal(t, orderedStreamID, f.sendBatch(channelID, 1000).StreamID)
	model.finishTransfers()
	require.EqualValues(t, 4*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	requireEverySnapshotContinues(t, f.Kestrel)
}

func TestLedgersActivateIndependently(t *testing.T) {
	f := newVersion1Fixture(t)
	executed := signTransfer(f.Kestrel, 0)
	unexecuted := signTransfer(f.Kestrel, 0)
	f.Kestrel.CommitTransactions(executed)
	upgrade := f.Kestrel.BuildUpgrade()
	upgrade.Height = 6
	scheduled, isPending := f.Kestrel.CommitGovernance(*upgrade).State.ScheduledUpgrade()
	require.True(t, isPending)
	require.Equal(t, ledger.Upgrade{Version: protocol.Version2, ActivationHeight: 6}, scheduled)
	f.Kestrel.CommitEmptyBlocks(4)
	require.Equal(t, protocol.Version1, f.Kestrel.GetBlock(5).Trailer.Version())
	require.EqualValues(t, 6, f.Kestrel.GetBlock(6).Trailer.ActivationHeight)

	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeObsoleteVersion, unexecuted), "proofrelay network upgrade")
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeDuplicate, executed), "already executed")
	f.Osprey.CommitTransactions(signTransfer(f.Osprey, 0))
	f.RelayUntilIdle()
	require.EqualValues(t, transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	require.EqualValues(t, transferAmount, f.Kestrel.GetBalance(receiverAddress, "osprey/uosp"))

	f.Osprey.Upgrade()
	waiting := signTransfer(f.Kestrel, 0)
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeUpgradePending, waiting), "ledger osprey")
	f.Kestrel.CommitLatestHeader()
	require.Empty(t, f.Kestrel.CommitTransactions(waiting).Skipped)
	requireEverySnapshotContinues(t, f.Osprey)
}

// Release 0.1.0 refuses these blocks, so accepting one would let a single proposer halt its validators.
func TestVersion1BlockCannotSkipWhatRelease010CannotDecode(t *testing.T) {
	host := newVersion1Fixture(t).Kestrel
	early := host.BuildTransaction(host.BuildTransfer(1))
	early.NetworkID = host.Parameters.NetworkID
	unapproved := host.BuildUpgrade()
	unapproved.Approvals = nil
	lowFee := host.BuildTransfer(1)
	lowFee.Fee = protocol.NewAmount(ledgertest.MinimumFee - 1)
	unknownDenom := host.BuildTransfer(1)
	unknownDenom.Denom = "ueur"
	for code, transaction := range map[protocol.Code]protocol.SignedTransaction{
		protocol.CodeUpgradePending: early.Sign(ledgertest.DeriveAccountKey(0)),
		protocol.CodeUnauthorized:   host.SignOperation(0, unapproved),
		protocol.CodeFeeTooLow:      host.SignOperation(0, lowFee),
		protocol.CodeUnknownDenom:   host.SignOperation(0, unknownDenom),
	} {
		block := &ledger.Block{Bundles: []*ledger.Bundle{host.BuildBundle(signTransfer(host, 0), transaction)}}
		_, err := host.State().Execute(block)
		require.Equal(t, code, protocol.GetRejectionCode(err))
		proposed, _ := host.CommitProposal(block, ledger.ProposalOptions{})
		require.Equal(t, 1, proposed.Counts.Transactions)
	}
	for _, operation := range []protocol.Operation{buildCloseChannel(1), host.Approve(buildListing("ueur"))} {
		_, err := host.Parameters.PrepareTransaction(host.SignOperation(0, operation))
		require.ErrorContains(t, err, "needs protocol version 2")
	}
}

func TestUpgradeNamesItsNetworkAndTheNextVersion(t *testing.T) {
	host := newVersion1Fixture(t).Kestrel
	_, err := host.Parameters.PrepareTransaction(host.SignOperation(0, newTestNetwork(t, protocol.Version1).Kestrel.BuildUpgrade()))
	require.Equal(t, protocol.CodeWrongNetwork, protocol.GetRejectionCode(err))
	skipping := host.BuildUpgrade()
	skipping.Version++
	bundle := host.BuildBundle(host.SignOperation(0, host.Approve(skipping)))
	require.ErrorContains(t, host.State().CheckTransaction(&bundle.Transactions[0]), "the next is 2")
}

func TestExecutionStopsBeforeAnUnknownVersion(t *testing.T) {
	host := newFixture(t).Kestrel
	require.NoError(t, host.CommitGovernance(*host.BuildUpgrade()).State.CheckVersion())
	host.CommitEmptyBlocks(1)
	restored := restoreState(t, host, host.Height())
	require.ErrorContains(t, restored.CheckVersion(), fmt.Sprintf("runs version %d from height 3", protocol.LatestVersion+1))
	_, err := restored.Execute(new(ledger.Block))
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
}

func TestVersion1PacketWithAFarTimeoutWaitsInsteadOfBeingDeclined(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
		for name, restrict := range map[string]func(*protocol.DenomParameters){
			"pause": func(denom *protocol.DenomParameters) { denom.Paused = true },
			"limit": func(denom *protocol.DenomParameters) {
				denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 120, MaxInflow: protocol.NewAmount(transferFlow)}
			},
		} {
			t.Run(fmt.Sprintf("%s at version %d", name, version), func(t *testing.T) {
				f := newVersion1Fixture(t)
				far := f.sendBatch(0, 1000, math.MaxUint64)
				near := f.sendBatch(0, 20, 20)
				for f.Osprey.State().Version() < version {
					f.Upgrade()
				}
				unrestricted := *f.Osprey.State().LedgerParameters().FindDenom(voucherDenom)
				f.Osprey.UpdateDenom(voucherDenom, restrict)

				block := f.Osprey.BuildRelayBlock(f.fetchDelivery(far), f.fetchDelivery(near))
				_, err := f.Osprey.State().CheckRelay(f.fetchDelivery(far))
				require.EqualValues(t, "credit_blocked", ledger.GetRelayReason(err))
				_, err = f.Osprey.State().Execute(block)
				require.Equal(t, version == protocol.Version2, err == nil, "a block of release 0.2.0 stays valid; error: %v", err)
				proposed, _ := f.Osprey.CommitProposal(block, ledger.ProposalOptions{})
				received := ledgertest.DecodeEvents[*protocol.BatchReceived](t, proposed)
				require.Len(t, received, 1)
				require.Equal(t, near, received[0].Batch.BatchID)

				f.Osprey.UpdateDenom(voucherDenom, func(denom *protocol.DenomParameters) { *denom = unrestricted })
				require.Equal(t, 2, f.Osprey.CommitRelays(f.fetchDelivery(far)).Counts.CreditedPackets)
				f.Osprey.CommitEmptyBlocks(20)
				f.RelayUntilIdle()
				require.Zero(t, f.Kestrel.State().Channels().LiveCounts())
			})
		}
	}
}
