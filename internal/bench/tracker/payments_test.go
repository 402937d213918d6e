package tracker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/follower/followertest"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/protocol"
)

func newEmptyFixture(t *testing.T) *fixture {
	f := &fixture{Tracker: New(new(violation.Log), true), t: t}
	f.Start(getTime(0), getTime(0), f)
	return f
}

// savePacket commits a block that executes the transaction id, and returns the number of violations so far.
func (f *fixture) savePacket(id protocol.Hash, packet protocol.Packet, fee uint64) (violationCount uint64) {
	header := protocol.BatchHeader{BatchID: protocol.BatchID{BatchIndex: f.heights[sourceIndex]}, PacketCount: 1}
	f.commitBlock(sourceIndex, 2, &protocol.BatchSent{Batch: header, Packets: followertest.EncodePackets(packet)},
		&protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{
			{ID: id, Kind: protocol.OperationTransfer, BatchID: header.BatchID, Fee: protocol.NewAmount(fee)},
		}})
	_, violationCount = f.violations.List()
	return violationCount
}

func buildPacket(timeoutHeight uint64) protocol.Packet {
	return protocol.Packet{Payment: protocol.Payment{Amount: protocol.NewAmount(1)}, TimeoutHeight: timeoutHeight}
}

func TestOnlyOneTransactionOfARepeatedTransferMayExecute(t *testing.T) {
	packet := buildPacket(100)
	for _, order := range [][2]protocol.Hash{{{1}, {2}}, {{2}, {1}}} {
		f := newEmptyFixture(t)
		f.Add(&Submission{ValidUntilHeight: validUntilHeight, Transfers: []Transfer{{
			ID: protocol.Hash{1}, Record: Record{PacketDigest: DigestPacket(packet)},
			Repeats: []Repeat{{ID: protocol.Hash{2}, PacketDigest: DigestPacket(packet)}},
		}}})
		require.Zero(t, f.savePacket(order[0], packet, 0))
		require.EqualValues(t, 1, f.savePacket(order[1], packet, 0))
		require.Equal(t, Counts{Offered: 1, Saved: 1}, f.GetTotals())
	}
}

func TestWalletWithAPaymentIDMaySignAgainAfterAnExpiry(t *testing.T) {
	f := newEmptyFixture(t)
	walletID := f.AddWallet(sourceIndex, buildPacket(0), Record{})
	f.RecordWalletSignature(walletID, WalletSignature{ID: protocol.Hash{1}, ValidUntilHeight: 1, TimeoutHeight: 100, HasPaymentID: true})
	f.commitBlock(sourceIndex, 1)
	f.RecordWalletSignature(walletID, WalletSignature{ID: protocol.Hash{2}, ValidUntilHeight: 2, TimeoutHeight: 101, HasPaymentID: true})
	require.Zero(t, f.savePacket(protocol.Hash{2}, buildPacket(101), 0))
	require.Equal(t, Counts{Offered: 1, Saved: 1}, f.GetTotals())
}

func TestChargedFeeMustEqualTheSignedOne(t *testing.T) {
	for chargedFee, expectedViolations := range map[uint64]uint64{6: 0, 7: 1} {
		f := newEmptyFixture(t)
		record := Record{PacketDigest: DigestPacket(buildPacket(100)), Fee: protocol.NewAmount(6)}
		f.Add(&Submission{ValidUntilHeight: validUntilHeight, Transfers: []Transfer{{ID: protocol.Hash{1}, Record: record}}})
		require.Equal(t, expectedViolations, f.savePacket(protocol.Hash{1}, buildPacket(100), chargedFee))
	}
}
