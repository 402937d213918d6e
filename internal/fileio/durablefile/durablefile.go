// Package durablefile writes small files that survive a power loss: when a function returns nil, both
// the contents and the directory entry are synced.
package durablefile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// temporarySuffix matches what Replace appends to a path.
var temporarySuffix = regexp.MustCompile(`^\.[A-Z2-7]{26,}\.tmp$`)

// Create writes a new file. It fails if path exists.
func Create(path string, contents []byte, mode fs.FileMode) error {
	if err := writeNewFile(path, contents, mode); err != nil {
		return err
	}
	return SyncParent(path)
}

// Replace writes a file atomically: after a crash, path has either its old or its new contents.
func Replace(path string, contents []byte, mode fs.FileMode) error {
	temporaryPath := path + "." + rand.Text() + ".tmp"
	if err := writeNewFile(temporaryPath, contents, mode); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return SyncParent(path)
}

// RemoveTemporaryFiles deletes what interrupted calls of Replace for path have left. No such call may be running.
func RemoveTemporaryFiles(path string) error {
	entries, err := os.ReadDir(filepath.Dir(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), filepath.Base(path))
		if hasPrefix && temporarySuffix.MatchString(suffix) {
			err = errors.Join(err, os.Remove(path+suffix))
		}
	}
	return err
}

// SyncParent syncs the directory that contains path, and so the names of all files in it.
func SyncParent(path string) error {
	directory, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// writeNewFile removes the file again if it cannot write all of contents.
func writeNewFile(path string, contents []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
