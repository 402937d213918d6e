// Package observer keeps a recent snapshot of each ledger's relay state.
//
// Snapshots are not proven. Instead, consecutive snapshots come from different validators and each
// replaces the previous one entirely, its height included. A validator that hides batches, invents
// receipts or reports a false height therefore misleads the relayer for one snapshot only.
package observer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// minSnapshotInterval limits the request rate if validators end their long polls early.
	minSnapshotInterval = 20 * time.Millisecond
	// retryInterval separates attempts in which every validator failed.
	retryInterval   = 250 * time.Millisecond
	maxPollDuration = 20 * time.Second
	// windowSnapshotCount is how many consecutive snapshots must be partial before the listing
	// window moves, so that one validator cannot move it.
	windowSnapshotCount = 3
)

// Snapshot is one endpoint's account of its ledger at one height. It is immutable.
type Snapshot struct {
	Endpoint *upstream.Endpoint
	Height   uint64
	// LightClient is the ledger's light client of the counterparty.
	LightClient *proofrelayv1.LightClientState
	Batches     plan.BatchListing
	Receipts    plan.Listing[plan.Receipt]
	// RecentBatches holds the batches of the newest blocks if Batches is only a window of a backlog.
	RecentBatches plan.BatchListing
}

// Observer follows one ledger.
type Observer struct {
	Pool *upstream.Pool

	counterparty *Observer
	latest       atomic.Pointer[Snapshot]
	// route is the latest state of the direction from this ledger to the counterparty.
	route   atomic.Pointer[plan.Route]
	failure atomic.Pointer[error]
	changed chan struct{}
	// publishMutex, which both observers share, keeps the routes consistent with the snapshots.
	publishMutex *sync.Mutex

	rotation                      *upstream.Rotation
	noticeLatency, listingLatency endpoints.Latency
	partialSnapshotCount          int
}

// NewPair returns the observers of both ledgers.
func NewPair(pools [2]*upstream.Pool) (pair [2]*Observer) {
	publishMutex := new(sync.Mutex)
	for index, pool := range pools {
		pair[index] = &Observer{Pool: pool, rotation: pool.NewRotation(), changed: make(chan struct{}, 1), publishMutex: publishMutex}
	}
	pair[0].counterparty, pair[1].counterparty = pair[1], pair[0]
	return pair
}

// Counterparty returns the observer of the other ledger.
func (o *Observer) Counterparty() *Observer { return o.counterparty }

// Changed signals to a single receiver that GetView has a new result.
func (o *Observer) Changed() <-chan struct{} { return o.changed }

// CheckReachable returns an error unless the latest attempt to take a snapshot succeeded.
func (o *Observer) CheckReachable() error {
	if failure := o.failure.Load(); failure != nil {
		return *failure
	}
	return fmt.Errorf("no endpoint of ledger %s has answered yet", o.Pool.Ledger.ID())
}

// Run takes a snapshot after every block, and on a timer, until ctx ends.
func (o *Observer) Run(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { o.Pool.Run(ctx) })
	previous := new(Snapshot)
	for delay := time.Duration(0); poll.Sleep(ctx, delay) == nil; {
		snapshot, err := o.takeSnapshot(ctx, previous)
		o.failure.Store(&err)
		if err != nil {
			delay = retryInterval
			continue
		}
		o.publishSnapshot(snapshot)
		previous = snapshot
		delay = minSnapshotInterval
	}
}

func (o *Observer) takeSnapshot(ctx context.Context, previous *Snapshot) (*Snapshot, error) {
	listings, notifier, err := o.waitForListings(ctx, previous)
	if err != nil {
		return nil, err
	}
	notice := listings.GetBlock()
	if notice.GetHeight() == 0 {
		// The genesis state has no entries, and validators do not list it.
		snapshot := &Snapshot{Endpoint: notifier, LightClient: notice.GetLightClient()}
		snapshot.Batches.End, snapshot.Receipts.End = plan.EndOfListing, plan.EndOfListing
		return snapshot, nil
	}
	batchesStart := o.moveWindow(previous.Batches.Start)
	inbound := new(plan.BatchListing)
	if other := o.counterparty.latest.Load(); other != nil {
		inbound = &other.Batches
	}
	snapshot, _, err := upstream.Call(ctx, o.Pool, upstream.Request[*Snapshot]{
		Preferred: notifier,
		Timing:    endpoints.Timing{Latency: &o.listingLatency},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (*Snapshot, error) {
			snapshot := &Snapshot{Endpoint: endpoint, Height: notice.GetHeight(), LightClient: notice.GetLightClient()}
			var firstPages *proofrelayv1.WaitForListingsResponse
			if endpoint == notifier && listings.GetBatches().GetHeight() == snapshot.Height {
				firstPages = listings
			}
			group, ctx := errgroup.WithContext(ctx)
			group.Go(func() error { return o.readBatches(ctx, snapshot, batchesStart, firstPages.GetBatches()) })
			group.Go(func() (err error) {
				snapshot.Receipts, err = listReceipts(ctx, endpoint, snapshot.Height, inbound, firstPages.GetReceipts())
				return err
			})
			return snapshot, group.Wait()
		},
	})
	return snapshot, err
}

// readBatches sets the Batches of snapshot, from start on, and its RecentBatches.
func (o *Observer) readBatches(ctx context.Context, snapshot *Snapshot, start protocol.BatchID, firstPage *proofrelayv1.ListOutgoingBatchesResponse) (err error) {
	height := snapshot.Height
	snapshot.Batches, err = listBatches(ctx, snapshot.Endpoint, batchQuery{height: height, start: start, firstPage: firstPage})
	if err != nil || (start == protocol.BatchID{} && snapshot.Batches.End == plan.EndOfListing) {
		return err
	}
	blockCount := min(o.Pool.Ledger.Schedule().CountRecentBlocks(o.counterparty.Pool.Ledger.Schedule()), height)
	snapshot.RecentBatches, err = listBatches(ctx, snapshot.Endpoint, batchQuery{height: height, minSourceHeight: height - blockCount + 1})
	return err
}

// waitForListings returns the state of the next validator, once it has a later
// block or the poll duration has passed.
func (o *Observer) waitForListings(ctx context.Context, previous *Snapshot) (*proofrelayv1.WaitForListingsResponse, *upstream.Endpoint, error) {
	start := time.Now()
	pollDuration := getPollDuration(o.Pool.Ledger.Schedule(), o.counterparty.Pool.Ledger.Schedule(), start)
	return upstream.Call(ctx, o.Pool, upstream.Request[*proofrelayv1.WaitForListingsResponse]{
		Preferred: o.rotation.SelectNext(),
		Timing:    endpoints.Timing{Latency: &o.noticeLatency, PollDuration: pollDuration},
		Send: func(ctx context.Context, endpoint *upstream.Endpoint) (*proofrelayv1.WaitForListingsResponse, error) {
			remaining := max(pollDuration-time.Since(start), 0)
			query := &proofrelayv1.WaitForListingsRequest{AfterHeight: previous.Height, WaitMs: uint32(remaining.Milliseconds())}
			listings, err := endpoint.Relay.WaitForListings(ctx, connect.NewRequest(query))
			if err != nil {
				return nil, err
			}
			return listings.Msg, o.Pool.CheckHeight(listings.Msg.GetBlock().GetHeight())
		},
	})
}

// getPollDuration returns how long to rely on one validator for news of a block.
//
// A lost snapshot can cost a slot only within one fast interval of a slot of the slower ledger:
// before it for messages to that ledger, and after it for messages from it. There, three validators
// are asked per fast interval. Otherwise the next is asked only once a block is overdue.
func getPollDuration(own, counterparty protocol.Schedule, now time.Time) time.Duration {
	fast := own
	slow := counterparty
	if fast.BlockInterval > slow.BlockInterval {
		fast, slow = slow, fast
	}
	recheckInterval := fast.BlockInterval / 3
	criticalStart := slow.GetNextSlotTime(now.Add(-fast.BlockInterval)).Add(-fast.BlockInterval)
	idleDuration := max(min(criticalStart.Sub(now), own.GetNextSlotTime(now).Sub(now)), 0)
	return min(idleDuration+recheckInterval, maxPollDuration)
}

// moveWindow returns the start of the next batch listing. It stays zero unless a backlog exceeds
// one listing. Then it cycles through the backlog, and the counterparty's receipt listing follows.
func (o *Observer) moveWindow(start protocol.BatchID) protocol.BatchID {
	route := o.route.Load()
	if route == nil || route.Batches.Start != start {
		return start
	}
	next := route.End()
	if next == plan.EndOfListing {
		next = protocol.BatchID{}
	}
	if o.partialSnapshotCount++; next != start && o.partialSnapshotCount < windowSnapshotCount {
		return start
	}
	o.partialSnapshotCount = 0
	return next
}

func (o *Observer) publishSnapshot(snapshot *Snapshot) {
	o.publishMutex.Lock()
	defer o.publishMutex.Unlock()
	o.latest.Store(snapshot)
	for _, side := range []*Observer{o, o.counterparty} {
		source := side.latest.Load()
		destination := side.counterparty.latest.Load()
		if source != nil && destination != nil && source.Batches.Start == destination.Receipts.Start {
			side.route.Store(&plan.Route{Batches: source.Batches, Receipts: destination.Receipts, DestinationHeight: destination.Height})
		}
		select {
		case side.changed <- struct{}{}:
		default:
		}
	}
}
