package store

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
)

const (
	faultRetentionBlocks = 4
	faultSnapshotHeight  = 100
)

// runFaultWorkload finalizes blocks through several checkpoints and pruning steps, imports a
// snapshot, fills its gap and continues after it. It stops at the first error.
func runFaultWorkload(s *Store, confirm func(func(*confirmedState))) error {
	for height := uint64(1); height <= faultSnapshotHeight+6; height++ {
		if height == 17 {
			height = faultSnapshotHeight
			if err := s.ImportSnapshot(buildHeaderOnlyBlock(height), nil, newStateWriter(height)); err != nil {
				return err
			}
			confirm(func(state *confirmedState) {
				state.blockHeight = height
				state.checkpointHeight = height
			})
		} else if err := finalizeBlock(s, height, confirm); err != nil {
			return err
		}
		if height == faultSnapshotHeight+1 {
			if err := fillGaps(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyRecovery checks that filesystem holds everything that was confirmed, and accepts more blocks.
func verifyRecovery(t *testing.T, filesystem vfs.FS, confirmed confirmedState) {
	t.Helper()
	s, err := Open(buildOptions(filesystem, faultRetentionBlocks))
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	require.GreaterOrEqual(t, s.LatestHeight(), confirmed.blockHeight)
	require.GreaterOrEqual(t, s.getCheckpointHeight(), confirmed.checkpointHeight)
	if confirmed.bodyHeight > s.LatestHeight() {
		verifyBody(t, s, "finalized", confirmed.bodyHeight)
	}
	replayLog(t, s)
	verifyStore(t, s)
	finalizeBlocks(t, s, s.LatestHeight()+checkpointInterval)
	verifyStore(t, s)
}

func TestPowerLossBeforeAnyWriteLosesNothingConfirmed(t *testing.T) {
	type crashImage struct {
		filesystem *vfs.MemFS
		confirmed  confirmedState
	}
	var (
		mutex     sync.Mutex
		confirmed confirmedState
		images    []crashImage
	)
	memory := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 2))
	captureImages := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			for _, survivingPercent := range []int{0, 50} {
				clone := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: random})
				images = append(images, crashImage{clone, confirmed})
			}
		}
		return nil
	})
	s := openStore(t, buildOptions(errorfs.Wrap(memory, captureImages), faultRetentionBlocks))
	require.NoError(t, runFaultWorkload(s, func(update func(*confirmedState)) {
		mutex.Lock()
		defer mutex.Unlock()
		update(&confirmed)
	}))
	require.NoError(t, s.Close())

	t.Logf("%d crash images", len(images))
	require.Greater(t, len(images), 500)
	for _, image := range images {
		verifyRecovery(t, image.filesystem, image.confirmed)
	}
}

// newWriteFailure returns an injector that fails one write, counted from 1 once it is enabled.
func newWriteFailure(failureIndex int64) (injector *errorfs.Toggle, writeCount *atomic.Int64) {
	writeCount = new(atomic.Int64)
	return &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Pebble ignores a failure to preallocate space or to remove an obsolete file.
		isOptional := operation.Kind == errorfs.OpFilePreallocate ||
			(operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, "database"))
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isOptional && writeCount.Add(1) == failureIndex {
			return syscall.ENOSPC
		}
		return nil
	})}, writeCount
}

func TestAnyFailedWriteIsStickyAndLosesNothingConfirmed(t *testing.T) {
	for failureIndex := int64(1); ; failureIndex++ {
		memory := vfs.NewCrashableMem()
		injector, writeCount := newWriteFailure(failureIndex)
		s, err := Open(buildOptions(errorfs.Wrap(memory, injector), faultRetentionBlocks))
		require.NoError(t, err)
		injector.On()
		var confirmed confirmedState
		workloadErr := runFaultWorkload(s, func(update func(*confirmedState)) { update(&confirmed) })
		if workloadErr != nil {
			require.ErrorIs(t, workloadErr, syscall.ENOSPC)
			<-s.Failed()
			require.ErrorIs(t, s.AppendBlock(buildBlock(s.LatestHeight()+1)), syscall.ENOSPC)
		}
		closeErr := s.Close()
		if writeCount.Load() < failureIndex {
			t.Logf("%d failure points", failureIndex-1)
			require.NoError(t, closeErr)
			require.Greater(t, failureIndex, int64(200))
			return
		}
		require.ErrorIs(t, closeErr, syscall.ENOSPC, "failure %d", failureIndex)
		verifyRecovery(t, memory.CrashClone(vfs.CrashCloneCfg{}), confirmed)
		verifyRecovery(t, memory, confirmed)
	}
}

func TestFailedWriteDuringDatabaseRotationAndFlushStopsCleanly(t *testing.T) {
	items := [][]byte{make([]byte, 200<<10)} // Twelve such blocks fill several memtables.
	for failureIndex := int64(1); ; failureIndex++ {
		memory := vfs.NewCrashableMem()
		injector, writeCount := newWriteFailure(failureIndex)
		s := openStore(t, buildOptions(errorfs.Wrap(memory, injector), 0))
		injector.On()
		for height := uint64(1); height <= 12 && s.Err() == nil; height++ {
			_ = s.AppendBlock(&LoggedBlock{Height: height, Items: items}) // A failure is sticky.
		}
		closeErr := s.Close()
		if writeCount.Load() < failureIndex {
			require.Greater(t, failureIndex, int64(50))
			return
		}
		require.ErrorIs(t, closeErr, syscall.ENOSPC, "failure %d", failureIndex)
		recovered := openStore(t, buildOptions(memory.CrashClone(vfs.CrashCloneCfg{}), 0))
		require.GreaterOrEqual(t, recovered.LatestHeight(), s.LatestHeight())
		require.NoError(t, recovered.Close())
	}
}

func TestFailedWriteDuringRecoveryIsReportedAndLosesNothing(t *testing.T) {
	memory := vfs.NewCrashableMem()
	finalizeBlocks(t, openStore(t, buildOptions(memory, 0)), 7)
	for failureIndex := int64(1); ; failureIndex++ {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		injector, writeCount := newWriteFailure(failureIndex)
		injector.On()
		s, err := Open(buildOptions(errorfs.Wrap(image, injector), 0))
		if err == nil {
			err = s.Close()
		}
		if writeCount.Load() < failureIndex {
			require.Greater(t, failureIndex, int64(30))
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC, "failure %d", failureIndex)
		verifyRecovery(t, image.CrashClone(vfs.CrashCloneCfg{}), confirmedState{blockHeight: 7, checkpointHeight: 5})
	}
}

func TestReadErrorIsSticky(t *testing.T) {
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO })}
	s := openStore(t, buildOptions(errorfs.Wrap(vfs.NewMem(), injector), 0))
	finalizeBlocks(t, s, checkpointInterval)
	injector.On()
	_, _, err := s.FindTransaction(buildTransactionID(1, 0))
	injector.Off()
	require.ErrorIs(t, err, syscall.EIO)
	require.ErrorIs(t, s.Err(), syscall.EIO)
}

func corruptFiles(t *testing.T, filesystem vfs.FS, subdirectory string) {
	t.Helper()
	paths, _ := measureFiles(t, filesystem, subdirectory)
	for _, path := range paths {
		file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		offset := int64(50)
		if strings.Contains(path, archiveDirectory) {
			offset += layout.TableSize + 120 // The first body of the first record.
		}
		_, err = file.WriteAt([]byte("corrupt"), offset)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestCorruptFileIsAnErrorAndNeverAnAnswer(t *testing.T) {
	for subdirectory, read := range map[string]func(*Store) error{
		"bodies": func(s *Store) error {
			digest, _ := buildBody("finalized", 4)
			_, err := s.GetBody(digest)
			return err
		},
		"archive/segments": func(s *Store) error {
			_, err := s.ReadEventBodies(1, []int{0})
			return err
		},
		"checkpoints": func(s *Store) error {
			checkpoint, err := s.OpenCheckpoint(checkpointInterval)
			require.NoError(t, err)
			defer checkpoint.Close()
			_, err = checkpoint.Read(make([]byte, 1))
			return err
		},
	} {
		t.Run(subdirectory, func(t *testing.T) {
			memory := vfs.NewMem()
			s := openStore(t, buildOptions(memory, 0))
			finalizeBlocks(t, s, checkpointInterval)
			corruptFiles(t, memory, subdirectory)
			require.ErrorIs(t, read(s), ErrCorrupt)
			require.NoError(t, s.Err(), "a query of corrupt history must not stop the node")
		})
	}
}

func TestTornBodyIsAbsentAndCanBeStoredAgain(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 0))
	digest, body := buildBody("finalized", 1)
	require.NoError(t, s.PutBody(digest, body))
	require.NoError(t, s.Close())
	corruptFiles(t, memory, "bodies")

	s = openStore(t, buildOptions(memory, 0))
	require.False(t, hasBody(s, digest))
	finalizeBlocks(t, s, 20)
	verifyStore(t, s)
}

func TestIndexCorruptedWhileOpenNeverReportsAbsence(t *testing.T) {
	memory := vfs.NewMem()
	s := openStore(t, buildOptions(memory, 0))
	finalizeBlocks(t, s, checkpointInterval)
	corruptFiles(t, memory, "index")
	execution, searched, err := s.FindTransaction(buildTransactionID(1, 0))
	require.Nil(t, execution)
	require.False(t, err == nil && searched.Contains(1), "height 1 is reported as empty")
	require.NoError(t, s.Err(), "a query of a corrupt index must not stop the node")
	verifyStore(t, s)
}
