// Package keyindex maps uniformly distributed 64-bit keys, such as prefixes of transaction IDs, to
// the events that mention them.
//
// It is a log-structured merge tree specialized for fixed-size entries that expire in height order.
// The entries of recent blocks are sorted slices in memory. Flush merges them into a run: an immutable
// file for a range of heights. Merge combines adjacent runs, and Prune deletes whole runs, so there
// are no tombstones. Distinct IDs can share a key, so callers confirm each match against the event.
package keyindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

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
// another calls Merge and Prune.
type Index struct {
	disk *disk.Disk

	mutex  sync.RWMutex
	runs   []run     // ascending, with disjoint height ranges
	recent [][]Entry // one sorted slice per block since the last Flush
}

// Open recovers the index of d. It removes the runs outside [firstHeight, lastHeight] and the
// inputs of a merge that a crash interrupted.
func Open(d *disk.Disk, firstHeight, lastHeight uint64) (*Index, error) {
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
	index := &Index{disk: d}
	nextHeight := firstHeight
	for _, r := range found {
		if r.lastHeight >= nextHeight && r.lastHeight <= lastHeight {
			index.runs, nextHeight = append(index.runs, r), r.lastHeight+1
		} else if err := d.RemoveFile(r.formatFileName()); err != nil {
			return nil, err
		}
	}
	return index, d.SyncDirectory(runDirectory)
}

// Add takes ownership of the entries of one block and makes them visible to Find.
func (x *Index) Add(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Key, b.Key) })
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recent = append(x.recent, entries)
}

// Flush makes the entries added since the last Flush durable. Their heights are in [firstHeight, lastHeight].
func (x *Index) Flush(firstHeight, lastHeight uint64) error {
	if len(x.recent) == 0 {
		return nil
	}
	cursors := make([]*cursor, len(x.recent))
	for index, entries := range x.recent {
		cursors[index] = &cursor{entries: entries}
	}
	flushed := run{firstHeight: firstHeight, lastHeight: lastHeight}
	if err := writeRun(x.disk, flushed, cursors, nil); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs, x.recent = append(x.runs, flushed), nil
	return nil
}

// Find returns the distinct entries with key, ordered by height and event index.
func (x *Index) Find(key uint64) ([]Entry, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	var matches []Entry
	for _, r := range x.runs {
		file, err := x.disk.OpenPageFile(r.formatFileName())
		if err != nil {
			return nil, err
		}
		matches, err = appendRunMatches(matches, file, key)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
	}
	for _, entries := range x.recent {
		matches = appendMatches(matches, entries, key)
	}
	slices.SortFunc(matches, func(a, b Entry) int { return cmp.Compare(a.position, b.position) })
	return slices.Compact(matches), nil
}

func appendMatches(matches, sorted []Entry, key uint64) []Entry {
	index, _ := slices.BinarySearchFunc(sorted, key, func(entry Entry, key uint64) int { return cmp.Compare(entry.Key, key) })
	for ; index < len(sorted) && sorted[index].Key == key; index++ {
		matches = append(matches, sorted[index])
	}
	return matches
}

// Merge combines groups of mergeWidth adjacent runs of one level, as long as a group spans at most
// maxSpan heights. That limit bounds the expired entries that Prune has to leave. Closing cancel
// abandons the current merge.
func (x *Index) Merge(maxSpan uint64, cancel <-chan struct{}) error {
	for {
		start, inputs := x.selectMergeInputs(maxSpan)
		if inputs == nil {
			return nil
		}
		merged, err := mergeRuns(x.disk, inputs, cancel)
		if errors.Is(err, errCanceled) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := x.replaceRuns(start, start+len(inputs), merged); err != nil {
			return err
		}
	}
}

func (x *Index) selectMergeInputs(maxSpan uint64) (int, []run) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for start := 0; start+mergeWidth <= len(x.runs); start++ {
		inputs := x.runs[start : start+mergeWidth]
		hasMixedLevels := slices.ContainsFunc(inputs, func(r run) bool { return r.level != inputs[0].level })
		if !hasMixedLevels && inputs[0].level < maxLevel && inputs[mergeWidth-1].lastHeight-inputs[0].firstHeight < maxSpan {
			return start, slices.Clone(inputs)
		}
	}
	return 0, nil
}

// Prune deletes the runs that end below earliestHeight.
func (x *Index) Prune(earliestHeight uint64) error {
	x.mutex.RLock()
	count, _ := slices.BinarySearchFunc(x.runs, earliestHeight, func(r run, height uint64) int { return cmp.Compare(r.lastHeight, height) })
	x.mutex.RUnlock()
	return x.replaceRuns(0, count)
}

// replaceRuns replaces x.runs[start:end] with replacements and removes the files of the former.
func (x *Index) replaceRuns(start, end int, replacements ...run) error {
	x.mutex.Lock()
	removed := slices.Clone(x.runs[start:end])
	x.runs = slices.Replace(x.runs, start, end, replacements...)
	x.mutex.Unlock()
	for _, r := range removed {
		if err := x.disk.RemoveFile(r.formatFileName()); err != nil {
			return err
		}
	}
	return nil
}
