package bench

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/cputime"
	"github.com/proofrelay/proofrelay/internal/bench/monitor"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// startSampling starts the progress log, the profiles and the monitor.
func (m *measurement) startSampling(ctx context.Context, expectedDuration time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	sampling.Go(func() { m.logProgress(ctx) })
	sampling.Go(func() { m.measureOwnCPU(ctx) })
	sampling.Go(func() { logProfileError(m.getProfiler().ProfileOwn(ctx, "harness", m.startTime)) })
	if m.devnet != nil && m.isFirstShard() {
		m.monitor = monitor.New(m.devnet, func() monitor.Progress {
			counts := m.tracker.GetCounts()
			return monitor.Progress{
				HasStarted:        [2]bool{counts[0].Offered > 0, counts[1].Offered > 0},
				Saved:             m.relayStats.CountSentPackets(),
				HasRunningWallets: m.tracker.CountRunningWallets() > 0,
			}
		})
		sampling.Go(func() { m.monitor.Run(ctx, m.startTime, expectedDuration) })
		for _, process := range m.devnet.Processes {
			sampling.Go(func() {
				logProfileError(m.getProfiler().ProfileServer(ctx, process.Name, process.MetricsAddress, m.startTime))
			})
		}
	}
	return func() {
		cancel()
		sampling.Wait()
	}
}

func (m *measurement) getProfiler() cputime.Profiler {
	return cputime.Profiler{Directory: m.plan.ProfileDirectory, Duration: m.plan.Workload.Duration}
}

// logProfileError does not fail the run, because a fault may kill the profiled process.
func logProfileError(err error) {
	if err != nil {
		slog.Warn("a CPU profile is missing", "error", err)
	}
}

// measureOwnCPU records the CPU time of this process from the start of the load until ctx ends.
func (m *measurement) measureOwnCPU(ctx context.Context) {
	_ = poll.Sleep(ctx, time.Until(m.startTime)) // The figure of an aborted run is 0.
	initial := cputime.GetOwn()
	<-ctx.Done()
	m.result.RoleCPU.Seconds[report.RoleHarness] = report.Round((cputime.GetOwn() - initial).Seconds())
}

func (m *measurement) logProgress(ctx context.Context) {
	for poll.Sleep(ctx, progressInterval) == nil {
		counts := m.tracker.GetTotals()
		slog.Info("progress", "offset", time.Since(m.startTime).Round(time.Second),
			"offered", counts.Offered, "unsaved", counts.CountUnsaved(), "pending", counts.CountPending(),
			"credited", counts.Credited, "refunded", counts.Refunded, "rejected", counts.Rejected,
			"heights", fmt.Sprintf("%d/%d", m.follower.GetTip(0).Height, m.follower.GetTip(1).Height))
	}
}
