package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
)

func TestReplayStoresTheBlocksThatTheArchiveHasLost(t *testing.T) {
	const lastHeight = 2*checkpointInterval + 3
	memory := vfs.NewCrashableMem()
	s := openStore(t, buildOptions(memory, 0))
	finalizeBlocks(t, s, lastHeight)
	require.NoError(t, s.Close())
	require.NoError(t, memory.RemoveAll(memory.PathJoin(testDirectory, archiveDirectory)))

	s = openStore(t, buildOptions(memory, 0))
	replayLog(t, s)
	// No later start replays the blocks below a checkpoint.
	require.NoError(t, s.WriteCheckpoint(lastHeight, newStateWriter(lastHeight)))
	s = openStore(t, buildOptions(memory.CrashClone(vfs.CrashCloneCfg{}), 0))
	require.Equal(t, eventlog.Ranges{{First: 2*checkpointInterval + 1, Last: lastHeight}}, s.GetHistoryRanges())
}
