// Package gapsearch finds the end of a range of missing blocks. Releases before protocol version 4 left such gaps, because
// their nodes could delete the last copy of a block.
package gapsearch

import (
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
)

// maxProbedRanges bounds the requests that the false claims of one source can cause.
const maxProbedRanges = 8

// Search has the requests of FindEnd. An error of either ends the search.
type Search struct {
	// ProbeBlock reports whether a source serves the block at height.
	ProbeBlock func(height uint64) (isServed bool, _ error)
	// QueryBounds is called once a gap has started at firstHeight. It returns the highest possible result, and the
	// unverified heights that each source claims to have.
	QueryBounds func(firstHeight uint64) (maxHeight uint64, claims []eventlog.Ranges, _ error)
}

// FindEnd returns the lowest served height from firstHeight on, if a source claims the range that it starts.
func (s Search) FindEnd(firstHeight uint64) (uint64, error) {
	if isServed, err := s.ProbeBlock(firstHeight); isServed || err != nil {
		return firstHeight, err
	}
	servedHeight, claims, err := s.QueryBounds(firstHeight)
	missingHeight := firstHeight
	narrowBounds := func(height uint64) error {
		isServed, err := s.ProbeBlock(height)
		if isServed {
			servedHeight = height
		} else {
			missingHeight = height
		}
		return err
	}
	// A bisection alone can miss a range between two gaps.
	candidates := listRangeEnds(claims, firstHeight+1)
	for index := 0; err == nil && index < len(candidates) && candidates[index] < servedHeight; index++ {
		err = narrowBounds(candidates[index])
	}
	for height := servedHeight - 1; err == nil && missingHeight+1 < servedHeight; height = (missingHeight + servedHeight) / 2 {
		err = narrowBounds(height)
	}
	return servedHeight, err
}

// listRangeEnds returns, in ascending order, both ends of the claimed ranges from minHeight on.
func listRangeEnds(claims []eventlog.Ranges, minHeight uint64) (ends []uint64) {
	for _, ranges := range claims {
		ranges = ranges.Intersect(eventlog.HeightRange{First: minHeight, Last: math.MaxUint64})
		for _, heights := range ranges[:min(maxProbedRanges, len(ranges))] {
			ends = append(ends, heights.First, heights.Last)
		}
	}
	slices.Sort(ends)
	return slices.Compact(ends)
}
