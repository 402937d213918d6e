package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// table is a bucket of JSON values of type V. Its name includes the version of that format.
type table[V any] string

const (
	// cursors has the single key depositCursorKey.
	cursors table[client.Cursor] = "v1/cursors"
	// credits holds the sum of the deposits for each "DENOM MEMO". The memo names the customer.
	credits           table[protocol.Amount] = "v1/credits"
	openWithdrawals   table[*withdrawal]     = "v1/open_withdrawals"
	closedWithdrawals table[*withdrawal]     = "v1/closed_withdrawals"

	depositCursorKey = "deposits"
)

// getValue returns the zero value if key is absent.
func (t table[V]) getValue(tx *bolt.Tx, key string) (value V, err error) {
	if encoded := tx.Bucket([]byte(t)).Get([]byte(key)); encoded != nil {
		err = json.Unmarshal(encoded, &value)
	}
	return value, err
}

func (t table[V]) putValue(tx *bolt.Tx, key string, value V) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return tx.Bucket([]byte(t)).Put([]byte(key), encoded)
}

func (t table[V]) deleteValue(tx *bolt.Tx, key string) error {
	return tx.Bucket([]byte(t)).Delete([]byte(key))
}

// loadValues adds every entry to values.
func (t table[V]) loadValues(tx *bolt.Tx, values map[string]V) error {
	return tx.Bucket([]byte(t)).ForEach(func(key, encoded []byte) error {
		var value V
		err := json.Unmarshal(encoded, &value)
		values[string(key)] = value
		return err
	})
}

// database syncs each Update to disk, and locks its file so that only one process pays.
type database struct{ *bolt.DB }

// createDatabaseFile creates an empty database unless path exists. bbolt alone would leave a damaged
// file if its first write is interrupted.
func createDatabaseFile(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := path + "." + rand.Text() + ".tmp"
	defer os.Remove(temporaryPath)
	db, err := bolt.Open(temporaryPath, 0o600, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	// Unlike a rename, a link cannot replace the database of another process.
	return os.Link(temporaryPath, path)
}

func openDatabase(path string) (database, error) {
	// bbolt does not sync the directory. A power loss could then remove the file, and every withdrawal
	// would be paid again.
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		err = errors.Join(createDatabaseFile(path), directory.Sync(), directory.Close())
	}
	if err != nil {
		return database{}, fmt.Errorf("create database %s: %w", path, err)
	}
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
	if err != nil {
		return database{}, fmt.Errorf("open and lock database %s: %w", path, err)
	}
	return database{db}, db.Update(func(tx *bolt.Tx) error {
		for _, name := range []string{string(cursors), string(credits), string(openWithdrawals), string(closedWithdrawals)} {
			if _, err := tx.CreateBucketIfNotExists([]byte(name)); err != nil {
				return err
			}
		}
		return nil
	})
}

type report struct {
	Cursor  client.Cursor              `json:"cursor"`
	Credits map[string]protocol.Amount `json:"credits"`
	Open    map[string]*withdrawal     `json:"open_withdrawals"`
	Closed  map[string]*withdrawal     `json:"closed_withdrawals"`
}

func (db database) buildReport() (report, error) {
	r := report{Credits: map[string]protocol.Amount{}, Open: map[string]*withdrawal{}, Closed: map[string]*withdrawal{}}
	err := db.View(func(tx *bolt.Tx) (err error) {
		r.Cursor, err = cursors.getValue(tx, depositCursorKey)
		return errors.Join(err, credits.loadValues(tx, r.Credits), openWithdrawals.loadValues(tx, r.Open), closedWithdrawals.loadValues(tx, r.Closed))
	})
	return r, err
}
