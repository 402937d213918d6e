package eventlog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// HeightRange is an inclusive range of heights. It is empty if Last is below First.
type HeightRange struct{ First, Last uint64 }

// Contains reports whether height is in r.
func (r HeightRange) Contains(height uint64) bool { return r.First <= height && height <= r.Last }

// IsEmpty reports whether r has no height.
func (r HeightRange) IsEmpty() bool { return r.Last < r.First }

// Ranges is a set of heights: ascending, nonempty ranges with a gap between any two. Its methods
// never modify it, so a value can be shared.
type Ranges []HeightRange

// FindRange returns the range that contains height.
func (s Ranges) FindRange(height uint64) (HeightRange, bool) {
	for _, r := range s {
		if r.Contains(height) {
			return r, true
		}
	}
	return HeightRange{}, false
}

// Contains reports whether height is in s.
func (s Ranges) Contains(height uint64) bool {
	_, isFound := s.FindRange(height)
	return isFound
}

// Intersect returns the heights of s that are in bounds.
func (s Ranges) Intersect(bounds HeightRange) (result Ranges) {
	for _, r := range s {
		if overlap := (HeightRange{max(r.First, bounds.First), min(r.Last, bounds.Last)}); !overlap.IsEmpty() {
			result = append(result, overlap)
		}
	}
	return result
}

// Subtract returns the heights of s that are not in removed.
func (s Ranges) Subtract(removed HeightRange) Ranges {
	if removed.IsEmpty() {
		return s
	}
	return slices.Concat(s.splitAround(removed))
}

// Union returns the heights that are in s or in added.
func (s Ranges) Union(added HeightRange) Ranges {
	if added.IsEmpty() {
		return s
	}
	below, above := s.splitAround(added)
	if last := len(below) - 1; last >= 0 && below[last].Last+1 == added.First {
		added.First = below[last].First
		below = below[:last]
	}
	if len(above) > 0 && above[0].First-1 == added.Last {
		added.Last = above[0].Last
		above = above[1:]
	}
	return slices.Concat(below, Ranges{added}, above)
}

// Merge returns the heights that are in s or in other.
func (s Ranges) Merge(other Ranges) (merged Ranges) {
	all := slices.Concat(s, other)
	slices.SortFunc(all, func(left, right HeightRange) int { return cmp.Compare(left.First, right.First) })
	for _, r := range all {
		if last := len(merged) - 1; last >= 0 && (r.First <= merged[last].Last || r.First-1 == merged[last].Last) {
			merged[last].Last = max(merged[last].Last, r.Last)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// Overlap returns the heights that are in both s and other.
func (s Ranges) Overlap(other Ranges) (common Ranges) {
	for _, bounds := range other {
		common = append(common, s.Intersect(bounds)...)
	}
	return common
}

// Count returns the number of heights in s.
func (s Ranges) Count() (count uint64) {
	for _, r := range s {
		count += r.Last - r.First + 1
	}
	return count
}

// Complement returns the heights in bounds that are not in s.
func (s Ranges) Complement(bounds HeightRange) Ranges {
	missing := Ranges(nil).Union(bounds)
	for _, r := range s {
		missing = missing.Subtract(r)
	}
	return missing
}

func (s Ranges) splitAround(middle HeightRange) (below, above Ranges) {
	if middle.First > 0 {
		below = s.Intersect(HeightRange{Last: middle.First - 1})
	}
	if middle.Last < math.MaxUint64 {
		above = s.Intersect(HeightRange{First: middle.Last + 1, Last: math.MaxUint64})
	}
	return below, above
}

func (s Ranges) String() string {
	if len(s) == 0 {
		return "none"
	}
	texts := make([]string, len(s))
	for index, r := range s {
		texts[index] = fmt.Sprintf("%d to %d", r.First, r.Last)
	}
	return strings.Join(texts, ", ")
}
