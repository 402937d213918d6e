package capacity

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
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
	// After saturatedDuration of backlog, the heavy addresses are shed. Everyone is refused after overloadedDuration of
	// a backlog that they do not explain, which exceeds the burst that a block causes at a sustainable rate.
	saturatedDuration  = time.Second
	overloadedDuration = 7 * time.Second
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
	// unexplainedStart is backlogStart, or the latest later sample at which heavy addresses caused the backlog.
	var backlogStart, unexplainedStart time.Time
	wasDrained := true
	for poll.Sleep(ctx, sampleInterval) == nil {
		now := time.Now()
		isDrained := getQueueLength() <= max(drainedQueueLength, drainedQueueLengthPerProcessor*runtime.GOMAXPROCS(0))
		if isDrained || wasDrained {
			backlogStart, unexplainedStart = now, now
		}
		wasDrained = isDrained
		if now.Sub(backlogStart) >= shortageDuration {
			onShortage()
		}
		isSaturated := now.Sub(backlogStart) >= saturatedDuration
		if !isSaturated {
			l.connections.StopShedding()
		} else if l.connections.ShedHeavyAddresses() {
			unexplainedStart = now
		}
		l.isSaturated.Store(isSaturated)
		l.refusesAll.Store(now.Sub(unexplainedStart) >= overloadedDuration)
	}
}

// IsSaturated reports whether the run queue has not drained for saturatedDuration.
func (l *Limiter) IsSaturated() bool { return l.isSaturated.Load() }

// CheckSaturation returns the retryable refusal of a new wallet or watch of address, if the processors are too busy for it.
func (l *Limiter) CheckSaturation(address netip.Addr) error {
	if !l.refusesAll.Load() && !l.connections.IsAddressShed(address) {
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
