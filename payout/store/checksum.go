package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime/debug"

	bolt "go.etcd.io/bbolt"
)

// checksumName names a bucket and its only key. bbolt itself checksums only its meta pages. A checksum per record would not
// suffice, because a record with a damaged key is never read.
const checksumName = "store/v1/checksum"

type checksumRecord struct {
	// CommitID shows whether release 0.2.0, which does not update Checksum, has written to the file since.
	CommitID int64
	Checksum uint64
}

// hashRecord returns what a record adds to the checksum, modulo 2^64. An absent record has an empty value.
func hashRecord(table string, key, value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	hash := sha256.New()
	for _, field := range [][]byte{[]byte(table), key, value} {
		hash.Write(binary.BigEndian.AppendUint64(nil, uint64(len(field))))
		hash.Write(field)
	}
	return binary.BigEndian.Uint64(hash.Sum(nil))
}

// computeChecksum sums hashRecord over all tables. It also looks each key up, because iteration reads no key of a branch page.
func computeChecksum(tx *bolt.Tx) (checksum uint64, err error) {
	err = tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		table := string(name)
		if bucket == nil {
			return fmt.Errorf("table %.100q is unreachable", table)
		} else if table == checksumName {
			return nil
		}
		return bucket.ForEach(func(key, value []byte) error {
			if !bytes.Equal(bucket.Get(key), value) {
				return fmt.Errorf("key %.100q of table %.100q is unreachable", key, table)
			}
			checksum += hashRecord(table, key, value)
			return nil
		})
	})
	return checksum, err
}

// readChecksum returns the stored checksum, and whether the transaction with commitID wrote it.
func readChecksum(tx *bolt.Tx, commitID int) (checksum uint64, isCurrent bool, err error) {
	bucket := tx.Bucket([]byte(checksumName))
	if bucket == nil {
		return 0, false, nil
	}
	var record checksumRecord
	_, err = binary.Decode(bucket.Get([]byte(checksumName)), binary.BigEndian, &record)
	return record.Checksum, record.CommitID == int64(commitID), err
}

func writeChecksum(tx *bolt.Tx, checksum uint64) error {
	bucket, err := tx.CreateBucketIfNotExists([]byte(checksumName))
	if err != nil {
		return err
	}
	encoded, err := binary.Append(nil, binary.BigEndian, checksumRecord{CommitID: int64(tx.ID()), Checksum: checksum})
	if err != nil {
		return err
	}
	return bucket.Put([]byte(checksumName), encoded)
}

// verifyChecksum accepts a file whose latest writer stored no checksum.
func verifyChecksum(tx *bolt.Tx) (err error) {
	// A damaged page makes bbolt panic, or read outside its memory map.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("file is damaged: %w; restore a backup, or move it aside so that the blocks are searched instead", err)
		}
	}()
	expected, isCurrent, err := readChecksum(tx, tx.ID())
	if err != nil || !isCurrent {
		return err
	}
	actual, err := computeChecksum(tx)
	if err == nil && actual != expected {
		return fmt.Errorf("its checksum is %016x, expected %016x", actual, expected)
	}
	return err
}
