// Package saturation detects that the process has more work than its processors can do.
//
// The signal is a run queue that does not drain. CPU usage cannot tell a burst from a backlog, and scheduling
// latency also rises when other processes load the machine, which refusing this one's few clients would not help.
package saturation

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	sampleInterval = 20 * time.Millisecond
	// A run queue counts as drained up to the larger of these numbers of goroutines.
	drainedQueueLength             = 128
	drainedQueueLengthPerProcessor = 16

	busyDuration = 200 * time.Millisecond
	// saturatedDuration exceeds the burst that a block causes at a sustainable rate.
	saturatedDuration = time.Second
)

// Monitor is safe for concurrent use. Its zero value reports an idle process.
type Monitor struct {
	// backlogNanoseconds is how long the run queue has not drained.
	backlogNanoseconds atomic.Int64
	// backlogStart is zero while the run queue is drained.
	backlogStart time.Time
}

// Run samples the run queue until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for poll.Sleep(ctx, sampleInterval) == nil {
		metrics.Read(samples)
		m.RecordSample(int(samples[0].Value.Uint64()), time.Now())
	}
}

// RecordSample must not be called concurrently with itself or Run.
func (m *Monitor) RecordSample(queueLength int, now time.Time) {
	if queueLength <= max(drainedQueueLength, drainedQueueLengthPerProcessor*runtime.GOMAXPROCS(0)) {
		m.backlogStart = time.Time{}
		m.backlogNanoseconds.Store(0)
		return
	}
	if m.backlogStart.IsZero() {
		m.backlogStart = now
	}
	m.backlogNanoseconds.Store(int64(now.Sub(m.backlogStart)))
}

// IsBusy reports whether work that can wait should be slowed.
func (m *Monitor) IsBusy() bool { return time.Duration(m.backlogNanoseconds.Load()) >= busyDuration }

// IsSaturated reports whether new work should be refused.
func (m *Monitor) IsSaturated() bool {
	return time.Duration(m.backlogNanoseconds.Load()) >= saturatedDuration
}
