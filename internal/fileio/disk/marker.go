package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerPrefix starts the name of the empty files by which Pebble selects its current manifest.
const markerPrefix = "marker."

// markerOrderingFS syncs a directory before Pebble creates or removes a marker in it. Pebble itself
// syncs the new manifest, its marker and the removal of the old marker together. A power loss could
// then keep a marker without its manifest, or no marker, and the database would be lost.
type markerOrderingFS struct{ vfs.FS }

func (f markerOrderingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.syncBeforeMarkerChange(name); err != nil {
		return nil, err
	}
	return f.FS.Create(name, category)
}

func (f markerOrderingFS) Remove(name string) error {
	if err := f.syncBeforeMarkerChange(name); err != nil {
		return err
	}
	return f.FS.Remove(name)
}

func (f markerOrderingFS) syncBeforeMarkerChange(name string) error {
	if !strings.HasPrefix(f.PathBase(name), markerPrefix) {
		return nil
	}
	return syncDirectory(f.FS, f.PathDir(name))
}

func (f markerOrderingFS) Unwrap() vfs.FS { return f.FS }

func syncDirectory(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
