package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/load"
)

// closingTimeout bounds the opening and closing of the scenario's closed_channels.
const closingTimeout = 30 * time.Minute

func (m *measurement) createChannelClosers() {
	for index, ledger := range m.loadClient.Ledgers() {
		if channelCount := m.plan.Scenario.ClosedChannels[ledger.ID()]; channelCount > 0 {
			m.closers = append(m.closers, load.NewChannelCloser(ledger, index, m.follower, channelCount))
		}
	}
}

// closeChannels returns once the scenario's closed_channels are closed, and every checker has seen it.
func (m *measurement) closeChannels(ctx context.Context) error {
	if len(m.closers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, closingTimeout)
	defer cancel()
	m.isClosingChannels.Store(true)
	defer m.isClosingChannels.Store(false)
	group, groupCtx := errgroup.WithContext(ctx)
	for _, closer := range m.closers {
		group.Go(func() error { return closer.Run(groupCtx) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return m.waitForCheckers(ctx)
}

func (m *measurement) trackBlock(ctx context.Context, block *follower.Block) error {
	if m.isClosingChannels.Load() {
		return nil
	}
	return m.tracker.ConsumeBlock(ctx, block)
}
