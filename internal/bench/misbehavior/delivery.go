package misbehavior

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
)

// The behaviors in this file upload valid deliveries, but not all of them, or not in time or order.

// skipPeriod makes out_of_order skip every third batch.
const skipPeriod = 3

// relayTasks follows the protocol for tasks: it uploads what one validator reports missing.
func (a *actor) relayTasks(ctx context.Context, view observer.View, tasks []plan.Task) {
	validator := a.selectValidator()
	for _, payload := range a.downloadTasks(ctx, view, a.offerTasks(ctx, validator, tasks)) {
		a.uploadRequest(ctx, validator, payload.BuildRequest())
	}
}

// deliverSelectively delivers the batches with an even index and never settles.
func (a *actor) deliverSelectively(ctx context.Context, view observer.View) {
	a.relayTasks(ctx, view, slices.DeleteFunc(view.Inbound.ListDeliveries(), func(task plan.Task) bool { return task.Key.Index%2 != 0 }))
}

// deliverInReverse uploads batches from the highest index down, with gaps, even if they are known.
func (a *actor) deliverInReverse(ctx context.Context, view observer.View) {
	tasks := slices.DeleteFunc(view.Inbound.ListDeliveries(), func(task plan.Task) bool { return task.Key.Index%skipPeriod == 1 })
	slices.SortFunc(tasks, func(left, right plan.Task) int { return plan.CompareIDs(right.Batch.BatchID, left.Batch.BatchID) })
	a.uploadAltered(ctx, view, tasks[:min(len(tasks), maxTaskCount)], func([]transport.Message) {})
}

// deliverAtDeadline delivers a batch only if the host's next block is the last that can credit one
// of its packets.
func (a *actor) deliverAtDeadline(ctx context.Context, view observer.View) {
	nextHeight := view.Inbound.DestinationHeight + 1
	a.relayTasks(ctx, view, slices.DeleteFunc(view.Inbound.ListDeliveries(), func(task plan.Task) bool { return task.Deadline > nextHeight+1 }))
}
