// Package cometdb implements CometBFT's database interface on package disk, so that its first
// I/O error is sticky and stops the validator cleanly.
//
// CometBFT writes the parts of a large block without a sync and relies on a later synced write to
// make them durable. Pebble guarantees that order across log rotations.
package cometdb

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	dbm "github.com/cometbft/cometbft-db"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

// Database is a dbm.DB without iterators, which CometBFT's block and state stores do not use.
type Database struct {
	disk      *disk.Disk
	directory string

	closeMutex sync.RWMutex
	closed     chan struct{}
}

// Open opens or creates the database in directory. onFailure receives the first I/O error, also if
// it is that of a background flush or compaction.
func Open(directory string, logger *slog.Logger, onFailure func(error)) (*Database, error) {
	return openOnFilesystem(vfs.Default, directory, logger, onFailure)
}

func openOnFilesystem(
	filesystem vfs.FS, directory string, logger *slog.Logger, onFailure func(error),
) (*Database, error) {
	opened, err := disk.Open(filesystem, directory, logger)
	if err != nil {
		return nil, addRepairStep(err, directory)
	}
	database := &Database{disk: opened, directory: directory, closed: make(chan struct{})}
	go func() {
		select {
		case <-opened.Failed():
			onFailure(addRepairStep(opened.Err(), directory))
		case <-database.closed:
		}
	}()
	return database, nil
}

// Get returns the value of key, or nil. A closed database has no keys: CometBFT does not wait for
// its gossip goroutines when it stops, and they panic on a read error.
func (d *Database) Get(key []byte) ([]byte, error) {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	select {
	case <-d.closed:
		return nil, nil
	default:
	}
	value, err := d.disk.Get(key)
	if errors.Is(err, disk.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, addRepairStep(d.disk.RecordFailure(err), d.directory)
	}
	return value, nil
}

// addRepairStep is safe advice because the database holds no history and nothing that prevents a double
// signature.
func addRepairStep(err error, directory string) error {
	return fmt.Errorf("%w; if a file is damaged or missing, delete %s and start again: peers restore it", err,
		directory)
}

// Has implements dbm.DB.
func (d *Database) Has(key []byte) (bool, error) {
	value, err := d.Get(key)
	return value != nil, err
}

// Set implements dbm.DB.
func (d *Database) Set(key, value []byte) error { return d.disk.CommitUnsynced(d.buildSet(key, value)) }

// SetSync implements dbm.DB.
func (d *Database) SetSync(key, value []byte) error { return d.disk.Commit(d.buildSet(key, value)) }

// Delete implements dbm.DB.
func (d *Database) Delete(key []byte) error { return d.disk.CommitUnsynced(d.buildDelete(key)) }

// DeleteSync implements dbm.DB.
func (d *Database) DeleteSync(key []byte) error { return d.disk.Commit(d.buildDelete(key)) }

func (d *Database) buildSet(key, value []byte) disk.Batch {
	changes := d.disk.NewBatch()
	changes.Set(key, value)
	return changes
}

func (d *Database) buildDelete(key []byte) disk.Batch {
	changes := d.disk.NewBatch()
	changes.Delete(key)
	return changes
}

// NewBatch implements dbm.DB.
func (d *Database) NewBatch() dbm.Batch { return batch{d.disk, d.disk.NewBatch()} }

// ReplaceContents atomically and durably replaces all keys with those of source.
func (d *Database) ReplaceContents(source dbm.DB) error {
	iterator, err := source.Iterator(nil, nil)
	if err != nil {
		return err
	}
	replacement := d.disk.NewBatch()
	replacement.DeleteRange(nil, []byte{0xff}) // CometBFT's keys are ASCII
	for ; iterator.Valid(); iterator.Next() {
		replacement.Set(iterator.Key(), iterator.Value())
	}
	return errors.Join(iterator.Close(), d.disk.Commit(replacement))
}

// Close closes the database and returns its first I/O error.
func (d *Database) Close() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	close(d.closed)
	return d.disk.Close()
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

// batch may be written once.
type batch struct {
	disk    *disk.Disk
	changes disk.Batch
}

func (b batch) Set(key, value []byte) error {
	b.changes.Set(key, value)
	return nil
}

func (b batch) Delete(key []byte) error {
	b.changes.Delete(key)
	return nil
}

func (b batch) Write() error     { return b.disk.CommitUnsynced(b.changes) }
func (b batch) WriteSync() error { return b.disk.Commit(b.changes) }

// Close has nothing to do, because a commit releases the batch.
func (batch) Close() error { return nil }
