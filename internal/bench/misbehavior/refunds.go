package misbehavior

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxPrunedCount is the most pruned batches that pruned_timeout remembers.
const maxPrunedCount = 4096

// newRefundTask claims the refund of a whole batch.
func newRefundTask(id protocol.BatchID, packetCount int) plan.Task {
	return plan.NewBatchTask(protocol.RelayTimeoutBatch, &plan.Batch{BatchID: id}, packetCount)
}

// requestRefunds uploads valid, fresh proofs that a sample of the tasks' batches have no receipt.
func (a *actor) requestRefunds(ctx context.Context, view observer.View, tasks []plan.Task) {
	a.uploadAltered(ctx, view, selectSample(tasks), func([]transport.Message) {})
}

// requestEarlyRefunds requests the refund of undelivered batches whose unsettled packets have not
// expired at the proof height.
func (a *actor) requestEarlyRefunds(ctx context.Context, view observer.View) {
	var tasks []plan.Task
	for batch, receipt := range view.Outbound.VisitBatches {
		if receipt == nil && batch.CountExpired(view.Counterparty.Height) <= batch.SettledCount {
			tasks = append(tasks, newRefundTask(batch.BatchID, batch.PacketCount))
		}
	}
	a.requestRefunds(ctx, view, tasks)
}

// newPrunedTimeoutStep requests the refund of credited batches whose receipts it has seen disappear.
func newPrunedTimeoutStep(a *actor) step {
	var previousReceipts []plan.Receipt
	var tasks []plan.Task
	return func(ctx context.Context, view observer.View) {
		hasReceipt := listReceiptIDs(view.Outbound)
		for _, receipt := range previousReceipts {
			if !hasReceipt[receipt.BatchID] {
				tasks = appendBounded(tasks, newRefundTask(receipt.BatchID, receipt.Credited.Count()), maxPrunedCount)
			}
		}
		previousReceipts = view.Outbound.Receipts.Entries
		a.requestRefunds(ctx, view, tasks)
	}
}

func listReceiptIDs(route *plan.Route) map[protocol.BatchID]bool {
	ids := make(map[protocol.BatchID]bool)
	for _, receipt := range route.Receipts.Entries {
		ids[receipt.BatchID] = true
	}
	return ids
}
