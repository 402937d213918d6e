package keyindex

import (
	"cmp"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

// Merge combines groups of mergeWidth adjacent runs of one level, as long as a group spans at most
// maxSpan heights. That limit bounds the expired entries that Prune has to leave. Closing cancel
// abandons the current merge. A group for which the disk has no room is left to a later call.
func (x *Index) Merge(maxSpan uint64, cancel <-chan struct{}) error {
	for firstIndex := 0; ; {
		start, inputs := x.selectMergeInputs(firstIndex, maxSpan)
		if inputs == nil {
			return nil
		}
		merged, err := mergeRuns(x.disk, inputs, cancel)
		if errors.Is(err, disk.ErrNoSpace) {
			firstIndex = start + len(inputs)
			continue
		}
		if errors.Is(err, errCanceled) {
			return nil
		}
		if errors.Is(err, disk.ErrCorrupt) {
			for _, input := range inputs {
				x.damaged.Store(input, nil)
			}
		}
		if err != nil {
			return err
		}
		if err := x.replaceRuns(start, start+len(inputs), merged); err != nil {
			return err
		}
	}
}

func (x *Index) selectMergeInputs(firstIndex int, maxSpan uint64) (int, []run) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for start := firstIndex; start+mergeWidth <= len(x.runs); start++ {
		inputs := x.runs[start : start+mergeWidth]
		if areMergeable(inputs) && inputs[0].level < maxLevel && inputs[mergeWidth-1].lastHeight-inputs[0].firstHeight < maxSpan && x.isDue(inputs) {
			return start, slices.Clone(inputs)
		}
	}
	return 0, nil
}

// isDue delays a merge above level 0 by a random part of its last input's span. All validators have the same runs, and
// would otherwise write the same large file at once. It requires x.mutex.
func (x *Index) isDue(inputs []run) bool {
	last := inputs[len(inputs)-1]
	return last.level == 0 || x.runs[len(x.runs)-1].lastHeight-last.lastHeight >= (last.lastHeight-last.firstHeight+1)*x.mergeDelay/mergeWidth
}

// areMergeable reports whether runs have one level and no gap, which the merged run would claim to cover.
func areMergeable(runs []run) bool {
	for index, r := range runs[1:] {
		if previous := runs[index]; r.level != previous.level || r.firstHeight != previous.lastHeight+1 {
			return false
		}
	}
	return true
}

// RemoveDamaged deletes the runs that failed a read, so that AddRun can replace them.
func (x *Index) RemoveDamaged() error {
	for damaged := range x.damaged.Range {
		x.mutex.RLock()
		index := slices.Index(x.runs, damaged.(run))
		x.mutex.RUnlock()
		if index >= 0 {
			if err := x.replaceRuns(index, index+1); err != nil {
				return err
			}
		}
		x.damaged.Delete(damaged)
	}
	return nil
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
