package replica

import (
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
