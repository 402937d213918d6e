package store

import (
	"errors"
	"flag"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestZeroRetentionKeepsEverythingAcrossRestartsAndIndexMerges(t *testing.T) {
	memory := vfs.NewMem()
	for lastHeight := uint64(117); lastHeight < 400; lastHeight += 117 {
		s := openStore(t, buildOptions(memory, 0))
		replayLog(t, s)
		finalizeBlocks(t, s, lastHeight)
		require.Equal(t, eventlog.Ranges{{First: 1, Last: lastHeight}}, s.GetHistoryRanges())
		verifyStore(t, s)
		require.NoError(t, s.Close())
	}
	runs, _ := measureFiles(t, memory, "index")
	require.Less(t, len(runs), 16, "more than 70 flushes must have been merged")
}

func TestOutOfOrderWritesAreRefused(t *testing.T) {
	s := openStore(t, buildOptions(vfs.NewMem(), 0))
	require.ErrorContains(t, s.AppendBlock(buildBlock(2)), "height 2, expected 1")
	require.ErrorIs(t, s.AppendBlock(&LoggedBlock{Height: 1, BodyDigests: []protocol.Hash{{1}}}), ErrNotFound)
	require.ErrorContains(t, s.AppendEvents(1, nil), "the block log ends at 0")
	require.NoError(t, errors.Join(s.AppendBlock(buildBlock(1)), s.AppendBlock(buildBlock(2))))
	require.ErrorContains(t, s.AppendEvents(2, nil), "height 2, expected 1")
	require.ErrorContains(t, s.WriteCheckpoint(1, newStateWriter(1)), "the history ends at 0")
	require.ErrorContains(t, s.ImportSnapshot(buildBlock(2), nil, newStateWriter(2)), "expected more than 2")
	require.NoError(t, s.Close())
	require.ErrorIs(t, s.AppendBlock(buildBlock(3)), ErrClosed)
}

func TestRetentionKeepsDiskUseFlat(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 20))
	subdirectories := []string{"bodies", "index", "checkpoints"}
	finalizeBlocks(t, s, 180)
	earlyPaths, earlyBytes := measureFiles(t, memory, subdirectories...)
	finalizeBlocks(t, s, 900)
	latePaths, lateBytes := measureFiles(t, memory, subdirectories...)
	require.Len(t, latePaths, len(earlyPaths))
	require.Equal(t, earlyBytes, lateBytes)
	segments, _ := measureFiles(t, memory, "archive/segments")
	require.ElementsMatch(t, []string{"data/archive/segments/000000/000000000769.segment", "data/archive/segments/000000/000000000897.partial"}, segments)
	verifyStore(t, s)

	_, err := s.GetBlock(879)
	require.ErrorIs(t, err, ErrPruned)
	_, err = s.ListEvents(879)
	require.ErrorIs(t, err, ErrPruned)
	_, err = s.GetBlock(901)
	require.ErrorIs(t, err, ErrNotFound)
	execution, searched, err := s.FindTransaction(buildTransactionID(879, 0))
	require.NoError(t, err)
	require.Nil(t, execution)
	require.Equal(t, eventlog.Ranges{{First: 880, Last: 900}}, searched)

	keyCounts := map[disk.Table]int{}
	require.NoError(t, s.disk.Scan(nil, nil, func(key, _ []byte) (bool, error) {
		keyCounts[disk.Table(key[0])]++
		return true, nil
	}))
	for _, table := range []disk.Table{disk.TableBlock, disk.TableBodyLocation, disk.TableArchivedSegment} {
		require.LessOrEqual(t, keyCounts[table], 30, "table %c", table)
	}
}

func TestValidatorSetChangesOutliveRetention(t *testing.T) {
	s := openStore(t, buildOptions(vfs.NewMem(), 2))
	finalizeBlocks(t, s, 40)
	changes, err := s.ListValidatorSetChanges(8, 2)
	require.NoError(t, err)
	require.Equal(t, []ValidatorSetChange{{14, []byte("header 14")}, {21, []byte("header 21")}}, changes)
	changes, err = s.ListValidatorSetChanges(0, 0)
	require.NoError(t, err)
	require.Len(t, changes, 5)
}

func TestRetentionStopsAtTheNewestCheckpoint(t *testing.T) {
	s := openStore(t, buildOptions(vfs.NewMem(), 1))
	finalizeBlocks(t, s, 4*checkpointInterval-1)
	require.Equal(t, uint64(3*checkpointInterval), s.EarliestHeight())
	replayLog(t, s)
}

func TestUnfinalizedBodiesAreCollectedEvenWithoutRetention(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 0))
	for index := range uint64(1000) {
		require.NoError(t, s.PutBody(buildBody("flood", index)))
	}
	finalizeBlocks(t, s, 3)
	verifyBody(t, s, "flood", 0)
	finalizeBlocks(t, s, 6)
	digest, body := buildBody("flood", 0)
	require.False(t, hasBody(s, digest))
	_, byteCount := measureFiles(t, memory, "bodies")
	require.Less(t, byteCount, int64(7*len(body)))
	verifyStore(t, s)
}

func TestRepeatedPutWritesOnce(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 0))
	digest, body := buildBody("repeated", 1)
	require.NoError(t, errors.Join(s.PutBody(digest, body), s.PutBody(digest, body)))
	_, byteCount := measureFiles(t, memory, "bodies")
	require.Less(t, byteCount, int64(2*len(body)))
}

func TestBodyFinalizedTwiceSurvivesPruningOfItsFirstBlock(t *testing.T) {
	s := openStore(t, buildOptions(vfs.NewMem(), 12))
	finalizeBlocks(t, s, 10)
	digest, _ := buildBody("finalized", 1)
	require.NoError(t, s.AppendBlock(&LoggedBlock{Height: 11, BodyDigests: []protocol.Hash{digest}}))
	require.NoError(t, s.AppendEvents(11, nil))
	finalizeBlocks(t, s, 23)
	require.Equal(t, uint64(11), s.EarliestHeight())
	verifyBody(t, s, "finalized", 1)
	finalizeBlocks(t, s, 35)
	require.False(t, hasBody(s, digest))
}

func TestTransactionIDsWithOneIndexKeyAreDistinguished(t *testing.T) {
	s := openStore(t, buildOptions(vfs.NewMem(), 0))
	finalizeBlocks(t, s, 1)
	sendID := buildTransactionID(1, 0)
	absentID := buildTransactionID(1, 0)
	sendID[31]++
	absentID[31]--
	require.NoError(t, s.AppendBlock(buildBlock(2)))
	require.NoError(t, s.AppendEvents(2, []protocol.EncodedEvent{
		protocol.EncodeEvent(&protocol.BatchSent{}),
		protocol.EncodeEvent(&protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{{ID: sendID, Kind: protocol.OperationSend}}}),
		protocol.EncodeEvent(&protocol.SendsExecuted{Sends: []protocol.ExecutedSend{{ID: sendID}}}),
	}))
	verifyHeight(t, s, 1)
	execution, _, err := s.FindTransaction(sendID)
	require.NoError(t, err)
	require.Equal(t, &eventlog.Execution{Height: 2, EventIndexes: []int{1, 2}}, execution)
	execution, searched, err := s.FindTransaction(absentID)
	require.NoError(t, err)
	require.Nil(t, execution)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: 2}}, searched)
}

func TestLookupRangeIsExactDuringPruningAndMerging(t *testing.T) {
	const lastHeight = 600
	s := openStore(t, buildOptions(vfs.NewMem(), 200))
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, selectHeight := range []func() uint64{s.EarliestHeight, s.LatestHeight} {
		readers.Go(func() {
			for s.LatestHeight() < lastHeight && !t.Failed() {
				height := selectHeight()
				execution, searched, err := s.FindTransaction(buildTransactionID(height, 1))
				assert.NoError(t, err)
				assert.Equal(t, searched.Contains(height), execution != nil, "height %d, searched %v", height, searched)
			}
		})
	}
	finalizeBlocks(t, s, lastHeight)
}

func TestImportSnapshotKeepsEarlierHistoryAndItsGapCanBeFilled(t *testing.T) {
	options := buildOptions(vfs.NewMem(), 0)
	s := openStore(t, options)
	finalizeBlocks(t, s, 8)
	imported := ValidatorSetChange{Height: 30, SignedHeader: []byte("header 30")}
	require.NoError(t, s.ImportSnapshot(buildHeaderOnlyBlock(50), []ValidatorSetChange{imported}, newStateWriter(50)))
	require.Equal(t, eventlog.Ranges{{First: 1, Last: 8}}, s.GetHistoryRanges())
	require.NoError(t, errors.Join(s.runMaintenance(), s.Close()))

	s = openStore(t, options)
	require.Equal(t, []uint64{50}, s.ListCheckpoints())
	finalizeBlocks(t, s, 100) // Enough index runs for a merge, which must not span the gap.
	verifyStore(t, s)
	_, searched, err := s.FindTransaction(buildTransactionID(20, 0))
	require.NoError(t, err)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: 8}, {First: 51, Last: 100}}, searched)
	require.Equal(t, eventlog.Ranges{{First: 9, Last: 50}}, s.ListHistoryGaps())
	require.ErrorContains(t, s.FillHistoryGap([]FetchedBlock{{LoggedBlock: LoggedBlock{Height: 101}}}), "not within a gap")
	require.NoError(t, s.FillHistoryGap([]FetchedBlock{{*buildHeaderOnlyBlock(8), buildEvents(8)}}), "a repair may close a gap during its download")
	require.NoError(t, errors.Join(fillGaps(s), s.Close()))

	s = openStore(t, options)
	verifyStore(t, s)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: 100}}, s.GetHistoryRanges())
	require.Equal(t, uint64(50), s.EarliestHeight(), "fetched blocks cannot be replayed")
	changes, err := s.ListValidatorSetChanges(0, 2)
	require.NoError(t, err)
	require.Equal(t, []ValidatorSetChange{{7, []byte("header 7")}, imported}, changes)
}

func TestNewestBlocksAreReadWithoutTheDisk(t *testing.T) {
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, archiveDirectory) {
			return assert.AnError
		}
		return nil
	})}
	s := openStore(t, buildOptions(errorfs.Wrap(vfs.NewMem(), injector), 0))
	finalizeBlocks(t, s, checkpointInterval) // The checkpoint waits for the writer.
	injector.On()
	verifyHeight(t, s, checkpointInterval)
	verifyHeight(t, s, checkpointInterval-1)
}

func TestOpenCheckpointSurvivesItsReplacement(t *testing.T) {
	s := openStore(t, Options{Directory: t.TempDir(), BlockInterval: testBlockInterval})
	finalizeBlocks(t, s, 5)
	checkpoint, err := s.OpenCheckpoint(5)
	require.NoError(t, err)
	defer checkpoint.Close()
	finalizeBlocks(t, s, 15)
	require.Equal(t, []uint64{15, 10}, s.ListCheckpoints())
	_, err = s.OpenCheckpoint(5)
	require.ErrorIs(t, err, ErrNotFound)
	state, err := io.ReadAll(checkpoint)
	require.NoError(t, err)
	require.Equal(t, buildState(5), state)
}

func TestCheckpointSpaceCoversTheGrowthOfEveryRetainedCheckpoint(t *testing.T) {
	s := openStore(t, buildOptions(vfs.NewMem(), 0))
	finalizeBlocks(t, s, 4)
	writeCheckpoint := func(height uint64, size int) {
		require.NoError(t, s.WriteCheckpoint(height, func(output io.Writer) error {
			_, err := output.Write(make([]byte, size))
			return err
		}))
	}
	require.EqualValues(t, 300, s.ComputeCheckpointSpace(100))
	writeCheckpoint(1, 100)
	writeCheckpoint(2, 300)
	require.EqualValues(t, 3*700-300-100, s.ComputeCheckpointSpace(700))
	require.EqualValues(t, 3*300-300-100, s.ComputeCheckpointSpace(0), "the newest checkpoint corrects a low estimate")
	writeCheckpoint(3, 300)
	require.EqualValues(t, 300, s.ComputeCheckpointSpace(300))
	writeCheckpoint(4, 50)
	require.EqualValues(t, 50, s.ComputeCheckpointSpace(50), "the larger file is deleted only after the next write")
}

func TestAbandonedCheckpointLeavesNoFile(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 0))
	finalizeBlocks(t, s, 1)
	require.ErrorIs(t, s.WriteCheckpoint(1, func(io.Writer) error { return assert.AnError }), assert.AnError)
	require.NoError(t, s.Err())
	paths, _ := measureFiles(t, memory, "checkpoints")
	require.Empty(t, paths)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	options := buildOptions(vfs.NewMem(), 0)
	s := openStore(t, options)
	batch := s.disk.NewBatch()
	batch.Set(disk.TableFormatVersion.EncodeKey(), disk.AppendIntegers(nil, 99))
	require.NoError(t, errors.Join(s.disk.Commit(batch), s.Close()))
	_, err := Open(options)
	require.ErrorContains(t, err, "format version is 99, expected at most 3")
}

var fixtureDirectory = flag.String("write-fixture", "", "directory in which to create a fixture of the current format")

// Never regenerate testdata/version1: it stands for the directories of running validators. A new
// format adds a migration and a fixture of its own.
func TestVersion1DirectoryStillOpens(t *testing.T) {
	const fixtureHeight = 12
	if *fixtureDirectory != "" {
		s := openStore(t, Options{Directory: *fixtureDirectory, BlockInterval: testBlockInterval})
		finalizeBlocks(t, s, fixtureHeight)
		require.NoError(t, s.Close())
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	s := openStore(t, Options{Directory: directory, BlockInterval: testBlockInterval})
	require.Equal(t, eventlog.Ranges{{First: 1, Last: fixtureHeight}}, s.GetHistoryRanges())
	require.Equal(t, []uint64{10, 5}, s.ListCheckpoints())
	replayLog(t, s)
	finalizeBlocks(t, s, 2*fixtureHeight)
	verifyStore(t, s)
	require.Equal(t, eventlog.Ranges{{First: 1, Last: 2 * fixtureHeight}}, s.GetArchive().GetRanges())
	eventFiles, err := os.ReadDir(directory + "/events")
	require.NoError(t, err)
	require.Empty(t, eventFiles)
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(encodeBlock(buildBlock(7)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeBlock(7, encoded) })
		block, err := decodeBlock(7, encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		decoded, err := decodeBlock(7, encodeBlock(block))
		require.NoError(t, err)
		require.Equal(t, block, decoded)
	})
}

func hasBody(s *Store, digest protocol.Hash) bool {
	_, err := s.GetBody(digest)
	return err == nil
}
