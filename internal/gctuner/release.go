package gctuner

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// A process is quiet if it allocates less than quietBytes in quietInterval.
	quietInterval = 5 * time.Second
	quietBytes    = 16 << 20
	// minGarbageBytes is the allocation that justifies another collection.
	minGarbageBytes = 64 << 20
)

// ReleaseWhenQuiet returns the heap's headroom to the operating system whenever the process is quiet, until ctx ends.
// The handshakes of idle wallets would otherwise stay resident, and are twice their live memory. It suits only a
// process whose live heap is cheap to collect.
func ReleaseWhenQuiet(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	releaseWhenQuiet(ctx, debug.FreeOSMemory, func() uint64 {
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	})
}

func releaseWhenQuiet(ctx context.Context, releaseMemory func(), getAllocatedBytes func() uint64) {
	var previousTotal, releasedTotal uint64
	for poll.Sleep(ctx, quietInterval) == nil {
		total := getAllocatedBytes()
		if total-previousTotal < quietBytes && total-releasedTotal >= minGarbageBytes {
			releaseMemory()
			releasedTotal = total
		}
		previousTotal = total
	}
}
