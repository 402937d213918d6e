package misbehavior

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer/observer"
	"github.com/proofrelay/proofrelay/internal/relayer/plan"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// recordedCount is the number of messages per ledger after which a Recorder stops recording.
const recordedCount = 32

// Recorder keeps the first deliveries of a long run, to check at its end that they are still refused.
type Recorder struct {
	// access guards archives. It is held across requests, so waiting for it must be cancelable.
	access   *semaphore.Weighted
	archives [2]*archive
}

// ReplayReport counts the messages of Recorder.Replay that a validator has accepted or refused.
type ReplayReport struct {
	// Deliveries are finished batches that were resubmitted with their original proofs.
	Deliveries int `json:"deliveries"`
	// Refunds are timeouts of those batches with fresh non-membership proofs.
	Refunds int `json:"refunds"`
	// Accepted must be 0.
	Accepted int `json:"accepted"`
}

// NewRecorder returns a recorder of both directions.
func NewRecorder(ledgers [2]*chain.Ledger) *Recorder {
	recorder := &Recorder{access: semaphore.NewWeighted(1)}
	for index, host := range newObservers(ledgers) {
		recorder.archives[index] = &archive{actor: newActor(host, protocol.GeneratePrivateKey().Address(), func() {})}
	}
	return recorder
}

// Run records and follows both ledgers until ctx ends.
func (r *Recorder) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, archive := range r.archives {
		recordFirst := func(ctx context.Context, view observer.View) {
			if r.access.Acquire(ctx, 1) != nil {
				return
			}
			defer r.access.Release(1)
			if len(archive.payloads) < recordedCount {
				archive.recordSample(ctx, view)
			}
		}
		group.Go(func() { archive.actor.runSteps(ctx, recordFirst, repeatInterval) })
	}
	group.Wait()
}

// Replay resubmits each recorded delivery of a finished batch, and requests its refund if its
// receipt is pruned. Run must still be running.
func (r *Recorder) Replay(ctx context.Context) (report ReplayReport, err error) {
	if err := r.access.Acquire(ctx, 1); err != nil {
		return report, err
	}
	defer r.access.Release(1)
	for index, archive := range r.archives {
		if err := report.replayArchive(ctx, archive, r.archives[1-index].actor); err != nil {
			return report, err
		}
	}
	return report, nil
}

func (r *ReplayReport) replayArchive(ctx context.Context, archive *archive, source *actor) error {
	destinationView, ok := archive.actor.host.GetView()
	if !ok {
		return nil
	}
	var refunds []plan.Task
	for _, payload := range archive.listFinished(destinationView) {
		if message := payload.Messages[0]; message.Kind == protocol.RelayReceiveBatch {
			if err := r.uploadUntilDecided(ctx, archive.actor, payload); err != nil {
				return err
			}
			r.Deliveries++
			refunds = append(refunds, newRefundTask(message.Batch.BatchID, message.Batch.PacketCount))
		}
	}
	sourceView, _ := source.host.GetView()
	for _, payload := range source.downloadTasks(ctx, sourceView, refunds) {
		if err := r.uploadUntilDecided(ctx, source, payload); err != nil {
			return err
		}
		r.Refunds += len(payload.Messages)
	}
	return nil
}

// uploadUntilDecided repeats an upload that is throttled, because that is not a refusal.
func (r *ReplayReport) uploadUntilDecided(ctx context.Context, actor *actor, payload transport.Payload) error {
	for {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		response, err := transport.Upload(requestCtx, actor.selectValidator(), payload.BuildRequest())
		cancel()
		if err == nil && countResults(response, proofrelayv1.RelayStatus_RELAY_STATUS_RETRY_AFTER) == 0 {
			r.Accepted += countResults(response, proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED)
			return nil
		}
		if poll.Sleep(ctx, floodInterval) != nil {
			return fmt.Errorf("replay on ledger %s: %w", actor.host.Pool.Ledger.ID(), ctx.Err())
		}
	}
}

func countResults(response *proofrelayv1.SubmitRelayResponse, status proofrelayv1.RelayStatus) int {
	return len(slices.DeleteFunc(slices.Clone(response.GetMessageResults()), func(result *proofrelayv1.RelayResult) bool { return result.GetStatus() != status }))
}
