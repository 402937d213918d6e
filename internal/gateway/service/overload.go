package service

import (
	"context"
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	minHeartbeatInterval = time.Second
	maxHeartbeatInterval = 15 * time.Second
	// ordinaryWatchCount is the most watches that all get minHeartbeatInterval. Their heartbeats take over a core.
	ordinaryWatchCount = 12_000

	saturationRetryDelay = time.Second
)

var errSaturated = errors.New("the gateway's processors are saturated")

// admitWatch refuses a new watch while the existing ones need all the processors.
func (g *Gateway) admitWatch() error {
	if !g.saturation.IsSaturated() {
		return nil
	}
	g.refusedWatches.Inc()
	return admission.NewRetryError(errSaturated, saturationRetryDelay)
}

// computeHeartbeatInterval grows with the square of watchCount, so that the total cost of heartbeats falls as
// the other work rises. acceptedInterval is the client's bound, which is 0 if it expects minHeartbeatInterval.
func computeHeartbeatInterval(watchCount int64, acceptedInterval time.Duration) time.Duration {
	ratio := float64(watchCount) / ordinaryWatchCount
	interval := time.Duration(ratio * ratio * float64(minHeartbeatInterval))
	return max(min(interval, acceptedInterval, maxHeartbeatInterval), minHeartbeatInterval)
}

// estimateSavedTime is late by at most one block interval, unless the ledger has stalled.
func (s *updateStream) estimateSavedTime() time.Time {
	blockCount := max(s.ledger.Follower.GetTip().Height, s.transaction.Height()) - s.transaction.Height()
	return time.Now().Add(-time.Duration(blockCount) * s.ledger.Source.Schedule().BlockInterval)
}

// waitForPacer keeps the overdue wallets of a backlog from bypassing the pacing when they change gateways.
func (s *updateStream) waitForPacer(ctx context.Context) error {
	for savedTime := s.estimateSavedTime(); !s.ledger.Pacer.AllowCredit(savedTime); {
		if err := s.sendUpdate(s.describeHeartbeat()); err != nil {
			return err
		}
		if err := poll.Sleep(ctx, s.heartbeatInterval); err != nil {
			return err
		}
	}
	return nil
}
