package relayer

import (
	"context"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
)

// dispatcher turns the observers' views into uploads to one host ledger. One goroutine owns it.
type dispatcher struct {
	host    *observer.Observer
	sender  *chunkSender
	queue   *taskQueue
	targets *upstream.Rotation
	view    observer.View
	// target receives the offers of the current round.
	target *upstream.Endpoint
}

// run returns once ctx has ended and every upload has stopped.
func (d *dispatcher) run(ctx context.Context) {
	var uploads sync.WaitGroup
	defer uploads.Wait()
	finishedChunks := make(chan *chunk)
	for {
		var chunks []*chunk
		var retryTime time.Time
		if d.reachesBothLedgers() {
			chunks, retryTime = d.queue.takeChunks(time.Now())
		}
		for _, started := range chunks {
			view, target := d.selectEndpoints(started)
			uploads.Go(func() {
				started.outcomes = d.sender.sendChunk(ctx, view, target, started)
				select {
				case finishedChunks <- started:
				case <-ctx.Done():
				}
			})
		}
		var retryTimer <-chan time.Time
		if !retryTime.IsZero() {
			retryTimer = time.After(time.Until(retryTime))
		}
		select {
		case <-ctx.Done():
			return
		case <-d.host.Changed():
			d.updatePlan()
		case finished := <-finishedChunks:
			wonCount, lostCount := d.queue.finishChunk(finished, time.Now())
			d.sender.metrics.recordRaces(d.host.Pool.Ledger.ID(), wonCount, lostCount)
		case <-retryTimer:
		}
	}
}

// reachesBothLedgers reports whether a chunk can be downloaded and uploaded. While it cannot, only the observer
// retries, and its next snapshot wakes the dispatcher.
func (d *dispatcher) reachesBothLedgers() bool {
	return d.host.CheckReachable() == nil && d.host.Counterparty().CheckReachable() == nil
}

// selectEndpoints returns the view from which to download started, and the validator to offer it to.
func (d *dispatcher) selectEndpoints(started *chunk) (observer.View, *upstream.Endpoint) {
	if started.stripe == noStripe {
		return d.view, d.target
	}
	sources := d.host.Counterparty().Pool.Endpoints
	snapshot := *d.view.Counterparty
	snapshot.Endpoint = sources[started.stripe%len(sources)]
	view := d.view
	view.Counterparty = &snapshot
	return view, d.host.Pool.Endpoints[started.stripe%len(d.host.Pool.Endpoints)]
}

// updatePlan replaces the queue's tasks. Each snapshot of the counterparty starts a round with
// another target, so a validator that falsely answers `known`, discards uploads or is cut off from
// its peers delays a message by one round.
func (d *dispatcher) updatePlan() {
	view, ok := d.host.GetView()
	if !ok || !d.reachesBothLedgers() {
		return
	}
	if view.Host.LightClient.GetFrozen() && (d.view.Host == nil || !d.view.Host.LightClient.GetFrozen()) {
		d.sender.logger.Error("light client is frozen; relaying to this ledger resumes after its recovery", "validator", view.Host.Endpoint.URL)
	}
	d.queue.replaceTasks(view.ListTasks(), view.Counterparty.Height)
	if view.Counterparty != d.view.Counterparty {
		d.queue.startRound()
		d.target = d.targets.SelectNext()
	}
	d.view = view
}
