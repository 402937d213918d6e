// Package disk is the I/O layer under the store: one Pebble database, append-only record files and
// atomically written page files in one directory.
//
// The first I/O error is sticky. After a failed write or fsync the state of the page cache is
// unknown, so from then on every write, sync and removal fails, and the directory remains as a crash
// would have left it.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrNotFound reports that the requested data is not stored.
	ErrNotFound = errors.New("not found")
	// ErrCorrupt reports stored data that fails its checksum or cannot be decoded.
	ErrCorrupt = errors.New("corrupt data")
	// ErrClosed ends a read of the database that runs during or after Close.
	ErrClosed = errors.New("the database is closed")
)

const (
	temporarySuffix = ".tmp"
	// writebackBytes is the amount of dirty data in a file at which asynchronous writeback starts.
	// It bounds the work left for an fsync on the consensus path.
	writebackBytes = 512 << 10
)

// Disk is an open data directory. File names passed to its methods are relative to the directory.
type Disk struct {
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	database  *pebble.DB
	space     spaceAccount

	// closeMutex is held for reading during each read of database.
	closeMutex sync.RWMutex
	isClosing  atomic.Bool

	failOnce sync.Once
	failure  error // written before failed is closed
	failed   chan struct{}
}

// Open locks directory, creating it if necessary, and opens its database. Each of tuners may change the
// default options, which suit a small database.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger, tuners ...func(*pebble.Options)) (*Disk, error) {
	d := &Disk{directory: directory, logger: logger, failed: make(chan struct{})}
	d.space.warning.Interval = spaceWarningInterval
	d.fs = failStopFS{FS: filesystem, disk: d}
	if err := d.openDatabase(tuners); err != nil {
		return nil, fmt.Errorf("open database in %s: %w", directory, err)
	}
	return d, nil
}

// Failed returns a channel that the first I/O error closes.
func (d *Disk) Failed() <-chan struct{} { return d.failed }

// Err returns the first I/O error, or nil.
func (d *Disk) Err() error {
	select {
	case <-d.failed:
		return d.failure
	default:
		return nil
	}
}

// RecordFailure makes err the sticky error if it is the first non-nil one, and returns Err.
func (d *Disk) RecordFailure(err error) error {
	if err != nil {
		d.failOnce.Do(func() {
			d.failure = fmt.Errorf("storage in %s failed: %w", d.directory, err)
			d.logger.Error("storage failed", "directory", d.directory, "error", err.Error())
			close(d.failed)
		})
	}
	return d.Err()
}

// ListFiles creates subdirectory if necessary, removes the temporary files that a crash left in
// it, and returns the sorted names of the other files, each prefixed with subdirectory.
func (d *Disk) ListFiles(subdirectory string) ([]string, error) {
	if err := d.fs.MkdirAll(d.resolvePath(subdirectory), 0o700); err != nil {
		return nil, d.RecordFailure(err)
	}
	// A killed process can leave directory entries that are visible but not durable.
	if err := errors.Join(d.SyncDirectory("."), d.SyncDirectory(subdirectory)); err != nil {
		return nil, d.Err()
	}
	entries, err := d.fs.List(d.resolvePath(subdirectory))
	if err != nil {
		return nil, d.RecordFailure(err)
	}
	var names []string
	for _, entry := range entries {
		name := subdirectory + "/" + entry
		if !strings.HasSuffix(name, temporarySuffix) {
			names = append(names, name)
		} else if err := d.RemoveFile(name); err != nil {
			return nil, err
		}
	}
	slices.Sort(names)
	return names, nil
}

// RemoveFile removes the file name. A missing file is not an error.
func (d *Disk) RemoveFile(name string) error {
	err := d.fs.Remove(d.resolvePath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return d.RecordFailure(err)
}

// SyncDirectory makes the entries of subdirectory durable.
func (d *Disk) SyncDirectory(subdirectory string) error {
	return d.RecordFailure(syncDirectory(d.fs, d.resolvePath(subdirectory)))
}

// GetAvailableBytes returns the free space of the directory's file system, or 0 if it is unknown.
func (d *Disk) GetAvailableBytes() uint64 {
	usage, _ := d.fs.GetDiskUsage(d.directory)
	return usage.AvailBytes
}

func (d *Disk) resolvePath(name string) string {
	return d.fs.PathJoin(d.directory, name)
}

func (d *Disk) createFile(name string) (vfs.File, error) {
	file, err := d.fs.Create(d.resolvePath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, d.RecordFailure(err)
	}
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes}), nil
}

// openFile opens name for reading and returns its size.
func (d *Disk) openFile(name string) (vfs.File, int64, error) {
	file, err := d.fs.Open(d.resolvePath(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, 0, fmt.Errorf("%w: file %s is missing", ErrCorrupt, name)
	case errors.Is(err, syscall.EMFILE):
		return nil, 0, err // Not sticky: a burst of queries must not stop the node.
	case err != nil:
		return nil, 0, d.RecordFailure(err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, d.RecordFailure(errors.Join(err, file.Close()))
	}
	return file, info.Size(), nil
}
