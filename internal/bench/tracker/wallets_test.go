package tracker

import (
	"testing"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/follower/followertest"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/stretchr/testify/require"
)

// newWalletFixture returns a fixture whose two transfers were signed by wallets 1 and 2.
func newWalletFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.Tracker = New(new(violation.Log), true)
	f.Start(getTime(0), getTime(0), f)
	for index, packet := range f.packets {
		walletID := f.AddWallet(sourceIndex, protocol.Packet{Payment: packet.Payment}, Record{Offset: time.Second})
		f.RecordWalletSignature(walletID, WalletSignature{
			ID: f.submission.Transfers[index].ID, ValidUntilHeight: validUntilHeight, TimeoutHeight: packet.TimeoutHeight,
		})
	}
	return f
}

func TestWalletCompletesOnlyIfItsResultEqualsTheBlocks(t *testing.T) {
	credit := Outcome{Kind: OutcomeCredited, Height: 1}
	for name, test := range map[string]struct {
		result                             *WalletResult
		expectedFailed, expectedViolations uint64
	}{
		"correct":                {result: &WalletResult{Outcome: credit}},
		"no result":              {expectedFailed: 1},
		"error":                  {result: &WalletResult{Error: "connection refused"}, expectedFailed: 1},
		"error after the credit": {result: &WalletResult{Outcome: credit, Error: "old balance"}, expectedFailed: 1},
		"rejection":              {result: &WalletResult{Outcome: Outcome{Kind: OutcomeRejected}}, expectedFailed: 1},
		"wrong height":           {&WalletResult{Outcome: Outcome{Kind: OutcomeCredited, Height: 2}}, 1, 1},
		"false refund":           {&WalletResult{Outcome: Outcome{Kind: OutcomeRefunded}}, 1, 1},
		"false non-inclusion":    {&WalletResult{Outcome: Outcome{Kind: OutcomeNotIncluded}}, 1, 1},
	} {
		f := newWalletFixture(t)
		// A result may arrive before the tracker has seen its block, or after.
		f.RecordWalletResult(2, WalletResult{Outcome: Outcome{Kind: OutcomeRefunded, Height: 2}})
		f.saveBatch(2)
		f.creditBatch(0b01)
		f.settleBatch(0b01, 0b10)
		if test.result != nil {
			test.result.VerifiedAt = getTime(13)
			f.RecordWalletResult(1, *test.result)
		}
		counts := f.Finish(getTime(60)).Wallets
		require.Equal(t, test.expectedFailed, counts.Failed, name)
		require.Equal(t, 2-test.expectedFailed, counts.Completed, name)
		_, violationCount := f.violations.List()
		require.Equal(t, test.expectedViolations, violationCount, name)
	}
}

func TestWalletLatencyEndsWhenTheWalletHasVerifiedTheCredit(t *testing.T) {
	f := newWalletFixture(t)
	f.commitBlock(sourceIndex, 4)
	require.Empty(t, f.overdue, "the harness must not resubmit for a wallet")
	f.saveBatch(6)
	f.creditBatch(0b11)
	f.RecordWalletResult(1, WalletResult{Outcome: Outcome{Kind: OutcomeCredited}, VerifiedAt: getTime(20)})
	latency := f.Finish(getTime(60)).Groups[Group{}].CreditLatency
	require.EqualValues(t, 1, latency.Count())
	require.Equal(t, 19*time.Second, latency.GetQuantile(1))
}

func TestPacketsOfOtherSendersAndMarkersAreNeitherCountedNorViolations(t *testing.T) {
	f := newFixture(t)
	customer := protocol.Packet{Sender: protocol.Address{7}, Payment: f.packets[0].Payment, TimeoutHeight: 9, InSharedStream: true}
	f.otherSenders = []protocol.Address{customer.Sender}
	header := protocol.BatchHeader{BatchID: protocol.BatchID{StreamID: protocol.BuildStreamID(0, true)}, Ordered: true, PacketCount: 2}
	body := followertest.EncodePackets(customer, protocol.NewCloseMarker(1, 1))
	f.commitBlock(sourceIndex, 2, &protocol.BatchSent{Batch: header, Packets: body})
	f.commitBlock(sourceIndex, 4, &protocol.BatchSettled{Batch: header, Refunded: protocol.Bitmap{1}})
	f.commitBlock(destinationIndex, 12, &protocol.BatchReceived{Batch: header, Packets: body})
	recorded, _ := f.violations.List()
	require.Empty(t, recorded)
	require.Equal(t, Counts{Offered: 2}, f.GetTotals())
}

func TestCreditInABlockThatTheTrackerHasNotAppliedFailsButIsNoViolation(t *testing.T) {
	for height, expectedViolations := range map[uint64]uint64{validUntilHeight - 1: 0, validUntilHeight: 1} {
		f := newWalletFixture(t)
		for range height {
			f.commitBlock(sourceIndex, 4)
		}
		f.RecordWalletResult(1, WalletResult{Outcome: Outcome{Kind: OutcomeCredited, Height: 9}, VerifiedAt: getTime(20)})
		require.EqualValues(t, 2, f.Finish(getTime(60)).Wallets.Failed)
		_, violationCount := f.violations.List()
		require.Equal(t, expectedViolations, violationCount)
	}
}

func TestOutcomeThatItsAppliedBlockLacksIsAViolation(t *testing.T) {
	for kind, ledgerIndex := range map[OutcomeKind]int{OutcomeCredited: destinationIndex, OutcomeRefunded: sourceIndex} {
		for _, isSaved := range []bool{false, true} {
			f := newWalletFixture(t)
			if isSaved {
				f.saveBatch(2)
			}
			f.commitBlock(ledgerIndex, 4)
			appliedHeight := f.heights[ledgerIndex]
			f.RecordWalletResult(1, WalletResult{Outcome: Outcome{kind, appliedHeight}, VerifiedAt: getTime(20)})
			f.RecordWalletResult(2, WalletResult{Outcome: Outcome{kind, appliedHeight + 1}, VerifiedAt: getTime(20)})
			require.EqualValues(t, 2, f.Finish(getTime(60)).Wallets.Failed)
			_, violationCount := f.violations.List()
			require.EqualValues(t, 1, violationCount, "kind %s, isSaved %t", kind, isSaved)
		}
	}
}

func TestRefundLatencyStartsAtTheDestinationsBlockOfTheTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		f                 *fixture
		destinationHeight uint64
		expected          time.Duration
	}{
		"batching client":    {newFixture(t), 100, 3 * time.Second},
		"wallet":             {newWalletFixture(t), 100, 4 * time.Second},
		"before the timeout": {newFixture(t), 99, 0},
	} {
		f := test.f
		f.saveBatch(2)
		f.heights[destinationIndex] = test.destinationHeight - 1
		f.commitBlock(destinationIndex, 11)
		if test.expected > 0 {
			f.commitBlock(destinationIndex, 13)
		}
		f.settleBatch(0, 0b11)
		f.RecordWalletResult(1, WalletResult{Outcome: Outcome{Kind: OutcomeRefunded}, VerifiedAt: getTime(15)})
		require.Equal(t, test.expected, f.Finish(getTime(60)).Groups[Group{}].RefundLatency.GetQuantile(1), name)
	}
}
