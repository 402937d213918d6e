package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// laneBatchCount is how many batches of a backlogFixture fit one block.
	laneBatchCount = 8
	// recentBlockCount is the number of Kestrel blocks in one and a half Osprey intervals.
	recentBlockCount   = 9
	paddedEnvelopeSize = 6000
	distantTimeout     = 1000
)

// backlogFixture holds batches of equal size that compete for a small delivery lane.
type backlogFixture struct {
	fixture
	batchIDs     []protocol.BatchID
	packetBudget int
	// extraLaneBatches is added to laneBatchCount.
	extraLaneBatches int64
}

// sendBatches commits batchCount source blocks with one batch each.
func (f *backlogFixture) sendBatches(batchCount int, channelID, timeoutHeight uint64) (ids []protocol.BatchID) {
	for range batchCount {
		ids = append(ids, f.sendBatch(channelID, timeoutHeight))
	}
	f.batchIDs = append(f.batchIDs, ids...)
	return ids
}

// deliverBlock proposes all batches, each twice and the delivered ones too, and returns those of the block.
func (f *backlogFixture) deliverBlock() (delivered []protocol.BatchID) {
	candidates := &ledger.Block{Relays: []*ledger.Relay{f.Osprey.FetchHeader(f.Kestrel.Height())}}
	for _, id := range f.batchIDs {
		for range 2 {
			// Proofs differ in size. A proposal only measures the envelope, so padding it makes all equal.
			delivery := f.fetchDelivery(id)
			delivery.Envelope = append(delivery.Envelope, make([]byte, paddedEnvelopeSize-len(delivery.Envelope))...)
			candidates.Relays = append(candidates.Relays, delivery)
		}
	}
	laneBytes := paddedEnvelopeSize * (2*(laneBatchCount+f.extraLaneBatches) + 1) / 2
	// Deliveries have seven sixteenths, and the three of the idle settlement and pruning lanes.
	block, _ := f.Osprey.CommitProposal(candidates, ledger.ProposalOptions{MaxBytes: laneBytes * 16 / 10, PacketBudget: f.packetBudget})
	for _, event := range ledgertest.DecodeEvents[*protocol.BatchReceived](f.t, block) {
		delivered = append(delivered, event.Batch.BatchID)
	}
	return delivered
}

func TestDeliveriesUseOnlyTheBytesThatOtherLanesCannot(t *testing.T) {
	const (
		maxBytes      = 16 << 20
		envelopeSize  = 1<<20 - 1000
		deliveryCount = 14
	)
	// Of the 16 MiB, headers keep 1, and bundles 1.5.
	for settlementCount, expectedCount := range []int{13, 12, 11, 11} {
		f := &backlogFixture{fixture: newFixture(t)}
		for range settlementCount {
			f.Osprey.CommitTransactions(signTransfer(f.Osprey, 0))
		}
		f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...)
		f.sendBatches(deliveryCount, 0, distantTimeout)
		candidates := f.Osprey.BuildRelayBlock(f.Osprey.ListPendingRelays()...)
		for _, relay := range candidates.Relays {
			if relay.Message.Kind != protocol.RelayHeader {
				relay.Envelope = append(relay.Envelope, make([]byte, envelopeSize-len(relay.Envelope))...)
			}
		}
		block, _ := f.Osprey.CommitProposal(candidates, ledger.ProposalOptions{MaxBytes: maxBytes})
		require.Len(t, ledgertest.DecodeEvents[*protocol.BatchReceived](t, block), expectedCount)
		require.Len(t, ledgertest.DecodeEvents[*protocol.BatchSettled](t, block), min(settlementCount, 2))
	}
}

func TestRecentBatchLandsInTheNextBlockWhileABacklogDrains(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t)}
	backlog := f.sendBatches(3*(laneBatchCount-1), 0, distantTimeout)
	f.Kestrel.CommitEmptyBlocks(recentBlockCount)
	for oldest := range slices.Chunk(backlog, laneBatchCount-1) {
		recent := f.sendBatches(1, 0, distantTimeout+1)
		f.Kestrel.CommitEmptyBlocks(recentBlockCount - 1)
		require.Equal(t, slices.Concat(oldest, recent), f.deliverBlock())
	}
}

func TestOldestExpiringAndRecentBatchesShareAFullLane(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t), extraLaneBatches: 6}
	oldest := f.sendBatches(laneBatchCount, 0, distantTimeout)
	expiring := f.sendBatches(laneBatchCount, 0, 2)
	recent := f.sendBatches(recentBlockCount, 0, distantTimeout)
	// Each kind exceeds its share of the 14 batches. A half is slightly more than seven, and a share is rounded up.
	require.Equal(t, slices.Concat(oldest[:4], expiring[:2], recent[:8]), f.deliverBlock())
}

func TestRecentBatchesGetHalfOfAFullLane(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t)}
	oldest := f.sendBatches(laneBatchCount, 0, distantTimeout)
	recent := f.sendBatches(recentBlockCount, 0, distantTimeout+1)
	require.Equal(t, slices.Concat(oldest[:3], recent[:5]), f.deliverBlock())
}

func TestPacketBudgetLimitsOnlyTheBacklog(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t), packetBudget: 4}
	backlog := f.sendBatches(8, 0, distantTimeout)
	f.Kestrel.CommitEmptyBlocks(recentBlockCount)
	recent := f.sendBatches(1, 0, distantTimeout+1)
	require.Equal(t, slices.Concat(backlog[:3], recent), f.deliverBlock())
	recent = f.sendBatches(5, 0, distantTimeout+1)
	require.Equal(t, slices.Concat(backlog[3:4], recent), f.deliverBlock(), "the backlog keeps a quarter")
	require.Equal(t, backlog[4:], f.deliverBlock())
}

func TestBatchesNearTheirTimeoutExceedThePacketBudget(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t), packetBudget: 2}
	oldest := f.sendBatches(4, 0, distantTimeout)
	expiring := f.sendBatches(4, 0, 20)
	f.Kestrel.CommitEmptyBlocks(recentBlockCount)
	require.Equal(t, slices.Concat(oldest[:1], expiring), f.deliverBlock())
}

func TestPacketBudgetRefundsTheOldestAndNewestBatchesAndLimitsNoAcknowledgement(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t)}
	expired := f.sendBatches(8, 0, 2)
	credited := f.sendBatches(5, 0, distantTimeout)
	f.Osprey.CommitEmptyBlocks(2)
	f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)
	settleBlock := func() (settled []protocol.BatchID) {
		candidates := &ledger.Block{Relays: append(f.Kestrel.ListPendingRelays(), f.Kestrel.FetchHeader(f.Osprey.Height()))}
		block, _ := f.Kestrel.CommitProposal(candidates, ledger.ProposalOptions{PacketBudget: 4})
		for _, event := range ledgertest.DecodeEvents[*protocol.BatchSettled](t, block) {
			settled = append(settled, event.Batch.BatchID)
		}
		return settled
	}
	require.Equal(t, slices.Concat(expired[:3], expired[7:], credited), settleBlock())
	require.Equal(t, expired[3:7], settleBlock())
}

func TestRecentBatchesFillALaneThatNoBacklogNeeds(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t)}
	recent := f.sendBatches(laneBatchCount+1, 0, distantTimeout)
	require.Equal(t, recent[:laneBatchCount], f.deliverBlock())
}

func TestRecentOrderedBatchWaitsOnlyForItsOwnStream(t *testing.T) {
	f := &backlogFixture{fixture: newVersion1Fixture(t)}
	backlogChannelID := f.openOrderedChannel(false)
	otherChannelID := f.openOrderedChannel(false)
	backlog := f.sendBatches(laneBatchCount+recentBlockCount, backlogChannelID, distantTimeout)
	other := f.sendBatches(2, otherChannelID, distantTimeout)
	require.Equal(t, slices.Concat(backlog[:laneBatchCount-2], other), f.deliverBlock())
}

func TestExpiringOrderedBatchMakesItsPredecessorsUrgent(t *testing.T) {
	f := &backlogFixture{fixture: newFixture(t)}
	channelID := f.openOrderedChannel(false)
	backlog := f.sendBatches(laneBatchCount, 0, distantTimeout)
	ordered := slices.Concat(f.sendBatches(2, channelID, distantTimeout+1), f.sendBatches(1, channelID, 2))
	f.Kestrel.CommitEmptyBlocks(recentBlockCount)
	require.Equal(t, slices.Concat(backlog[:laneBatchCount-3], ordered), f.deliverBlock())
}
