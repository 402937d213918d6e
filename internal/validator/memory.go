package validator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// The garbage collector lets the heap grow by heapHeadroomBytes between cycles, within these
// percentages of the live heap. Go's fixed 100% would double a large state's resident memory, and
// would collect a small state many times per block.
const (
	heapHeadroomBytes = 320 << 20
	minGCPercent      = 40
	maxGCPercent      = 400
)

// tuneGarbageCollector follows the live heap until ctx ends. Setting GOGC disables it.
func tuneGarbageCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var appliedPercent int
	return poll.RepeatStep(ctx, 250*time.Millisecond, func() (bool, error) {
		metrics.Read(liveHeap)
		// SetGCPercent stops the world, so it is called only for a change.
		if percent := computeGCPercent(liveHeap[0].Value.Uint64()); percent != appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
		return false, nil
	})
}

func computeGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapHeadroomBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
