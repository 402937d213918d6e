package statement

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/blocktime"
)

// A block's delay is its time less one block interval for each height. With right clocks the delay never falls, and
// each missed slot raises it. Clocks that are ahead for a while raise it in one jump, and lower it again after their
// correction. Clocks that are behind do the same in the other order. A block between such a fall and a jump of at least
// that size is taken to have a wrong date, since a real stall cannot be told from that jump.

// maxJumpReads bounds the blocks that the search for a jump reads. It then assumes that there is one.
const maxJumpReads = 256

type blockDelay struct {
	height uint64
	delay  time.Duration
}

// readDelay reports false for a block that is not available, which is then no evidence.
func (t Timeline) readDelay(height uint64) (_ blockDelay, isAvailable bool) {
	if height == 0 {
		return blockDelay{}, true
	}
	if t.GetSampleTime != nil {
		t.GetTime = t.GetSampleTime
	}
	blockTime, err := t.readTime(height)
	return t.computeDelay(height, blockTime), err == nil && !blockTime.IsZero()
}

func (t Timeline) computeDelay(height uint64, blockTime time.Time) blockDelay {
	return blockDelay{height, blockTime.Sub(t.Schedule.GenesisTime) - time.Duration(height)*t.Schedule.BlockInterval}
}

// isBetweenClockChanges reads blocks at doubling distances on both sides of height, and more only if the delay has fallen.
func (t Timeline) isBetweenClockChanges(height uint64, blockTime time.Time) bool {
	block := t.computeDelay(height, blockTime)
	earlier := t.sampleDelays(height, func(distance uint64) uint64 { return height - distance })
	later := t.sampleDelays(t.LastHeight-min(height, t.LastHeight), func(distance uint64) uint64 { return height + distance })
	var earlierFall, laterFall time.Duration
	for _, sample := range earlier {
		earlierFall = max(earlierFall, sample.delay-block.delay)
	}
	for _, sample := range later {
		laterFall = max(laterFall, block.delay-sample.delay)
		// Clocks that are still ahead have yet to cause their fall.
		if sampleTime := t.Schedule.GenesisTime.Add(time.Duration(sample.height)*t.Schedule.BlockInterval + sample.delay); blocktime.IsAhead(sampleTime) {
			laterFall = max(laterFall, block.delay-sample.delay+time.Until(sampleTime))
		}
	}
	return t.hasJump(block, earlier, laterFall) || t.hasJump(block, later, earlierFall)
}

// sampleDelays returns the delays at doubling distances up to maxDistance. It ends at a block that is not available.
func (t Timeline) sampleDelays(maxDistance uint64, getHeight func(distance uint64) uint64) (samples []blockDelay) {
	for distance := uint64(0); distance < maxDistance; {
		distance = min(max(2*distance, t.Schedule.CountBlocks(t.getTolerance())), maxDistance)
		sample, isAvailable := t.readDelay(getHeight(distance))
		if !isAvailable {
			break
		}
		samples = append(samples, sample)
	}
	return samples
}

// hasJump reports whether fall exceeds the tolerance, and one block between block and the last of samples raises the delay by as much.
func (t Timeline) hasJump(block blockDelay, samples []blockDelay, fall time.Duration) bool {
	if fall <= t.getTolerance() {
		return false
	}
	minJump := max(fall-t.getTolerance(), t.getTolerance())
	readCount := 0
	var searchRange func(first, last blockDelay) bool
	searchRange = func(first, last blockDelay) bool {
		if last.delay-first.delay < minJump {
			return false
		}
		if readCount++; last.height-first.height == 1 || readCount > maxJumpReads {
			return true
		}
		middle, isAvailable := t.readDelay((first.height + last.height) / 2)
		return !isAvailable || searchRange(first, middle) || searchRange(middle, last)
	}
	for _, sample := range samples {
		first, last := block, sample
		if last.height < first.height {
			first, last = last, first
		}
		if searchRange(first, last) {
			return true
		}
		block = sample
	}
	return false
}
