package misbehavior

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxArchivedCount is the most messages in an archive.
const maxArchivedCount = 256

// archive keeps deliveries and settlements with their original headers and proofs.
type archive struct {
	actor *actor
	// payloads have one message each.
	payloads    []transport.Payload
	proofHeight uint64
}

// recordSample downloads some of the pending messages, once per height of the counterparty.
func (a *archive) recordSample(ctx context.Context, view observer.View) {
	if a.proofHeight == view.Counterparty.Height {
		return
	}
	a.proofHeight = view.Counterparty.Height
	tasks := slices.Concat(selectSample(view.Inbound.ListDeliveries()), selectSample(view.Outbound.ListSettlements()))
	for _, payload := range a.actor.downloadTasks(ctx, view, tasks) {
		for _, message := range payload.Messages {
			a.payloads = appendBounded(a.payloads, transport.Payload{Headers: payload.Headers, Messages: []transport.Message{message}}, maxArchivedCount)
		}
	}
}

// listFinished returns the payloads whose batches the source has fully acknowledged or refunded.
func (a *archive) listFinished(view observer.View) []transport.Payload {
	return slices.DeleteFunc(slices.Clone(a.payloads), func(payload transport.Payload) bool {
		message := payload.Messages[0]
		route := view.Outbound
		if message.Kind == protocol.RelayReceiveBatch {
			route = view.Inbound
		}
		return slices.ContainsFunc(route.Batches.Entries, func(batch plan.Batch) bool { return batch.BatchID == message.Batch.BatchID })
	})
}

// newReplayStep resubmits the messages of finished batches, before and after their pruning.
func newReplayStep(a *actor) step {
	archive := &archive{actor: a}
	return func(ctx context.Context, view observer.View) {
		archive.recordSample(ctx, view)
		for _, payload := range selectSample(archive.listFinished(view)) {
			a.uploadRequest(ctx, a.selectValidator(), payload.BuildRequest())
		}
	}
}
