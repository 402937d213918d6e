package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// These values are part of Pebble's stored format, which it does not export.
const (
	tagComparer       = 1
	tagFirstLog       = 2
	tagNextFileNumber = 3
	tagLastSequence   = 4
	firstSequence     = 10
)

// checkContinuity returns ErrCorrupt if the database in directory has lost anything but a suffix of its writes.
// It changes no data.
//
// Pebble takes a damaged manifest record for the end of the manifest, and a missing marker for a new database. It
// would then delete the tables that it no longer knows, and replay the newer logs. It also ignores a missing log.
// A crash can tear the manifest's last record too, but it then leaves the logs that this record would have replaced.
func checkContinuity(filesystem vfs.FS, directory string) error {
	names, err := filesystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(directory, filesystem)
	if err != nil {
		return err
	}
	defer lock.Close()
	description, err := pebble.Peek(directory, filesystem)
	if err != nil {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: filesystem, Dirname: filesystem.PathJoin(directory, logDirectory)})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !description.Exists {
		if len(logs) > 0 || slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") }) {
			return fmt.Errorf("%w: %s has data, but no marker of its manifest", ErrCorrupt, directory)
		}
		return nil
	}
	start, err := readReplayStart(filesystem, description.ManifestFilename)
	if err != nil {
		return err
	}
	// Each Open ends with a new options file. Only its own flush names a first log that never existed.
	optionsNumber := wal.NumWAL(math.MaxUint64)
	_, _ = fmt.Sscanf(filesystem.PathBase(description.OptionsFilename), "OPTIONS-%d", &optionsNumber) // The file is optional.
	logs = slices.DeleteFunc(logs, func(log wal.LogicalLog) bool { return log.Num < start.firstLog })
	if len(logs) > 0 && logs[0].Num != start.firstLog && start.firstLog > optionsNumber {
		start.maxSequence = 0
	}
	for _, log := range logs {
		if start.maxSequence, err = checkLog(log, start.maxSequence); errors.Is(err, ErrCorrupt) {
			return fmt.Errorf("%w: %s or an earlier log is damaged or missing", err, description.ManifestFilename)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// replayStart is where the writes in a manifest's tables end.
type replayStart struct {
	firstLog wal.NumWAL
	// maxSequence is an upper bound on the sequence number of the first write that is in no table.
	maxSequence uint64
}

func readReplayStart(filesystem vfs.FS, manifestPath string) (start replayStart, _ error) {
	file, err := filesystem.Open(manifestPath)
	if err != nil {
		return start, err
	}
	defer file.Close()
	start.maxSequence = firstSequence
	for records := record.NewReader(file, 0); ; {
		var encoded []byte
		reader, err := records.Next()
		if err == nil {
			encoded, err = io.ReadAll(reader)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return start, nil
		} else if err != nil {
			return start, err
		}
		// A manifest's first record names a log, and leaves the sequence number to the second.
		if edit := decodeManifestRecord(bytes.NewBuffer(encoded)); edit.firstLog != 0 {
			start = edit
		} else if start.maxSequence == firstSequence {
			start.maxSequence = edit.maxSequence
		}
	}
}

// decodeManifestRecord reads the leading fields of a record whose checksum is valid.
func decodeManifestRecord(fields *bytes.Buffer) replayStart {
	edit := replayStart{maxSequence: math.MaxUint64}
	for {
		tag, _ := binary.ReadUvarint(fields) // The end of the record reads as an unknown tag.
		value, _ := binary.ReadUvarint(fields)
		switch tag {
		case tagComparer:
			fields.Next(int(value))
		case tagFirstLog:
			edit.firstLog = wal.NumWAL(value)
		case tagNextFileNumber:
		case tagLastSequence:
			edit.maxSequence = max(value+1, firstSequence)
		default:
			return edit
		}
	}
}

// checkLog fails if the first write of log is above maxSequence. It returns that bound for the next log.
func checkLog(log wal.LogicalLog, maxSequence uint64) (uint64, error) {
	records := log.OpenForRead()
	defer records.Close()
	for batch := new(bytes.Buffer); ; batch.Reset() {
		reader, _, err := records.NextRecord()
		if err == nil {
			_, err = batch.ReadFrom(reader)
		}
		if err != nil && !errors.Is(err, io.EOF) && !record.IsInvalidRecord(err) {
			return 0, err
		}
		header, isValid := batchrepr.ReadHeader(batch.Bytes())
		if err != nil || !isValid {
			return maxSequence, nil // Pebble distinguishes a torn end from damage.
		}
		if uint64(header.SeqNum) > maxSequence {
			return 0, fmt.Errorf("%w: writes before sequence number %d of log %s are lost", ErrCorrupt, header.SeqNum, log.Num)
		}
		maxSequence = uint64(header.SeqNum) + uint64(header.Count)
	}
}
