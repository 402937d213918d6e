package relayer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrFrozen means that Options.Once cannot finish, because a ledger's light client is frozen.
var ErrFrozen = errors.New("light client is frozen")

// ErrUnsettled means that Options.Once has relayed all that it can, and that an earlier transfer is still unsettled.
var ErrUnsettled = errors.New("a transfer is unsettled: it is declined and not yet refundable, or a pause or limit holds its version 1 batch")

const completionPollInterval = 250 * time.Millisecond

// condition asks one validator whether something holds. It may keep state between calls.
type condition func(ctx context.Context, endpoint *upstream.Endpoint) bool

// waitForCompletion returns once every transfer that was saved before the call is settled, and the receipts are pruned.
// It returns ErrUnsettled if the rest wait for their timeout or for governance, and fails if the first complete check
// of either ledger finds a fork.
func waitForCompletion(ctx context.Context, pools [2]*upstream.Pool, detectors [2]*forkDetector) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var startHeights [2]uint64
	for index, pool := range pools {
		tip, err := pool.Ledger.GetTip(ctx)
		if err != nil {
			return err
		}
		startHeights[index] = tip.Height()
	}
	for _, pool := range pools {
		go func() {
			_ = poll.WaitUntil(ctx, pool.Ledger.Schedule().BlockInterval/2, func() bool { return isFrozen(ctx, pool) })
			cancel(fmt.Errorf("ledger %s: %w", pool.Ledger.ID(), ErrFrozen))
		}()
	}
	var endIndexes [2]map[uint64]uint64
	for index, pool := range pools {
		var err error
		if endIndexes[index], err = listEndIndexes(ctx, pool.Ledger); err != nil {
			return err
		}
	}
	for index, detector := range detectors {
		if err := poll.WaitUntil(ctx, completionPollInterval, detector.hasCheckedRoots.Load); err != nil {
			return err
		}
		if conflict := detector.getConflict(); conflict != nil {
			return fmt.Errorf("ledger %s: %w", pools[index].Ledger.ID(), conflict)
		}
	}
	var unsettledErr error
	for index, pool := range pools {
		if waitForSettlement(ctx, pool, detectors[1-index].sender, endIndexes[index], startHeights[1-index]) {
			unsettledErr = fmt.Errorf("ledger %s: %w", pool.Ledger.ID(), ErrUnsettled)
		}
	}
	for _, pool := range pools {
		if err := waitForPruning(ctx, pool.Ledger); err != nil {
			return err
		}
	}
	return cmp.Or(context.Cause(ctx), unsettledErr)
}

// waitForSettlement returns false once source proves that no batch below endIndexes is left. It returns true once some
// are left, and holdVerifier has proven that they are held.
//
// Listings never decide the result, because any number of gateways can forward the false listing of one validator. They
// only postpone a result of true while part of a held batch can still be settled, which no state proof shows.
func waitForSettlement(
	ctx context.Context, source *upstream.Pool, destination *chunkSender, endIndexes map[uint64]uint64, destinationHeight uint64,
) (hasUnsettled bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan bool, 2)
	go func() {
		_ = waitForDeletion(ctx, source.Ledger, protocol.KeyPrefixCommitment, endIndexes) // The caller checks ctx.
		results <- false
	}()
	verifier := &holdVerifier{source: source, destination: destination, endIndexes: endIndexes, destinationHeight: destinationHeight}
	go func() {
		_ = poll.WaitUntil(ctx, completionPollInterval, func() bool {
			waitForOneThird(ctx, source, func() condition { return newUnsettledCondition(endIndexes, destinationHeight, destination) })
			return verifier.verifyUnsettled(ctx)
		})
		results <- true
	}()
	return <-results
}

// waitForOneThird polls every endpoint until ctx ends or more than a third of them, and so an
// honest one, have confirmed their own instance of a condition.
func waitForOneThird(ctx context.Context, pool *upstream.Pool, newCondition func() condition) {
	pool.Confirm(ctx, func(ctx context.Context, endpoint *upstream.Endpoint) error {
		holds := newCondition()
		return poll.WaitUntil(ctx, completionPollInterval, func() bool { return holds(ctx, endpoint) })
	})
}

// isFrozen needs a state proof or, before version 4, the claim of more than a third of the endpoints.
func isFrozen(ctx context.Context, pool *upstream.Pool) bool {
	lightClient, _, err := getLightClient(ctx, pool.Ledger)
	if err != nil || lightClient != nil {
		return err == nil && lightClient.Frozen
	}
	return confirmCondition(ctx, pool, func(ctx context.Context, endpoint *upstream.Endpoint) bool {
		response, err := endpoint.Service.WaitForBlock(ctx, connect.NewRequest(new(proofrelayv1.WaitForBlockRequest)))
		return err == nil && response.Msg.GetLightClient().GetFrozen()
	})
}

// newUnsettledCondition holds once some batches below endIndexes are listed, and no relay message can advance any of
// them. destination sends to their destination, which had destinationHeight at the start. Each call checks one page, and
// moves to the next when that does not refute the condition.
func newUnsettledCondition(endIndexes map[uint64]uint64, destinationHeight uint64, destination *chunkSender) condition {
	request := new(proofrelayv1.ListOutgoingBatchesRequest)
	// previous is the last old batch of the finished pages.
	var previous *plan.Batch
	return func(ctx context.Context, endpoint *upstream.Endpoint) bool {
		response, err := endpoint.Relay.ListOutgoingBatches(ctx, connect.NewRequest(request))
		if err != nil {
			return false
		}
		streams := observer.IndexStreams(response.Msg.GetStreams())
		last := previous
		for _, listed := range response.Msg.GetBatches() {
			if listed.GetBatchIndex() >= endIndexes[listed.GetStreamId()] {
				continue
			}
			batch, err := plan.NewBatch(listed, streams[listed.GetStreamId()])
			if err != nil || (!batch.AwaitsTimeout(destinationHeight) && canAdvance(ctx, destination, &batch, last)) {
				return false
			}
			last = &batch
		}
		previous = last
		request.Start = response.Msg.GetNext()
		return request.Start == nil && last != nil
	}
}

// canAdvance asks the destination about what the source does not record: a decline before version 3 or of a version 1
// batch, and a blocked delivery. previous is nil, or the preceding batch of the listing, which cannot advance.
func canAdvance(ctx context.Context, destination *chunkSender, batch, previous *plan.Batch) bool {
	entry, err := destination.host.Ledger.GetStateEntry(ctx, protocol.BuildReceiptKey(batch.BatchID))
	if err != nil {
		return true
	}
	var receipt *plan.Receipt
	if entry.Value != nil {
		receipt = new(plan.Receipt)
		receipt.Receipt, _ = protocol.DecodeReceipt(batch.StreamID, entry.Value) // The ledger encoded this proven value.
	}
	if _, hasEffect := batch.PlanSettlement(receipt, entry.Height); hasEffect || receipt != nil {
		return hasEffect
	}
	if protocol.IsSharedStream(batch.StreamID) {
		return true
	}
	awaitsPrevious := batch.Ordered && previous != nil && previous.StreamID == batch.StreamID
	return !awaitsPrevious && !destination.blocked.isConfirmed(ctx, destination.host, batch.BatchID)
}
