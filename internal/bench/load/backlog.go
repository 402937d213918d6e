package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// backlogRequestInterval replaces requestInterval while requests wait for an endpoint. An outage would otherwise
// leave 200 small requests per second, and the generator would need longer to send them than the ledger to return.
const backlogRequestInterval = 250 * time.Millisecond

// requestBacklog merges the transfers of several requests. It is safe for concurrent use.
type requestBacklog struct {
	mutex     sync.Mutex
	transfers []assignedTransfer
}

// addTransfers reports whether the backlog was empty. The caller must then arrange a call of takeTransfers.
func (b *requestBacklog) addTransfers(transfers []assignedTransfer) (wasEmpty bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasEmpty = len(b.transfers) == 0
	b.transfers = append(b.transfers, transfers...)
	return wasEmpty
}

func (b *requestBacklog) takeTransfers() []assignedTransfer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.transfers
	b.transfers = nil
	return taken
}

// submitTransfers signs and delivers transfers, or adds them to the backlog while requests wait for an endpoint.
func (g *Generator) submitTransfers(source *direction, transfers []assignedTransfer) {
	sendRequest := func(transfers []assignedTransfer) {
		submission := source.signer.signTransfers(transfers)
		g.options.Tracker.Add(submission)
		g.startDelivery(submission)
	}
	isIdle := func() bool { return source.submitter.endpoints.waitingCount.Load() == 0 }
	if isIdle() {
		sendRequest(transfers)
	} else if source.backlog.addTransfers(transfers) {
		g.delayedOffers.Go(func() {
			ctx, cancel := context.WithTimeout(g.deliveryCtx, backlogRequestInterval)
			defer cancel()
			_ = poll.WaitUntil(ctx, requestInterval, isIdle)
			for request := range slices.Chunk(source.backlog.takeTransfers(), maxRequestTransfers) {
				g.delayedOffers.Go(func() { sendRequest(request) })
			}
		})
	}
}
