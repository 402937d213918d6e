package disk

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS adapts Pebble, which expects the process to exit on an I/O error, to a clean stop.
//
// After the first error it refuses every change. Pebble's retries could otherwise delete a table
// that the manifest on disk still references.
//
// It also records the errors of log files, options files, renames and directory syncs, and hides them
// from Pebble, where they cause panics that cannot be recovered. Commit and SyncDirectory report the
// recorded error, so a write that is not durable is never confirmed.
type failStopFS struct {
	vfs.FS
	disk *Disk
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(f.isLogOrOptionsFile(name), func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(f.isLogOrOptionsFile(newName), func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openForWriting(true, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f failStopFS) isLogOrOptionsFile(name string) bool {
	return f.PathDir(name) == f.PathJoin(f.disk.directory, databaseDirectory, logDirectory) || strings.HasSuffix(name, ".dbtmp")
}

func (f failStopFS) openForWriting(hideErrors bool, open func() (vfs.File, error)) (file vfs.File, err error) {
	if err = f.disk.Err(); err == nil {
		file, err = open()
	}
	switch {
	case hideErrors && err != nil:
		_ = f.disk.RecordFailure(err)
		return errorHidingFile{File: vfs.NewMemFile(nil), disk: f.disk}, nil
	case hideErrors:
		return errorHidingFile{File: file, disk: f.disk}, nil
	case err != nil:
		return nil, err
	default:
		return failStopFile{File: file, disk: f.disk}, nil
	}
}

func (f failStopFS) Rename(oldName, newName string) error {
	return f.disk.hideFailure(func() error { return f.FS.Rename(oldName, newName) })
}

func (f failStopFS) Remove(name string) error {
	if err := f.disk.Err(); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

// failStopFile refuses writes after the first error.
type failStopFile struct {
	vfs.File
	disk *Disk
}

func (f failStopFile) Write(data []byte) (int, error) {
	if err := f.disk.Err(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

// errorHidingFile records its errors instead of returning them, and discards writes after the first error.
type errorHidingFile struct {
	vfs.File
	disk *Disk
}

func (d *Disk) hideFailure(operation func() error) error {
	if d.Err() == nil {
		_ = d.RecordFailure(operation())
	}
	return nil
}

func (f errorHidingFile) Write(data []byte) (int, error) {
	return len(data), f.disk.hideFailure(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f errorHidingFile) Sync() error     { return f.disk.hideFailure(f.File.Sync) }
func (f errorHidingFile) SyncData() error { return f.disk.hideFailure(f.File.SyncData) }

func (f errorHidingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		_ = f.disk.RecordFailure(err)
		return vfs.NewMemFile(nil).Stat()
	}
	return info, nil
}

func (f errorHidingFile) Close() error {
	_ = f.disk.RecordFailure(f.File.Close())
	return nil
}
