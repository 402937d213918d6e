package capacity

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	sampleInterval = 20 * time.Millisecond
	// A run queue counts as drained up to the larger of these numbers of goroutines.
	drainedQueueLength             = 128
	drainedQueueLengthPerProcessor = 16
	// saturatedDuration exceeds the burst that a block causes at a sustainable rate.
	saturatedDuration = time.Second
	// shortageDuration is when bulk work is refused, so that no wallet has to be.
	shortageDuration = saturatedDuration / 2
)

// CountRunnableGoroutines returns the length of the process's run queue.
func CountRunnableGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// MonitorSaturation samples getQueueLength until ctx ends. The signal is a run queue that does not drain, because CPU
// usage cannot tell a burst from a backlog. It calls onShortage at each sample once the backlog is shortageDuration old.
func (l *Limiter) MonitorSaturation(ctx context.Context, getQueueLength func() int, onShortage func()) {
	var backlogStart time.Time
	for poll.Sleep(ctx, sampleInterval) == nil {
		if getQueueLength() <= max(drainedQueueLength, drainedQueueLengthPerProcessor*runtime.GOMAXPROCS(0)) {
			backlogStart = time.Time{}
		} else if backlogStart.IsZero() {
			backlogStart = time.Now()
		} else if time.Since(backlogStart) >= shortageDuration {
			onShortage()
		}
		l.isSaturated.Store(!backlogStart.IsZero() && time.Since(backlogStart) >= saturatedDuration)
	}
}

// IsSaturated reports whether the run queue has not drained for saturatedDuration.
func (l *Limiter) IsSaturated() bool { return l.isSaturated.Load() }

// CheckSaturation returns the retryable refusal of a new wallet or watch while IsSaturated.
func (l *Limiter) CheckSaturation() error {
	if !l.IsSaturated() {
		return nil
	}
	l.refusals.Inc()
	return admission.NewRetryError(errors.New("the gateway's processors are saturated"), retryDelay)
}

// AnnounceSaturation adds Retry-After to every response of next while IsSaturated. A saturated gateway also lags, and
// clients repeat an `unavailable` without that header every second.
func (l *Limiter) AnnounceSaturation(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if l.IsSaturated() {
			writer.Header().Set("Retry-After", "1")
		}
		next.ServeHTTP(writer, request)
	})
}
