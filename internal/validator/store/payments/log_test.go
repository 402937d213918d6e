package payments

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
)

func TestCountedRecordsAreFoundDuringFlushesAndMerges(t *testing.T) {
	const count = 200*testSegmentSize + 13 // A merge of all records has several intervals.
	l := openLog(t, vfs.NewMem())
	l.startRun(l.fetchChunks)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for counted := l.CountRecords(); counted < count; counted = l.CountRecords() {
				position := counted - 1 - rand.N(min(counted, 3*testSegmentSize)+1)
				if _, isFound := l.FindRecord(mainChain.buildKey(position)); !isFound && position < counted {
					t.Errorf("record %d of %d is reported as unused", position, counted)
					return
				}
			}
		})
	}
	for l.appendedHead.Count < count {
		l.appendBlock(count)
		if l.appendedHead.Count%(20*testBlockSize) == 0 {
			require.NoError(t, l.Sync())
		}
	}
	readers.Wait()
	waitUntil(t, func() bool {
		l.maintenanceMutex.Lock()
		defer l.maintenanceMutex.Unlock()
		return l.countIndexedSegments() == 200 && len(l.runs) <= 3 && len(l.listFiles(runDirectory)) == len(l.runs)
	})
	l.requireRecords(count)
	require.Len(t, l.memorySegments, 1)
}

func TestRestartCutsTheLogBackWithoutFetchingOrIndexingAgain(t *testing.T) {
	const count = 12*testSegmentSize + 50
	original := createLog(t, mainChain, count)
	for _, stateCount := range []uint64{0, 1, testSegmentSize, 5*testSegmentSize + 7, 12 * testSegmentSize, count} {
		memory := original.CrashClone(vfs.CrashCloneCfg{})
		l := openLog(t, memory)
		storedRuns := l.listFiles(runDirectory)
		require.NoError(t, l.restoreTo(stateCount))
		l.requireRecords(stateCount)
		require.Subset(t, storedRuns, l.listFiles(runDirectory))

		require.NoError(t, errors.Join(l.appendTo(count+testSegmentSize), l.Sync()))
		l.requireRecords(count + testSegmentSize)
		restarted := openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		require.NoError(t, restarted.restoreTo(count+testSegmentSize))
		restarted.requireRecords(count + testSegmentSize)
		require.Zero(t, l.fetchedCount.Load()+restarted.fetchedCount.Load())
	}
}

func TestSnapshotFetchesOnlyTheSegmentsThatTheLogLacks(t *testing.T) {
	l := openLog(t, vfs.NewMem())
	require.NoError(t, l.appendTo(3*testSegmentSize+9))
	require.NoError(t, l.restoreTo(30*testSegmentSize+5))
	require.EqualValues(t, 27*testSegmentSize+5, l.fetchedCount.Load())
	require.Len(t, l.listFiles(runDirectory), 3, "the first run, the merge of three built runs, and a fourth")
	l.requireRecords(30*testSegmentSize + 5)
	require.NoError(t, l.appendTo(32*testSegmentSize))
	l.requireRecords(32 * testSegmentSize)
}

func TestInterruptedDownloadResumesAfterPowerLoss(t *testing.T) {
	const count = 10 * testSegmentSize
	memory := vfs.NewCrashableMem()
	l := openLog(t, memory)
	errInterrupted := errors.New("interrupted")
	require.ErrorIs(t, l.Restore(t.Context(), mainChain.computeHead(count), func(ctx context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
		return errors.Join(l.fetchChunks(ctx, ranges[:6], accept), errInterrupted)
	}), errInterrupted)
	require.Zero(t, l.CountRecords())

	// The next snapshot is a later one.
	restarted := openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, restarted.restoreTo(count+3))
	require.EqualValues(t, 4*testSegmentSize+3, restarted.fetchedCount.Load())
	restarted.requireRecords(count + 3)
}

func TestFalseChunkIsNeverStored(t *testing.T) {
	const count = 2*testSegmentSize + 5
	l := openLog(t, vfs.NewMem())
	require.NoError(t, l.Restore(t.Context(), mainChain.computeHead(count), func(_ context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
		requested := ranges[0]
		genuine := mainChain.buildChunk(requested)
		changeByte := func(index int) paymentlog.Chunk {
			changed := slices.Clone(genuine)
			changed[index]++
			return changed
		}
		storedFiles := l.listFiles(segmentDirectory)
		for name, chunk := range map[string]paymentlog.Chunk{
			"empty":        nil,
			"start hash":   changeByte(0),
			"key":          changeByte(32),
			"height":       changeByte(len(genuine) - 1),
			"padding":      append(slices.Clone(genuine), 0),
			"other log":    otherChain.buildChunk(requested),
			"valid suffix": mainChain.buildChunk(paymentlog.Range{First: requested.First + 1, Count: requested.Count - 1}),
		} {
			require.Error(t, accept(chunk), name)
		}
		require.Equal(t, storedFiles, l.listFiles(segmentDirectory))
		return accept(genuine)
	}))
	l.requireRecords(count)
}

func TestHeadOfAnotherLogIsRefused(t *testing.T) {
	for _, count := range []uint64{testSegmentSize, 2 * testSegmentSize, 3 * testSegmentSize} {
		l := openLog(t, vfs.NewMem())
		require.NoError(t, l.appendTo(2*testSegmentSize))
		l.chain = otherChain
		require.Error(t, l.restoreTo(count))
	}
	l := openLog(t, vfs.NewMem())
	l.Append(mainChain.buildRecords(0, 1), otherChain.computeHead(1))
	require.ErrorContains(t, l.Sync(), "but the state has")
	require.Zero(t, l.CountRecords())
}

func TestChunksAreServedFromMemoryAndBeforeRestore(t *testing.T) {
	const count = testSegmentSize + 30
	running := openLog(t, vfs.NewMem())
	require.NoError(t, running.appendTo(count))
	for _, l := range []*testLog{running, openLog(t, createLog(t, mainChain, count))} {
		for _, requested := range []paymentlog.Range{{Count: testSegmentSize}, {Count: 3}, {First: testSegmentSize, Count: 20}} {
			chunk, err := l.ReadChunk(requested)
			require.NoError(t, err)
			require.Equal(t, mainChain.buildChunk(requested), chunk)
		}
		for _, requested := range []paymentlog.Range{{First: 1, Count: 1}, {Count: 1 << 30}, {First: testSegmentSize, Count: 31}, {First: 9 * testSegmentSize, Count: 1}} {
			_, err := l.ReadChunk(requested)
			require.Error(t, err)
		}
		require.Empty(t, l.damage)
	}
}

func TestKeysWithOneFingerprintAreDistinguished(t *testing.T) {
	l := openLog(t, vfs.NewMem())
	buildKey := func(position uint64) paymentlog.Key {
		return paymentlog.Key{17: byte(position >> 8), 18: byte(position)}
	}
	var records []paymentlog.Record
	for position := range uint64(testSegmentSize) {
		records = append(records, paymentlog.NewRecord(buildKey(position), position))
	}
	l.Append(records, paymentlog.Head{}.Extend(records))
	require.NoError(t, errors.Join(l.Sync(), maintainer{l.Log, t.Context(), nil}.runMaintenance()))
	require.Empty(t, l.memorySegments)
	for _, position := range []uint64{0, entriesPerPage - 1, entriesPerPage, testSegmentSize - 1} {
		height, isFound := l.FindRecord(buildKey(position))
		require.True(t, isFound)
		require.Equal(t, position, height)
	}
	_, isFound := l.FindRecord(buildKey(testSegmentSize))
	require.False(t, isFound)
}

func TestGrownFilterHasEveryRecordAndFewFalsePositives(t *testing.T) {
	const count = 10 * testSegmentSize
	l := openLog(t, vfs.NewMem())
	var err error
	l.filter, err = newFilter(8)
	require.NoError(t, err)
	require.NoError(t, l.appendTo(count))
	require.Equal(t, minFilterBytes, l.filter.countBytes())
	l.requireRecords(count)

	// The keys have a common prefix, and this filter has the highest load before a growth.
	loaded, err := newFilter(filterBytesPerRecord * count)
	require.NoError(t, err)
	defer loaded.releaseMemory()
	loaded.addEntries(l.salt.appendEntries(nil, mainChain.buildChunk(paymentlog.Range{Count: count}), 0))
	unused := l.salt.appendEntries(nil, otherChain.buildChunk(paymentlog.Range{Count: count}), 0)
	require.Less(t, len(slices.DeleteFunc(unused, func(e entry) bool { return !loaded.mayContain(e.fingerprint) })), count/50)
	require.Equal(t, maxFilterBytes, computeFilterBytes(1<<40))
}
