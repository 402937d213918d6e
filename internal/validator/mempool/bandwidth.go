package mempool

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// Bundles use a disk or a link evenly, but a block's events and deliveries must pass through it in about a
// second. At twice the rate at which they do, no queue exists yet. The pool therefore measures both bandwidths
// as soon as a high load begins (journal/bandwidth-limits.md).

const (
	// These are the bytes per second that each transaction per second requires at the default
	// max_transactions_per_second. A higher parameter lowers them, because it asks for larger blocks.
	diskBandwidthPerTransaction    = 2000
	networkBandwidthPerTransaction = 2500

	// No measurement is made below minMeasuredRate, which is just under the lowest limit.
	minMeasuredRate = 0.8 * saturation.MinDelayLimit
	// A measurement is repeated after one interval of the slower ledger while it limits the rate, and else after
	// measurementLifetime.
	measurementLifetime = 5 * time.Minute
	measurementTimeout  = 5 * time.Second
	loadCheckInterval   = 250 * time.Millisecond

	// A limit of at least minHeadroom times the committed rate refused nothing. A later measurement then leaves
	// up to keptHeadroom times that rate.
	minHeadroom  = 1.1
	keptHeadroom = 1.25
)

var errNoQuorum = errors.New("at most two thirds of the voting power answered")

// bandwidthLimit is the rate that one resource sustains.
type bandwidthLimit struct {
	// name is the OverloadError.Limit.
	name                    string
	bandwidthPerTransaction float64
	transfer                func(ctx context.Context, byteCount int) error

	// bandwidths holds the latest measurements, and Pool.mutex guards it. The highest counts, because
	// other work can only lower one.
	bandwidths      [2]float64
	measurementTime time.Time
	// minRate overrides a lower measurement. earlierRate was in force before the latest measurement. Pool.mutex guards both.
	minRate     float64
	earlierRate float64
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

// getRate returns maximumRate before the first measurement.
func (l *bandwidthLimit) getRate(maximumRate float64) float64 {
	bandwidth := slices.Max(l.bandwidths[:])
	if bandwidth == 0 {
		return maximumRate
	}
	return max(saturation.MinDelayLimit, l.minRate, getRateScale(maximumRate)*bandwidth/l.bandwidthPerTransaction)
}

// maintainBandwidthLimit keeps the measurements of limit recent while the load is high, until ctx ends.
func (p *Pool) maintainBandwidthLimit(ctx context.Context, limit *bandwidthLimit) {
	slower := p.getSlowerSchedule()
	var isLimiting bool
	for p.waitForHighLoad(ctx) {
		age := time.Since(limit.measurementTime)
		// A block that a measurement delays in the middle of the slower ledger's slot delays no credit by a slot.
		now := p.options.Now()
		untilSlot := slower.GetNextSlotTime(now).Sub(now)
		isMidSlot := untilSlot > slower.BlockInterval/3 && untilSlot < slower.BlockInterval/2
		switch {
		case age > measurementLifetime:
			if isLimiting = p.measureBandwidth(ctx, limit, false); isLimiting {
				isLimiting = p.measureBandwidth(ctx, limit, true)
			}
		case isMidSlot && (age > measurementLifetime/2 || (isLimiting && age > slower.BlockInterval/2)):
			isLimiting = p.measureBandwidth(ctx, limit, true)
		}
	}
}

// waitForHighLoad returns false once ctx has ended.
func (p *Pool) waitForHighLoad(ctx context.Context) bool {
	for {
		startTime := time.Now()
		startCount := p.countVerificationWork()
		if poll.Sleep(ctx, loadCheckInterval) != nil {
			return false
		}
		if float64(p.countVerificationWork()-startCount) >= minMeasuredRate*time.Since(startTime).Seconds() {
			return true
		}
	}
}

// measureBandwidth adds a measurement to limit, or replaces all. It reports whether that one alone would limit the rate.
func (p *Pool) measureBandwidth(ctx context.Context, limit *bandwidthLimit, keepsPrevious bool) (isLimiting bool) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	bandwidth, err := saturation.MeasureBandwidth(func(byteCount int) (time.Duration, error) {
		startTime := time.Now()
		err := limit.transfer(ctx, byteCount)
		return time.Since(startTime), err
	})
	p.options.Logger.Debug("measured bandwidth", "resource", limit.name, "bytes_per_second", int64(bandwidth), "error", err)
	limit.measurementTime = time.Now()
	if err != nil {
		return true // It is repeated as soon as a low result would be.
	}
	p.lockAtTip()
	defer p.mutex.Unlock()
	p.updateMinRate(limit)
	previous := limit.bandwidths[0]
	limit.bandwidths = [...]float64{bandwidth, 0}
	isLimiting = limit.getRate(p.limits.maximumRate) < p.limits.maximumRate
	if keepsPrevious {
		limit.bandwidths[1] = previous
	}
	p.updateRates()
	p.announceResourceLimit()
	return isLimiting
}

// updateMinRate keeps the next measurement from refusing a load whose blocks are on time, because a probe gets only
// what that load and the other validators' probes leave. It never raises a limit. It requires p.mutex.
func (p *Pool) updateMinRate(limit *bandwidthLimit) {
	l := &p.limits
	committedCount := max(l.blocks.countInSlowerSlot, l.blocks.countInPreviousSlowerSlot)
	committedRate := float64(committedCount) / p.getSlowerSchedule().BlockInterval.Seconds()
	currentRate := min(limit.getRate(l.maximumRate), p.findQuorumRate())
	// Those blocks were admitted under either rate.
	hadHeadroom := min(currentRate, limit.earlierRate) >= minHeadroom*committedRate
	limit.earlierRate = currentRate
	limit.minRate = 0
	if hadHeadroom && l.blockDelay.GetLimit() == 0 && l.counterpartyDelay.GetLimit() == 0 {
		limit.minRate = min(keptHeadroom*committedRate, currentRate)
	}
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
