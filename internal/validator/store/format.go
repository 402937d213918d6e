package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/migrate/eventfiles"
)

// FormatVersion is the version of the directory layout, and of the database keys and values. Version 2
// adds gaps to the block log and the history, so a version 1 directory is a valid version 2 directory. Version 3 keeps
// the history in an archive, to which package eventfiles moves that of earlier versions.
const FormatVersion = 3

var errUnknownFormat = errors.New("unknown format; start the release that wrote the directory, or a later one")

// checkFormatVersion refuses a directory of an unknown version, and marks any other as current.
func (s *Store) checkFormatVersion(hasDataFiles bool) error {
	key := disk.TableFormatVersion.EncodeKey()
	version, err := s.disk.GetInteger(key)
	switch {
	case err != nil || version == FormatVersion:
		return err
	case version > FormatVersion:
		return fmt.Errorf("format version is %d, expected at most %d: %w", version, FormatVersion, errUnknownFormat)
	case version == 0 && hasDataFiles:
		return fmt.Errorf("%w: the database is empty, but the files that it describes exist", ErrCorrupt)
	}
	batch := s.disk.NewBatch()
	batch.Set(key, disk.AppendIntegers(nil, FormatVersion))
	return s.disk.Commit(batch)
}

// containsDataFiles reports whether directory has files that only its database describes. Recovery with
// a new database would delete them as the remains of a crash.
func containsDataFiles(filesystem vfs.FS, directory string) bool {
	return slices.ContainsFunc([]string{eventfiles.Directory, archiveDirectory + "/" + string(layout.Blocks), checkpointDirectory}, func(subdirectory string) bool {
		names, _ := filesystem.List(filesystem.PathJoin(directory, subdirectory)) // Recovery lists it again, and reports errors.
		return len(names) > 0
	})
}

// AddRecoveryStep returns err, a reason why the stored data is unusable, with what the operator must do.
func (s *Store) AddRecoveryStep(err error) error {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil || errors.Is(err, errUnknownFormat) || errors.Is(err, archivestore.ErrOtherLedger):
		return err
	case errno == syscall.EAGAIN:
		return fmt.Errorf("%w; stop the other process that uses %s", err, s.directory)
	case isSystemError && errno != syscall.ENOENT:
		return fmt.Errorf("%w; check the free space, permissions and device of %s, and start again", err, s.directory)
	}
	return fmt.Errorf("%w; move %s aside, keep the rest of the data directory, and start again: "+
		"the validator then fetches the state and the history from its peers", err, s.directory)
}
