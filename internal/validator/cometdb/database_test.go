package cometdb

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// diskImage is what a power loss left after confirmedCount synced writes.
type diskImage struct {
	filesystem     *vfs.MemFS
	confirmedCount int32
}

// buildValue returns a value that spans two pages, so that its write can be torn.
func buildValue(index int32) []byte { return bytes.Repeat([]byte{byte(index + 1)}, 5000) }

func openVerified(t *testing.T, filesystem vfs.FS, confirmedCount int32) *Database {
	t.Helper()
	database, err := openOnFilesystem(filesystem, "/consensus/blocks", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	require.NoError(t, err)
	for index := range confirmedCount {
		value, err := database.Get([]byte{byte(index)})
		require.NoError(t, err)
		require.True(t, bytes.Equal(buildValue(index), value), "value %d", index)
	}
	return database
}

// collectImages opens initial and writes to it. It returns the images of a power loss before each
// write operation.
func collectImages(t *testing.T, initial diskImage, unsyncedPercent int) (images []diskImage) {
	var mutex sync.Mutex
	var confirmedCount atomic.Int32
	confirmedCount.Store(initial.confirmedCount)
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 2))}
	recording := errorfs.Wrap(initial.filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if count := confirmedCount.Load(); operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, diskImage{initial.filesystem.CrashClone(crash), count})
		}
		return nil
	}))
	database := openVerified(t, recording, initial.confirmedCount)
	for range 2 {
		index := confirmedCount.Load()
		require.NoError(t, database.SetSync([]byte{byte(index)}, buildValue(index)))
		confirmedCount.Add(1)
	}
	require.NoError(t, database.Close())
	return images
}

func TestPowerLossDuringCreationAndRecoveryLosesNothingConfirmed(t *testing.T) {
	for _, unsyncedPercent := range []int{0, 50, 100} {
		images := collectImages(t, diskImage{filesystem: vfs.NewCrashableMem()}, unsyncedPercent)
		require.NotEmpty(t, images)
		for _, first := range images {
			for _, second := range collectImages(t, first, unsyncedPercent) {
				require.NoError(t, openVerified(t, second.filesystem, second.confirmedCount).Close())
			}
		}
	}
}

func TestManifestFailureInABackgroundFlushIsReportedAndLosesNothing(t *testing.T) {
	memory := vfs.NewMem()
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	})}
	failures := make(chan error, 1)
	database, err := openOnFilesystem(errorfs.Wrap(memory, injector), "/consensus/blocks", slog.New(slog.DiscardHandler), func(err error) { failures <- err })
	require.NoError(t, err)
	require.NoError(t, database.SetSync([]byte{0}, buildValue(0)))

	injector.On()
	for range 64 { // 4 MiB start a flush.
		_ = database.Set([]byte("filler"), make([]byte, 64<<10)) // A failure is sticky.
	}
	require.ErrorIs(t, <-failures, syscall.ENOSPC)
	require.ErrorIs(t, database.SetSync([]byte{1}, buildValue(1)), syscall.ENOSPC)
	require.ErrorIs(t, database.Close(), syscall.ENOSPC)
	require.NoError(t, openVerified(t, memory, 1).Close())
}
