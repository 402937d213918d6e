package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS adapts Pebble, which expects the process to exit on an I/O error, to a clean stop.
//
// After the first error it refuses to change the directory tree. Pebble's retries could otherwise
// delete a table that the manifest on disk still references.
//
// It also records the errors of the write-ahead log and hides them from Pebble, where one during
// log rotation causes an unrecoverable runtime error. Commit reports the recorded error, so a write
// that was not logged is never confirmed.
type failStopFS struct {
	vfs.FS
	disk *Disk
}

func (f failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(f.PathDir(name), func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(f.PathDir(newName), func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openForWriting(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f failStopFS) openForWriting(directory string, open func() (vfs.File, error)) (file vfs.File, err error) {
	if err = f.disk.Err(); err == nil {
		file, err = open()
	}
	switch {
	case directory != f.PathJoin(f.disk.directory, databaseDirectory, logDirectory):
		return file, err
	case err != nil:
		_ = f.disk.RecordFailure(err)
		return logFile{File: vfs.NewMemFile(nil), disk: f.disk}, nil
	default:
		return logFile{File: file, disk: f.disk}, nil
	}
}

func (f failStopFS) Rename(oldName, newName string) error {
	if err := f.disk.Err(); err != nil {
		return err
	}
	return f.FS.Rename(oldName, newName)
}

func (f failStopFS) Remove(name string) error {
	if err := f.disk.Err(); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

func (f failStopFS) Unwrap() vfs.FS { return f.FS }

// logFile is a write-ahead log file, or their directory. It discards writes after the first error.
type logFile struct {
	vfs.File
	disk *Disk
}

func (f logFile) hideFailure(operation func() error) error {
	if f.disk.Err() == nil {
		_ = f.disk.RecordFailure(operation())
	}
	return nil
}

func (f logFile) Write(data []byte) (int, error) {
	return len(data), f.hideFailure(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f logFile) Sync() error     { return f.hideFailure(f.File.Sync) }
func (f logFile) SyncData() error { return f.hideFailure(f.File.SyncData) }

func (f logFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		_ = f.disk.RecordFailure(err)
		return vfs.NewMemFile(nil).Stat()
	}
	return info, nil
}

func (f logFile) Close() error {
	_ = f.disk.RecordFailure(f.File.Close())
	return nil
}
