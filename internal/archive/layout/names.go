// Package layout defines the files of a ledger's archive: their names and their encodings. It verifies only checksums
// and bounds. docs/archive-format.md specifies the format.
package layout

import (
	"errors"
	"fmt"
	"math"
	"regexp"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// SegmentBlocks is the number of heights in a segment. The first segment starts at height 1.
const SegmentBlocks = 128

// ManifestName is the file that holds the Manifest.
const ManifestName = "archive.json"

// directoryHeights is the number of heights whose segments share a directory.
const directoryHeights = 1_000_000

// ErrMalformed reports a file that fails a checksum or a bound.
var ErrMalformed = errors.New("damaged")

// Series is a directory of segments.
type Series string

const (
	// Blocks holds each block's header and events.
	Blocks Series = "segments"
	// Commits holds a signed header, as a record without events, for the blocks whose own record has no commit.
	Commits Series = "commits"
)

// Suffixes of segment files.
const (
	// SealedSuffix marks a segment that has all its blocks, in order, and never changes.
	SealedSuffix = ".segment"
	// PartialSuffix marks a segment that lacks some blocks, and grows at its end.
	PartialSuffix = ".partial"
)

// GetSegmentHeights returns the heights of the segment that holds height, which must be positive.
func GetSegmentHeights(height uint64) eventlog.HeightRange {
	first := height - (height-1)%SegmentBlocks
	return eventlog.HeightRange{First: first, Last: first + SegmentBlocks - 1}
}

// GetLastInlineHeight returns the highest height whose block has its commit in its own record, and not in Commits.
// firstHeight is that of the accumulator, or 0 before protocol version 4.
func GetLastInlineHeight(firstHeight uint64) uint64 {
	switch firstHeight {
	case 0:
		return math.MaxUint64
	case 1:
		return 0 // The ledger began at version 4.
	default:
		return firstHeight // The first leaf is the last block before version 4.
	}
}

// SplitBySegment returns the parts of heights that lie in one segment each, in ascending order.
func SplitBySegment(heights eventlog.HeightRange) func(yield func(eventlog.HeightRange) bool) {
	return func(yield func(eventlog.HeightRange) bool) {
		for first := max(heights.First, 1); first <= heights.Last; {
			part := eventlog.HeightRange{First: first, Last: min(GetSegmentHeights(first).Last, heights.Last)}
			if !yield(part) || part.Last == heights.Last {
				return
			}
			first = part.Last + 1
		}
	}
}

// FormatSegmentName returns the name of the segment of s that holds height.
func (s Series) FormatSegmentName(height uint64, suffix string) string {
	first := GetSegmentHeights(height).First
	return fmt.Sprintf("%s/%06d/%012d%s", s, first/directoryHeights, first, suffix)
}

// CopiedBatchDirectory has the files of FormatCopiedBatchName, and CopiedBatchListName has their names, one on each line.
const (
	CopiedBatchDirectory = "batches"
	CopiedBatchListName  = CopiedBatchDirectory + "/list.txt"
	// MaxCopiedBatchListSize allows two million names.
	MaxCopiedBatchListSize = 64 << 20
)

// FormatCopiedBatchName returns the file that holds the body of a BatchSent event whose block is missing.
func FormatCopiedBatchName(sourceHeight uint64, id protocol.BatchID) string {
	return fmt.Sprintf("batches/%012d-%d-%d.batch", sourceHeight, id.StreamID, id.BatchIndex)
}

var namePattern = regexp.MustCompile(`^(archive\.json|(segments|commits)/\d+/\d+\.(segment|partial)|batches/([\d-]+\.batch|list\.txt)|` +
	`balances/\d+\.(accounts|index)|(accumulator|seals/[0-9a-f]{64})/(\d+/\d+\.hashes|seal\.json))$`)

// IsValidName reports whether an archive can have a file of that name.
func IsValidName(name string) bool { return namePattern.MatchString(name) }
