package payments

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
)

// runFaultWorkload appends, syncs and restores a snapshot, and reports each count that a checkpoint could then have.
func runFaultWorkload(l *testLog, confirmCount func(uint64)) error {
	const snapshotCount = 4*testSegmentSize + 10
	for _, count := range []uint64{100, 300, 2*testSegmentSize + 1, snapshotCount, 5 * testSegmentSize} {
		advanceLog := l.appendTo
		if count == snapshotCount {
			advanceLog = l.restoreTo
		}
		if err := advanceLog(count); err != nil {
			return err
		}
		if err := l.Sync(); err != nil {
			return err
		}
		confirmCount(count)
	}
	return nil
}

// requireRecovery checks that filesystem has the confirmed records without a peer, and accepts more.
func requireRecovery(t *testing.T, filesystem vfs.FS, confirmedCount uint64) {
	l := openLog(t, filesystem)
	defer l.closeAll()
	require.NoError(t, l.restoreTo(confirmedCount))
	require.NoError(t, l.appendTo(confirmedCount+testSegmentSize))
	l.requireRecords(confirmedCount + testSegmentSize)
	require.Zero(t, l.fetchedCount.Load())
}

// injectBeforeWrites calls inject before each write to the files of the log, which the test's goroutine makes.
func injectBeforeWrites(filesystem vfs.FS, inject func() error) vfs.FS {
	return errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFilePreallocate && strings.Contains(operation.Path, "payment-") {
			return inject()
		}
		return nil
	}))
}

func TestPowerLossBeforeAnyWriteLosesNoSyncedRecord(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 2))
	var confirmedCount uint64
	images := make(map[*vfs.MemFS]uint64)
	l := openLog(t, injectBeforeWrites(memory, func() error {
		for _, survivingPercent := range []int{0, 50} {
			images[memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: random})] = confirmedCount
		}
		return nil
	}))
	require.NoError(t, runFaultWorkload(l, func(count uint64) { confirmedCount = count }))
	require.Greater(t, len(images), 100)
	for image, count := range images {
		requireRecovery(t, image, count)
	}
}

func TestAnyFailedWriteIsReportedAndLosesNoSyncedRecord(t *testing.T) {
	t.Parallel()
	for failureIndex := 1; ; failureIndex++ {
		memory := vfs.NewCrashableMem()
		var writeCount int
		var confirmedCount uint64
		l, err := tryOpenLog(t, injectBeforeWrites(memory, func() error {
			if writeCount++; writeCount == failureIndex {
				return syscall.ENOSPC
			}
			return nil
		}))
		if err == nil {
			err = runFaultWorkload(l, func(count uint64) { confirmedCount = count })
			l.closeAll()
		}
		if writeCount < failureIndex {
			require.NoError(t, err)
			require.Greater(t, failureIndex, 50)
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "failure %d", failureIndex)
		requireRecovery(t, memory.CrashClone(vfs.CrashCloneCfg{}), confirmedCount)
	}
}

func readFile(t *testing.T, filesystem vfs.FS, name string) []byte {
	file, err := filesystem.Open(testDirectory + "/" + name)
	require.NoError(t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	return contents
}

// overwriteFile changes a file in place, so that its open descriptors see the change.
func overwriteFile(t *testing.T, filesystem vfs.FS, name string, contents []byte, offset int64) {
	file, err := filesystem.OpenReadWrite(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(contents, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// damagedLogCount gives two runs and a partial segment.
const damagedLogCount = 9*testSegmentSize + 200

// forEachDamage runs check with every kind of damage to every kind of file.
func forEachDamage(t *testing.T, check func(t *testing.T, l *testLog, name string, applyDamage func())) {
	original := createLog(t, mainChain, damagedLogCount)
	foreign := createLog(t, otherChain, damagedLogCount)
	otherSalt := createLog(t, mainChain, damagedLogCount)
	lister := openLog(t, original.CrashClone(vfs.CrashCloneCfg{}))
	segments, runs := lister.listFiles(segmentDirectory), lister.listFiles(runDirectory)
	require.Len(t, runs, 2)
	for _, name := range slices.Concat(runs, segments[:1], segments[8:]) {
		for kind, damageFile := range map[string]func(*testing.T, vfs.FS){
			"deleted": func(t *testing.T, f vfs.FS) { require.NoError(t, f.Remove(testDirectory+"/"+name)) },
			"truncated": func(t *testing.T, f vfs.FS) {
				contents := readFile(t, f, name)
				require.NoError(t, f.Remove(testDirectory+"/"+name))
				overwriteFile(t, f, name, contents[:4096], 0)
			},
			"changed byte": func(t *testing.T, f vfs.FS) { overwriteFile(t, f, name, []byte{^readFile(t, f, name)[4100]}, 4100) },
			"zeroed page":  func(t *testing.T, f vfs.FS) { overwriteFile(t, f, name, make([]byte, 4096), 0) },
			"foreign page": func(t *testing.T, f vfs.FS) { overwriteFile(t, f, name, readFile(t, foreign, name)[:4096], 0) },
			"foreign file": func(t *testing.T, f vfs.FS) { overwriteFile(t, f, name, readFile(t, foreign, name), 0) },
			"other salt":   func(t *testing.T, f vfs.FS) { overwriteFile(t, f, name, readFile(t, otherSalt, name), 0) },
		} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				l := openLog(t, original.CrashClone(vfs.CrashCloneCfg{}))
				check(t, l, name, func() { damageFile(t, l.filesystem) })
				if strings.HasPrefix(name, runDirectory) {
					require.Zero(t, l.fetchedCount.Load())
				}
				require.LessOrEqual(t, l.fetchedCount.Load(), uint64(testSegmentSize))
			})
		}
	}
}

func TestDamageBeforeAStartIsRepaired(t *testing.T) {
	t.Parallel()
	forEachDamage(t, func(t *testing.T, l *testLog, name string, applyDamage func()) {
		expected := readFile(t, l.filesystem, name)
		applyDamage()
		var logged bytes.Buffer
		l.logger = slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelWarn}))
		require.NoError(t, l.Recover(t.Context(), mainChain.computeHead(damagedLogCount), l.fetchChunks))
		l.requireRecords(damagedLogCount)
		if strings.HasPrefix(name, segmentDirectory) {
			repairCount := min(l.fetchedCount.Load(), 1) // A segment file has no salt.
			require.EqualValues(t, repairCount, testutil.ToFloat64(l.metrics.repairs))
			require.EqualValues(t, repairCount, strings.Count(logged.String(), "file="+name))
			require.Equal(t, expected, readFile(t, l.filesystem, name))
		}
	})
}

// The runbook copies single files from a backup, because the backup's last file is shorter than the validator's.
func TestFileOfAnOlderBackupRepairsTheLogWithoutAPeer(t *testing.T) {
	backup := createLog(t, mainChain, 3*testSegmentSize+100)
	names := openLog(t, backup.CrashClone(vfs.CrashCloneCfg{})).listFiles(segmentDirectory)
	for copiedCount, missingCount := range map[int]int{1: 0, len(names): testSegmentSize} {
		l := openLog(t, createLog(t, mainChain, damagedLogCount))
		overwriteFile(t, l.filesystem, names[0], make([]byte, 4096), 0)
		for _, name := range names[:copiedCount] {
			require.NoError(t, l.filesystem.Remove(testDirectory+"/"+name))
			overwriteFile(t, l.filesystem, name, readFile(t, backup, name), 0)
		}
		require.NoError(t, l.Recover(t.Context(), mainChain.computeHead(damagedLogCount), l.fetchChunks))
		require.EqualValues(t, missingCount, l.fetchedCount.Load())
	}
}

func TestRecordsOfASnapshotAreNoRepair(t *testing.T) {
	l := openLog(t, createLog(t, mainChain, 100))
	require.NoError(t, l.restoreTo(damagedLogCount))
	require.Zero(t, testutil.ToFloat64(l.metrics.repairs))
}

func TestDamageWhileRunningNeverMakesAUsedKeyUnused(t *testing.T) {
	t.Parallel()
	forEachDamage(t, func(t *testing.T, l *testLog, _ string, applyDamage func()) {
		require.NoError(t, l.restoreTo(damagedLogCount))
		applyDamage()
		l.startRun(l.fetchChunks)
		l.requireRecords(damagedLogCount)
	})
}

func TestMergeRebuildsADamagedInput(t *testing.T) {
	t.Parallel()
	const count = 11 * testSegmentSize
	forEachDamage(t, func(t *testing.T, l *testLog, _ string, applyDamage func()) {
		require.NoError(t, l.restoreTo(damagedLogCount))
		applyDamage()
		l.startRun(l.fetchChunks)
		for l.appendedHead.Count < count {
			l.appendBlock(count)
		}
		waitUntil(t, func() bool {
			l.maintenanceMutex.Lock()
			defer l.maintenanceMutex.Unlock()
			return l.runs[0].end >= 10
		})
		require.NoError(t, l.Sync())
		l.requireRecords(count)
	})
}

func TestLookupWaitsUntilAPeerSuppliesTheDamagedSegment(t *testing.T) {
	l := openLog(t, createLog(t, mainChain, damagedLogCount))
	require.NoError(t, l.restoreTo(damagedLogCount))
	overwriteFile(t, l.filesystem, l.listFiles(segmentDirectory)[0], []byte("damage"), 50)
	peerConnected := make(chan struct{})
	l.startRun(func(ctx context.Context, ranges []paymentlog.Range, accept func(paymentlog.Chunk) error) error {
		<-peerConnected
		return l.fetchChunks(ctx, ranges, accept)
	})
	answers := make(chan bool, 1)
	go func() {
		_, isFound := l.FindRecord(mainChain.buildKey(0))
		answers <- isFound
	}()
	waitUntil(t, l.IsLookupBlocked)
	_, isFound := l.FindRecord(mainChain.buildKey(testSegmentSize))
	require.True(t, isFound, "other segments stay available")
	require.Empty(t, answers)
	close(peerConnected)
	require.True(t, <-answers)
	require.False(t, l.IsLookupBlocked())
}

func TestServingADamagedSegmentRepairsIt(t *testing.T) {
	l := openLog(t, createLog(t, mainChain, damagedLogCount))
	require.NoError(t, l.restoreTo(damagedLogCount))
	overwriteFile(t, l.filesystem, l.listFiles(segmentDirectory)[0], []byte("damage"), 50)
	l.startRun(l.fetchChunks)
	waitUntil(t, func() bool {
		_, err := l.ReadChunk(paymentlog.Range{Count: testSegmentSize})
		return err == nil
	})
	require.EqualValues(t, testSegmentSize, l.fetchedCount.Load())
}

func TestLookupGivesNoAnswerAfterAReadError(t *testing.T) {
	var isFailing atomic.Bool
	l := openLog(t, errorfs.Wrap(createLog(t, mainChain, damagedLogCount), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && strings.Contains(operation.Path, runDirectory) {
			return syscall.EIO
		}
		return nil
	})))
	require.NoError(t, l.restoreTo(damagedLogCount))
	isFailing.Store(true)
	var hasAnswered atomic.Bool
	go func() {
		l.FindRecord(mainChain.buildKey(0))
		hasAnswered.Store(true)
	}()
	waitUntil(t, func() bool { return l.IsLookupBlocked() || hasAnswered.Load() })
	require.False(t, hasAnswered.Load())
	require.ErrorIs(t, l.disk.Err(), syscall.EIO)
}
