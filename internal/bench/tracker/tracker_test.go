package tracker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/follower/followertest"
	"github.com/proofrelay/proofrelay/internal/bench/violation"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	sourceIndex      = 0
	destinationIndex = 1
	validUntilHeight = 5
	faultsEndSeconds = 10
)

var batchHeader = protocol.BatchHeader{Ordered: true, PacketCount: 2}

// fixture is a tracker with one submission of two transfers, scheduled at offset 1 s.
type fixture struct {
	*Tracker
	t          *testing.T
	submission *Submission
	packets    []protocol.Packet
	heights    [2]uint64

	credits        []VoucherCredit
	closedChannels []uint64
	overdue        []*Submission
}

func (f *fixture) HandleCredit(_ int, credit VoucherCredit) { f.credits = append(f.credits, credit) }
func (f *fixture) HandleOverdue(submission *Submission)     { f.overdue = append(f.overdue, submission) }
func (f *fixture) HandleClosedChannel(_ int, channelID uint64) {
	f.closedChannels = append(f.closedChannels, channelID)
}

func getTime(seconds int64) time.Time { return time.Unix(1_000_000+seconds, 0) }

func newFixture(t *testing.T) *fixture {
	f := &fixture{Tracker: New(new(violation.Log), true), t: t}
	f.Start(getTime(0), getTime(faultsEndSeconds), f)
	f.submission = f.addSubmission()
	return f
}

func (f *fixture) addSubmission() *Submission {
	submission := &Submission{SourceIndex: sourceIndex, ValidUntilHeight: validUntilHeight}
	for range batchHeader.PacketCount {
		amount := uint64(len(f.packets) + 1)
		packet := protocol.Packet{Payment: protocol.Payment{Amount: protocol.NewAmount(amount)}, TimeoutHeight: 100}
		f.packets = append(f.packets, packet)
		submission.Transfers = append(submission.Transfers, Transfer{ID: protocol.Hash{byte(amount)}, Record: Record{
			PacketDigest: DigestPacket(packet), Offset: time.Second, Voucher: VoucherCredit{Amount: amount},
		}})
	}
	f.Add(submission)
	return submission
}

func (f *fixture) acceptSubmission(submission *Submission, seconds int64) {
	f.MarkPossiblyPooled(f.ListDeliverable(submission))
	f.FinishDelivery(submission, getTime(seconds))
}

func (f *fixture) commitBlock(ledgerIndex int, seconds int64, events ...protocol.Event) {
	f.heights[ledgerIndex]++
	require.NoError(f.t, f.ConsumeBlock(f.t.Context(), followertest.NewBlock(ledgerIndex, f.heights[ledgerIndex], getTime(seconds), events...)))
}

func buildInclusion(submission *Submission) *protocol.TransactionsIncluded {
	event := new(protocol.TransactionsIncluded)
	for index, transfer := range submission.Transfers {
		event.Transactions = append(event.Transactions, protocol.IncludedTransaction{ID: transfer.ID, Kind: protocol.OperationTransfer, PacketIndex: index})
	}
	return event
}

func (f *fixture) saveBatch(seconds int64) {
	f.commitBlock(sourceIndex, seconds, &protocol.BatchSent{Batch: batchHeader, Packets: followertest.EncodePackets(f.packets...)}, buildInclusion(f.submission))
}

func (f *fixture) creditBatch(credited byte) {
	f.commitBlock(destinationIndex, 12, &protocol.BatchReceived{Batch: batchHeader, Credited: protocol.Bitmap{credited}, Packets: followertest.EncodePackets(f.packets...)})
}

func (f *fixture) settleBatch(acknowledged, refunded byte) {
	f.commitBlock(sourceIndex, 14, &protocol.BatchSettled{Batch: batchHeader, Acknowledged: protocol.Bitmap{acknowledged}, Refunded: protocol.Bitmap{refunded}})
}

func TestTransfersAreCountedTimedAndForgotten(t *testing.T) {
	f := newFixture(t)
	f.saveBatch(2)
	f.creditBatch(0b01)
	require.EqualValues(t, 2, f.GetTotals().CountPending(), "a credit is pending until its acknowledgement")
	f.settleBatch(0b01, 0b10)
	f.commitBlock(sourceIndex, 16, &protocol.ChannelsChanged{Changes: []protocol.ChannelChange{{Kind: protocol.ChannelClosed, ChannelID: 7}}})
	require.Empty(t, f.directions[sourceIndex].batches)
	require.Empty(t, f.directions[sourceIndex].unsaved)
	require.Empty(t, f.directions[sourceIndex].submissions)

	result := f.Finish(getTime(60))
	group := result.Groups[Group{}]
	require.Equal(t, Counts{Offered: 2, Saved: 2, Credited: 1, Refunded: 1}, group.Counts)
	require.Equal(t, time.Second, group.SaveLatency.GetQuantile(1))
	require.Equal(t, 11*time.Second, group.CreditLatency.GetQuantile(1))
	require.Equal(t, 4*time.Second, result.Recovery)
	require.Equal(t, []VoucherCredit{{Amount: 1}}, f.credits)
	require.Equal(t, []uint64{7}, f.closedChannels)
	recorded, _ := f.violations.List()
	require.Empty(t, recorded)
}

func TestRecoveryCoversOnlyTransfersSavedBeforeTheFaultsEnded(t *testing.T) {
	for savedSeconds, expected := range map[int64]time.Duration{faultsEndSeconds - 1: 50 * time.Second, faultsEndSeconds + 1: 0} {
		f := newFixture(t)
		f.saveBatch(savedSeconds)
		require.Equal(t, expected, f.Finish(getTime(60)).Recovery)
	}
}

func TestSlowCreditCountsFromTheLatestFaultEndBeforeIt(t *testing.T) {
	f := newFixture(t)
	f.saveBatch(2)
	f.creditBatch(0b01)
	packets := followertest.EncodePackets(f.packets...)
	f.commitBlock(destinationIndex, 24, &protocol.BatchReceived{Batch: batchHeader, Credited: protocol.Bitmap{0b10}, Packets: packets})
	expected := map[time.Duration]time.Duration{5 * time.Second: 0, 20 * time.Second: 4 * time.Second, 30 * time.Second: 0}
	faultEnds := []time.Duration{30 * time.Second, 20 * time.Second, 5 * time.Second, 20 * time.Second}
	require.Equal(t, expected, f.Finish(getTime(60)).ComputeSlowCreditRecovery(faultEnds))
}

func TestLossOfAnEndpointResubmitsOnlyWhatItAccepted(t *testing.T) {
	f := newFixture(t)
	f.acceptSubmission(f.submission, 1)
	other := f.addSubmission()
	other.EndpointIndex = 1
	f.acceptSubmission(other, 1)
	f.addSubmission()
	for range 2 {
		f.ResubmitDelivered(sourceIndex, 0)
		require.Equal(t, []*Submission{f.submission}, f.overdue)
	}
}

func TestWrongOutcomeIsAViolation(t *testing.T) {
	for expected, commitBlocks := range map[string]func(f *fixture){
		"differs from the signed transfer":         func(f *fixture) { f.packets[1].Receiver[0]++; f.saveBatch(2) },
		"with packets that differ":                 func(f *fixture) { f.saveBatch(2); f.packets[0].Memo = "altered"; f.creditBatch(0b11) },
		"already saved or finally rejected":        func(f *fixture) { f.Reject(&f.submission.Transfers[0], ReasonOverloaded); f.saveBatch(2) },
		"credited at height 2, but its state was":  func(f *fixture) { f.saveBatch(2); f.creditBatch(0b01); f.creditBatch(0b01) },
		"refunded at height 2, but its state was":  func(f *fixture) { f.saveBatch(2); f.creditBatch(0b01); f.settleBatch(0, 0b01) },
		"its state was refunded":                   func(f *fixture) { f.saveBatch(2); f.settleBatch(0, 0b01); f.creditBatch(0b01) },
		"its state was saved, expected credited":   func(f *fixture) { f.saveBatch(2); f.settleBatch(0b01, 0) },
		"credited at height 1, but was never sent": func(f *fixture) { f.saveBatch(2); f.settleBatch(0, 0b11); f.creditBatch(0b11) },
		"settled at height 3, but was never sent":  func(f *fixture) { f.saveBatch(2); f.settleBatch(0, 0b11); f.settleBatch(0, 0b11) },
	} {
		f := newFixture(t)
		commitBlocks(f)
		recorded, _ := f.violations.List()
		require.Len(t, recorded, 1, expected)
		require.Contains(t, recorded[0].Evidence, expected)
	}
}

func TestRejectionOfAPooledTransferIsFinalOnlyWhenNoBlockCanExecuteIt(t *testing.T) {
	f := newFixture(t)
	f.acceptSubmission(f.submission, 3)
	f.Reject(&f.submission.Transfers[0], protocol.CodeChannelClosed)
	f.Reject(&f.submission.Transfers[1], protocol.CodeInsufficientFunds)
	for index, expectedCount := range [validUntilHeight]uint64{0, 1, 1, 1, 2} {
		f.commitBlock(sourceIndex, 2*int64(index+1))
		require.Equal(t, expectedCount, f.GetTotals().Rejected, "height %d", index+1)
	}
	require.Empty(t, f.overdue)
	require.Equal(t, map[string]uint64{"channel_closed": 1, "insufficient_funds": 1}, f.Finish(getTime(60)).RejectedByReason)
}

func TestPooledTransferThatIsExecutedAfterARejectionIsSaved(t *testing.T) {
	f := newFixture(t)
	f.acceptSubmission(f.submission, 1)
	f.Reject(&f.submission.Transfers[0], protocol.CodeInsufficientFunds)
	f.saveBatch(2)
	require.Equal(t, Counts{Offered: 2, Saved: 2}, f.GetTotals())
}

func TestOnlyASubmissionThatABlockPassedOverIsResubmitted(t *testing.T) {
	f := newFixture(t)
	included := f.addSubmission()
	queued := f.addSubmission()
	for index, submission := range []*Submission{f.submission, included, queued} {
		f.acceptSubmission(submission, int64(index))
	}
	f.commitBlock(sourceIndex, 4, buildInclusion(included))
	require.Equal(t, []*Submission{f.submission}, f.overdue)
	f.commitBlock(sourceIndex, 6)
	require.Equal(t, []*Submission{f.submission, queued}, f.overdue)
	require.Equal(t, map[string]uint64{"unresolved": 4}, f.Finish(getTime(60)).RejectedByReason)
}
