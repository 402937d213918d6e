package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOrderedBatchWaitsForPredecessor(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		channelID := f.openOrderedChannel(false)
		first := f.sendBatch(channelID, 1000)
		second := f.sendBatch(channelID, 1000)

		requireNoEffect(t, f.Osprey, channel.ErrAwaitsPredecessor, f.fetchDelivery(second))
		require.Equal(t, 2, f.Osprey.CommitRelays(f.fetchDelivery(first), f.fetchDelivery(second)).Counts.CreditedPackets)
	})
}

func TestExpiredPacketStopsVersion1OrderedChannel(t *testing.T) {
	f := newVersion1Fixture(t)
	channelID := f.openOrderedChannel(false)
	first := f.sendBatch(channelID, 1000, 1, 1000)
	second := f.sendBatch(channelID, 1000)

	received := f.Osprey.CommitRelays(f.fetchDelivery(first))
	require.Equal(t, protocol.Bitmap{0b001}, ledgertest.DecodeEvents[*protocol.BatchReceived](t, received)[0].Credited)
	requireNoEffect(t, f.Osprey, channel.ErrChannelStopped, f.fetchDelivery(second))

	// The later packets are refunded long before their own timeouts, but only after the expired one.
	requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchTimeout(second))
	settled := f.Kestrel.CommitRelays(f.fetchAcknowledgement(first), f.fetchTimeout(second))
	require.Equal(t, 3, settled.Counts.RefundedPackets)
	require.Equal(t, protocol.SendState{NextSequence: 4, NextBatchIndex: 2, SettledBelow: 2, ClosedAt: 1}, f.getSendState(channelID))

	transfer := f.Kestrel.BuildTransfer(1)
	transfer.ChannelID = channelID
	err := requireSkipped(t, f.Kestrel, protocol.CodeChannelClosed, f.Kestrel.SignOperation(0, transfer))
	require.ErrorContains(t, err, "open a new channel")
}

func TestPacketsBelowClosedAtRemainDeliverable(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		channelID := f.openOrderedChannel(false)
		first := f.sendBatch(channelID, 1000, 2)
		second := f.sendBatch(channelID, 1)
		f.Osprey.CommitEmptyBlocks(1)
		f.Kestrel.CommitRelays(f.fetchTimeout(second))
		require.EqualValues(t, 2, f.Kestrel.State().Channels().GetClosedAt(channelID))
		restored := restoreState(t, f.Kestrel, f.Kestrel.Height())
		require.EqualValues(t, 2, restored.Channels().GetClosedAt(channelID))
		requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchTimeout(first))

		f.Osprey.CommitEmptyBlocks(1)
		f.Kestrel.CommitRelays(f.fetchTimeout(first))
		require.EqualValues(t, 1, f.Kestrel.State().Channels().GetClosedAt(channelID), "a refund of an earlier sequence lowers closed_at")
		f.RelayUntilIdle()
		require.EqualValues(t, transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	})
}

func TestOnlyOpenerSendsOnUnsharedOrderedChannel(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		transfer := f.Kestrel.BuildTransfer(1)
		transfer.ChannelID = f.openOrderedChannel(false)
		require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeUnauthorized, f.Kestrel.SignOperation(2, transfer)), "opener")

		transfer.ChannelID = f.openOrderedChannel(true)
		require.Equal(t, 1, f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(2, transfer)).Counts.SentPackets)
	})
}

func TestRefundDoesNotCloseUnorderedChannel(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 1)
		f.Osprey.CommitEmptyBlocks(1)
		f.Kestrel.CommitRelays(f.fetchTimeout(id))
		require.Equal(t, protocol.NeverClosed, f.Kestrel.State().Channels().GetClosedAt(0))
	})
}
