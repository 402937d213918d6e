// Package parallel spreads independent, CPU-bound work over the available cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls work once for each index below count, in no particular order, and returns when all
// calls have. The caller's goroutine takes part, so a count of 1 starts no other.
func ForEach(count int, work func(index int)) {
	var claimedCount atomic.Int64
	runWorker := func() {
		for index := int(claimedCount.Add(1)) - 1; index < count; index = int(claimedCount.Add(1)) - 1 {
			work(index)
		}
	}
	var workers sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runWorker)
	}
	runWorker()
	workers.Wait()
}
