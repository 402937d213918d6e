package bench

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/monitor"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// startSampling starts the progress log and the monitor.
func (m *measurement) startSampling(ctx context.Context, expectedDuration time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	sampling.Go(func() { m.logProgress(ctx) })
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
	}
	return func() {
		cancel()
		sampling.Wait()
	}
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
