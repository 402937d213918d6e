package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/proofrelay/proofrelay/internal/fileio/boltfile"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
)

// ErrLocked means that another process has the file open.
var ErrLocked = errors.New("locked by another process")

// File is a Store in one bbolt file, which it locks until Close.
type File struct{ database *bolt.DB }

// OpenFile opens or creates the file at path. It reads the whole file, and refuses a damaged one.
func OpenFile(path string) (*File, error) {
	// bbolt does not sync the directory. A power loss could then remove the file.
	if err := errors.Join(createFile(path), durablefile.SyncParent(path)); err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	database, err := openDatabase(path)
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("%s is %w", path, ErrLocked)
	} else if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return &File{database}, nil
}

// openDatabase refuses a truncated or damaged file, whose free list a writable open would read.
func openDatabase(path string) (*bolt.DB, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		reader, err := boltfile.OpenReadOnly(path)
		if err == nil {
			err = errors.Join(reader.View(verifyChecksum), reader.Close())
		}
		if err != nil {
			return nil, err
		}
	}
	return bolt.Open(path, 0o600, &bolt.Options{Timeout: boltfile.LockTimeout, FreelistType: bolt.FreelistMapType})
}

// createFile creates an empty database unless path exists. bbolt alone would leave a damaged file if its first
// write is interrupted.
func createFile(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := path + "." + rand.Text() + ".tmp"
	defer os.Remove(temporaryPath)
	database, err := bolt.Open(temporaryPath, 0o600, nil)
	if err != nil {
		return err
	}
	defer database.Close()
	// Unlike a rename, a link cannot replace the database of another process.
	return os.Link(temporaryPath, path)
}

// Close releases the file.
func (f *File) Close() error { return f.database.Close() }

// View implements Store.
func (f *File) View(read func(Transaction) error) error {
	return f.database.View(func(tx *bolt.Tx) error { return read(fileTransaction{tx, new(uint64)}) })
}

// Update implements Store.
func (f *File) Update(update func(Transaction) error) error {
	return f.database.Update(func(tx *bolt.Tx) error {
		checksum, isCurrent, err := readChecksum(tx, tx.ID()-1)
		if err == nil && !isCurrent {
			checksum, err = computeChecksum(tx)
		}
		if err == nil {
			err = update(fileTransaction{tx, &checksum})
		}
		if err != nil {
			return err
		}
		return writeChecksum(tx, checksum)
	})
}

// fileTransaction keeps each table in the bucket of that name.
type fileTransaction struct {
	tx *bolt.Tx
	// checksum equals the result of computeChecksum after each write.
	checksum *uint64
}

func (f fileTransaction) Get(table string, keys []string, visit func(key string, value []byte) error) error {
	bucket := f.tx.Bucket([]byte(table))
	if bucket == nil {
		return nil
	}
	for _, key := range keys {
		if value := bucket.Get([]byte(key)); value != nil {
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f fileTransaction) Put(table, key string, value []byte) error {
	bucket, err := f.tx.CreateBucketIfNotExists([]byte(table))
	if err != nil {
		return err
	}
	previousHash := hashRecord(table, []byte(key), bucket.Get([]byte(key)))
	if err := bucket.Put([]byte(key), value); err != nil {
		return err
	}
	*f.checksum += hashRecord(table, []byte(key), value) - previousHash
	return nil
}

func (f fileTransaction) Delete(table, key string) error {
	bucket := f.tx.Bucket([]byte(table))
	if bucket == nil {
		return nil
	}
	previousHash := hashRecord(table, []byte(key), bucket.Get([]byte(key)))
	if err := bucket.Delete([]byte(key)); err != nil {
		return err
	}
	*f.checksum -= previousHash
	return nil
}

func (f fileTransaction) Scan(table string, prefixes []string, visit func(prefixIndex int, key string, value []byte) error) error {
	bucket := f.tx.Bucket([]byte(table))
	if bucket == nil {
		return nil
	}
	cursor := bucket.Cursor()
	for index, prefix := range prefixes {
		start := []byte(prefix)
		for key, value := cursor.Seek(start); key != nil && bytes.HasPrefix(key, start); key, value = cursor.Next() {
			if err := visit(index, string(key), value); err != nil {
				return err
			}
		}
	}
	return nil
}
