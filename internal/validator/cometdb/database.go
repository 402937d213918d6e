// Package cometdb implements CometBFT's database interface on Pebble.
//
// CometBFT writes the parts of a large block without a sync and relies on a later synced write to
// make them durable. Pebble guarantees that order across log rotations.
package cometdb

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"

	"github.com/proofrelay/proofrelay/internal/store/disk"
)

const (
	// Pebble preallocates and recycles five log files of the size of a memtable.
	memTableBytes    = 4 << 20
	maxManifestBytes = 1 << 20
)

// Database is a dbm.DB without iterators, which CometBFT's block and state stores do not use.
type Database struct {
	pebble    *pebble.DB
	hasFailed atomic.Bool

	closeMutex sync.RWMutex
	isClosed   bool
}

// Open opens or creates the database in directory. onFailure receives I/O errors, including those
// of background flushes and compactions.
func Open(directory string, logger *slog.Logger, onFailure func(error)) (*Database, error) {
	return openOnFilesystem(vfs.Default, directory, logger, onFailure)
}

func openOnFilesystem(filesystem vfs.FS, directory string, logger *slog.Logger, onFailure func(error)) (*Database, error) {
	database := new(Database)
	reportFailure := func(err error) {
		database.hasFailed.Store(true)
		onFailure(fmt.Errorf("database %s: %w", directory, err))
	}
	var err error
	database.pebble, err = disk.OpenPebble(directory, &pebble.Options{
		FS:                  filesystem,
		MemTableSize:        memTableBytes,
		Logger:              pebbleLogger{logger, reportFailure},
		MaxManifestFileSize: maxManifestBytes,
	}, reportFailure)
	if err != nil {
		return nil, fmt.Errorf("open database %s: %w", directory, err)
	}
	return database, nil
}

// Get returns the value of key, or nil. A closed database has no keys: CometBFT does not wait for
// its gossip goroutines when it stops, and they panic on a read error.
func (d *Database) Get(key []byte) ([]byte, error) {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return nil, nil
	}
	value, closer, err := d.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

// Has implements dbm.DB.
func (d *Database) Has(key []byte) (bool, error) {
	value, err := d.Get(key)
	return value != nil, err
}

// Set implements dbm.DB.
func (d *Database) Set(key, value []byte) error { return d.pebble.Set(key, value, pebble.NoSync) }

// SetSync implements dbm.DB.
func (d *Database) SetSync(key, value []byte) error { return d.pebble.Set(key, value, pebble.Sync) }

// Delete implements dbm.DB.
func (d *Database) Delete(key []byte) error { return d.pebble.Delete(key, pebble.NoSync) }

// DeleteSync implements dbm.DB.
func (d *Database) DeleteSync(key []byte) error { return d.pebble.Delete(key, pebble.Sync) }

// NewBatch implements dbm.DB.
func (d *Database) NewBatch() dbm.Batch { return &batch{d.pebble.NewBatch()} }

// ReplaceContents atomically and durably replaces all keys with those of source.
func (d *Database) ReplaceContents(source dbm.DB) error {
	iterator, err := source.Iterator(nil, nil)
	if err != nil {
		return err
	}
	replacement := d.pebble.NewBatch()
	err = replacement.DeleteRange(nil, []byte{0xff}, nil) // CometBFT's keys are ASCII
	for ; err == nil && iterator.Valid(); iterator.Next() {
		err = replacement.Set(iterator.Key(), iterator.Value(), nil)
	}
	if err == nil {
		err = replacement.Commit(pebble.Sync)
	}
	return errors.Join(err, iterator.Close(), replacement.Close())
}

// Close closes the database. After a failure it leaves the files as a crash would, because Pebble
// may block or panic when it is closed in that state.
func (d *Database) Close() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	d.isClosed = true
	if d.hasFailed.Load() {
		return nil
	}
	return d.pebble.Close()
}

// Iterator is not supported.
func (*Database) Iterator(_, _ []byte) (dbm.Iterator, error) { return nil, errors.ErrUnsupported }

// ReverseIterator is not supported.
func (*Database) ReverseIterator(_, _ []byte) (dbm.Iterator, error) {
	return nil, errors.ErrUnsupported
}

// Compact is not supported.
func (*Database) Compact(_, _ []byte) error { return errors.ErrUnsupported }

// Print is not supported.
func (*Database) Print() error { return errors.ErrUnsupported }

// Stats returns no statistics.
func (*Database) Stats() map[string]string { return nil }

type batch struct{ pebble *pebble.Batch }

func (b *batch) Set(key, value []byte) error { return b.pebble.Set(key, value, nil) }
func (b *batch) Delete(key []byte) error     { return b.pebble.Delete(key, nil) }
func (b *batch) Write() error                { return b.pebble.Commit(pebble.NoSync) }
func (b *batch) WriteSync() error            { return b.pebble.Commit(pebble.Sync) }

// Close may be called repeatedly, unlike that of a pooled Pebble batch.
func (b *batch) Close() error {
	if b.pebble == nil {
		return nil
	}
	err := b.pebble.Close()
	b.pebble = nil
	return err
}

type pebbleLogger struct {
	logger        *slog.Logger
	reportFailure func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. It panics like CometBFT's stores do, so the same recovery handles both.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	l.reportFailure(err)
	panic(err)
}
