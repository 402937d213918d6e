// Package store is a validator's durable storage: block bodies, the block log, state checkpoints
// and the event history.
//
// The validator recovers by loading the newest checkpoint and executing the block log after it.
// These invariants make that possible after a crash at any point:
//
//   - A block is in the log only if all its bodies are durable.
//   - The log is contiguous, and includes the height of the newest checkpoint.
//   - The history is durable through the newest checkpoint, so the replay recomputes the rest.
//
// The first I/O error is sticky: Failed is closed, every later call fails, and the directory
// remains as a crash would have left it. docs/storage.md describes the formats.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/bodystore"
	"github.com/proofrelay/proofrelay/internal/validator/store/history"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of the directory layout, and of the database keys and values.
const FormatVersion = 1

// unfinalizedBodyLifetime is the minimum time, counted in finalized blocks, for which a body that
// no block references remains readable. The maximum is twice that.
const unfinalizedBodyLifetime = 30 * time.Second

var (
	// ErrNotFound reports a body or checkpoint that is not stored, or a height above the latest.
	ErrNotFound = disk.ErrNotFound
	// ErrPruned reports a height below the retained range.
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
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Store is an open data directory. It is safe for concurrent use.
type Store struct {
	logger          *slog.Logger
	metrics         metrics
	retentionBlocks uint64

	disk    *disk.Disk
	bodies  *bodystore.Store
	history *history.History

	// Locks are acquired in this order: closeMutex, maintenanceMutex, appendMutex, checkpointMutex.

	// closeMutex is held for reading by every call that uses the disk.
	closeMutex sync.RWMutex
	closed     bool

	maintenanceMutex   sync.Mutex
	maintenanceTrigger chan struct{}
	maintenanceStop    chan struct{}
	maintenanceGroup   sync.WaitGroup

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
		retentionBlocks:    schedule.CountBlocks(options.Retention),
		maintenanceTrigger: make(chan struct{}, 1),
		maintenanceStop:    make(chan struct{}),
	}
	var err error
	if s.disk, err = disk.Open(cmp.Or(options.FS, vfs.Default), options.Directory, s.logger); err != nil {
		return nil, err
	}
	if err := s.recoverComponents(max(schedule.CountBlocks(unfinalizedBodyLifetime), 2)); err != nil {
		_ = s.disk.Close()
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, err)
	}
	s.metrics = registerMetrics(options.Registerer, s)
	s.maintenanceGroup.Go(s.runMaintenanceLoop)
	return s, nil
}

func (s *Store) recoverComponents(bodyGraceBlocks uint64) error {
	if err := s.checkFormatVersion(); err != nil {
		return err
	}
	earliestHeight, latestHeight, err := s.disk.GetKeyRange(disk.TableBlock)
	if err != nil {
		return err
	}
	s.earliestHeight.Store(max(earliestHeight, 1))
	s.latestHeight.Store(latestHeight)
	if err := s.recoverCheckpoints(); err != nil {
		return err
	}
	if s.bodies, err = bodystore.Open(s.disk, latestHeight, bodyGraceBlocks); err != nil {
		return err
	}
	s.history, err = history.Open(s.disk)
	return err
}

// checkFormatVersion refuses a directory of another version, and marks a new one.
func (s *Store) checkFormatVersion() error {
	key := disk.TableFormatVersion.EncodeKey()
	value, err := s.disk.Get(key)
	if errors.Is(err, ErrNotFound) {
		batch := s.disk.NewBatch()
		batch.Set(key, disk.AppendIntegers(nil, FormatVersion))
		return s.disk.Commit(batch)
	}
	var version uint64
	if err == nil {
		err = disk.DecodeIntegers(value, &version)
	}
	if err == nil && version != FormatVersion {
		return fmt.Errorf("format version is %d, expected %d", version, FormatVersion)
	}
	return err
}

// Failed returns a channel that the first I/O error closes. The node must then stop.
func (s *Store) Failed() <-chan struct{} { return s.disk.Failed() }

// Err returns the first I/O error, or nil.
func (s *Store) Err() error { return s.disk.Err() }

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
	return cmp.Or(s.history.Close(), s.bodies.Close(), s.disk.Close())
}
