package signer

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
)

// StateFileName is the name of the signing state in a validator's data directory.
const StateFileName = "signing-state"

// ErrAlreadyInitialized means that Initialize found a signing state that is in use.
var ErrAlreadyInitialized = errors.New("the signing state is already initialized")

// Initialize records the operator's statement that the key has never signed on this ledger. An empty data directory
// cannot show that, because a lost disk looks the same. Only an initialized state may sign before its fence.
//
// Initialize also accepts the empty state that a start without one has left. That keeps its ID, which peers may have
// recorded as the key's first.
func Initialize(dataDirectory string) (err error) {
	if err := durablefile.CreateDirectory(dataDirectory, 0o755); err != nil {
		return err
	}
	lock, err := LockDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	path := filepath.Join(dataDirectory, StateFileName)
	file, err := openStateFile(path)
	if err != nil {
		return fmt.Errorf("open signing state %s: %w", path, err)
	}
	defer func() { err = errors.Join(err, file.handle.Close()) }()
	if file.latest.isUnusedKey || file.latest.position != (Position{}) {
		return fmt.Errorf("%s: %w", path, ErrAlreadyInitialized)
	}
	file.isCopy = false
	return errors.Join(file.writeRecord(record{isUnusedKey: true}), file.releaseBinding())
}

// LockDirectory excludes Initialize from dataDirectory until the result is closed. A running validator holds the lock,
// because it would not notice that its state file has been replaced.
func LockDirectory(dataDirectory string) (io.Closer, error) {
	directory, err := os.Open(dataDirectory)
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("another process uses it; stop the validator first")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock data directory %s: %w", dataDirectory, err), directory.Close())
	}
	return directory, nil
}
