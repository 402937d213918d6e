package load

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	requestTimeout = 3 * time.Second
	// A failure keeps requests away from a validator for as long as it took, within these bounds.
	minFailureSuspension = 250 * time.Millisecond
	maxFailureSuspension = time.Second
	// overloadSuspension follows a refusal that names no retry delay.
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

// delivery is the state of one call of deliverSubmission.
type delivery struct {
	sourceIndex int
	// mayDrop holds during the first request of a submission, if the scenario has drop_on_overload.
	mayDrop         bool
	rejectionCounts map[*tracker.Transfer]int
}

// deliverSubmission returns once each unsaved transfer of submission is accepted by one endpoint or rejected
// by more than a third of them, or when ctx ends.
func (s *submitter) deliverSubmission(ctx context.Context, submission *tracker.Submission) {
	var repeats sync.WaitGroup
	defer repeats.Wait()
	defer func() { s.tracker.FinishDelivery(submission, time.Now()) }()
	current := &delivery{
		sourceIndex:     submission.SourceIndex,
		mayDrop:         s.dropOnOverload && submission.EndpointIndex == noEndpoint,
		rejectionCounts: make(map[*tracker.Transfer]int),
	}
	avoidedIndexes := []int{submission.EndpointIndex}
	for transfers := s.tracker.ListDeliverable(submission); len(transfers) > 0; current.mayDrop = false {
		index, err := s.endpoints.acquireEndpoint(ctx, avoidedIndexes)
		if err != nil {
			return
		}
		if submission.EndpointIndex == noEndpoint {
			if repeated := listRepeats(transfers); len(repeated) > 0 {
				repeats.Go(func() { s.sendRepeats(ctx, index, repeated) })
			}
		}
		submission.EndpointIndex = index
		var delay time.Duration
		if rejections, err := s.sendRequest(ctx, index, listTransactions(transfers)); err == nil {
			avoidedIndexes = append(avoidedIndexes, index)
			transfers, delay = s.recordResults(current, transfers, rejections)
		} else {
			// A lost validator may be the only one with what it accepted last.
			if s.endpoints.isLostValidator(index, err) {
				s.tracker.ResubmitDelivered(submission.SourceIndex, index)
			}
			delay = s.recordFailure(current, transfers, err)
			transfers = s.tracker.ListDeliverable(submission)
		}
		if len(transfers) > 0 && poll.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// recordFailure passes the failure of a whole request to the tracker, and returns the delay before the next.
func (s *submitter) recordFailure(current *delivery, transfers []*tracker.Transfer, err error) time.Duration {
	switch {
	case connect.CodeOf(err) != connect.CodeResourceExhausted:
		s.tracker.MarkPossiblyPooled(transfers)
	case current.mayDrop:
		for _, transfer := range transfers {
			s.tracker.Reject(transfer, tracker.ReasonOverloaded)
		}
	case s.dropOnOverload:
		// The endpoint stays in use for new requests, so this request alone backs off.
		return getRetryDelay(err)
	}
	return 0
}

func getRetryDelay(err error) time.Duration {
	delay, _ := client.GetRetryDelay(err)
	return cmp.Or(delay, overloadSuspension)
}

func listTransactions(transfers []*tracker.Transfer) [][]byte {
	transactions := make([][]byte, len(transfers))
	for index, transfer := range transfers {
		transactions[index] = transfer.Signed
	}
	return transactions
}

func listRepeats(transfers []*tracker.Transfer) (transactions [][]byte) {
	for _, transfer := range transfers {
		for _, repeat := range transfer.Repeats {
			transactions = append(transactions, repeat.Signed)
		}
	}
	return transactions
}

// sendRepeats submits transactions once, to another endpoint than the one at firstIndex. It retries nothing, because
// the delivery of their transfers continues until one transaction of each is saved.
func (s *submitter) sendRepeats(ctx context.Context, firstIndex int, transactions [][]byte) {
	index, err := s.endpoints.acquireEndpoint(ctx, []int{firstIndex})
	if err != nil {
		return
	}
	if rejections, err := s.sendRequest(ctx, index, transactions); err == nil {
		s.statistics.updateStatistics(func(statistics *Statistics) { statistics.RepeatedTransactions += uint64(len(rejections)) })
	}
}

// isLostRace reports whether another transaction with the same payment ID is pooled or executed.
func isLostRace(rejection error) bool {
	code := protocol.GetRejectionCode(rejection)
	return code == protocol.CodePaymentIDPending || code == protocol.CodePaymentIDUsed
}

// sendRequest submits transactions to the acquired endpoint at index, and releases it.
func (s *submitter) sendRequest(ctx context.Context, index int, transactions [][]byte) ([]error, error) {
	requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	rejections, err := s.endpoints.endpoints[index].Submit(requestCtx, transactions)
	latency := time.Since(start)
	if err == nil || connect.CodeOf(err) == connect.CodeResourceExhausted {
		s.endpoints.answerTimes[index].Store(time.Now().UnixNano())
	}
	var suspension time.Duration
	s.statistics.updateStatistics(func(statistics *Statistics) {
		switch {
		case err == nil:
			statistics.RequestLatency.Record(latency)
			statistics.countRefusals(rejections)
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
			statistics.OverloadLatency.Record(latency)
			if !s.dropOnOverload {
				suspension = getRetryDelay(err)
			}
		case ctx.Err() == nil:
			statistics.FailedRequests++
			statistics.LastError = err.Error()
			suspension = min(max(latency, minFailureSuspension), maxFailureSuspension)
		}
	})
	s.endpoints.releaseEndpoint(index, suspension)
	return rejections, err
}

func isUpgradeRefusal(rejection error) bool {
	code := protocol.GetRejectionCode(rejection)
	return code == protocol.CodeUpgradePending || code == protocol.CodeObsoleteVersion
}

// recordResults passes one endpoint's answers to the tracker. It returns the transfers whose rejection is
// retryable or not confirmed yet, and the delay before their next request.
func (s *submitter) recordResults(current *delivery, transfers []*tracker.Transfer, rejections []error) (remaining []*tracker.Transfer, delay time.Duration) {
	accepted := transfers[:0]
	for index, transfer := range transfers {
		switch code := protocol.GetRejectionCode(rejections[index]); {
		case rejections[index] == nil || (len(transfer.Repeats) > 0 && isLostRace(rejections[index])):
			accepted = append(accepted, transfer)
		case code == tracker.ReasonOverloaded && current.mayDrop:
			s.tracker.Reject(transfer, code)
		case code == tracker.ReasonOverloaded || code == protocol.CodeUpgradePending:
			remaining = append(remaining, transfer)
		case current.rejectionCounts[transfer]+1 >= endpoints.CountOverOneThird(len(s.endpoints.endpoints)):
			s.tracker.Reject(transfer, code)
		default:
			current.rejectionCounts[transfer]++
			remaining = append(remaining, transfer)
		}
	}
	s.tracker.MarkPossiblyPooled(accepted)
	if !slices.ContainsFunc(rejections, isUpgradeRefusal) {
		return remaining, confirmationDelay
	}
	s.statistics.updateStatistics(func(statistics *Statistics) { statistics.recordUpgradeRefusal(current.sourceIndex, time.Now()) })
	return remaining, upgradeDelay
}
