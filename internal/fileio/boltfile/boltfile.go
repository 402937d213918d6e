// Package boltfile opens bbolt files that may be truncated.
package boltfile

import (
	"errors"
	"fmt"
	"os"
	"time"

	bolt "go.etcd.io/bbolt"
)

// LockTimeout is how long an open waits for another process to close the file.
const LockTimeout = time.Second

// OpenReadOnly refuses a file that lacks some of its pages. bbolt maps it into memory, and would get SIGBUS.
func OpenReadOnly(path string) (*bolt.DB, error) {
	database, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: LockTimeout, ReadOnly: true})
	if err != nil {
		return nil, err
	}
	err = database.View(func(tx *bolt.Tx) error {
		info, err := os.Stat(path)
		if err == nil && info.Size() < tx.Size() {
			return fmt.Errorf("file is truncated: it has %d bytes, expected at least %d", info.Size(), tx.Size())
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}
