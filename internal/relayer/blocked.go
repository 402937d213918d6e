package relayer

import (
	"context"
	"sync"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// blockedDeliveries records, by endpoint, the version 1 batches whose latest delivery was rejected with credit_blocked.
// It is safe for concurrent use. A nil pointer records nothing.
type blockedDeliveries struct {
	rejections sync.Map // of blockedDelivery
}

type blockedDelivery struct {
	endpoint *upstream.Endpoint
	id       protocol.BatchID
}

func (b *blockedDeliveries) recordResult(endpoint *upstream.Endpoint, key protocol.RelayKey, result *proofrelayv1.RelayResult) {
	if b == nil || key.Kind != protocol.RelayReceiveBatch || protocol.IsSharedStream(key.StreamID) {
		return
	}
	delivery := blockedDelivery{endpoint: endpoint, id: protocol.BatchID{StreamID: key.StreamID, BatchIndex: key.Index}}
	if result.GetReason() == string(ledger.ReasonCreditBlocked) {
		b.rejections.Store(delivery, nil)
	} else {
		b.rejections.Delete(delivery)
	}
}

// isConfirmed reports whether more than a third of the destination's endpoints have rejected the batch.
func (b *blockedDeliveries) isConfirmed(ctx context.Context, destination *upstream.Pool, id protocol.BatchID) bool {
	return confirmCondition(ctx, destination, func(_ context.Context, endpoint *upstream.Endpoint) bool {
		_, isRejected := b.rejections.Load(blockedDelivery{endpoint: endpoint, id: id})
		return isRejected
	})
}
