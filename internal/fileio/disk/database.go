package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Table is the first byte of a database key. The values are part of the stored format.
type Table byte

// The tables of the database. Each comment has the rest of the key, if any, and the value.
const (
	TableFormatVersion      Table = 'V' // format version
	TableLogStart           Table = 'a' // lowest height from which the block log can be replayed
	TableBlock              Table = 'b' // height: entry of the block log
	TableValidatorSetChange Table = 'c' // height: signed header that changes the validator set
	TableBodyLocation       Table = 'd' // digest, segment: offset and length of a finalized body
	TableEventDirectory     Table = 'e' // height: each event's kind, hash and location in the event files of releases up to 0.3.0
	TableEventFileRanges    Table = 'h' // durable height and remaining ranges of those files
	TableHistoryBounds      Table = 'H' // lowest height that is not pruned, and durable height of the history
	TableArchivedSegment    Table = 's' // segment: empty, once its unfinalized bodies are collected
)

const (
	databaseDirectory = "database"
	// logDirectory, inside databaseDirectory, holds the write-ahead log and nothing else.
	logDirectory = "wal"

	blockCacheBytes = 16 << 20
	memTableBytes   = 4 << 20
)

// EncodeKey returns the key in t for the given integers. Keys sort in the order of the integers.
func (t Table) EncodeKey(integers ...uint64) []byte {
	return AppendIntegers([]byte{byte(t)}, integers...)
}

// EncodeUpperBound returns the lowest key above all keys of t.
func (t Table) EncodeUpperBound() []byte { return []byte{byte(t) + 1} }

// AppendIntegers appends each integer to buffer as 8 big-endian bytes.
func AppendIntegers(buffer []byte, integers ...uint64) []byte {
	for _, integer := range integers {
		buffer = binary.BigEndian.AppendUint64(buffer, integer)
	}
	return buffer
}

// DecodeIntegers decodes the integers that AppendIntegers wrote at the start of data.
func DecodeIntegers(data []byte, integers ...*uint64) error {
	if len(data) < 8*len(integers) {
		return fmt.Errorf("%w: %d bytes cannot hold %d integers", ErrCorrupt, len(data), len(integers))
	}
	for index, integer := range integers {
		*integer = binary.BigEndian.Uint64(data[8*index:])
	}
	return nil
}

func (d *Disk) openDatabase(tuners []func(*pebble.Options)) (err error) {
	if err := checkContinuity(d.fs, d.resolvePath(databaseDirectory)); err != nil {
		return err
	}
	options := &pebble.Options{
		FS:                          lockHookFS{FS: markerOrderingFS{d.fs}, onLock: d.removeTemporaryFiles},
		WALDir:                      pebble.MakeStoreRelativePath(d.fs, logDirectory),
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		CacheSize:                   blockCacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000,
		MaxManifestFileSize:         1 << 20,
		MaxOpenFiles:                256,
		Logger:                      databaseLogger{d},
	}
	for _, tuneOptions := range tuners {
		tuneOptions(options)
	}
	d.database, err = openPebble(d.resolvePath(databaseDirectory), options, func(err error) { _ = d.RecordFailure(err) })
	if err == nil && d.Err() != nil {
		return d.Close()
	}
	return err
}

// Close ends the running reads with ErrClosed, waits for them, closes the database and returns Err. A request's read can
// outlast its server, and Pebble panics or reports an error if it is closed under one.
func (d *Disk) Close() error {
	d.isClosing.Store(true)
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	return d.RecordFailure(d.database.Close())
}

// beginRead never waits for Close, because the visitor of a scan may read too. After a result of nil, the caller must
// call d.closeMutex.RUnlock.
func (d *Disk) beginRead() error {
	if !d.closeMutex.TryRLock() {
		return ErrClosed
	}
	if d.isClosing.Load() {
		d.closeMutex.RUnlock()
		return ErrClosed
	}
	return nil
}

// Batch is a set of database changes that Commit applies atomically. Its methods cannot fail,
// because Pebble returns errors only for indexed batches.
type Batch struct{ batch *pebble.Batch }

// NewBatch returns an empty Batch.
func (d *Disk) NewBatch() Batch { return Batch{d.database.NewBatch()} }

// NewBatchWithSize returns an empty Batch that has room for byteCount bytes.
func (d *Disk) NewBatchWithSize(byteCount int) Batch {
	return Batch{d.database.NewBatchWithSize(byteCount)}
}

// Set stores value under key.
func (b Batch) Set(key, value []byte) { _ = b.batch.Set(key, value, nil) }

// Delete removes key.
func (b Batch) Delete(key []byte) { _ = b.batch.Delete(key, nil) }

// DeleteRange removes the keys in [start, end).
func (b Batch) DeleteRange(start, end []byte) { _ = b.batch.DeleteRange(start, end, nil) }

// Commit applies batch, and makes it and all earlier batches durable.
func (d *Disk) Commit(batch Batch) error { return d.applyBatch(batch, pebble.Sync) }

// CommitUnsynced applies batch. It becomes durable with the next Commit at the latest.
func (d *Disk) CommitUnsynced(batch Batch) error { return d.applyBatch(batch, pebble.NoSync) }

func (d *Disk) applyBatch(batch Batch, options *pebble.WriteOptions) error {
	if err := d.Err(); err != nil {
		return err
	}
	// Pebble never sees a failure of its write-ahead log (see failStopFS), but RecordFailure returns it.
	if err := d.RecordFailure(batch.batch.Commit(options)); err != nil {
		return err
	}
	return batch.batch.Close()
}

// Get returns a copy of the value under key, or ErrNotFound.
func (d *Disk) Get(key []byte) ([]byte, error) {
	if err := d.beginRead(); err != nil {
		return nil, err
	}
	defer d.closeMutex.RUnlock()
	value, closer, err := d.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, ErrNotFound
	}
	if err != nil {
		return nil, d.RecordFailure(err)
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

// GetInteger returns the integer that AppendIntegers encoded under key, or 0 if there is none.
func (d *Disk) GetInteger(key []byte) (integer uint64, err error) {
	value, err := d.Get(key)
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	}
	if err == nil {
		err = DecodeIntegers(value, &integer)
	}
	return integer, err
}

// Scan calls visit for each key in [start, end) in ascending order, until visit returns false or an
// error. The slices are valid only during the call.
func (d *Disk) Scan(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return d.scanRange(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// ScanBackward is Scan in descending order.
func (d *Disk) ScanBackward(start, end []byte, visit func(key, value []byte) (bool, error)) error {
	return d.scanRange(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (d *Disk) scanRange(
	start, end []byte, seek, advance func(*pebble.Iterator) bool, visit func(key, value []byte) (bool, error),
) error {
	return d.useIterator(start, end, func(iterator *pebble.Iterator) error {
		for valid := seek(iterator); valid; valid = advance(iterator) {
			if d.isClosing.Load() {
				return ErrClosed
			}
			value, err := iterator.ValueAndErr()
			if err != nil {
				return d.RecordFailure(err)
			}
			if more, err := visit(iterator.Key(), value); err != nil || !more {
				return err
			}
		}
		return nil
	})
}

// GetKeyRange returns the lowest and highest integer key of table, or zeros if it is empty.
func (d *Disk) GetKeyRange(table Table) (first, last uint64, err error) {
	err = d.useIterator(table.EncodeKey(), table.EncodeUpperBound(), func(iterator *pebble.Iterator) error {
		if !iterator.First() {
			return nil
		}
		if err := DecodeIntegers(iterator.Key()[1:], &first); err != nil || !iterator.Last() {
			return err
		}
		return DecodeIntegers(iterator.Key()[1:], &last)
	})
	return first, last, err
}

func (d *Disk) useIterator(start, end []byte, use func(*pebble.Iterator) error) error {
	if err := d.beginRead(); err != nil {
		return err
	}
	defer d.closeMutex.RUnlock()
	iterator, err := d.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return d.RecordFailure(err)
	}
	err = use(iterator)
	if closeErr := iterator.Close(); closeErr != nil {
		return d.RecordFailure(closeErr)
	}
	return err
}

// databaseLogger routes Pebble's messages to the structured log, and its fatal errors to the sticky error.
type databaseLogger struct{ disk *Disk }

func (l databaseLogger) Infof(format string, arguments ...any) {
	l.disk.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Errorf(format string, arguments ...any) {
	l.disk.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l databaseLogger) Fatalf(format string, arguments ...any) {
	cause := fmt.Errorf(format, arguments...)
	for _, argument := range arguments {
		if err, ok := argument.(error); ok {
			cause = fmt.Errorf("database: %w", err)
		}
	}
	_ = l.disk.RecordFailure(cause)
}
