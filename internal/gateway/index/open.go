package index

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"runtime"
	"syscall"

	"github.com/cockroachdb/crlib/fifo"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// The directory of a ledger has these entries.
const (
	archiveName  = "archive"
	databaseName = "index"
	lockName     = "LOCK"
)

// errForeignDatabase is a database that is intact, and must not be replaced.
var errForeignDatabase = errors.New("use another directory")

// Options locates the data of both ledgers of a network.
type Options struct {
	Filesystem vfs.FS
	// Directory gets a subdirectory for each ledger.
	Directory string
	// Route names the first ledger as its source. Its NetworkID is any value that never changes for the network.
	Route protocol.Route
	// NetworkID and GenesisVersion are those of the network file.
	NetworkID      protocol.Hash
	GenesisVersion protocol.Version
	Logger         *slog.Logger
}

// OpenPair opens or creates the archives and the indexes of both ledgers.
func OpenPair(options Options) (pair [2]*Index, err error) {
	if pair[0], err = openIndex(options); err != nil {
		return pair, err
	}
	options.Route = options.Route.Reverse()
	if pair[1], err = openIndex(options); err != nil {
		return pair, errors.Join(err, pair[0].Close())
	}
	pair[0].counterparty = pair[1]
	pair[1].counterparty = pair[0]
	return pair, nil
}

func openIndex(options Options) (_ *Index, err error) {
	filesystem, route := options.Filesystem, options.Route
	path := filesystem.PathJoin(options.Directory, route.SourceID)
	x := &Index{
		filesystem: filesystem, databasePath: filesystem.PathJoin(path, databaseName), logger: options.Logger,
		ledgerID: route.SourceID, networkID: route.NetworkID,
		directories: eventlog.NewBlockCache[*directory](), blockCompleted: make(chan struct{}, 1),
	}
	x.tail.Store(new(tail))
	// lru.New fails only for a size that is not positive.
	x.events, _ = lru.New[eventlog.EventPosition, func() (*provableEvent, error)](maxCachedEvents)
	x.outcomes, _ = lru.New[outcomeQuery, []eventlog.EventPosition](maxCachedOutcomes)
	if err := createDirectory(filesystem, path); err != nil {
		return nil, err
	}
	// The lock comes first, because a database that fails to open is deleted.
	if x.lock, err = filesystem.Lock(filesystem.PathJoin(path, lockName)); err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", path, err)
	}
	if x.Archive, err = openArchive(options, filesystem.PathJoin(path, archiveName)); err != nil {
		return nil, errors.Join(err, x.lock.Close())
	}
	if err = x.openDatabase(); isDamage(err) {
		if err = x.deleteDatabase(err); err == nil {
			err = x.openDatabase()
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("index in %s: %w", x.databasePath, err), x.Archive.Close(), x.lock.Close())
	}
	return x, nil
}

// createDirectory durably creates the directory of a ledger, and the gateway's directory above it.
func createDirectory(filesystem vfs.FS, path string) error {
	if err := filesystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent := filesystem.PathDir(path)
	for _, name := range []string{parent, filesystem.PathDir(parent)} {
		directory, err := filesystem.OpenDir(name)
		if errors.Is(err, fs.ErrPermission) {
			continue // The gateway has then created nothing in it.
		}
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func openArchive(options Options, directory string) (*archivestore.Store, error) {
	// The file of a network that started at version 1 gains its network ID during the upgrade. The store writes a
	// missing manifest again.
	manifestPath := options.Filesystem.PathJoin(directory, layout.ManifestName)
	if file, err := options.Filesystem.Open(manifestPath); err == nil {
		var manifest layout.Manifest
		err = errors.Join(json.NewDecoder(io.LimitReader(file, layout.MaxJSONSize)).Decode(&manifest), file.Close())
		if err == nil && manifest.NetworkID.IsZero() && options.GenesisVersion < protocol.Version2 {
			if err := options.Filesystem.Remove(manifestPath); err != nil {
				return nil, err
			}
		}
	}
	identity := protocol.LedgerIdentity{NetworkID: options.NetworkID, LedgerID: options.Route.SourceID, GenesisVersion: options.GenesisVersion}
	store, err := archivestore.Open(options.Filesystem, directory, identity)
	if err != nil || options.GenesisVersion < protocol.Version4 {
		return store, err
	}
	if err := store.SetFirstHeight(protocol.NewBlockAccumulator(1).FirstHeight); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (x *Index) openDatabase() (err error) {
	if x.disk, err = disk.Open(x.filesystem, x.databasePath, x.logger, tuneDatabase); err != nil {
		return err
	}
	if err = x.checkFormat(); err == nil {
		err = x.loadCoverage()
	}
	if err != nil {
		_ = x.disk.Close() // It would repeat err.
	}
	return err
}

// isDamage reports whether err, a failure of the database, is other than a system error such as a full disk. Pebble marks
// only some damage as corruption: not a missing or truncated table, for example.
func isDamage(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return err != nil && !errors.Is(err, errForeignDatabase) && (!isSystemError || errno == syscall.ENOENT)
}

// deleteDatabase starts the repair of the damage cause. The follower then indexes the archive again.
func (x *Index) deleteDatabase(cause error) error {
	x.logger.Warn("the index is damaged, and is rebuilt from the archive", "directory", x.databasePath, "error", cause.Error())
	return x.filesystem.RemoveAll(x.databasePath)
}

// maxConcurrentBlockReads bounds the threads that wait for a stalled disk. Every submission may look up a key, and Go
// exits at 10,000 threads.
const maxConcurrentBlockReads = 256

// tuneDatabase suits billions of small keys that arrive in random order.
func tuneDatabase(options *pebble.Options) {
	options.CacheSize = 256 << 20
	options.MemTableSize = 64 << 20
	options.LBaseMaxBytes = 1 << 30
	options.L0CompactionThreshold = 16
	options.MaxManifestFileSize = 32 << 20
	options.MaxOpenFiles = maxOpenFiles
	options.LoadBlockSema = fifo.NewSemaphore(maxConcurrentBlockReads)
	options.TargetFileSizes[0] = 16 << 20
	options.CompactionConcurrencyRange = func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) }
	// Hashes and addresses do not compress. The other levels inherit these settings.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].BlockSize = 16 << 10
}

// checkFormat records the format and the network in a new database, and otherwise requires both to match.
func (x *Index) checkFormat() error {
	key := disk.TableFormatVersion.EncodeKey()
	expected := append(disk.AppendIntegers(nil, formatVersion), x.networkID[:]...)
	stored, err := x.disk.Get(key)
	if errors.Is(err, disk.ErrNotFound) {
		batch := x.disk.NewBatch()
		batch.Set(key, expected)
		return x.disk.Commit(batch)
	}
	var version uint64
	if err == nil {
		err = disk.DecodeIntegers(stored, &version)
	}
	switch {
	case err != nil:
		return err
	case version != formatVersion:
		return fmt.Errorf("format version is %d, expected %d; use a newer release, or %w", version, formatVersion, errForeignDatabase)
	case !bytes.Equal(stored, expected):
		return fmt.Errorf("it belongs to network %x, expected %s; %w", stored[8:], x.networkID, errForeignDatabase)
	default:
		return nil
	}
}

// Close writes the tail, closes the files, and returns their first failure. It deletes a database that was found
// damaged, so that the next start rebuilds it. No other method may be running.
func (x *Index) Close() error {
	writeErr := x.WriteTail()
	databaseErr := x.disk.Close()
	if isDamage(databaseErr) {
		databaseErr = errors.Join(databaseErr, x.deleteDatabase(databaseErr))
	}
	return cmp.Or(databaseErr, writeErr, x.Archive.Close(), x.lock.Close())
}
