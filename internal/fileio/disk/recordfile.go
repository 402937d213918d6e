package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record file is a sequence of records, each a header and a payload. The header holds a CRC-32C
// of the rest of the record (4 bytes), the format version (1), the payload length (4) and a key (32).
const (
	recordVersion    = 1
	recordHeaderSize = 41
	// scanWindowBytes is the size of one read of ListRecords. A read per header would take minutes on a
	// disk of 100 operations per second.
	scanWindowBytes = 4 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Record locates one payload in a record file.
type Record struct {
	Key    [32]byte
	Offset uint64 // of the record header
	Length uint64 // of the payload
}

// RecordWriter appends to a record file. Sync may run concurrently with the other methods, which
// the caller serializes.
type RecordWriter struct {
	disk   *Disk
	name   string
	file   vfs.File
	buffer *bufio.Writer
	size   uint64

	syncMutex       sync.Mutex
	directorySynced bool
	closed          bool
}

// CreateRecordFile creates an empty record file.
func (d *Disk) CreateRecordFile(name string) (*RecordWriter, error) {
	file, err := d.createFile(name)
	if err != nil {
		return nil, err
	}
	return &RecordWriter{disk: d, name: name, file: file, buffer: bufio.NewWriterSize(file, 256<<10)}, nil
}

// Append buffers one record. It is readable after Flush, and durable after Flush and Sync.
func (w *RecordWriter) Append(key [32]byte, payload []byte) Record {
	header := make([]byte, 4, recordHeaderSize)
	header = binary.BigEndian.AppendUint32(append(header, recordVersion), uint32(len(payload)))
	header = append(header, key[:]...)
	checksum := crc32.Update(crc32.Checksum(header[4:], checksumTable), checksumTable, payload)
	binary.BigEndian.PutUint32(header, checksum)
	w.copyToBuffer(header)
	w.copyToBuffer(payload)
	record := Record{Key: key, Offset: w.size, Length: uint64(len(payload))}
	w.size += recordHeaderSize + record.Length
	return record
}

// copyToBuffer writes data in pieces that bufio never passes through, because vfs.File.Write may
// modify its argument. Write errors are sticky in bufio, and Flush reports them.
func (w *RecordWriter) copyToBuffer(data []byte) {
	for len(data) > 0 {
		length := min(len(data), w.buffer.Size())
		_, _ = w.buffer.Write(data[:length])
		data = data[length:]
	}
}

// Size returns the size of the file, buffered records included.
func (w *RecordWriter) Size() uint64 { return w.size }

// Flush passes the buffered records to the operating system.
func (w *RecordWriter) Flush() error { return w.disk.RecordFailure(w.buffer.Flush()) }

// Sync makes the flushed records and the file's directory entry durable.
func (w *RecordWriter) Sync() error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	if w.closed {
		return w.disk.Err()
	}
	if err := w.disk.RecordFailure(w.file.Sync()); err != nil || w.directorySynced {
		return err
	}
	w.directorySynced = true
	return w.disk.SyncDirectory(path.Dir(w.name))
}

// Close flushes, syncs and closes the file.
func (w *RecordWriter) Close() error {
	err := errors.Join(w.Flush(), w.Sync())
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	w.closed = true
	return w.disk.RecordFailure(errors.Join(err, w.file.Close()))
}

// RecordReader reads the records that a file held when it was opened.
type RecordReader struct {
	disk *Disk
	name string
	file vfs.File
	size uint64
}

// ReadRecordFile opens the record file name for the duration of read.
func (d *Disk) ReadRecordFile(name string, read func(*RecordReader) error) error {
	file, size, err := d.openFile(name)
	if err != nil {
		return err
	}
	err = read(&RecordReader{disk: d, name: name, file: file, size: uint64(size)})
	return errors.Join(err, file.Close())
}

// Sync makes the file durable. A killed process can leave records that are readable but not durable.
func (r *RecordReader) Sync() error { return r.disk.RecordFailure(r.file.Sync()) }

// ReadPayload returns the payload of record after verifying its checksum and key.
func (r *RecordReader) ReadPayload(record Record) ([]byte, error) {
	if !r.containsRecord(record) {
		return nil, fmt.Errorf("%w: record at offset %d exceeds %s (%d bytes)", ErrCorrupt, record.Offset, r.name, r.size)
	}
	data := make([]byte, recordHeaderSize+record.Length)
	if _, err := r.file.ReadAt(data, int64(record.Offset)); err != nil {
		return nil, r.disk.RecordFailure(err)
	}
	stored, ok := decodeRecordHeader(data, record.Offset)
	if !ok || stored != record || binary.BigEndian.Uint32(data) != crc32.Checksum(data[4:], checksumTable) {
		return nil, fmt.Errorf("%w: checksum mismatch at offset %d of %s", ErrCorrupt, record.Offset, r.name)
	}
	return data[recordHeaderSize:], nil
}

// ListRecords returns the records up to the first invalid or truncated one. It checks only headers,
// so a listed record of a file that was not synced can still fail ReadPayload.
func (r *RecordReader) ListRecords() ([]Record, error) {
	var records []Record
	window := make([]byte, min(r.size, scanWindowBytes))
	var windowStart, windowEnd uint64
	for offset := uint64(0); offset+recordHeaderSize <= r.size; {
		if offset+recordHeaderSize > windowEnd {
			// Continuing at windowEnd leaves the payloads in the page cache too.
			windowStart = max(min(offset, windowEnd), max(offset+recordHeaderSize, scanWindowBytes)-scanWindowBytes)
			windowEnd = min(r.size, windowStart+scanWindowBytes)
			if _, err := r.file.ReadAt(window[:windowEnd-windowStart], int64(windowStart)); err != nil {
				return nil, r.disk.RecordFailure(err)
			}
		}
		record, ok := decodeRecordHeader(window[offset-windowStart:], offset)
		if !ok || !r.containsRecord(record) {
			break
		}
		records = append(records, record)
		offset += recordHeaderSize + record.Length
	}
	return records, nil
}

func (r *RecordReader) containsRecord(record Record) bool {
	return record.Offset <= r.size && record.Length <= r.size && record.Offset+recordHeaderSize+record.Length <= r.size
}

func decodeRecordHeader(header []byte, offset uint64) (Record, bool) {
	length := uint64(binary.BigEndian.Uint32(header[5:]))
	return Record{Key: [32]byte(header[9:recordHeaderSize]), Offset: offset, Length: length}, header[4] == recordVersion
}
