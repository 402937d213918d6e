package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const channelDeposit = 1000 * ledgertest.MinimumFee

func listChangeKinds(t *testing.T, block *ledgertest.FinalizedBlock) (kinds []protocol.ChannelChangeKind) {
	for _, event := range ledgertest.DecodeEvents[*protocol.ChannelsChanged](t, block) {
		for _, change := range event.Changes {
			kinds = append(kinds, change.Kind)
		}
	}
	return kinds
}

func TestBatchCountDependsOnlyOnPacketCount(t *testing.T) {
	const channelCount = 3000
	f := newFixture(t)
	var openings, transfers []protocol.SignedTransaction
	for index := range uint64(channelCount) {
		opening := buildOpenChannel(f.Kestrel)
		opening.Ordered = index%3 != 0
		openings = append(openings, f.Kestrel.SignOperation(0, opening))
		transfers = append(transfers, signTransfer(f.Kestrel, index+1))
	}
	f.Kestrel.CommitTransactions(openings...)
	sent := f.Kestrel.CommitTransactions(transfers...)
	require.Equal(t, channel.LiveCounts{Commitments: 3, Packets: channelCount}, sent.State.Channels().LiveCounts())
	f.RelayUntilIdle()
	require.EqualValues(t, channelCount*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
}

func TestExpiredPacketClosesOnlyItsOwnChannelOfTheStream(t *testing.T) {
	f := newFixture(t)
	stopped := f.openOrderedChannel(false)
	other := f.openOrderedChannel(false)
	expired := f.sendBatch(stopped, 1, 1000)
	f.Kestrel.CommitTransactions(signTransfer(f.Kestrel, other), signTransfer(f.Kestrel, stopped), signTransfer(f.Kestrel, other))
	f.Osprey.CommitEmptyBlocks(1)

	// A proof of absence refunds, but the batch stays so that the stream has no hole.
	require.Equal(t, 2, f.Kestrel.CommitRelays(f.fetchTimeout(expired)).Counts.RefundedPackets)
	requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchTimeout(expired))
	require.Zero(t, f.Osprey.CommitRelays(f.fetchDelivery(expired)).Counts.CreditedPackets)
	progress, err := f.Kestrel.State().CheckRelay(f.fetchAcknowledgement(expired))
	require.NoError(t, err)
	require.EqualValues(t, 3, progress)

	f.RelayUntilIdle()
	require.EqualValues(t, 2*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	require.Equal(t, protocol.SendState{NextBatchIndex: 3, SettledBelow: 3, ClosedAt: protocol.NeverClosed}, f.getSendState(orderedStreamID))
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeChannelClosed, signTransfer(f.Kestrel, stopped)), "open a new channel")
	require.Empty(t, f.Kestrel.CommitTransactions(signTransfer(f.Kestrel, other)).Skipped)
}

func TestClosedChannelIsDeletedOnBothLedgersAndReturnsTheDepositPaid(t *testing.T) {
	f := newFixture(t)
	channelID := f.openOrderedChannel(false)
	require.EqualValues(t, ledgertest.InitialBalance-3-channelDeposit, f.Kestrel.GetBalance(senderAddress, nativeDenom))
	f.sendBatch(channelID, 1000)
	f.RelayUntilIdle()
	_, hasEnd := f.Osprey.State().Channels().GetChannelEnd(channelID)
	require.True(t, hasEnd)
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 100, ChannelDepositMultiplier: 7}
	f.Kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateLimits, Limits: limits})

	// A transfer in the block of the close precedes it, and a second close pays nothing.
	closing := buildCloseChannel(channelID)
	closed := f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, closing), signTransfer(f.Kestrel, channelID), f.Kestrel.SignOperation(0, closing))
	require.Equal(t, 2, closed.Counts.Transactions)
	require.Equal(t, []protocol.ChannelChangeKind{protocol.ChannelClosed}, listChangeKinds(t, closed))
	received := f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)
	require.Equal(t, 1, received.Counts.CreditedPackets)
	require.Equal(t, []protocol.ChannelChangeKind{protocol.ChannelEndDeleted}, listChangeKinds(t, received))
	_, hasEnd = f.Osprey.State().Channels().GetChannelEnd(channelID)
	require.False(t, hasEnd)

	settled := f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...)
	require.Equal(t, []protocol.ChannelChangeKind{protocol.ChannelDeleted}, listChangeKinds(t, settled))
	require.EqualValues(t, ledgertest.InitialBalance-4*3-2*transferAmount, f.Kestrel.GetBalance(senderAddress, nativeDenom))
	require.Len(t, slices.Collect(settled.State.Channels().Channels(0)), 1)
	require.Equal(t, channelID+1, f.openOrderedChannel(false))
}

func TestOpeningNeedsTheDepositAndOnlyTheOpenerCloses(t *testing.T) {
	f := newFixture(t)
	host := f.Kestrel
	closing := buildCloseChannel(f.openOrderedChannel(true))
	require.ErrorContains(t, requireSkipped(t, host, protocol.CodeUnauthorized, host.SignOperation(2, closing)), "opener")
	_, err := host.Parameters.PrepareTransaction(host.SignOperation(0, buildCloseChannel(0)))
	require.ErrorContains(t, err, "channel 0 never closes")

	host.CommitTransactions(host.SignOperation(2, host.BuildTransfer(ledgertest.InitialBalance-channelDeposit-5)))
	err = requireSkipped(t, host, protocol.CodeInsufficientFunds, host.SignOperation(2, buildOpenChannel(host)))
	require.ErrorContains(t, err, "needs 3003 ukes including any channel deposit, but the sender has 3002")
}

func TestDeclinedPacketsKeepNoOtherPacketInState(t *testing.T) {
	f := newFixture(t)
	model := newPromiseModel(t, f.Pair)
	setPaused(f.Osprey, "kestrel/uusd", true)
	transactions := signRepeatedly(protocol.MaxBatchPackets, func() protocol.SignedTransaction { return signTransfer(f.Kestrel, 0) })
	for index, timeoutHeight := range map[int]uint64{7: 5, 900: 20} {
		declined := f.Kestrel.BuildTransfer(uint64(index))
		declined.Denom = "uusd"
		declined.TimeoutHeight = timeoutHeight
		transactions[index] = f.Kestrel.SignOperation(2, declined)
	}
	require.Greater(t, len(encodeSnapshot(t, f.Kestrel.CommitTransactions(transactions...).State)), 60_000)
	f.Kestrel.CommitEmptyBlocks(int(f.Kestrel.Parameters.MaxValidityBlocks))
	model.relayPending(f.Osprey)
	model.relayPending(f.Kestrel)

	snapshot := encodeSnapshot(t, f.Kestrel.State())
	require.Less(t, len(snapshot), 3000)
	snapshot[len(snapshot)-1] ^= 1
	_, err := ledger.ReadSnapshot(f.Kestrel.Parameters, bytes.NewReader(snapshot), readClaimedRoots(snapshot))
	require.ErrorContains(t, err, "unsettled packets have digest")
	_, _, err = f.Kestrel.State().BuildRelayMessage(protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: unorderedStreamID})
	require.ErrorIs(t, err, ledger.ErrNotProvable)

	f.Osprey.CommitEmptyBlocks(3)
	require.Equal(t, ledger.Counts{RefundedPackets: 1}, f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...).Counts)
	model.finishTransfers()
	requireEverySnapshotContinues(t, f.Kestrel)
}

func TestPruningPastADeclinedPacketAllowsNoSecondOutcome(t *testing.T) {
	f := newFixture(t)
	setFlowLimit(f.Osprey, voucherDenom, 0, transferFlow)
	declined := f.sendBatch(0, 20, 20)
	credited := f.sendBatch(0, 20)
	deliveries := []*ledger.Relay{f.fetchDelivery(declined), f.fetchDelivery(credited)}
	f.Osprey.CommitRelays(deliveries[0])
	setFlowLimit(f.Osprey, voucherDenom, 0, 10*transferFlow)
	f.RelayUntilIdle()
	require.Equal(t, protocol.SendState{NextSequence: 2, NextBatchIndex: 2, ClosedAt: protocol.NeverClosed}, f.getSendState(unorderedStreamID))
	require.Equal(t, channel.LiveCounts{Receipts: 1}, f.Osprey.State().Channels().LiveCounts())
	for _, relay := range append(deliveries, f.fetchPruning()) {
		requireNoEffect(t, f.Osprey, channel.ErrPruned, relay)
	}

	f.Osprey.CommitEmptyBlocks(20)
	requireNoEffect(t, f.Kestrel, channel.ErrNotInFlight, f.fetchTimeout(credited))
	require.Equal(t, ledger.Counts{RefundedPackets: 1}, f.Kestrel.CommitRelays(f.fetchAcknowledgement(declined)).Counts)
	require.Zero(t, f.Osprey.CommitRelays(f.fetchPruning()).State.Channels().LiveCounts())
	requireNoEffect(t, f.Osprey, channel.ErrPruned, f.fetchPruning())
	requireEverySnapshotContinues(t, f.Osprey)
}
