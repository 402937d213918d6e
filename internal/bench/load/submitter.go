package load

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	requestTimeout = 3 * time.Second
	// failureSuspension keeps requests away from a validator after a failure, and overloadSuspension
	// after a refusal that names no retry delay.
	failureSuspension  = time.Second
	overloadSuspension = 100 * time.Millisecond
	// confirmationDelay precedes the next attempt after a rejection. The validator may not yet have
	// published the block in which the client saw the sender's funds or the channel.
	confirmationDelay = 250 * time.Millisecond
	// upgradeDelay replaces confirmationDelay after a refusal with upgrade_pending.
	upgradeDelay = time.Second
)

// submitter delivers submissions to the validators of one ledger.
type submitter struct {
	endpoints      *endpointPool
	tracker        *tracker.Tracker
	statistics     *statisticsRecorder
	dropOnOverload bool
}

// deliverSubmission returns once each unsaved transfer of submission is accepted by one validator or rejected
// by more than a third of them, or when ctx ends.
func (s *submitter) deliverSubmission(ctx context.Context, submission *tracker.Submission) {
	defer func() { s.tracker.FinishDelivery(submission, time.Now()) }()
	mayDrop := s.dropOnOverload && submission.EndpointIndex == noEndpoint
	avoidedIndexes := []int{submission.EndpointIndex}
	rejectionCounts := make(map[*tracker.Transfer]int)
	for transfers := s.tracker.ListDeliverable(submission); len(transfers) > 0; mayDrop = false {
		index, err := s.endpoints.acquireEndpoint(ctx, avoidedIndexes)
		if err != nil {
			return
		}
		submission.EndpointIndex = index
		rejections, err := s.sendRequest(ctx, index, transfers)
		isOverloaded := connect.CodeOf(err) == connect.CodeResourceExhausted
		switch {
		case err == nil:
			avoidedIndexes = append(avoidedIndexes, index)
			delay := confirmationDelay
			if slices.ContainsFunc(rejections, isUpgradeRefusal) {
				delay = upgradeDelay
				s.statistics.update(func(statistics *Statistics) { statistics.recordUpgradeRefusal(submission.SourceIndex, time.Now()) })
			}
			transfers = s.recordResults(transfers, rejections, rejectionCounts)
			if len(transfers) > 0 && poll.Sleep(ctx, delay) != nil {
				return
			}
			continue
		case !isOverloaded:
			s.tracker.MarkPossiblyPooled(transfers)
		case mayDrop:
			for _, transfer := range transfers {
				s.tracker.Reject(transfer, tracker.ReasonOverloaded)
			}
		case s.dropOnOverload:
			// The validator stays in use for new requests, so this request alone backs off.
			if poll.Sleep(ctx, getRetryDelay(err)) != nil {
				return
			}
		}
		transfers = s.tracker.ListDeliverable(submission)
	}
}

func getRetryDelay(err error) time.Duration {
	delay, _ := client.GetRetryDelay(err)
	return cmp.Or(delay, overloadSuspension)
}

// sendRequest submits transfers to the acquired endpoint at index, and releases it.
func (s *submitter) sendRequest(ctx context.Context, index int, transfers []*tracker.Transfer) ([]error, error) {
	transactions := make([][]byte, len(transfers))
	for transferIndex, transfer := range transfers {
		transactions[transferIndex] = transfer.Signed
	}
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	rejections, err := s.endpoints.endpoints[index].Submit(requestCtx, transactions)
	latency := time.Since(start)
	var suspension time.Duration
	s.statistics.update(func(statistics *Statistics) {
		switch {
		case err == nil:
			statistics.RequestLatency.Record(latency)
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
			statistics.OverloadLatency.Record(latency)
			if !s.dropOnOverload {
				suspension = getRetryDelay(err)
			}
		case ctx.Err() == nil:
			statistics.FailedRequests++
			statistics.LastError = err.Error()
			suspension = failureSuspension
		}
	})
	s.endpoints.releaseEndpoint(index, suspension)
	return rejections, err
}

func isUpgradeRefusal(rejection error) bool {
	code := protocol.GetRejectionCode(rejection)
	return code == protocol.CodeUpgradePending || code == protocol.CodeObsoleteVersion
}

// recordResults passes one endpoint's answers to the tracker, and returns the transfers whose
// rejection is retryable or not confirmed yet.
func (s *submitter) recordResults(transfers []*tracker.Transfer, rejections []error, rejectionCounts map[*tracker.Transfer]int) (unconfirmed []*tracker.Transfer) {
	accepted := transfers[:0]
	for index, transfer := range transfers {
		switch code := protocol.GetRejectionCode(rejections[index]); {
		case rejections[index] == nil:
			accepted = append(accepted, transfer)
		case code == protocol.CodeObsoleteVersion:
		// The tracker asks for a new signature once it has seen the first version 2 block.
		case code == protocol.CodeUpgradePending:
			unconfirmed = append(unconfirmed, transfer)
		case 3*(rejectionCounts[transfer]+1) > len(s.endpoints.endpoints):
			s.tracker.Reject(transfer, code)
		default:
			rejectionCounts[transfer]++
			unconfirmed = append(unconfirmed, transfer)
		}
	}
	s.tracker.MarkPossiblyPooled(accepted)
	return unconfirmed
}
