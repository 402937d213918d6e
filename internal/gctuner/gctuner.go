// Package gctuner adapts the garbage collector of a server process to its live heap and its load.
package gctuner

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

// Under a heavy load, that headroom lasts a fraction of a second. It then grows to what the latest
// allocationWindow allocated in a quarter of its length, up to 100% and to a heap of loadedHeapBytes.
const (
	tuningInterval   = 250 * time.Millisecond
	allocationWindow = 16 * time.Second
	loadedHeapBytes  = 2000 << 20
)

// Run follows the live heap until ctx ends. Allocation counts as load only while isReady returns true.
// Setting GOGC disables it.
func Run(ctx context.Context, isReady func() bool) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocationTotals []uint64
	var appliedPercent int
	// The step never fails, so the only error is that of ctx.
	_ = poll.RepeatStep(ctx, tuningInterval, func() (bool, error) {
		metrics.Read(samples)
		if !isReady() {
			allocationTotals = nil // Loading the state is not load.
		} else if len(allocationTotals) > int(allocationWindow/tuningInterval) {
			allocationTotals = allocationTotals[1:]
		}
		allocationTotals = append(allocationTotals, samples[1].Value.Uint64())
		allocatedBytes := samples[1].Value.Uint64() - allocationTotals[0]
		// SetGCPercent stops the world, so it is called only for a change.
		if percent := computeGCPercent(samples[0].Value.Uint64(), allocatedBytes); percent != appliedPercent {
			debug.SetGCPercent(percent)
			appliedPercent = percent
		}
		return false, nil
	})
}

func computeGCPercent(liveBytes, allocatedBytes uint64) int {
	loadedHeadroomBytes := min(allocatedBytes/4, liveBytes, loadedHeapBytes-min(liveBytes, loadedHeapBytes))
	headroomBytes := max(heapHeadroomBytes, loadedHeadroomBytes)
	return int(min(max(100*headroomBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
