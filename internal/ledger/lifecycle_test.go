package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const nativeSupply = 8 * ledgertest.InitialBalance

// getCarriedFee returns what the ledger still holds of the validators' share of one minimum fee. From version 2
// each of them has earned only a fraction of that unit.
func (f fixture) getCarriedFee() uint64 {
	return uint64(f.Kestrel.State().Version().HeaderVersion() - protocol.Version1)
}

func TestTransferIsEscrowedCreditedAcknowledgedAndPruned(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		transfer := f.Kestrel.BuildTransfer(100)
		transfer.Fee = protocol.NewAmount(10) // 3 for delivery, 3 for settlement, 4 for the validators

		sent := f.Kestrel.CommitTransactions(f.Kestrel.SignOperation(0, transfer))
		require.EqualValues(t, ledgertest.InitialBalance-110, f.Kestrel.GetBalance(senderAddress, nativeDenom))
		require.EqualValues(t, 4, sumValidatorFees(f.Kestrel))
		require.Equal(t, buildSupply(nativeDenom, nativeSupply, 103, 3), sent.GetSupply(nativeDenom))
		require.Equal(t, channel.LiveCounts{Commitments: 1, Packets: 1}, sent.State.Channels().LiveCounts())

		received := f.Osprey.CommitRelays(f.fetchDelivery(f.getFirstBatchID()))
		require.EqualValues(t, 100, f.Osprey.GetBalance(receiverAddress, voucherDenom))
		require.EqualValues(t, 3, f.Osprey.GetBalance(ledgertest.RelayerAddress, voucherDenom))
		require.Equal(t, buildSupply(voucherDenom, 103, 0, 0), received.GetSupply(voucherDenom))
		require.Equal(t, channel.LiveCounts{Receipts: 1}, received.State.Channels().LiveCounts())

		settled := f.Kestrel.CommitRelays(f.fetchAcknowledgement(f.getFirstBatchID()))
		require.EqualValues(t, 3, f.Kestrel.GetBalance(ledgertest.RelayerAddress, nativeDenom))
		require.Equal(t, buildSupply(nativeDenom, nativeSupply, 103, 0), settled.GetSupply(nativeDenom))
		require.Zero(t, settled.State.Channels().LiveCounts())

		pruned := f.Osprey.CommitRelays(f.fetchPruning())
		require.Zero(t, pruned.State.Channels().LiveCounts())
		expected := []*protocol.ReceiptsPruned{{StreamID: f.getFirstBatchID().StreamID, PrunedBelow: 1}}
		require.Equal(t, expected, ledgertest.DecodeEvents[*protocol.ReceiptsPruned](t, pruned))
	})
}

func TestReturnedVouchersAreBurnedAndReleaseEscrow(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		f.sendBatch(0, 1000)
		f.RelayUntilIdle()

		homeAddress := protocol.Address{1}
		transfer := f.Osprey.BuildTransfer(40)
		transfer.Denom = voucherDenom
		transfer.Receiver = homeAddress
		burned := f.Osprey.CommitTransactions(f.Osprey.SignOperation(1, transfer))
		require.Equal(t, buildSupply(voucherDenom, 101-41, 0, 1+f.getCarriedFee()), burned.GetSupply(voucherDenom))

		f.RelayUntilIdle()
		require.EqualValues(t, 40, f.Kestrel.GetBalance(homeAddress, nativeDenom))
		require.Equal(t, buildSupply(nativeDenom, nativeSupply, 101-41, f.getCarriedFee()),
			f.Kestrel.GetBlock(f.Kestrel.Height()).GetSupply(nativeDenom))
	})
}

func TestPacketIsCreditedOnlyBelowItsTimeoutHeight(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 2, 3, 4)
		f.Osprey.CommitEmptyBlocks(2)

		received := f.Osprey.CommitRelays(f.fetchDelivery(id))
		require.Equal(t, protocol.Bitmap{0b100}, ledgertest.DecodeEvents[*protocol.BatchReceived](t, received)[0].Credited)

		settled := ledgertest.DecodeEvents[*protocol.BatchSettled](t, f.Kestrel.CommitRelays(f.fetchAcknowledgement(id)))[0]
		require.Equal(t, protocol.Bitmap{0b100}, settled.Acknowledged)
		require.Equal(t, protocol.Bitmap{0b011}, settled.Refunded)
	})
}

func TestRefundNeedsProofFromTimeoutHeight(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 3)
		f.Osprey.CommitEmptyBlocks(2)
		earlyTimeout := f.fetchTimeout(id)
		f.Osprey.CommitEmptyBlocks(1)
		f.Kestrel.CommitRelays(f.Kestrel.FetchHeader(3))
		requireNoEffect(t, f.Kestrel, channel.ErrNothingToSettle, earlyTimeout)
		requireNoEffect(t, f.Osprey, channel.ErrExpired, f.fetchDelivery(id))

		refunded := f.Kestrel.CommitRelays(f.fetchTimeout(id))
		// The sender gets back the amount and the delivery share, but not the other two shares.
		require.EqualValues(t, ledgertest.InitialBalance-2, f.Kestrel.GetBalance(senderAddress, nativeDenom))
		require.EqualValues(t, 1, f.Kestrel.GetBalance(ledgertest.RelayerAddress, nativeDenom))
		require.Equal(t, buildSupply(nativeDenom, nativeSupply, 0, f.getCarriedFee()), refunded.GetSupply(nativeDenom))
	})
}

func TestPartlyRefundedBatchIsStillDeliverable(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 1, 1000)
		f.Osprey.CommitEmptyBlocks(1)
		progress, err := f.Kestrel.State().CheckRelay(f.fetchTimeout(id))
		require.NoError(t, err)
		require.EqualValues(t, 1, progress)
		f.Kestrel.CommitRelays(f.fetchTimeout(id))

		require.Equal(t, 1, f.Osprey.CommitRelays(f.fetchDelivery(id)).Counts.CreditedPackets)
		settled := f.Kestrel.CommitRelays(f.fetchAcknowledgement(id))
		require.Equal(t, 1, settled.Counts.AcknowledgedPackets)
		require.Zero(t, settled.Counts.RefundedPackets)
		require.Zero(t, settled.State.Channels().LiveCounts())
	})
}

func TestReplayedMessagesAreInvalid(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		id := f.sendBatch(0, 5)
		delivery := f.fetchDelivery(id)
		f.Osprey.CommitRelays(delivery)
		requireNoEffect(t, f.Osprey, channel.ErrAlreadyReceived, delivery)

		acknowledgement := f.fetchAcknowledgement(id)
		f.Kestrel.CommitRelays(acknowledgement)
		requireNoEffect(t, f.Kestrel, channel.ErrNotInFlight, acknowledgement)

		f.Osprey.CommitRelays(f.fetchPruning())
		requireNoEffect(t, f.Osprey, channel.ErrPruned, f.fetchPruning())
		requireNoEffect(t, f.Osprey, channel.ErrPruned, delivery)

		// The pruned receipt is now provably absent, at a height past the timeout.
		f.Osprey.CommitEmptyBlocks(5)
		requireNoEffect(t, f.Kestrel, channel.ErrNotInFlight, f.fetchTimeout(id))
	})
}

func TestSettledBelowStopsAtLowestUnsettledBatch(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		first := f.sendBatch(0, 1000)
		second := f.sendBatch(0, 1000)
		third := f.sendBatch(0, 1000)
		f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)

		f.Kestrel.CommitRelays(f.fetchAcknowledgement(second))
		requireNoEffect(t, f.Osprey, channel.ErrPruned, f.fetchPruning())

		f.Kestrel.CommitRelays(f.fetchAcknowledgement(first))
		require.EqualValues(t, 2, f.getSendState(first.StreamID).SettledBelow)
		var remaining []protocol.BatchID
		for id := range f.Osprey.CommitRelays(f.fetchPruning()).State.Channels().Receipts(protocol.BatchID{}) {
			remaining = append(remaining, id)
		}
		require.Equal(t, []protocol.BatchID{third}, remaining)
	})
}

func TestBlockSplitsPacketsIntoFullBatches(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		f.sendBatch(0, slices.Repeat([]uint64{1000}, protocol.MaxBatchPackets+1)...)
		block := f.Kestrel.GetBlock(1)

		batches := ledgertest.DecodeEvents[*protocol.BatchSent](t, block)
		require.Len(t, batches, 2)
		require.Equal(t, protocol.MaxBatchPackets, batches[0].Batch.PacketCount)
		expected := protocol.BatchHeader{
			BatchID:      protocol.BatchID{StreamID: f.getFirstBatchID().StreamID, BatchIndex: 1},
			SourceHeight: 1,
			PacketCount:  1,
			PacketsRoot:  protocol.HashLeaf(batches[1].Packets),
		}
		if !protocol.IsSharedStream(expected.StreamID) {
			expected.FirstSequence = protocol.MaxBatchPackets
		}
		require.Equal(t, expected, batches[1].Batch)

		included := ledgertest.DecodeEvents[*protocol.TransactionsIncluded](t, block)
		require.Equal(t, protocol.MaxBatchPackets-1, included[0].Transactions[protocol.MaxEventEntries-1].PacketIndex)
		require.Equal(t, batches[1].Batch.BatchID, included[1].Transactions[0].BatchID)

		f.RelayUntilIdle()
		require.EqualValues(t, (protocol.MaxBatchPackets+1)*transferAmount, f.Osprey.GetBalance(receiverAddress, voucherDenom))
	})
}

func TestSendMovesTokensWithinLedger(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		send := &protocol.Send{Payment: f.Kestrel.BuildTransfer(100).Payment}
		send.Memo = "invoice 7"
		send.Fee = protocol.NewAmount(8)
		transaction := f.Kestrel.SignOperation(0, send)
		block := f.Kestrel.CommitTransactions(transaction)

		require.EqualValues(t, ledgertest.InitialBalance-108, f.Kestrel.GetBalance(senderAddress, nativeDenom))
		require.EqualValues(t, ledgertest.InitialBalance+100, f.Kestrel.GetBalance(receiverAddress, nativeDenom))
		require.EqualValues(t, 8, sumValidatorFees(f.Kestrel))
		expected := []protocol.ExecutedSend{{ID: transaction.ID(), Sender: senderAddress, Payment: send.Payment}}
		require.Equal(t, expected, ledgertest.DecodeEvents[*protocol.SendsExecuted](t, block)[0].Sends)
	})
}
