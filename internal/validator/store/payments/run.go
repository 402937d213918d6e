package payments

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// A run file is a page file, named by its first segment and the one after its last. It holds the entries of those
// segments in order of fingerprint, runFormat, which ends in its version, the salt, and the running hash after each
// segment. Those hashes bind the run to one log, also to a log that has been cut back into the run.
const (
	runDirectory   = "payment-index"
	runNameFormat  = runDirectory + "/%012d-%012d.run"
	runFormat      = "PRPAYIX\x01"
	entriesPerPage = disk.PagePayloadSize / entrySize
	// scanPageCount is the number of pages that a scan reads at a time.
	scanPageCount = 16
)

// segmentRange is the segments from first to end, exclusive.
type segmentRange struct{ first, end uint64 }

func (s segmentRange) countSegments() uint64 { return s.end - s.first }
func (s segmentRange) formatRunName() string { return fmt.Sprintf(runNameFormat, s.first, s.end) }

// run is an open run file.
type run struct {
	// segmentRange is the part of stored that is in the log. The entries of later segments are ignored.
	segmentRange
	stored      segmentRange
	segmentSize uint64
	file        *disk.PageFile
	// pagePrefixes has the prefix of the first fingerprint of each page.
	pagePrefixes []uint32
}

func (r *run) countStoredEntries() uint64 { return r.stored.countSegments() * r.segmentSize }
func (r *run) isInLog(e entry) bool       { return e.position < r.end*r.segmentSize }
func (r *run) closeFile()                 { _ = r.file.Close() }

func (r *run) newCorruptionError(problem string) error {
	return fmt.Errorf("%w: %s %s", disk.ErrCorrupt, r.stored.formatRunName(), problem)
}

// writeRun stores the sorted entries of segments, which produceEntries passes to its argument in any number of calls.
// With isDeferrable, it may return disk.ErrNoSpace.
func (l *Log) writeRun(segments segmentRange, isDeferrable bool, produceEntries func(write func([]entry) error) error) (*run, error) {
	r := &run{segmentRange: segments, stored: segments, segmentSize: l.segmentSize}
	r.pagePrefixes = make([]uint32, 0, r.countStoredEntries()/entriesPerPage+1)
	writePayload := func(output io.Writer) error {
		page := make([]byte, 0, disk.PagePayloadSize)
		err := produceEntries(func(entries []entry) error {
			for _, e := range entries {
				if len(page) == 0 {
					r.pagePrefixes = append(r.pagePrefixes, getPrefix(e.fingerprint))
				}
				if page = appendEntry(page, e); len(page) == disk.PagePayloadSize {
					if _, err := output.Write(page); err != nil {
						return err
					}
					page = page[:0]
				}
			}
			return nil
		})
		trailer := slices.Concat(page, []byte(runFormat), l.salt.key[:])
		for _, hash := range l.getBoundaries()[segments.first+1 : segments.end+1] {
			trailer = append(trailer, hash[:]...)
		}
		_, writeErr := output.Write(trailer)
		return errors.Join(err, writeErr)
	}
	var err error
	if isDeferrable {
		err = l.disk.WriteDeferrableFile(segments.formatRunName(), r.countStoredEntries()*entrySize, writePayload)
	} else {
		err = l.disk.WritePageFile(segments.formatRunName(), writePayload)
	}
	if err == nil {
		r.file, err = l.disk.OpenPageFile(segments.formatRunName())
	}
	return r, err
}

// openRun opens the file of stored, whose first segment is in the log, and checks that it indexes this log. It returns
// the run's salt. The run needs loadEntries before a lookup.
func (l *Log) openRun(stored segmentRange) (_ *run, saltKey [16]byte, err error) {
	boundaries := l.getBoundaries()
	r := &run{segmentRange: segmentRange{stored.first, min(stored.end, uint64(len(boundaries)-1))}, stored: stored, segmentSize: l.segmentSize}
	if r.file, err = l.disk.OpenPageFile(stored.formatRunName()); err != nil {
		return nil, saltKey, err
	}
	trailer := make([]byte, uint64(len(runFormat)+len(saltKey))+r.countSegments()*protocol.HashSize)
	_, err = r.file.ReadAt(trailer, int64(r.countStoredEntries()*entrySize))
	switch {
	case errors.Is(err, io.EOF), err == nil && string(trailer[:len(runFormat)]) != runFormat:
		err = r.newCorruptionError("has an unknown format")
	case err == nil && protocol.Hash(trailer[len(trailer)-protocol.HashSize:]) != boundaries[r.end]:
		err = r.newCorruptionError("belongs to another payment log")
	}
	if err != nil {
		r.closeFile()
		return nil, saltKey, err
	}
	return r, [16]byte(trailer[len(runFormat):]), nil
}

// loadEntries verifies the whole run, adds it to target, and sets pagePrefixes unless the run has them.
func (r *run) loadEntries(target *filter, checkProgress func() error) error {
	scan := runScan{run: r}
	for !scan.isFinished() {
		if err := errors.Join(checkProgress(), scan.readEntries()); err != nil {
			return err
		}
		target.addEntries(scan.entries)
	}
	if r.pagePrefixes == nil {
		r.pagePrefixes = slices.Clone(scan.pagePrefixes)
	}
	return nil
}

// appendPositions appends the position of each entry that has fingerprint.
func (r *run) appendPositions(positions []uint64, fingerprint uint64) ([]uint64, error) {
	prefix := getPrefix(fingerprint)
	nextPage, _ := slices.BinarySearch(r.pagePrefixes, prefix)
	buffer := make([]byte, disk.PagePayloadSize)
	for pageIndex := max(nextPage-1, 0); pageIndex < len(r.pagePrefixes) && r.pagePrefixes[pageIndex] <= prefix; pageIndex++ {
		count := int(min(entriesPerPage, r.countStoredEntries()-uint64(pageIndex)*entriesPerPage))
		page := buffer[:count*entrySize]
		if _, err := r.file.ReadAt(page, int64(pageIndex)*disk.PagePayloadSize); err != nil {
			return nil, err
		}
		// A page of another file has a valid checksum, if a write was misdirected or the file was overwritten.
		if getPrefix(decodeEntry(page).fingerprint) != r.pagePrefixes[pageIndex] {
			return nil, r.newCorruptionError("has changed since it was verified")
		}
		index := sort.Search(count, func(index int) bool { return decodeEntry(page[index*entrySize:]).fingerprint >= fingerprint })
		for ; index < count; index++ {
			e := decodeEntry(page[index*entrySize:])
			if e.fingerprint != fingerprint {
				break
			}
			if r.isInLog(e) {
				positions = append(positions, e.position)
			}
		}
	}
	return positions, nil
}

// runScan reads a run in order. It checks that the entries ascend, and that their positions have the sum that one
// entry per record gives.
type runScan struct {
	run *run
	// entries are those of the latest read that are in the log.
	entries      []entry
	pagePrefixes []uint32

	buffer          []byte
	readCount       uint64
	lastFingerprint uint64
	// positionError is the sum of the positions read, minus that of the first readCount stored positions.
	positionError uint64
}

func (s *runScan) isFinished() bool { return s.readCount == s.run.countStoredEntries() }

func (s *runScan) readEntries() error {
	r := s.run
	size := int(min(scanPageCount*entriesPerPage, r.countStoredEntries()-s.readCount)) * entrySize
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	if _, err := r.file.ReadAt(s.buffer, int64(s.readCount*entrySize)); err != nil {
		return err
	}
	s.entries = s.entries[:0]
	for offset := 0; offset < size; offset += entrySize {
		e := decodeEntry(s.buffer[offset:])
		if e.fingerprint < s.lastFingerprint {
			return r.newCorruptionError("is not sorted")
		}
		if offset%disk.PagePayloadSize == 0 {
			if r.pagePrefixes == nil {
				s.pagePrefixes = append(s.pagePrefixes, getPrefix(e.fingerprint))
			} else if getPrefix(e.fingerprint) != r.pagePrefixes[s.readCount/entriesPerPage] {
				return r.newCorruptionError("has changed since it was verified")
			}
		}
		s.lastFingerprint = e.fingerprint
		s.positionError += e.position - (r.stored.first*r.segmentSize + s.readCount)
		s.readCount++
		if r.isInLog(e) {
			s.entries = append(s.entries, e)
		}
	}
	if s.isFinished() && s.positionError != 0 {
		return r.newCorruptionError("does not have one entry per record")
	}
	return nil
}
