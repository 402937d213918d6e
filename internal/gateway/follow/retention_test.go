package follow

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// The tip can advance after a sweep has read the index's ranges, so that all of those have expired.
func TestRetentionNeverRemovesTheLatestBlock(t *testing.T) {
	ledger := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	ledger.CommitEmptyBlocks(10)
	route := protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}
	indexes, err := index.OpenPair(index.Options{Filesystem: vfs.NewMem(), Directory: "data", Route: route, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	for _, opened := range indexes {
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
	}
	for height := uint64(1); height <= 3; height++ {
		block, err := index.NewBlock(ledger.GetBlock(height).Header, ledger.GetBlock(height).Events)
		require.NoError(t, err)
		require.NoError(t, indexes[0].AddBlocks([]*index.VerifiedBlock{block}))
	}
	ledger.Counterparty.CommitEmptyBlocks(1)
	other, err := index.NewBlock(ledger.Counterparty.GetBlock(1).Header, ledger.Counterparty.GetBlock(1).Events)
	require.NoError(t, err)
	require.NoError(t, indexes[1].AddBlocks([]*index.VerifiedBlock{other}))
	_, err = indexes[1].FindFirstRetainedHeight(t.Context(), indexes[1].GetLatestRange(), time.Now())
	require.NoError(t, err)
	b := &Follower{Options: Options{Index: indexes[0], Retention: time.Millisecond}, recentSlot: semaphore.NewWeighted(1)}
	b.tip.Store(&Tip{Height: 10, Header: &upstream.Header{Header: ledger.GetBlock(10).Header}})

	require.NoError(t, b.removeExpiredBlocks(t.Context()))
	require.Equal(t, eventlog.Ranges{{First: 3, Last: 3}}, b.Index.GetRanges())
}
