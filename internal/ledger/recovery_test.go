package ledger_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// requireTransfersWork sends on channel 0 and on a new ordered channel, in both directions.
func (f fixture) requireTransfersWork() {
	f.t.Helper()
	for _, source := range []*ledgertest.Ledger{f.Kestrel, f.Osprey} {
		voucher := source.Parameters.Outbound().ConvertDenom(source.Parameters.Denoms[0].Name)
		before := source.Counterparty.GetBalance(receiverAddress, voucher)
		channelID := source.State().Channels().NextChannelID()
		source.CommitTransactions(source.SignOperation(0, buildOpenChannel(source)))
		source.CommitTransactions(signTransfer(source, 0), signTransfer(source, channelID))
		f.RelayUntilIdle()
		require.Equal(f.t, before+2*transferAmount, source.Counterparty.GetBalance(receiverAddress, voucher))
	}
}

func TestReceiptFromTheLosingSideOfAForkAcknowledgesNothing(t *testing.T) {
	f := newFixture(t)
	f.Osprey.CommitRelays(f.fetchDelivery(f.sendBatch(0, 1000)))
	f.Kestrel.Rewind(0)
	f.Kestrel.CommitEmptyBlocks(1)
	recoverClient(f.Osprey)

	id := f.sendBatch(0, 5)
	requireNoEffect(t, f.Osprey, channel.ErrAlreadyReceived, f.fetchDelivery(id))
	require.Zero(t, f.Kestrel.CommitRelays(f.fetchAcknowledgement(id)).Counts)
	requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, f.fetchAcknowledgement(id))
	f.Osprey.CommitEmptyBlocks(3)
	require.Equal(t, ledger.Counts{RefundedPackets: 1}, f.Kestrel.CommitRelays(f.fetchAcknowledgement(id)).Counts)
	f.requireTransfersWork()
}

func TestChannelEndFromTheLosingSideOfAForkDoesNotApply(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		for range 2 {
			f.Osprey.CommitRelays(f.fetchDelivery(f.sendBatch(f.openOrderedChannel(false), 1000)))
		}
		f.Kestrel.Rewind(0)
		f.Kestrel.CommitEmptyBlocks(4)
		recoverClient(f.Osprey)
		if f.Kestrel.State().Version() == protocol.Version1 {
			f.Upgrade()
		}
		f.RelayUntilIdle()

		// The stale end expects sequence 1, which must not be credited after an expired sequence 0.
		channelID := f.openOrderedChannel(false)
		expired := f.sendBatch(channelID, f.Osprey.Height()+1)
		later := f.sendBatch(channelID, 1000)
		require.Zero(t, f.Osprey.CommitRelays(f.fetchDelivery(expired), f.fetchDelivery(later)).Counts.CreditedPackets)
		f.requireTransfersWork()
	})
}

// forgeWatermarks makes Kestrel's validators prove to Osprey that both streams are settled for all time.
func (f fixture) forgeWatermarks() {
	f.Kestrel.CommitEmptyBlocks(1)
	height := f.Kestrel.Height()
	state := protocol.SendState{NextBatchIndex: math.MaxUint64, SettledBelow: math.MaxUint64}
	editor := f.Kestrel.State().Channels().Edit()
	streamIDs := []uint64{unorderedStreamID, orderedStreamID}
	for _, streamID := range streamIDs {
		editor.SetEntry(protocol.BuildSendStateKey(streamID), state.Encode())
	}
	forged := editor.Commit(protocol.Hash{})
	relays := []*ledger.Relay{f.Osprey.PrepareHeader(f.Kestrel.ForgeHeader(height, protocol.Trailer{ProtocolRoot: forged.Root()}))}
	for _, streamID := range streamIDs {
		_, proof, err := forged.ProveKey(protocol.BuildSendStateKey(streamID))
		require.NoError(f.t, err)
		message := protocol.RelayMessage{Kind: protocol.RelayPruneReceipts, Height: height, SendState: state, Proof: proof}
		message.Batch.StreamID = streamID
		relays = append(relays, f.Osprey.PrepareRelay(message, nil))
	}
	f.Osprey.CommitBlock(&ledger.Block{Relays: relays})
}

func TestNewEpochWorksDespiteForgedWatermarksAndNeverWaitsForTheOld(t *testing.T) {
	const timeoutHeight = 40
	f := newFixture(t)
	channelID := f.openOrderedChannel(false)
	f.forgeWatermarks()
	f.sendBatch(0, timeoutHeight)
	requireNoEffect(t, f.Osprey, channel.ErrPruned, f.fetchDelivery(f.sendBatch(channelID, timeoutHeight)))
	// This batch has only a marker, and waits for a receipt that can never exist.
	f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, buildCloseChannel(f.openOrderedChannel(false))))

	recoverClient(f.Osprey)
	f.RelayUntilIdle()
	require.ErrorContains(t, requireSkipped(t, f.Kestrel, protocol.CodeChannelClosed, signTransfer(f.Kestrel, channelID)), "recovery")
	f.requireTransfersWork()
	require.Equal(t, channel.LiveCounts{Commitments: 2, Packets: 2}, f.Kestrel.State().Channels().LiveCounts())

	before := f.Kestrel.GetBalance(senderAddress, nativeDenom)
	f.Osprey.CommitEmptyBlocks(timeoutHeight)
	f.RelayUntilIdle()
	require.Zero(t, f.Kestrel.State().Channels().LiveCounts())
	require.Equal(t, before+2*transferFlow+channelDeposit, f.Kestrel.GetBalance(senderAddress, nativeDenom))
}

func TestOrderedBatchIsRefundedAfterItsReceiptFromAForkIsPruned(t *testing.T) {
	f := newFixture(t)
	channelID := f.openOrderedChannel(false)
	f.Osprey.CommitRelays(f.fetchDelivery(f.sendBatch(channelID, 1000)))
	f.Kestrel.Rewind(1)
	id := f.sendBatch(channelID, 5)
	f.Kestrel.CommitRelays(f.fetchAcknowledgement(id))
	f.Osprey.CommitRelays(fetchLatestRelay(f.Osprey, protocol.RelayPruneReceipts, id))
	f.Osprey.CommitEmptyBlocks(3)
	require.Equal(t, ledger.Counts{RefundedPackets: 1}, f.Kestrel.CommitRelays(f.fetchTimeout(id)).Counts)
	_, isInFlight := f.Kestrel.State().Channels().GetBatch(id)
	require.False(t, isInFlight)
}
