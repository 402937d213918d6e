package archivestore

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/eventlog"
)

// maxFailedScans bounds the work that a source can cause in one Fill by claiming blocks that it does not serve. A scan that
// copies a block does not count.
const maxFailedScans = 64

// copyRanges calls copyRange, which scans upward, for the parts of ranges that the sources serve. ranges ascend.
//
// It first copies both ends of each range, newest first, which takes a logarithmic number of scans. After half of
// maxFailedScans, or after the last range, it scans from random heights. Repeated calls thus reach every served block,
// whatever is missing around it or in newer ranges.
func copyRanges(ranges []eventlog.HeightRange, copyRange func(eventlog.HeightRange) error) error {
	c := &rangeCopy{copyRange: copyRange}
	var untried []eventlog.Ranges
	for _, heights := range slices.Backward(ranges) {
		remaining := eventlog.Ranges{heights}
		if c.canScan(maxFailedScans / 2) {
			c.scanHeights(&remaining, heights)
		}
		if len(remaining) > 0 {
			c.copyUpperEnd(&remaining, remaining[0], maxFailedScans/2)
			untried = append(untried, remaining)
		}
	}
	for len(untried) > 0 && c.canScan(maxFailedScans) {
		index := rand.N(len(untried))
		remaining := &untried[index]
		if len(*remaining) == 0 {
			untried = slices.Delete(untried, index, index+1)
			continue
		}
		if heights, height := drawHeight(*remaining); c.scanHeights(remaining, eventlog.HeightRange{First: height, Last: heights.Last}) {
			c.copyUpperEnd(remaining, eventlog.HeightRange{First: heights.First, Last: height - 1}, maxFailedScans)
		}
	}
	return cmp.Or(c.fatalErr, c.unavailableErr)
}

// drawHeight returns a uniformly random height of ranges, and the range that has it.
func drawHeight(ranges eventlog.Ranges) (eventlog.HeightRange, uint64) {
	offset := rand.N(ranges.Count())
	for ; offset > ranges[0].Last-ranges[0].First; ranges = ranges[1:] {
		offset -= ranges[:1].Count()
	}
	return ranges[0], ranges[0].First + offset
}

// rangeCopy is the state of one copyRanges.
type rangeCopy struct {
	copyRange    func(eventlog.HeightRange) error
	failureCount int
	// unavailableErr is the first archive.UnavailableBlockError. fatalErr is any other error.
	unavailableErr, fatalErr error
}

func (c *rangeCopy) canScan(maxFailureCount int) bool {
	return c.fatalErr == nil && c.failureCount < maxFailureCount
}

// scanHeights copies heights up to the first one that no source serves, and removes all of those from untried.
func (c *rangeCopy) scanHeights(untried *eventlog.Ranges, heights eventlog.HeightRange) (hasCopied bool) {
	err := c.copyRange(heights)
	unavailable, isUnavailable := errors.AsType[*archive.UnavailableBlockError](err)
	if isUnavailable {
		c.unavailableErr, heights.Last = cmp.Or(c.unavailableErr, err), unavailable.Height
	} else {
		c.fatalErr = err
	}
	*untried = untried.Subtract(heights)
	if isUnavailable && unavailable.Height == heights.First {
		c.failureCount++
		return false
	}
	return true
}

// copyUpperEnd finds the start of the served blocks at the end of heights by bisection.
func (c *rangeCopy) copyUpperEnd(untried *eventlog.Ranges, heights eventlog.HeightRange, maxFailureCount int) {
	for !heights.IsEmpty() && c.canScan(maxFailureCount) {
		middle := heights.First + (heights.Last-heights.First)/2
		if c.scanHeights(untried, eventlog.HeightRange{First: middle, Last: heights.Last}) {
			heights.Last = middle - 1
		} else {
			heights.First = middle + 1
		}
	}
}
