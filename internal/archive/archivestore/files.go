package archivestore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofrelay/proofrelay/internal/archive"
)

const (
	temporarySuffix = ".tmp"
	// writebackSize is the size of a write whose writeback starts at once, so that it does not lengthen a later fsync
	// of another file.
	writebackSize = 256 << 10
)

// fileSet is the directory of an archive. Names are relative to it. Methods that change it need Store.writeMutex.
type fileSet struct {
	fs        vfs.FS
	directory string

	// dirtyFiles are open, and have writes that are not durable. dirtyDirectories have such entries.
	dirtyFiles       map[string]vfs.File
	dirtyDirectories map[string]bool
	// knownDirectories exist, and are durable unless dirtyDirectories has their parents.
	knownDirectories map[string]bool
	// syncErr is the first failure of an fsync.
	syncErr error
}

func newFileSet(filesystem vfs.FS, directory string) *fileSet {
	return &fileSet{
		fs: filesystem, directory: directory,
		dirtyFiles: map[string]vfs.File{}, dirtyDirectories: map[string]bool{}, knownDirectories: map[string]bool{},
	}
}

func (f *fileSet) resolvePath(name string) string { return f.fs.PathJoin(f.directory, name) }

func (f *fileSet) open(name string) (vfs.File, error) { return f.fs.Open(f.resolvePath(name)) }

func (f *fileSet) readRange(name string, offset, size int64) ([]byte, error) {
	file, err := f.open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return archive.ReadFileRange(file, offset, size)
}

// list returns the entries of a directory, which may be missing.
func (f *fileSet) list(name string) ([]string, error) {
	entries, err := f.fs.List(f.resolvePath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

// prepareChange creates the directory of name, and notes that an entry of it changes. A killed process can leave
// directories that are visible but not durable, so the first change also syncs their parents.
func (f *fileSet) prepareChange(name string) error {
	if f.syncErr != nil {
		return f.syncErr
	}
	directory := path.Dir(name)
	if !f.knownDirectories[directory] {
		if err := f.fs.MkdirAll(f.resolvePath(directory), 0o755); err != nil {
			return err
		}
		f.knownDirectories[directory] = true
		f.dirtyDirectories[".."] = true
		for ancestor := directory; ancestor != "."; ancestor = path.Dir(ancestor) {
			f.dirtyDirectories[path.Dir(ancestor)] = true
		}
	}
	f.dirtyDirectories[directory] = true
	return nil
}

// writeAt writes to the file name, which it creates if necessary. The write is durable after syncAll.
func (f *fileSet) writeAt(name string, content []byte, offset int64) error {
	file := f.dirtyFiles[name]
	if file == nil || f.syncErr != nil {
		err := f.prepareChange(name)
		if err == nil {
			file, err = f.fs.OpenReadWrite(f.resolvePath(name), vfs.WriteCategoryUnspecified)
		}
		if err != nil {
			return err
		}
		f.dirtyFiles[name] = file
	}
	if _, err := file.WriteAt(content, offset); err != nil || len(content) < writebackSize {
		return err
	}
	_, err := file.SyncTo(offset + int64(len(content)))
	return f.recordSync(err)
}

func (f *fileSet) recordSync(err error) error {
	if err != nil && f.syncErr == nil {
		f.syncErr = fmt.Errorf("sync the archive in %s: %w", f.directory, err)
	}
	return f.syncErr
}

// syncAll makes all changes durable, and closes the files.
func (f *fileSet) syncAll() error {
	for name, file := range f.dirtyFiles {
		if err := f.recordSync(file.Sync()); err != nil {
			return err
		}
		delete(f.dirtyFiles, name)
		_ = f.recordSync(file.Close())
	}
	for name := range f.dirtyDirectories {
		directory, err := f.fs.OpenDir(f.resolvePath(name))
		if err != nil {
			return err
		}
		if err := f.recordSync(cmp.Or(directory.Sync(), directory.Close())); err != nil {
			return err
		}
		delete(f.dirtyDirectories, name)
	}
	return f.syncErr
}

func (f *fileSet) closeAll() {
	for _, file := range f.dirtyFiles {
		_ = file.Close() // Only a failed sync, which was reported, leaves files open.
	}
	clear(f.dirtyFiles)
}

func (f *fileSet) rename(oldName, newName string) error {
	if err := f.prepareChange(newName); err != nil {
		return err
	}
	return f.fs.Rename(f.resolvePath(oldName), f.resolvePath(newName))
}

// remove removes the file name, which may be missing.
func (f *fileSet) remove(name string) error {
	err := f.prepareChange(name)
	if err == nil {
		err = f.fs.Remove(f.resolvePath(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// replaceFile atomically and durably makes the file name hold content. It first syncs every other change.
func (f *fileSet) replaceFile(name string, content io.Reader) error {
	temporaryName := name + temporarySuffix
	if err := f.prepareChange(name); err != nil {
		return err
	}
	file, err := f.fs.Create(f.resolvePath(temporaryName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 2 * writebackSize})
	// The wrapper hides a WriterTo of content, because vfs.File.Write may modify its argument.
	if _, err := io.Copy(file, struct{ io.Reader }{content}); err != nil {
		return errors.Join(err, file.Close(), f.remove(temporaryName))
	}
	f.dirtyFiles[temporaryName] = file
	if err := f.syncAll(); err != nil {
		return err
	}
	if err := f.rename(temporaryName, name); err != nil {
		return err
	}
	return f.syncAll()
}

func (f *fileSet) replaceContent(name string, content []byte) error {
	return f.replaceFile(name, bytes.NewReader(content))
}
