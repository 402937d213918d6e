package alloctest

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Fatalf(string, ...any) { r.hasFailed = true }

var sink atomic.Pointer[byte]

func allocateBytes(byteCount int) { sink.Store(&make([]byte, byteCount)[0]) }

func TestBoundIgnoresOtherGoroutines(t *testing.T) {
	for range 4 {
		go func() {
			for t.Context().Err() == nil {
				allocateBytes(1 << 20)
			}
		}()
	}
	for byteCount, expectedFailure := range map[int]bool{1 << 10: false, 1 << 17: true} {
		recorder := &failureRecorder{TB: t}
		RequireBounded(recorder, 16, func() { allocateBytes(byteCount) })
		require.Equal(t, expectedFailure, recorder.hasFailed, "%d bytes", byteCount)
	}
}
