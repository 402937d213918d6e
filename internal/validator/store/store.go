// Package store is a validator's durable storage: block bodies, the block log, state checkpoints,
// the payment log and the history, which is an archive with an index.
//
// The validator recovers by loading the newest checkpoint and executing the block log after it.
// These invariants make that possible after a crash at any point:
//
//   - A block is in the log only if all its bodies are durable.
//   - The log is contiguous from EarliestHeight, and includes the height of the newest checkpoint.
//   - The history and the payment log are durable through the newest checkpoint, so the replay recomputes the rest.
//
// Only the retention deletes history. A snapshot leaves a gap in it, which FillHistoryGap closes.
//
// The first I/O error is sticky: Failed is closed, every later call fails, and the directory
// remains as a crash would have left it. docs/storage.md lists the files.
package store

import (
	"cmp"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/bodystore"
	"github.com/proofrelay/proofrelay/internal/validator/store/history"
	"github.com/proofrelay/proofrelay/internal/validator/store/payments"
	"github.com/proofrelay/proofrelay/protocol"
)

// unfinalizedBodyLifetime is the minimum time, counted in finalized blocks, for which a body that
// no block references remains readable. The maximum is twice that.
const unfinalizedBodyLifetime = 30 * time.Second

var (
	// ErrNotFound reports a body or checkpoint that is not stored, or a height above the latest.
	ErrNotFound = disk.ErrNotFound
	// ErrPruned reports a finalized height that is not retained.
	ErrPruned = eventlog.ErrPruned
	// ErrCorrupt reports stored data that fails its checksum or cannot be decoded.
	ErrCorrupt = disk.ErrCorrupt
	// ErrClosed reports a call after Close.
	ErrClosed = fmt.Errorf("store: %w", fs.ErrClosed)
)

// Options configures a Store.
type Options struct {
	Directory string
	// FS is the file system. Nil selects the operating system's.
	FS            vfs.FS
	BlockInterval time.Duration
	// Retention is how long blocks and history are kept; 0 keeps everything. It is counted in blocks
	// of BlockInterval, so a stalled ledger loses no history.
	Retention time.Duration
	// RequiresCopy limits the retention to the heights below that of ConfirmCopy.
	RequiresCopy bool
	// ReserveBytes is the initial value of SetReserveBytes.
	ReserveBytes uint64
	// Identity names the ledger in the archive.
	Identity protocol.LedgerIdentity
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store is an open data directory. It is safe for concurrent use.
type Store struct {
	logger          *slog.Logger
	directory       string
	metrics         metrics
	retentionBlocks uint64

	disk     *disk.Disk
	bodies   *bodystore.Store
	archive  *archivestore.Store
	history  *history.History
	payments *payments.Log

	// Locks are acquired in this order: closeMutex, maintenanceMutex, appendMutex, checkpointMutex.

	// closeMutex is held for reading by every call that uses the disk.
	closeMutex sync.RWMutex
	closed     bool

	maintenanceMutex   sync.Mutex
	maintenanceTrigger chan struct{}
	maintenanceStop    chan struct{}
	maintenanceGroup   sync.WaitGroup
	// lowestHeight, guarded by maintenanceMutex, is the first height of the log, gaps included.
	lowestHeight uint64
	// uncopiedHeight is the lowest height that the retention must keep because no other copy of it is known.
	uncopiedHeight atomic.Uint64

	appendMutex    sync.Mutex
	earliestHeight atomic.Uint64
	latestHeight   atomic.Uint64

	checkpointMutex   sync.Mutex
	checkpointHeights []uint64 // newest first
}

// Open opens or creates the store in options.Directory, and recovers it from any crash.
func Open(options Options) (*Store, error) {
	if options.BlockInterval <= 0 {
		return nil, fmt.Errorf("BlockInterval is %s, expected a positive duration", options.BlockInterval)
	}
	schedule := protocol.Schedule{BlockInterval: options.BlockInterval}
	s := &Store{
		logger:             cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		directory:          options.Directory,
		retentionBlocks:    schedule.CountBlocks(options.Retention),
		maintenanceTrigger: make(chan struct{}, 1),
		maintenanceStop:    make(chan struct{}),
	}
	filesystem := cmp.Or(options.FS, vfs.Default)
	hasDataFiles := containsDataFiles(filesystem, s.directory)
	startedAt := time.Now()
	s.logger.Info("opening store", "directory", s.directory)
	var err error
	s.disk, err = disk.Open(filesystem, s.directory, s.logger, func(database *pebble.Options) { database.ErrorIfNotExists = hasDataFiles })
	if err != nil {
		return nil, s.AddRecoveryStep(err)
	}
	s.SetReserveBytes(options.ReserveBytes)
	if err = s.checkFormatVersion(hasDataFiles); err == nil {
		err = s.recoverComponents(options, max(schedule.CountBlocks(unfinalizedBodyLifetime), 2))
	}
	if err == nil {
		s.payments, err = payments.Open(s.disk, payments.Options{Logger: s.logger, Registerer: options.Registerer})
	}
	if err != nil {
		_ = s.disk.Close()
		return nil, s.AddRecoveryStep(fmt.Errorf("open store in %s: %w", options.Directory, err))
	}
	s.logger.Info("opened store", "height", s.LatestHeight(), "history", s.GetHistoryRanges().String(), "seconds", time.Since(startedAt).Seconds())
	s.metrics = registerMetrics(options.Registerer, s)
	s.triggerMaintenance()
	s.maintenanceGroup.Go(func() { s.runMaintenanceLoop(options.BlockInterval) })
	return s, nil
}

func (s *Store) recoverComponents(options Options, bodyGraceBlocks uint64) error {
	lowestHeight, latestHeight, err := s.disk.GetKeyRange(disk.TableBlock)
	if err != nil {
		return err
	}
	logStartHeight, err := s.disk.GetInteger(disk.TableLogStart.EncodeKey())
	if err != nil {
		return err
	}
	s.lowestHeight = max(lowestHeight, 1)
	s.earliestHeight.Store(max(s.lowestHeight, logStartHeight))
	s.latestHeight.Store(latestHeight)
	if err := s.recoverCheckpoints(logStartHeight); err != nil {
		return err
	}
	s.logger.Info("reading block bodies", "checkpoint_height", s.getCheckpointHeight(), "height", latestHeight)
	if s.bodies, err = bodystore.Open(s.disk, latestHeight, s.getCheckpointHeight(), bodyGraceBlocks); err != nil {
		return err
	}
	return s.openHistory(options)
}

// GetPaymentLog returns the payment log, which is empty until its Restore.
func (s *Store) GetPaymentLog() *payments.Log { return s.payments }

// SetReserveBytes sets the free space that the merges of both indexes leave.
func (s *Store) SetReserveBytes(reserveBytes uint64) { s.disk.SetReserveBytes(reserveBytes) }

// Failed returns a channel that the first I/O error closes. The node must then stop.
func (s *Store) Failed() <-chan struct{} { return s.disk.Failed() }

// Err returns the first I/O error, or nil.
func (s *Store) Err() error { return s.AddRecoveryStep(s.disk.Err()) }

// WriteProbe returns once byteCount bytes have been synced to a temporary file.
func (s *Store) WriteProbe(byteCount int) error {
	return s.runOperation(func() error { return s.disk.WriteProbe(checkpointDirectory, byteCount) })
}

// runOperation calls operation unless the store is closed or has failed. Close waits for it.
func (s *Store) runOperation(operation func() error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.closed {
		return ErrClosed
	}
	if err := s.Err(); err != nil {
		return err
	}
	return operation()
}

// Close waits for running calls, syncs everything and releases the directory. It returns Err.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.closed {
		return s.Err()
	}
	s.closed = true
	close(s.maintenanceStop)
	s.maintenanceGroup.Wait()
	s.payments.Close()
	return cmp.Or(s.history.Close(), s.bodies.Close(), s.disk.Close())
}
