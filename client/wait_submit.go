package client

import (
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// submissionLeadTime is how long before a slot a submission reliably reaches that slot's block.
	submissionLeadTime = 300 * time.Millisecond
	// backupDelay lets the first submission spread among the validators, which then drop the second as a
	// duplicate without verifying or forwarding it.
	backupDelay = 700 * time.Millisecond
)

// submitTransaction returns the failure of Submit or its rejection.
func (w *waiter) submitTransaction(ctx context.Context) error {
	if w.signed == nil {
		return nil
	}
	rejections, err := w.ledger.Submit(ctx, w.signed)
	if err != nil {
		return err
	}
	if rejections[0] == nil {
		w.startBackupSubmission(ctx, w.ledger.pool.ListInOrder(nil)[0])
	}
	return rejections[0]
}

// startBackupSubmission submits the transaction to a second endpoint, once per wait. The first may accept it and
// then stop or drop it, and nothing reveals that before the slot is lost.
func (w *waiter) startBackupSubmission(ctx context.Context, first *Endpoint) {
	if w.hasSubmitted {
		return
	}
	w.hasSubmitted = true
	delay := min(backupDelay, time.Until(w.ledger.schedule.GetNextSlotTime(time.Now()))-submissionLeadTime)
	w.backupSubmission.Go(func() {
		if sleepFor(ctx, delay) != nil {
			return
		}
		others := slices.DeleteFunc(w.ledger.pool.ListInOrder(nil), func(endpoint *Endpoint) bool { return endpoint == first })
		for answer := range endpoints.Ask(ctx, others, defaultTiming, newSubmitRequest([][]byte{w.signed})) {
			// Trying each endpoint of an overloaded ledger would add to its load.
			if _, isOverloaded := GetRetryDelay(answer.Err); answer.Err == nil || isOverloaded {
				break
			}
		}
		if first.IsGateway() {
			w.closeSpareConnections(first)
		}
	})
}

// closeSpareConnections leaves a wallet with the connection of its stream, since idle ones are what limits the
// number of waiting wallets per gateway. A client that waits for several transactions keeps all.
func (w *waiter) closeSpareConnections(gateway *Endpoint) {
	if parsed, err := url.Parse(gateway.URL); err == nil && w.ledger.client.waiterCount.Load() == 1 {
		w.ledger.client.connections.closeIdle(parsed.Host)
	}
}

// mayFollowExecution reports whether validators also give rejection for an unexpired transaction that they
// have executed.
func mayFollowExecution(rejection error) bool {
	code := protocol.GetRejectionCode(rejection)
	return code == protocol.CodeWrongSequence || code == protocol.CodeObsoleteVersion
}
