package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"
)

// boltDatabase is a single file, which it locks.
type boltDatabase struct{ *bolt.DB }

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

func openBoltDatabase(path string) (database, error) {
	// bbolt does not sync the directory. A power loss could then remove the file.
	directory, err := os.Open(filepath.Dir(path))
	if err == nil {
		err = errors.Join(createDatabaseFile(path), directory.Sync(), directory.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("create database %s: %w", path, err)
	}
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second})
	if err != nil {
		return nil, fmt.Errorf("open and lock database %s: %w", path, err)
	}
	return boltDatabase{db}, db.Update(func(tx *bolt.Tx) error {
		for _, name := range tableNames {
			if _, err := tx.CreateBucketIfNotExists([]byte(name)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (db boltDatabase) runRead(read func(transaction) error) error {
	return db.View(func(tx *bolt.Tx) error { return read(boltTransaction{tx}) })
}

func (db boltDatabase) runUpdate(update func(transaction) error) error {
	return db.Update(func(tx *bolt.Tx) error { return update(boltTransaction{tx}) })
}

type boltTransaction struct{ *bolt.Tx }

func (tx boltTransaction) getEntry(tableName, key string) ([]byte, error) {
	return tx.Bucket([]byte(tableName)).Get([]byte(key)), nil
}

func (tx boltTransaction) putEntry(tableName, key string, value []byte) error {
	return tx.Bucket([]byte(tableName)).Put([]byte(key), value)
}

func (tx boltTransaction) deleteEntry(tableName, key string) error {
	return tx.Bucket([]byte(tableName)).Delete([]byte(key))
}

func (tx boltTransaction) scanEntries(tableName string, visit func(key, value []byte) error) error {
	return tx.Bucket([]byte(tableName)).ForEach(visit)
}
