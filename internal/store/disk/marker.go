package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerPrefix starts the name of the empty files by which Pebble selects its current manifest.
const markerPrefix = "marker."

// markerOrderingFS syncs a directory before Pebble creates a marker in it. Pebble itself syncs the
// entries of a new manifest and of its marker together, so a power loss could keep only the marker,
// and the database would never open again.
type markerOrderingFS struct{ vfs.FS }

func (f markerOrderingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(name), markerPrefix) {
		if err := syncDirectory(f.FS, f.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(name, category)
}

func (f markerOrderingFS) Unwrap() vfs.FS { return f.FS }

func syncDirectory(filesystem vfs.FS, path string) error {
	directory, err := filesystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
