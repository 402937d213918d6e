// Package index stores one ledger's verified blocks, and finds them by transaction, batch and address.
//
// Blocks arrive in any order, and every write is idempotent. Only the coverage record says which heights
// are complete. It is written after their other keys, and the write-ahead log keeps that order, so a crash
// loses at most a suffix of the work and never leaves a height that is covered but incomplete.
package index

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// formatVersion is the version of the tables below. Integers in keys are big-endian.
const formatVersion = 1

const (
	// tableChange maps address, height, event index, entry index and kind to statement.Change's details.
	tableChange disk.Table = 'a'
	// tableBody maps height and event index to the event's body.
	tableBody disk.Table = 'b'
	// tableCoverage has one key, whose value is an encoded coverage.
	tableCoverage disk.Table = 'c'
	// tableDirectory maps a height to an encoded directory.
	tableDirectory disk.Table = 'd'
	// tableBatchTransactions maps source height and statement.BatchDigest to each packet's transaction ID.
	tableBatchTransactions disk.Table = 'i'
	// tableTime maps a height to its commit time in Unix milliseconds, and its protocol version.
	tableTime disk.Table = 'm'
	// tableOutcome has keys of event kind, stream ID, batch index, height and event index.
	tableOutcome disk.Table = 'o'
	// tableCopiedBatch maps source height, stream ID and batch index to the body of a BatchSent whose block is not stored.
	tableCopiedBatch disk.Table = 'p'
	// tablePin maps the height, event index, stream ID and batch index of a BatchSent to pin.settled.
	tablePin disk.Table = 'r'
	// tableTransaction maps a prefix of a transaction ID to an encoded transactionLocation.
	tableTransaction disk.Table = 't'
	// tableUncredited has keys of a receiver, and of the height and event index of a BatchSent.
	tableUncredited disk.Table = 'u'
	// tableUncreditedCoverage has at most one key, whose value is an encoded coverage of tableUncredited. Both tables
	// are derived from the others, so an index without them is complete.
	tableUncreditedCoverage disk.Table = 'w'
)

const (
	// maxCachedEvents covers the batches that wallets wait for at 30,000 transfers/s, in about 300 MB.
	maxCachedEvents   = 2048
	maxCachedOutcomes = 8192
	// maxOpenFiles leaves nearly all of the process's descriptors to connections.
	maxOpenFiles = 400
)

// Index is safe for concurrent use.
type Index struct {
	disk         *disk.Disk
	path         string
	ledgerID     string
	networkID    protocol.Hash
	counterparty *Index

	// tailMutex serializes the writers of tail and of ranges.
	tailMutex sync.Mutex
	tail      atomic.Pointer[tail]
	// ranges holds the heights of coverage and the complete blocks of tail.
	ranges atomic.Pointer[eventlog.Ranges]
	// writeMutex admits one write of the tail at a time.
	writeMutex     sync.Mutex
	blockCompleted chan struct{}
	recentIDs      idFilter

	// coverageMutex serializes the writers of coverage.
	coverageMutex sync.Mutex
	coverage      atomic.Pointer[coverage]
	// uncreditedMutex serializes the writers of tableUncreditedCoverage.
	uncreditedMutex sync.Mutex

	directories *eventlog.BlockCache[*directory]
	events      *lru.Cache[eventlog.EventPosition, func() (*provableEvent, error)]
	outcomes    *lru.Cache[outcomeQuery, []eventlog.EventPosition]
	// outcomeGeneration changes after every write to tableOutcome, which invalidates the cached outcomes.
	outcomeGeneration atomic.Uint64
}

// OpenPair opens or creates the indexes of both ledgers of a network, in subdirectories of directory.
func OpenPair(filesystem vfs.FS, directory string, route protocol.Route, logger *slog.Logger) (pair [2]*Index, err error) {
	if pair[0], err = openIndex(filesystem, directory, route, logger); err != nil {
		return pair, err
	}
	if pair[1], err = openIndex(filesystem, directory, route.Reverse(), logger); err != nil {
		return pair, errors.Join(err, pair[0].Close())
	}
	pair[0].counterparty = pair[1]
	pair[1].counterparty = pair[0]
	return pair, nil
}

func openIndex(filesystem vfs.FS, directory string, route protocol.Route, logger *slog.Logger) (*Index, error) {
	directory = filesystem.PathJoin(directory, route.SourceID)
	database, err := disk.Open(filesystem, directory, logger, tuneDatabase)
	if err != nil {
		return nil, addRepairStep(err, directory)
	}
	x := &Index{disk: database, path: directory, ledgerID: route.SourceID, networkID: route.NetworkID, directories: newDirectoryCache()}
	x.tail.Store(new(tail))
	x.blockCompleted = make(chan struct{}, 1)
	// lru.New fails only for a size that is not positive.
	x.events, _ = lru.New[eventlog.EventPosition, func() (*provableEvent, error)](maxCachedEvents)
	x.outcomes, _ = lru.New[outcomeQuery, []eventlog.EventPosition](maxCachedOutcomes)
	if err = x.checkFormat(route.NetworkID); err == nil {
		err = x.loadCoverage()
	}
	if errors.Is(err, disk.ErrCorrupt) {
		err = addRepairStep(err, directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("index in %s: %w", directory, err), x.Close())
	}
	return x, nil
}

// addRepairStep names the repair unless err, a failure of the database in directory, is nil or a system error such as a
// full disk. Pebble marks only some damage as corruption: not a missing or truncated table, for example.
func addRepairStep(err error, directory string) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err == nil || (isSystemError && errno != syscall.ENOENT) {
		return err
	}
	return fmt.Errorf("%w; move %s aside, restore its backup if there is one, and start again: "+
		"the gateway then copies the blocks that its upstreams retain", err, directory)
}

// tuneDatabase suits billions of small keys that arrive in random order.
func tuneDatabase(options *pebble.Options) {
	options.CacheSize = 256 << 20
	options.MemTableSize = 64 << 20
	options.LBaseMaxBytes = 1 << 30
	options.L0CompactionThreshold = 8
	options.MaxManifestFileSize = 32 << 20
	options.MaxOpenFiles = maxOpenFiles
	options.TargetFileSizes[0] = 16 << 20
	options.CompactionConcurrencyRange = func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/4) }
	// Hashes and addresses do not compress. The other levels inherit these settings.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].BlockSize = 16 << 10
}

// checkFormat records the format and the network in a new database, and otherwise requires both to match.
func (x *Index) checkFormat(networkID protocol.Hash) error {
	key := disk.TableFormatVersion.EncodeKey()
	expected := append(disk.AppendIntegers(nil, formatVersion), networkID[:]...)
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
		return fmt.Errorf("format version is %d, expected %d; use a newer release or an empty directory", version, formatVersion)
	case !bytes.Equal(stored, expected):
		return fmt.Errorf("it belongs to network %x, expected %s; use another directory", stored[8:], networkID)
	default:
		return nil
	}
}

// Close writes the tail, closes the database, and returns its first failure. No other method may be running.
func (x *Index) Close() error {
	err := x.WriteTail()
	return addRepairStep(cmp.Or(x.disk.Close(), err), x.path)
}

// GetAvailableBytes returns the free space of the file system, or 0 if it is unknown.
func (x *Index) GetAvailableBytes() uint64 { return x.disk.GetAvailableBytes() }

// LedgerID returns the ID of the indexed ledger.
func (x *Index) LedgerID() string { return x.ledgerID }

// Counterparty returns the index of the other ledger.
func (x *Index) Counterparty() *Index { return x.counterparty }
