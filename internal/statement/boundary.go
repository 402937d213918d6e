package statement

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/blocktime"
	"github.com/proofrelay/proofrelay/protocol"
)

// A time bound selects the first block that is not dated before it. That is right only if the dates around it are.
//
// When most validators' clocks are ahead, block times jump forward, and stay nearly constant after the correction until
// real time reaches them. When the clocks are behind, the same two phases come in the other order. The jump looks like a
// stall, but the blocks beside it were finalized during it, and nothing records when. The constant phase tells the
// two apart: a ledger finalizes at most one block per interval, so blocks that are dated closer together than that have
// wrong dates. A bound within such a jump is therefore rejected, and a bound within a real stall is not.
// If the clocks stayed wrong for a while, evenly spaced blocks separate the two phases. clock_error.go finds those.

const (
	// maxDateError is the error of block times that is tolerated, apart from two block intervals.
	maxDateError = time.Minute
	// maxSearchedJumps bounds the search for the constant phase, as a multiple of the jump's duration.
	maxSearchedJumps = 4
)

// Timeline gives the times of a ledger's blocks from FirstHeight to LastHeight.
type Timeline struct {
	Schedule    protocol.Schedule
	FirstHeight uint64
	LastHeight  uint64
	// GetTime returns the zero time for a block that is not available.
	GetTime func(height uint64) (time.Time, error)
	// GetSampleTime, if set, replaces GetTime for distant blocks, which a statement does not need. It should fail early.
	GetSampleTime func(height uint64) (time.Time, error)
}

// CheckBoundary rejects instant, a time bound, if the block at height, the first that is not dated before it, or its
// predecessor may have been finalized on the other side of it.
func (t Timeline) CheckBoundary(instant time.Time, height uint64) error {
	blockTime, err := t.GetTime(height)
	if err != nil {
		return err
	}
	reason := "the next block is dated in the future, at "
	isUncertain := blocktime.IsAhead(blockTime)
	if !isUncertain {
		reason = "the validators' clocks were wrong around the next block, which is dated "
		isUncertain, err = t.isAmongWrongDates(instant, height, blockTime)
	}
	if err != nil || !isUncertain {
		return err
	}
	return protocol.Rejectf(protocol.CodeInvalidField, "time", instant.UTC().Format(time.RFC3339Nano),
		"selects no certain height, because %s%s; select the range by heights, such as %d", reason, blockTime.UTC().Format(time.RFC3339), height)
}

func (t Timeline) isAmongWrongDates(instant time.Time, height uint64, blockTime time.Time) (_ bool, err error) {
	previousTime := t.Schedule.GenesisTime
	if height > 1 {
		if previousTime, err = t.readTime(height - 1); err != nil || previousTime.IsZero() {
			return false, err
		}
	}
	if !instant.After(previousTime) || blockTime.IsZero() {
		return false, nil
	}
	if jumpDuration := blockTime.Sub(previousTime); jumpDuration > t.getTolerance() {
		if isMisdated, err := t.isClockJump(height, jumpDuration); err != nil || isMisdated {
			return isMisdated, err
		}
		if t.isBetweenClockChanges(height-1, previousTime) {
			return true, nil
		}
	}
	return t.isBetweenClockChanges(height, blockTime), nil
}

// isClockJump reports whether a constant phase adjoins the jump to the block at height.
func (t Timeline) isClockJump(height uint64, jumpDuration time.Duration) (bool, error) {
	// Fewer blocks cannot exceed the tolerance, even if all have one date.
	minBlockCount := t.Schedule.CountBlocks(t.getTolerance()) + 2
	if height-1 > minBlockCount {
		if isMisdated, err := t.isTooDense(height-1-minBlockCount, height-1); err != nil || isMisdated {
			return isMisdated, err
		}
	}
	maxBlockCount := min(maxSearchedJumps*t.Schedule.CountBlocks(jumpDuration), t.LastHeight-min(height, t.LastHeight))
	for blockCount := maxBlockCount; blockCount >= minBlockCount; blockCount /= 2 {
		if isMisdated, err := t.isTooDense(height, height+blockCount); err != nil || isMisdated {
			return isMisdated, err
		}
	}
	return false, nil
}

// isTooDense reports whether the blocks from firstHeight to lastHeight took longer than their dates allow.
func (t Timeline) isTooDense(firstHeight, lastHeight uint64) (bool, error) {
	firstTime, err := t.readTime(firstHeight)
	if err != nil || firstTime.IsZero() {
		return false, err
	}
	lastTime, err := t.readTime(lastHeight)
	minDuration := time.Duration(lastHeight-firstHeight) * t.Schedule.BlockInterval
	return !lastTime.IsZero() && lastTime.Sub(firstTime)+t.getTolerance() < minDuration, err
}

func (t Timeline) readTime(height uint64) (time.Time, error) {
	if height < t.FirstHeight {
		return time.Time{}, nil
	}
	return t.GetTime(height)
}

func (t Timeline) getTolerance() time.Duration { return maxDateError + 2*t.Schedule.BlockInterval }
