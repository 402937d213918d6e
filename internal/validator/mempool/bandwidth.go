package mempool

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// Bundles use a disk or a link evenly, but a block's events and deliveries must pass through it in about a
// second. At twice the rate at which they do, no queue exists yet, and the block delay comes too late for the
// transfers of that block. The pool therefore measures both bandwidths as soon as a high load begins
// (journal/one-overload-signal.md).

const (
	// These are the bytes per second that each transaction per second requires at the default
	// max_transactions_per_second. A higher parameter lowers them, because it asks for larger blocks.
	diskBandwidthPerTransaction    = 2000
	networkBandwidthPerTransaction = 2500

	// No measurement is made below minMeasuredRate, which is just under the lowest limit.
	minMeasuredRate    = 0.8 * shedding.MinDelayLimit
	measurementTimeout = 5 * time.Second
	loadCheckInterval  = 250 * time.Millisecond
	// maxMeasurementDelay bounds the backoff between the measurements of a resource that limits the rate.
	maxMeasurementDelay = 5 * time.Minute
)

var errNoQuorum = errors.New("at most two thirds of the voting power answered")

// bandwidthLimit is the rate that one resource sustains.
type bandwidthLimit struct {
	// name is the OverloadError.Limit.
	name                    string
	bandwidthPerTransaction float64
	transfer                func(ctx context.Context, byteCount int) error

	// bandwidth is the highest measurement, because other work can only lower one. The limit therefore never
	// falls under a load that it has admitted; a resource that degrades shows in the block delay. Pool.mutex guards it.
	bandwidth float64
}

func (p *Pool) newBandwidthLimits() (limits []*bandwidthLimit) {
	if p.options.WriteDiskProbe != nil {
		limits = append(limits, &bandwidthLimit{
			name: "disk", bandwidthPerTransaction: diskBandwidthPerTransaction,
			transfer: func(_ context.Context, byteCount int) error { return p.options.WriteDiskProbe(byteCount) },
		})
	}
	if p.options.SendPadding != nil {
		limits = append(limits, &bandwidthLimit{
			name: "network", bandwidthPerTransaction: networkBandwidthPerTransaction, transfer: p.sendPadding,
		})
	}
	return limits
}

// getRate returns 0, which means no limit, before the first measurement.
func (l *bandwidthLimit) getRate(maximumRate float64) float64 {
	if l.bandwidth == 0 {
		return 0
	}
	return max(shedding.MinDelayLimit, getRateScale(maximumRate)*l.bandwidth/l.bandwidthPerTransaction)
}

// maintainBandwidthLimit measures the resource of limit while the load is high, until a measurement sustains the
// ledger's whole rate or ctx ends. The delays are random, because simultaneous probes lower each other's results.
func (p *Pool) maintainBandwidthLimit(ctx context.Context, limit *bandwidthLimit, countVerified func() uint64) {
	var backoff endpoints.Backoff
	for waitForHighLoad(ctx, countVerified) {
		if p.measureBandwidth(ctx, limit) || poll.Sleep(ctx, backoff.RecordFailure(maxMeasurementDelay)) != nil {
			return
		}
	}
}

// waitForHighLoad returns false once ctx has ended.
func waitForHighLoad(ctx context.Context, countVerified func() uint64) bool {
	for {
		startTime := time.Now()
		startCount := countVerified()
		if poll.Sleep(ctx, loadCheckInterval) != nil {
			return false
		}
		if float64(countVerified()-startCount) >= minMeasuredRate*time.Since(startTime).Seconds() {
			return true
		}
	}
}

// measureBandwidth adds a measurement to limit, and reports whether its resource sustains any ledger rate.
func (p *Pool) measureBandwidth(ctx context.Context, limit *bandwidthLimit) (isSufficient bool) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	bandwidth, err := shedding.MeasureBandwidth(func(byteCount int) (time.Duration, error) {
		startTime := time.Now()
		err := limit.transfer(ctx, byteCount)
		return time.Since(startTime), err
	})
	p.options.Logger.Debug("measured bandwidth", "resource", limit.name, "bytes_per_second", int64(bandwidth), "error", err)
	p.lockAtTip()
	defer p.mutex.Unlock()
	limit.bandwidth = max(limit.bandwidth, bandwidth)
	p.updateRates()
	defaultRate := float64(protocol.NewDefaultLimits().MaxTransactionsPerSecond)
	return limit.getRate(defaultRate) >= defaultRate // Higher rates scale the limit with them.
}

// sendPadding divides byteCount among the connected validators.
func (p *Pool) sendPadding(ctx context.Context, byteCount int) error {
	if err := p.checkReady(); err != nil {
		return err
	}
	validators := p.options.Tip.Latest().State.Validators()
	receivers := slices.DeleteFunc(p.options.Mesh.ConnectedPeers(), func(id peer.ID) bool {
		return validators.GetPower(protocol.PublicKey(id)) == 0
	})
	return sendToQuorum(validators, p.options.Mesh.LocalID(), receivers, func(id peer.ID) error {
		return p.options.SendPadding(ctx, id, byteCount/len(receivers))
	})
}

// sendToQuorum calls send for all receivers at once, and returns when it has succeeded for more than two thirds of
// the voting power, that of localID included. Up to a third of slow or faulty validators therefore cannot delay it.
func sendToQuorum(validators protocol.ValidatorSet, localID peer.ID, receivers []peer.ID, send func(peer.ID) error) error {
	reachedPowers := make(chan uint64, len(receivers))
	for _, id := range receivers {
		go func() {
			if send(id) == nil {
				reachedPowers <- validators.GetPower(protocol.PublicKey(id))
			} else {
				reachedPowers <- 0
			}
		}()
	}
	power := validators.GetPower(protocol.PublicKey(localID))
	for pendingCount := len(receivers); !validators.ExceedsTwoThirds(power); pendingCount-- {
		if pendingCount == 0 {
			return errNoQuorum
		}
		power += <-reachedPowers
	}
	return nil
}
