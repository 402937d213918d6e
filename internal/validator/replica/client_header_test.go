package replica

import (
	"io"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestHeaderBelowACheckpointIsDatedByItsFirstBlock(t *testing.T) {
	stored, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), BlockInterval: time.Second})
	require.NoError(t, err)
	defer stored.Close()
	firstTimes := map[uint64]time.Time{}
	for index, clientHeight := range []uint64{0, 0, 4, 4, 4, 9, 9, 9, 9, 9, 9, 9, 9} {
		block := &store.LoggedBlock{Height: uint64(index + 1), Time: time.Unix(int64(1000+index), 0)}
		require.NoError(t, stored.AppendBlock(block))
		summary := protocol.EncodeEvent(&protocol.BlockSummary{ClientHeight: clientHeight})
		require.NoError(t, stored.AppendEvents(block.Height, []protocol.EncodedEvent{summary}))
		if firstTimes[clientHeight].IsZero() {
			firstTimes[clientHeight] = block.Time
		}
		if header := findClientHeader(stored, block, clientHeight); clientHeight == 0 {
			require.Nil(t, header)
		} else {
			require.WithinDuration(t, firstTimes[clientHeight], header.commitTime, 0, "checkpoint height %d", block.Height)
		}
	}
}

func TestHeaderBelowASnapshotIsDatedAgainFromFetchedHistory(t *testing.T) {
	const snapshotHeight, firstHeight, clientHeight = 20, 5, 9
	stored, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), BlockInterval: time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	var blocks []store.FetchedBlock
	for height := uint64(1); height <= snapshotHeight; height++ {
		summary := new(protocol.BlockSummary)
		if height >= firstHeight {
			summary.ClientHeight = clientHeight
		}
		blocks = append(blocks, store.FetchedBlock{
			LoggedBlock: store.LoggedBlock{Height: height, Time: time.Unix(int64(height), 0)},
			Events:      []protocol.EncodedEvent{protocol.EncodeEvent(summary)},
		})
	}
	base := &blocks[snapshotHeight-1].LoggedBlock
	require.NoError(t, stored.ImportSnapshot(base, nil, func(io.Writer) error { return nil }))
	r := &Replica{options: Options{Store: stored}, metrics: &metrics{state: new(stateCollector)}}
	r.dateClientHeader(base, clientHeight)
	getDatedHeight := func() int64 { return r.metrics.state.clientHeader.Load().commitTime.Unix() }
	require.EqualValues(t, snapshotHeight, getDatedHeight())
	var searches sync.WaitGroup
	t.Cleanup(searches.Wait)
	searches.Go(func() { _ = r.repeatHeaderSearches(t.Context()) })

	require.NoError(t, stored.FillHistoryGap(blocks[12:]))
	require.Eventually(t, func() bool { return getDatedHeight() == 13 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, stored.FillHistoryGap(blocks[:12]))
	require.Eventually(t, func() bool { return getDatedHeight() == firstHeight }, time.Minute, 10*time.Millisecond)
}
