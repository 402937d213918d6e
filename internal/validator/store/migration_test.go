package store

import (
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
)

var version1Heights = eventlog.Ranges{{First: 1, Last: 12}}

// heightsByFixture has what each directory of testdata holds. The store of release 0.2.0, whose files 0.3.0 kept, wrote "gapped":
// it imported a snapshot at height 20 after block 8, and filled heights 15 to 20 of that gap.
var heightsByFixture = map[string]eventlog.Ranges{
	"version1": version1Heights,
	"gapped":   {{First: 1, Last: 8}, {First: 15, Last: 30}},
}

func loadFixture(t *testing.T, name string) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, memory, "testdata/"+name, testDirectory, vfs.CloneSync)
	require.NoError(t, err)
	root, err := memory.OpenDir("/")
	require.NoError(t, err)
	require.NoError(t, root.Sync())
	return memory
}

func requireMigrated(t *testing.T, filesystem vfs.FS, expected eventlog.Ranges) {
	s := openStore(t, buildOptions(filesystem, 0))
	require.Equal(t, expected, s.GetHistoryRanges())
	// Each step moves one range.
	for range expected {
		verifyStore(t, s)
	}
	require.Equal(t, expected, s.GetArchive().GetRanges())
	eventFiles, _ := measureFiles(t, filesystem, "events")
	require.Empty(t, eventFiles)
	require.NoError(t, s.Close())
}

func TestPowerLossDuringMigrationLosesNoBlock(t *testing.T) {
	for name, expected := range heightsByFixture {
		t.Run(name, func(t *testing.T) { testPowerLossDuringMigration(t, loadFixture(t, name), expected) })
	}
}

func testPowerLossDuringMigration(t *testing.T, memory *vfs.MemFS, expected eventlog.Ranges) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 2))
	requireMigrated(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), expected)
	require.Greater(t, len(images), 100)
	for _, image := range images {
		requireMigrated(t, image, expected)
	}
}

func TestOldEventsAreServedBeforeTheyAreMigrated(t *testing.T) {
	memory := loadFixture(t, "version1")
	isDiskFull := make(chan struct{})
	s := openStore(t, buildOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, layout.PartialSuffix) {
			<-isDiskFull
			return syscall.ENOSPC
		}
		return nil
	})), 0))
	for height := uint64(1); height <= version1Heights[0].Last; height++ {
		verifyHeight(t, s, height)
	}
	require.Empty(t, s.GetArchive().GetRanges())
	manifest, err := archive.ReadManifest(t.Context(), s.GetArchive(), buildOptions(memory, 0).Identity)
	require.NoError(t, err)
	require.Equal(t, version1Heights, eventlog.Ranges(manifest.Converting))
	close(isDiskFull)
	<-s.Failed()
	require.ErrorIs(t, s.Close(), syscall.ENOSPC)
	requireMigrated(t, memory, version1Heights)
}

func TestRetentionWaitsForAConfirmedCopy(t *testing.T) {
	options := buildOptions(vfs.NewMem(), 10)
	options.RequiresCopy = true
	s := openStore(t, options)
	finalizeBlocks(t, s, layout.SegmentBlocks+10)
	_, _, isFound := s.FindUncopiedSegment()
	require.False(t, isFound, "the segment's last height is within the retention")
	finalizeBlocks(t, s, 2*layout.SegmentBlocks+20)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: s.LatestHeight()}}, s.GetHistoryRanges())

	heights, endHeight, isFound := s.FindUncopiedSegment()
	require.True(t, isFound)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: layout.SegmentBlocks}}, heights)
	s.ConfirmCopy(endHeight)
	verifyStore(t, s)
	expected := eventlog.Ranges{{First: layout.SegmentBlocks + 1, Last: s.LatestHeight()}}
	require.Equal(t, expected, s.GetHistoryRanges())
	require.Equal(t, expected, s.GetArchive().GetRanges())
}
