package statement

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// MaxClockSkew is how far the ledger's clock, or that of a request's author, may be ahead of the local one.
const MaxClockSkew = 5 * time.Second

// Range selects the blocks of a statement. Each zero field leaves that end open.
//
// The time of block h is the header time of block h+1, which is the median of the votes for h that the ledger
// recorded. Header.CommitTime differs between endpoints, so adjacent ranges would miss or repeat a block with it.
type Range struct {
	// FirstHeight and LastHeight are inclusive.
	FirstHeight uint64
	LastHeight  uint64
	// StartTime is inclusive, and EndTime exclusive.
	StartTime time.Time
	EndTime   time.Time
}

// Validate rejects a range that is inverted, or that begins or ends after now.
func (r Range) Validate(now time.Time) error {
	rejectTime := func(field string, value time.Time, reason string) error {
		return protocol.Rejectf(protocol.CodeInvalidField, field, value.UTC().Format(time.RFC3339Nano), "%s", reason)
	}
	switch latest := now.Add(MaxClockSkew); {
	case r.LastHeight != 0 && r.FirstHeight > r.LastHeight:
		return protocol.Rejectf(protocol.CodeInvalidField, "first_height", r.FirstHeight, "the range ends at height %d", r.LastHeight)
	case !r.EndTime.IsZero() && r.StartTime.After(r.EndTime):
		return rejectTime("start_time", r.StartTime, "is after end_time")
	case r.StartTime.After(latest):
		return rejectTime("start_time", r.StartTime, "is in the future")
	case r.EndsAfter(latest):
		return rejectTime("end_time", r.EndTime, "is in the future, so the range is unfinished; omit it to end at the latest block")
	default:
		return nil
	}
}

// EndsAfter reports whether only a time ends r, and that is after instant.
func (r Range) EndsAfter(instant time.Time) bool {
	return r.LastHeight == 0 && isBefore(instant, r.EndTime)
}

// IsDetermined reports whether the headers up to the one with tipHeight and tipTime fix the blocks at r's time bounds.
func (r Range) IsDetermined(tipHeight uint64, tipTime time.Time) bool {
	return (r.LastHeight != 0 && r.LastHeight < tipHeight) || (!isBefore(tipTime, r.StartTime) && !isBefore(tipTime, r.EndTime))
}

func isBefore(instant, bound time.Time) bool {
	return !bound.IsZero() && instant.UnixMilli() < bound.UnixMilli()
}

// GetRangeTimeout returns the time within which a running ledger determines a valid range. That takes a block after
// its last time bound, and the header of the next.
func GetRangeTimeout(blockInterval time.Duration) time.Duration {
	return 2 * (blockInterval + MaxClockSkew)
}

// FindHeightByTime returns the lowest height up to lastHeight whose time is not before instant, or lastHeight+1. Like
// a gateway's index, it compares milliseconds. It calls getTime for the result, unless that is lastHeight+1, and for
// its predecessor, unless that is 0. Three calls suffice if the ledger has had a block in every blockInterval.
func FindHeightByTime(
	instant time.Time, lastHeight uint64, blockInterval time.Duration, getTime func(height uint64) (time.Time, error),
) (uint64, error) {
	// The block at earlier is before instant, and the one at later is not.
	var earlier uint64
	later := lastHeight + 1
	for height := lastHeight; later-earlier > 1; {
		if height <= earlier {
			height = earlier + (later-earlier)/2
		}
		blockTime, err := getTime(height)
		if err != nil {
			return 0, err
		}
		if blockTime.UnixMilli() < instant.UnixMilli() {
			earlier = height
		} else {
			later = height
			height -= min(height, uint64(max(1, blockTime.Sub(instant)/blockInterval)))
		}
	}
	return later, nil
}
