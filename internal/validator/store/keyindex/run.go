package keyindex

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

const (
	runDirectory  = "index"
	runNameFormat = runDirectory + "/%020d-%020d-%d.run"
	// maxLevel bounds the write amplification of an entry, and the temporary space of a merge.
	maxLevel  = 3
	entrySize = 16
	// probeEntryCount is the number of entries that one step of a lookup reads.
	probeEntryCount = 128
	// mergeEntryCount is the number of entries that a merge reads or writes at a time.
	mergeEntryCount = 4096
	// maxInterpolationCount is the number of steps after which a lookup falls back to bisection.
	// A sender can bias transaction IDs, and interpolation alone would then take linear time.
	maxInterpolationCount = 6
)

var errCanceled = errors.New("merge canceled")

// run is a page file of entries sorted by key, each encoded as two big-endian integers.
type run struct {
	firstHeight, lastHeight uint64
	level                   int // number of merges that its entries have been through
}

func (r run) getHeights() eventlog.HeightRange {
	return eventlog.HeightRange{First: r.firstHeight, Last: r.lastHeight}
}

func (r run) formatFileName() string {
	return fmt.Sprintf(runNameFormat, r.firstHeight, r.lastHeight, r.level)
}

// readEntries returns up to count entries of file, starting at the entry with index start.
func readEntries(file *disk.PageFile, start, count int64) ([]Entry, error) {
	count = min(count, file.Size()/entrySize-start)
	if count <= 0 {
		return nil, nil
	}
	data := make([]byte, count*entrySize)
	if _, err := file.ReadAt(data, start*entrySize); err != nil {
		return nil, err
	}
	entries := make([]Entry, count)
	for index := range entries {
		encoded := data[index*entrySize:]
		entries[index] = Entry{Key: binary.BigEndian.Uint64(encoded), position: binary.BigEndian.Uint64(encoded[8:])}
	}
	return entries, nil
}

// appendRunMatches appends the entries of file that have key, using interpolation search.
func appendRunMatches(matches []Entry, file *disk.PageFile, key uint64) ([]Entry, error) {
	// Entries before low have a smaller key. Entries from high on do not.
	low := int64(0)
	high := file.Size() / entrySize
	lowKey := uint64(0)
	highKey := uint64(math.MaxUint64)
	for step := 0; high-low > probeEntryCount; step++ {
		fraction := 0.5
		if step < maxInterpolationCount && highKey > lowKey {
			fraction = float64(key-lowKey) / float64(highKey-lowKey)
		}
		start := min(max(low+int64(fraction*float64(high-low))-probeEntryCount/2, low), high-probeEntryCount)
		entries, err := readEntries(file, start, probeEntryCount)
		if err != nil {
			return nil, err
		}
		switch firstKey, lastKey := entries[0].Key, entries[len(entries)-1].Key; {
		case lastKey < key:
			low = start + probeEntryCount
			lowKey = lastKey
		case firstKey >= key:
			high = start
			highKey = firstKey
		case lastKey > key:
			return appendMatches(matches, entries, key), nil
		default:
			low = start
			high = start + probeEntryCount
		}
	}
	for ; ; low += probeEntryCount {
		entries, err := readEntries(file, low, probeEntryCount)
		matches = appendMatches(matches, entries, key)
		if len(entries) == 0 || entries[len(entries)-1].Key > key {
			return matches, err
		}
	}
}

// cursor iterates over sorted entries in memory or, if file is set, in a run.
type cursor struct {
	entries   []Entry
	file      *disk.PageFile
	nextIndex int64
}

// loadEntries reads more entries if none is buffered. At the end it leaves c.entries empty.
func (c *cursor) loadEntries() (err error) {
	if len(c.entries) == 0 && c.file != nil {
		c.entries, err = readEntries(c.file, c.nextIndex, mergeEntryCount)
		c.nextIndex += mergeEntryCount
	}
	return err
}

// cursorHeap is a min-heap of non-empty cursors, ordered by their next key.
type cursorHeap []*cursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].entries[0].Key < h[j].entries[0].Key }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(value any)    { *h = append(*h, value.(*cursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// appendEntries encodes the lowest entries into buffer until it is full or the cursors are exhausted.
func (h *cursorHeap) appendEntries(buffer []byte) ([]byte, error) {
	for len(*h) > 0 && len(buffer) < cap(buffer) {
		lowest := (*h)[0]
		buffer = disk.AppendIntegers(buffer, lowest.entries[0].Key, lowest.entries[0].position)
		lowest.entries = lowest.entries[1:]
		if err := lowest.loadEntries(); err != nil {
			return nil, err
		}
		if len(lowest.entries) == 0 {
			heap.Pop(h)
		} else {
			heap.Fix(h, 0)
		}
	}
	return buffer, nil
}

// newRunWriter returns a function that writes the entries of cursors in key order.
func newRunWriter(cursors cursorHeap, cancel <-chan struct{}) func(io.Writer) error {
	cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return len(c.entries) == 0 })
	heap.Init(&cursors)
	return func(output io.Writer) error {
		buffer := make([]byte, 0, mergeEntryCount*entrySize)
		for len(cursors) > 0 {
			select {
			case <-cancel:
				return errCanceled
			default:
			}
			encoded, err := cursors.appendEntries(buffer)
			if err != nil {
				return err
			}
			if _, err := output.Write(encoded); err != nil {
				return err
			}
		}
		return nil
	}
}

func mergeRuns(d *disk.Disk, inputs []run, cancel <-chan struct{}) (run, error) {
	var cursors []*cursor
	var payloadBytes uint64
	for _, input := range inputs {
		file, err := d.OpenPageFile(input.formatFileName())
		if err != nil {
			return run{}, err
		}
		defer func() { _ = file.Close() }()
		payloadBytes += uint64(file.Size())
		inputCursor := &cursor{file: file}
		if err := inputCursor.loadEntries(); err != nil {
			return run{}, err
		}
		cursors = append(cursors, inputCursor)
	}
	merged := run{firstHeight: inputs[0].firstHeight, lastHeight: inputs[len(inputs)-1].lastHeight, level: inputs[0].level + 1}
	return merged, d.WriteDeferrableFile(merged.formatFileName(), payloadBytes, newRunWriter(cursors, cancel))
}
