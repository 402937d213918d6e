package durablefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// CreateDirectory is os.MkdirAll, with durable directory entries.
func CreateDirectory(path string, mode fs.FileMode) error {
	return createDirectory(filepath.Clean(path), mode, SyncParent)
}

// createDirectory syncs each entry before it creates the next. Of the directories that an interrupted
// call has left, only the deepest can therefore lack a sync.
func createDirectory(path string, mode fs.FileMode, syncParent func(string) error) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		err = syncParent(path)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil // The parent is another user's or is read-only, so no earlier call created path.
		}
		return err
	}
	if parent := filepath.Dir(path); parent != path {
		if err := createDirectory(parent, mode, syncParent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return syncParent(path)
}
