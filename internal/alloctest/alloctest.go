// Package alloctest bounds, in tests and fuzz targets, the bytes that a function allocates.
package alloctest

import (
	"runtime"
	"sync"
	"testing"
)

const (
	// DefaultBytesPerInputByte allows a slice header for each input byte, with the growth of its slice.
	DefaultBytesPerInputByte = 64
	// DefaultFixedBytes allows error values, hash states and small buffers.
	DefaultFixedBytes = 64 << 10
	maxAttempts       = 20
)

// retryMutex serializes changes of GOMAXPROCS.
var retryMutex sync.Mutex

// RequireBounded fails the test if decode allocates more than DefaultFixedBytes plus
// DefaultBytesPerInputByte for each of inputSize bytes. decode may run more than once.
func RequireBounded(t testing.TB, inputSize int, decode func()) {
	t.Helper()
	RequireAtMost(t, DefaultFixedBytes+DefaultBytesPerInputByte*inputSize, decode)
}

// RequireAtMost fails the test if run allocates more than maxBytes. run may run more than once, and
// must do the same work each time.
//
// The runtime counts allocations per process, so other goroutines can only raise a measurement. One
// measurement within maxBytes therefore proves the bound. Retries use one processor, on which other
// goroutines run only if run blocks or is preempted.
func RequireAtMost(t testing.TB, maxBytes int, run func()) {
	t.Helper()
	allocatedBytes := measureAllocation(run)
	if allocatedBytes <= maxBytes {
		return
	}
	retryMutex.Lock()
	defer retryMutex.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range maxAttempts {
		runtime.Gosched() // Starts a new time slice.
		if allocatedBytes = min(allocatedBytes, measureAllocation(run)); allocatedBytes <= maxBytes {
			return
		}
	}
	t.Fatalf("allocated %d bytes, expected at most %d", allocatedBytes, maxBytes)
}

func measureAllocation(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}
