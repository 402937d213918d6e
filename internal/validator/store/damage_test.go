package store

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/stretchr/testify/require"
)

const damageTestHeight = 23

// createDamageFixture returns a directory with several files of every kind, database tables included.
func createDamageFixture(t *testing.T) string {
	options := Options{Directory: t.TempDir(), BlockInterval: testBlockInterval}
	for _, lastHeight := range []uint64{12, damageTestHeight} {
		s := openStore(t, options)
		finalizeBlocks(t, s, lastHeight)
		require.NoError(t, s.Close())
	}
	return options.Directory
}

// damageKinds maps the contents of a file to those after the damage. Nil removes the file.
var damageKinds = map[string]func([]byte) []byte{
	"removed":   func([]byte) []byte { return nil },
	"emptied":   func([]byte) []byte { return []byte{} },
	"truncated": func(contents []byte) []byte { return contents[:len(contents)/2] },
	"overwritten": func(contents []byte) []byte {
		copy(contents[len(contents)/2:], "0123456789abcdef")
		return contents
	},
}

func TestDamageToAnyFileIsRepairedOrReportedWithAStep(t *testing.T) {
	fixture := createDamageFixture(t)
	require.NoError(t, fs.WalkDir(os.DirFS(fixture), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		for kind, damage := range damageKinds {
			t.Run(name+"/"+kind, func(t *testing.T) {
				memory := cloneFixture(t, fixture)
				contents, err := os.ReadFile(filepath.Join(fixture, name))
				require.NoError(t, err)
				replaceFile(t, memory, testDirectory+"/"+name, damage(contents))
				eventFiles, _ := measureFiles(t, memory, "archive/segments")
				if err := recoverDamagedStore(t, memory, strings.HasPrefix(name, "archive/segments/")); err != nil {
					require.Contains(t, name, "database/", "every other file is repaired: %v", err)
					require.ErrorContains(t, err, "move data aside")
					remainingFiles, _ := measureFiles(t, memory, "archive/segments")
					require.ElementsMatch(t, eventFiles, remainingFiles)
				}
			})
		}
		return nil
	}))
}

func TestDatabaseLogTruncatedAnywhereIsRepaired(t *testing.T) {
	fixture := createDamageFixture(t)
	logs, err := fs.Glob(os.DirFS(fixture), "database/wal/*.log")
	require.NoError(t, err)
	name := logs[len(logs)-1]
	contents, err := os.ReadFile(filepath.Join(fixture, name))
	require.NoError(t, err)
	require.NotEmpty(t, contents)
	for size := 0; size < len(contents); size += 40 { // shorter than any record
		memory := cloneFixture(t, fixture)
		replaceFile(t, memory, testDirectory+"/"+name, bytes.Clone(contents[:size]))
		require.NoError(t, recoverDamagedStore(t, memory, true), "size %d", size)
	}
}

func cloneFixture(t *testing.T, fixture string) vfs.FS {
	memory := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, memory, fixture, testDirectory)
	require.NoError(t, err)
	return memory
}

func replaceFile(t *testing.T, filesystem vfs.FS, path string, contents []byte) {
	require.NoError(t, filesystem.Remove(path))
	if contents != nil {
		file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(contents)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}

// recoverDamagedStore does what a validator with peers does. It returns the error with which that would
// exit, or else requires the whole history. No lookup may call a transaction absent meanwhile.
func recoverDamagedStore(t *testing.T, filesystem vfs.FS, needsPeers bool) error {
	s, err := Open(buildOptions(filesystem, 0))
	if err != nil {
		return err
	}
	defer s.Close()
	for height := s.getCheckpointHeight() + 1; height <= s.LatestHeight(); height++ {
		require.NoError(t, s.AppendEvents(height, buildEvents(height)))
	}
	finalizeBlocks(t, s, damageTestHeight)
	countFound := func() (count int) {
		for height := uint64(1); height <= damageTestHeight; height++ {
			_, readErr := s.ReadEventBodies(height, []int{0, 1})
			execution, searched, err := s.FindTransaction(buildTransactionID(height, 0))
			require.False(t, err == nil && execution == nil && searched.Contains(height), "height %d is reported as empty", height)
			if execution != nil && readErr == nil {
				count++
			}
			_ = s.runMaintenance() // It fails until the damage is repaired.
		}
		return count
	}
	countFound()
	if err := s.Err(); err != nil {
		return err
	}
	if needsPeers {
		require.NoError(t, fillGaps(s))
	}
	require.Equal(t, damageTestHeight, countFound())
	finalizeBlocks(t, s, 2*damageTestHeight) // Collects the damaged segment, and replaces the checkpoints.
	return nil
}

func TestTruncatedSegmentIsNoticedWithoutAQuery(t *testing.T) {
	options := Options{Directory: t.TempDir(), BlockInterval: testBlockInterval}
	s := openStore(t, options)
	finalizeBlocks(t, s, layout.SegmentBlocks+checkpointInterval)
	require.NoError(t, s.Close())
	path := filepath.Join(options.Directory, archiveDirectory, layout.Blocks.FormatSegmentName(1, layout.SealedSuffix))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	s = openStore(t, options)
	require.NoError(t, s.runMaintenance())
	require.Equal(t, eventlog.Ranges{{First: layout.SegmentBlocks, Last: layout.SegmentBlocks}}, s.ListHistoryGaps())
	require.NoError(t, fillGaps(s))
	repaired, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, info.Size(), repaired.Size())
	verifyStore(t, s)
}

func TestStartUpReadsEachSegmentOnceAndNoBodyLocation(t *testing.T) {
	const blockCount, bodiesPerBlock = 12, 200
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 0))
	var digests []protocol.Hash
	for height := uint64(1); height <= blockCount; height++ {
		for range bodiesPerBlock {
			digest, body := buildBody("finalized", uint64(len(digests)))
			require.NoError(t, s.PutBody(digest, body))
			digests = append(digests, digest)
		}
		require.NoError(t, s.AppendBlock(&LoggedBlock{Height: height, BodyDigests: digests[len(digests)-bodiesPerBlock:]}))
	}
	require.NoError(t, errors.Join(s.runMaintenance(), s.Close()))

	var segmentReadCount, otherReadCount atomic.Int64
	s = openStore(t, buildOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt; isRead && strings.HasSuffix(operation.Path, ".segment") {
			segmentReadCount.Add(1)
		} else if isRead {
			otherReadCount.Add(1)
		}
		return nil
	})), 0))
	segments, _ := measureFiles(t, memory, "bodies")
	t.Logf("%d reads of segments, %d other reads", segmentReadCount.Load(), otherReadCount.Load())
	require.EqualValues(t, len(segments), segmentReadCount.Load())
	require.NoError(t, s.runMaintenance())
	require.Less(t, otherReadCount.Swap(0), int64(50))
	for _, digest := range digests {
		require.True(t, hasBody(s, digest))
	}
	require.Zero(t, otherReadCount.Load(), "a replay must read only the segments, which are now cached")
}
