package index

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func completeBlocks(t *testing.T, x *Index, ledger *ledgertest.Ledger, heights ...uint64) {
	for _, height := range heights {
		block, err := NewBlock(ledger.GetBlock(height).Header, ledger.GetBlock(height).Events)
		require.NoError(t, err)
		require.NoError(t, x.CompleteBlock(block))
	}
}

// outlineBlock returns the events at height without the bodies of deliveries, and their outline.
func outlineBlock(t *testing.T, ledger *ledgertest.Ledger, height uint64) ([]protocol.EncodedEvent, []eventlog.EventOutline) {
	events := slices.Clone(ledger.GetBlock(height).Events)
	outline := make([]eventlog.EventOutline, len(events))
	for index, encoded := range events {
		if encoded.Kind == protocol.EventBatchReceived {
			event, err := protocol.DecodeEvent(encoded.Kind, encoded.Body)
			require.NoError(t, err)
			outline[index] = eventlog.EventOutline{
				EntriesHash: protocol.HashEventEntries(event), Entry: protocol.BuildEntryTree(event).ProveLeaf(0).Leaf,
			}
			events[index].Body = nil
		}
	}
	return events, outline
}

func TestOutlineProvesACreditWithoutTheDatabase(t *testing.T) {
	h := buildHistory(t)
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	lastHeight := h.Osprey.Height()
	completeBlocks(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)...)
	completeBlocks(t, indexes[1], h.Osprey, listHeights(h.Osprey)[:lastHeight-1]...)
	events, outline := outlineBlock(t, h.Osprey, lastHeight)
	block, err := NewOutlinedBlock(h.Osprey.GetBlock(lastHeight).Header, events, outline)
	require.NoError(t, err)
	require.False(t, block.IsComplete())
	indexes[1].PublishBlock(block)
	require.Equal(t, lastHeight-1, indexes[1].GetLatestRange().Last)

	sourceDisk, destinationDisk := indexes[0].disk, indexes[1].disk
	indexes[0].disk, indexes[1].disk = nil, nil // A read would panic.
	for id, expected := range map[protocol.Hash]lightclient.Outcome{
		h.creditedID: lightclient.OutcomeCredited, h.savedID: lightclient.OutcomeIncluded, h.refundedID: lightclient.OutcomeRefunded,
	} {
		transaction, err := indexes[0].GetInclusion(id)
		require.NoError(t, err)
		require.NoError(t, transaction.RefreshOutcome())
		require.Equal(t, expected, verifyProof(t, h.Kestrel, transaction.EncodeProof()).Outcome)
	}
	require.False(t, indexes[0].HasTransactionSince(protocol.Hash{1}, 1))
	indexes[0].disk, indexes[1].disk = sourceDisk, destinationDisk

	indexes[1].RestoreDeliveries(block, events)
	require.Equal(t, h.Osprey.GetBlock(lastHeight).Events, events, "the source's tail has the packets")
}

func TestForgedOutlineIsRefused(t *testing.T) {
	h := buildHistory(t)
	for name, forge := range map[string]func(*eventlog.EventOutline){
		"entries hash": func(event *eventlog.EventOutline) { event.EntriesHash[0]++ },
		"credits":      func(event *eventlog.EventOutline) { event.Entry[len(event.Entry)-1] ^= 1 },
		"no outline":   func(event *eventlog.EventOutline) { *event = eventlog.EventOutline{} },
	} {
		events, outline := outlineBlock(t, h.Osprey, h.Osprey.Height())
		forge(&outline[slices.IndexFunc(outline, func(event eventlog.EventOutline) bool { return event.Entry != nil })])
		_, err := NewOutlinedBlock(h.Osprey.GetBlock(h.Osprey.Height()).Header, events, outline)
		require.Error(t, err, name)
	}
}

func TestStatementAndRestartSeeUnwrittenBlocks(t *testing.T) {
	h := buildHistory(t)
	filesystem := vfs.NewMem()
	indexes, closeIndexes := openIndexes(t, filesystem)
	completeBlocks(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)...)
	completeBlocks(t, indexes[1], h.Osprey, listHeights(h.Osprey)...)
	query := StatementQuery{Address: getAddress(0), Limit: 100}
	require.Equal(t, readAllRows(t, indexPair(t, h.Pair), query), readAllRows(t, indexes[0], query))

	h.Kestrel.CommitEmptyBlocks(1)
	completeBlocks(t, indexes[0], h.Kestrel, h.Kestrel.Height())
	closeIndexes()
	indexes, closeIndexes = openIndexes(t, filesystem)
	defer closeIndexes()
	require.Equal(t, h.Kestrel.Height(), indexes[0].GetLatestRange().Last)
	require.True(t, indexes[0].HasTransactionSince(h.savedID, 1), "the filter lacks what an earlier process wrote")
}

func TestFilterAdmitsTheHeightsOfADroppedGeneration(t *testing.T) {
	h := buildHistory(t)
	x := indexPair(t, h.Pair)
	for range 3 {
		require.True(t, x.HasTransactionSince(h.savedID, h.Kestrel.Height()))
		x.recentIDs.startGeneration()
	}
	require.False(t, x.recentIDs.mayContain(&h.savedID, h.Kestrel.Height()+1))
}

func TestUnwrittenSettlementOfAMissingBlockCountsAsPending(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version3})
	commitOperations(t, pair.Kestrel, pair.Kestrel.BuildTransfer(1000))
	savingHeight := pair.Kestrel.Height()
	pair.RelayUntilIdle()
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	for _, height := range listHeights(pair.Kestrel)[savingHeight:] {
		block, err := NewBlock(pair.Kestrel.GetBlock(height).Header, pair.Kestrel.GetBlock(height).Events)
		require.NoError(t, err)
		require.NoError(t, indexes[0].CompleteBlock(block))
	}
	require.Equal(t, eventlog.Ranges{{First: savingHeight, Last: savingHeight}}, indexes[0].ListUnwrittenBatchHeights())
	require.NoError(t, indexes[0].WriteTail())
	require.Empty(t, indexes[0].ListUnwrittenBatchHeights())
	require.Len(t, indexes[0].ListUnexplainedSettlements(), 1)
}

func TestLargeBlockIsWrittenAfterThePushesOfBothLedgers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fasterBlockInterval, slowerBlockInterval = 2 * time.Second, 12 * time.Second
		blocks := tail{{isComplete: true, byteCount: groupBytes, addedAt: time.Now()}}
		time.Sleep(fasterBlockInterval + time.Second)
		require.Positive(t, blocks.computeWriteDelay(), "the write is due during the pushes of the faster ledger's next block")
		time.Sleep(slowerBlockInterval/2 - fasterBlockInterval - time.Second)
		require.LessOrEqual(t, blocks.computeWriteDelay(), time.Duration(0), "the write has under half of the slower block interval left")
	})
}
