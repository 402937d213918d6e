package store

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestLostSegmentsBecomeGapsWithoutANewBlock(t *testing.T) {
	options := Options{Directory: t.TempDir(), BlockInterval: 10 * time.Millisecond}
	s := openStore(t, options)
	finalizeBlocks(t, s, layout.SegmentBlocks+checkpointInterval)
	for height, suffix := range map[uint64]string{1: layout.SealedSuffix, layout.SegmentBlocks + 1: layout.PartialSuffix} {
		require.NoError(t, os.Remove(filepath.Join(options.Directory, archiveDirectory, layout.Blocks.FormatSegmentName(height, suffix))))
		require.Eventually(t, func() bool {
			_, err := s.ReadEventBodies(height, []int{0})
			return err != nil && s.ListHistoryGaps().Contains(height)
		}, time.Minute, 10*time.Millisecond)
	}
	require.NoError(t, fillGaps(s))
	verifyStore(t, s)
}

// cleanPagesFS models Linux after a failed fsync: the unwritten pages of an existing file stay readable, and a
// later fsync skips them.
type cleanPagesFS struct{ vfs.FS }

type cleanPagesFile struct{ vfs.File }

func (cleanPagesFile) Sync() error { return nil }

func (f cleanPagesFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return cleanPagesFile{file}, err
}

func TestBodyIsDurableAfterAFailedSyncAndARestart(t *testing.T) {
	memory := vfs.NewCrashableMem()
	digest, body := buildBody("proposed", 1)
	storeBody := func(filesystem vfs.FS) error {
		s := openStore(t, buildOptions(filesystem, 0))
		defer s.Close()
		_, _ = s.GetBody(digest) // A validator first looks for a proposal's bodies in its store.
		require.NoError(t, s.PutBody(digest, body))
		return s.SyncBodies([]protocol.Hash{digest})
	}
	require.ErrorIs(t, storeBody(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(operation.Path, ".segment") {
			return syscall.EIO
		}
		return nil
	}))), syscall.EIO)
	require.NoError(t, storeBody(cleanPagesFS{memory}))
	require.True(t, hasBody(openStore(t, buildOptions(memory.CrashClone(vfs.CrashCloneCfg{}), 0)), digest))
}

// A validator whose archives list its own directory reads this file, and must not count itself as the other copy.
func TestManifestFileDeclaresTheRetentionFromTheStart(t *testing.T) {
	options := Options{Directory: t.TempDir(), BlockInterval: testBlockInterval, Retention: time.Hour}
	openStore(t, options)
	manifest, err := archive.ReadManifest(t.Context(), archive.NewDirectorySource(filepath.Join(options.Directory, archiveDirectory)), options.Identity)
	require.NoError(t, err)
	require.True(t, manifest.DropsSegments)
}

func TestRetentionAsksForACopyOfSegmentsThatItDoesNotServe(t *testing.T) {
	options := buildOptions(vfs.NewMem(), 10)
	s := openStore(t, options)
	finalizeBlocks(t, s, 2*layout.SegmentBlocks+20)
	require.NoError(t, s.Close())
	options.RequiresCopy = true
	s = openStore(t, options)
	// An operator has restored the files of pruned heights, which may now be their last copy.
	require.NoError(t, s.GetArchive().AppendEncoded(1, buildBlock(1).SignedHeader, buildEvents(1)))
	heights, endHeight, isFound := s.FindUncopiedSegment()
	require.True(t, isFound)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: 1}}, heights)
	require.Equal(t, uint64(layout.SegmentBlocks+1), endHeight)
}
