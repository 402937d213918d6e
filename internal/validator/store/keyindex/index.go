// Package keyindex maps uniformly distributed 64-bit keys, such as prefixes of transaction IDs, to
// the events that mention them.
//
// It is a log-structured merge tree specialized for fixed-size entries that expire in height order.
// The entries of recent blocks are sorted slices in memory. Flush merges them into a run: an immutable
// file for a range of heights. Merge combines adjacent runs, and Prune deletes whole runs, so there
// are no tombstones. Distinct IDs can share a key, so callers confirm each match against the event.
//
// Every indexed height is in a run, even an empty one. A lost or corrupt file thus narrows the heights
// that Find reports as searched, and never makes a key appear absent.
package keyindex

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

// mergeWidth is the number of runs that one merge combines.
const mergeWidth = 8

// Entry records that an event mentions Key.
type Entry struct {
	Key uint64
	// position holds the height in its upper 40 bits and the event index in its lower 24.
	position uint64
}

// NewEntry returns the entry for the event at eventIndex (below 2^24) of the block at height (below 2^40).
func NewEntry(key, height uint64, eventIndex int) Entry {
	return Entry{Key: key, position: height<<24 | uint64(eventIndex)}
}

// Height returns the height of the event's block.
func (e Entry) Height() uint64 { return e.position >> 24 }

// EventIndex returns the index of the event in its block.
func (e Entry) EventIndex() int { return int(e.position & (1<<24 - 1)) }

// Index is a key index. Find is safe for concurrent use. One goroutine may call Add and Flush while
// another calls the other methods.
type Index struct {
	disk *disk.Disk
	// mergeDelay is a random number below mergeWidth. See isDue.
	mergeDelay uint64

	mutex         sync.RWMutex
	runs          []run     // ascending, with disjoint height ranges
	recent        [][]Entry // one sorted slice per block since the last Flush
	recentHeights eventlog.HeightRange
	// damaged is the set of runs that failed a read.
	damaged sync.Map
}

// Open recovers the index of d. It removes the runs above lastHeight and the
// inputs of a merge that a crash interrupted.
func Open(d *disk.Disk, lastHeight uint64) (*Index, error) {
	names, err := d.ListFiles(runDirectory)
	if err != nil {
		return nil, err
	}
	var found []run
	for _, name := range names {
		var r run
		if _, err := fmt.Sscanf(name, runNameFormat, &r.firstHeight, &r.lastHeight, &r.level); err == nil {
			found = append(found, r)
		}
	}
	slices.SortFunc(found, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.firstHeight, b.firstHeight), cmp.Compare(b.lastHeight, a.lastHeight))
	})
	index := &Index{disk: d, mergeDelay: rand.Uint64N(mergeWidth)}
	var nextHeight uint64
	for _, r := range found {
		if r.lastHeight >= nextHeight && r.lastHeight <= lastHeight {
			index.runs = append(index.runs, r)
			nextHeight = r.lastHeight + 1
		} else if err := d.RemoveFile(r.formatFileName()); err != nil {
			return nil, err
		}
	}
	return index, d.SyncDirectory(runDirectory)
}

// Add takes ownership of the entries of the block at height and makes them visible to Find. Between
// two calls of Flush, heights are consecutive.
func (x *Index) Add(height uint64, entries []Entry) {
	sortEntries(entries)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.recent) == 0 {
		x.recentHeights.First = height
	}
	x.recentHeights.Last = height
	x.recent = append(x.recent, entries)
}

// Flush makes the entries added since the last Flush durable.
func (x *Index) Flush() error {
	if len(x.recent) == 0 {
		return nil
	}
	cursors := make([]*cursor, len(x.recent))
	for index, entries := range x.recent {
		cursors[index] = &cursor{entries: entries}
	}
	flushed := run{firstHeight: x.recentHeights.First, lastHeight: x.recentHeights.Last}
	if err := x.disk.WritePageFile(flushed.formatFileName(), newRunWriter(cursors, nil)); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append(x.runs, flushed)
	x.recent = nil
	return nil
}

// AddRun stores all entries of heights, which no run covers and which precede those of any later Flush.
func (x *Index) AddRun(heights eventlog.HeightRange, entries []Entry) error {
	sortEntries(entries)
	added := run{firstHeight: heights.First, lastHeight: heights.Last}
	if err := x.disk.WritePageFile(added.formatFileName(), newRunWriter(cursorHeap{{entries: entries}}, nil)); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = append(x.runs, added)
	slices.SortFunc(x.runs, func(a, b run) int { return cmp.Compare(a.firstHeight, b.firstHeight) })
	return nil
}

// GetRanges returns the heights that runs cover.
func (x *Index) GetRanges() (indexed eventlog.Ranges) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range x.runs {
		indexed = indexed.Union(r.getHeights())
	}
	return indexed
}

// Find returns the distinct entries with key, ordered by height and event index, and exactly the
// heights that it searched.
func (x *Index) Find(key uint64) (matches []Entry, searched eventlog.Ranges, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, r := range x.runs {
		switch runMatches, err := x.searchRun(r, key); {
		case errors.Is(err, disk.ErrCorrupt):
			x.damaged.Store(r, nil)
		case err != nil:
			return nil, nil, err
		default:
			matches = append(matches, runMatches...)
			searched = searched.Union(r.getHeights())
		}
	}
	for _, entries := range x.recent {
		matches = appendMatches(matches, entries, key)
	}
	if len(x.recent) > 0 {
		searched = searched.Union(x.recentHeights)
	}
	slices.SortFunc(matches, func(a, b Entry) int { return cmp.Compare(a.position, b.position) })
	return slices.Compact(matches), searched, nil
}

func (x *Index) searchRun(r run, key uint64) ([]Entry, error) {
	file, err := x.disk.OpenPageFile(r.formatFileName())
	if err != nil {
		return nil, err
	}
	matches, err := appendRunMatches(nil, file, key)
	return matches, errors.Join(err, file.Close())
}

func appendMatches(matches, sorted []Entry, key uint64) []Entry {
	index, _ := slices.BinarySearchFunc(sorted, key, func(entry Entry, key uint64) int { return cmp.Compare(entry.Key, key) })
	for ; index < len(sorted) && sorted[index].Key == key; index++ {
		matches = append(matches, sorted[index])
	}
	return matches
}
