package disk

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDatabasePath = "data/" + databaseDirectory

// openWithoutCompactions keeps every table, so that Pebble notices no lost manifest record.
func openWithoutCompactions(filesystem vfs.FS) (*Disk, error) {
	return Open(filesystem, "data", slog.New(slog.DiscardHandler), func(options *pebble.Options) { options.DisableAutomaticCompactions = true })
}

// writeKeys opens the database once for each of flushCounts. It commits consecutive keys from 1, with flushes in between.
func writeKeys(t *testing.T, filesystem vfs.FS, flushCounts ...int) {
	var key uint64
	for _, flushCount := range flushCounts {
		d, err := openWithoutCompactions(filesystem)
		require.NoError(t, err)
		for index := range flushCount + 1 {
			if index > 0 {
				require.NoError(t, d.database.Flush())
			}
			key++
			batch := d.NewBatch()
			batch.Set(TableBlock.EncodeKey(key), nil)
			require.NoError(t, d.Commit(batch))
		}
		require.NoError(t, d.Close())
	}
}

func requireKeyPrefix(t *testing.T, d *Disk, description string) {
	_, lastKey, err := d.GetKeyRange(TableBlock)
	require.NoError(t, err)
	for key := uint64(1); key <= lastKey; key++ {
		_, err := d.Get(TableBlock.EncodeKey(key))
		require.NoError(t, err, "%s: key %d of %d", description, key, lastKey)
	}
	require.NoError(t, d.Close())
}

func listDatabaseFiles(t *testing.T, filesystem vfs.FS, namePart string) (paths []string) {
	names, err := filesystem.List(testDatabasePath)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, namePart) {
			paths = append(paths, testDatabasePath+"/"+name)
		}
	}
	return paths
}

func TestDamagedManifestLosesOnlyASuffixOrFailsWithItsTablesIntact(t *testing.T) {
	for _, flushCounts := range [][]int{{0, 0, 0}, {4}, {1, 3}, {3, 0}} {
		original := vfs.NewMem()
		writeKeys(t, original, flushCounts...)
		// Nil contents remove the file.
		checkDamage := func(description, path string, contents []byte) {
			description = fmt.Sprint(flushCounts, " ", description)
			damaged := vfs.NewMem()
			_, err := vfs.Clone(original, damaged, "data", "data")
			require.NoError(t, errors.Join(err, damaged.Remove(path)))
			if contents != nil {
				file, err := damaged.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(slices.Clone(contents))
				require.NoError(t, errors.Join(err, file.Close()))
			}
			if d, err := openWithoutCompactions(damaged); err == nil {
				requireKeyPrefix(t, d, description)
			} else {
				require.Equal(t, listDatabaseFiles(t, original, ".sst"), listDatabaseFiles(t, damaged, ".sst"), description)
			}
		}
		checkDamage("no marker", listDatabaseFiles(t, original, "marker.manifest")[0], nil)
		manifests := slices.DeleteFunc(listDatabaseFiles(t, original, "MANIFEST"), func(path string) bool { return strings.Contains(path, markerPrefix) })
		path := slices.Max(manifests)
		file, err := original.Open(path)
		require.NoError(t, err)
		contents, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		for offset := range contents {
			checkDamage(fmt.Sprint("truncated at ", offset), path, contents[:offset])
			contents[offset] ^= 1
			checkDamage(fmt.Sprint("flipped at ", offset), path, contents)
			contents[offset] ^= 1
		}
	}
}

func TestCrashIsNeverReportedAsLostWrites(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var crashes []vfs.FS
	random := rand.New(rand.NewPCG(1, 1))
	writeKeys(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})), 2, 0, 3)
	for index, crashed := range crashes {
		d, err := openWithoutCompactions(crashed)
		require.NoError(t, err, "crash %d", index)
		requireKeyPrefix(t, d, fmt.Sprint("crash ", index))
	}
}

func TestUnreadableLogIsNotReportedAsDamaged(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileRead} {
		memory := vfs.NewMem()
		writeKeys(t, memory, 1)
		_, err := openWithoutCompactions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && strings.HasSuffix(operation.Path, ".log") {
				return syscall.EACCES
			}
			return nil
		})))
		require.ErrorIs(t, err, syscall.EACCES)
		require.NotErrorIs(t, err, ErrCorrupt)
		require.NotContains(t, err.Error(), "damaged")

		d, err := openWithoutCompactions(memory)
		require.NoError(t, err)
		_, lastKey, err := d.GetKeyRange(TableBlock)
		require.NoError(t, err)
		require.EqualValues(t, 2, lastKey)
		require.NoError(t, d.Close())
	}
}

func TestFailedDirectoryListingIsReturnedByOpen(t *testing.T) {
	for failingCall := int64(1); ; failingCall++ {
		memory := vfs.NewMem()
		writeKeys(t, memory, 3)
		var callCount atomic.Int64
		d, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpList && callCount.Add(1) == failingCall {
				return syscall.EIO
			}
			if operation.Kind == errorfs.OpFileReadAt {
				time.Sleep(5 * time.Millisecond) // The compaction outlasts Open.
			}
			return nil
		})), "data", slog.New(slog.DiscardHandler), func(options *pebble.Options) { options.L0CompactionThreshold = 1 })
		time.Sleep(200 * time.Millisecond) // A compaction with a closed file cache would panic meanwhile.
		if callCount.Load() < failingCall {
			require.NoError(t, err)
			require.NoError(t, d.Close())
			return
		}
		require.ErrorIs(t, err, syscall.EIO, "call %d", failingCall)
	}
}
