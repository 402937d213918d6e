// Package index keeps one ledger's verified blocks, and finds them by transaction, batch and address.
//
// The newest blocks are in memory (see tail), and all of them in the ledger's archive. The database holds only keys that
// are derived from the archive, so its repair is a rebuild.
//
// Blocks arrive in any order, and every write is idempotent. Only the coverage record says which heights have all their
// keys. It is written after those, and the write-ahead log keeps that order, so a crash loses at most a suffix of the
// work. A height counts as indexed while it is covered and the archive has its block, so either may lose it independently.
package index

import (
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// formatVersion is the version of the tables below. Integers in keys are big-endian.
const formatVersion = 2

const (
	// tableChange maps address, height, event index, entry index and kind to statement.Change's details.
	tableChange disk.Table = 'a'
	// tableCoverage has one key, whose value is an encoded coverage.
	tableCoverage disk.Table = 'c'
	// tableOldGaps has at most one key, whose value is an encoded coverage with the heights of AddOldGaps.
	tableOldGaps disk.Table = 'g'
	// tableBatchTransactions maps source height and statement.BatchDigest to each packet's transaction ID.
	tableBatchTransactions disk.Table = 'i'
	// tableTime maps a height to its commit time, its protocol version and its header's time. Times are Unix milliseconds.
	tableTime disk.Table = 'm'
	// tableOutcome has keys of event kind, stream ID, batch index, height and event index.
	tableOutcome disk.Table = 'o'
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
	// Archive has every written block.
	Archive *archivestore.Store

	disk         *disk.Disk
	filesystem   vfs.FS
	databasePath string
	lock         io.Closer
	logger       *slog.Logger
	ledgerID     string
	networkID    protocol.Hash
	counterparty *Index

	// tailMutex serializes the writers of tail and of ranges.
	tailMutex sync.Mutex
	tail      atomic.Pointer[tail]
	// ranges holds the heights of coverage that Archive has, and the complete blocks of tail.
	ranges  atomic.Pointer[eventlog.Ranges]
	oldGaps atomic.Pointer[eventlog.Ranges]
	// firstHeight is the argument of the last PruneBelow. Archive keeps whole segments, so it has some removed blocks.
	firstHeight atomic.Uint64
	// unsettledHeight is the last result of findUnsettledHeight or FindNeededSplitHeight, or 0.
	unsettledHeight atomic.Uint64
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

// GetAvailableBytes returns the free space of the file system, or 0 if it is unknown.
func (x *Index) GetAvailableBytes() uint64 { return x.disk.GetAvailableBytes() }

// LedgerID returns the ID of the indexed ledger.
func (x *Index) LedgerID() string { return x.ledgerID }

// Counterparty returns the index of the other ledger.
func (x *Index) Counterparty() *Index { return x.counterparty }
