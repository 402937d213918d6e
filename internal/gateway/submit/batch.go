package submit

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxBatchWeight keeps a batch within one bundle, and its verification within a few milliseconds.
	maxBatchWeight = 2048
	// A queue waits for a quarter of the time until flushLead before the next slot, within these bounds. A
	// validator needs flushLead to verify and broadcast its last bundle.
	minFlushDelay = 2 * time.Millisecond
	maxFlushDelay = 50 * time.Millisecond
	flushLead     = 30 * time.Millisecond
)

var errUnanswered = errors.New("too few validators answered the gateway's submission")

// request is a Submission until its results are known.
type request struct {
	*Submission
	clientAddress netip.Addr
	weight        int
	// transactions holds those without a result, and in the end those that became pending.
	transactions []*transaction
}

// batch is the requests that go upstream together, in order.
type batch struct {
	requests []*request
	weight   int
	// heightChanged is closed by the first block after sendTime.
	sendTime      time.Time
	heightChanged <-chan struct{}
	// outage is the first that has not ended since the batch was last sent.
	outage *outage
}

func computeFlushDelay(schedule protocol.Schedule, now time.Time) time.Duration {
	return min(max((schedule.GetNextSlotTime(now).Sub(now)-flushLead)/4, minFlushDelay), maxFlushDelay)
}

func (s *Submitter) enqueueRequest(added *request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	added.transactions = slices.DeleteFunc(added.transactions, func(candidate *transaction) bool {
		if pending := s.pending[candidate.id]; pending != nil && pending.lastFailure == nil {
			return true
		}
		delay := s.quotas.getSenderDelay(candidate.sender, now)
		if delay > 0 {
			added.Results[candidate.resultIndex] = newOverloadResult(candidate.id, "the sender has exceeded its quota", delay)
		}
		return delay > 0
	})
	if len(added.transactions) == 0 {
		s.finishRequest(added)
		return
	}
	var queueKey netip.Addr
	if s.quotas.isHeavy(added, now) {
		queueKey = added.clientAddress
	}
	open := s.openBatches[queueKey]
	if open == nil || open.weight+added.weight > maxBatchWeight {
		open = new(batch)
		s.openBatches[queueKey] = open
		time.AfterFunc(computeFlushDelay(s.options.Schedule, now), func() { s.flushBatch(queueKey, open) })
	}
	open.requests = append(open.requests, added)
	open.weight += added.weight
}

func newOverloadResult(id protocol.Hash, reason string, delay time.Duration) Result {
	return Result{ID: id, Rejection: &protocol.Rejection{Code: protocol.CodeOverloaded, Reason: reason}, RetryDelay: delay}
}

// finishRequest answers the client. The caller holds s.mutex.
func (s *Submitter) finishRequest(finished *request) {
	s.quotas.undecided.addWeight(finished.clientAddress, -finished.weight)
	counts := make(map[string]int, 4)
	for _, result := range finished.Results {
		switch {
		case finished.Err != nil:
			counts["unavailable"]++
		case result.Rejection == nil:
			counts["accepted"]++
		case result.RetryDelay > 0:
			counts["overloaded"]++
		default:
			counts["rejected"]++
		}
	}
	for label, count := range counts {
		s.resultCounts.WithLabelValues(label).Add(float64(count))
	}
	close(finished.Done)
}

// flushBatch takes a batch through stages 2 to 4.
func (s *Submitter) flushBatch(queueKey netip.Addr, flushed *batch) {
	s.mutex.Lock()
	if s.openBatches[queueKey] == flushed {
		delete(s.openBatches, queueKey)
	}
	s.mutex.Unlock()
	s.removeForgeries(flushed)
	flushed.sendTime = time.Now()
	flushed.outage = s.outage.Load()
	_, flushed.heightChanged = s.options.Chain.WatchHeight()
	decisions, holder := s.sendTransactions(flushed.listTransactions(), nil, nil)
	s.acceptExecuted(flushed, decisions)
	s.recordDecisions(flushed, decisions)
	s.resubmitBatch(flushed, holder)
}

func (b *batch) listTransactions() (transactions []*transaction) {
	for _, request := range b.requests {
		transactions = append(transactions, request.transactions...)
	}
	return transactions
}

// removeForgeries rejects the transactions with an invalid signature or approval.
func (s *Submitter) removeForgeries(flushed *batch) {
	var unverified []ledger.Transaction
	for _, candidate := range flushed.listTransactions() {
		unverified = append(unverified, ledger.Transaction{Encoded: candidate.encoded})
	}
	isValid := s.options.Verifier.Enqueue(unverified).Wait()
	for _, request := range flushed.requests {
		var verified []*transaction
		var forgedWeight time.Duration
		for index, candidate := range request.transactions {
			var err error
			if isValid[index] {
				err = s.verifyApprovals(candidate.governance)
			} else {
				err = protocol.Rejectf(
					protocol.CodeInvalidSignature,
					"signature",
					"",
					"does not match the signer and the transaction",
				)
			}
			if request.Results[candidate.resultIndex].Rejection = err; err == nil {
				verified = append(verified, candidate)
			} else {
				forgedWeight += time.Duration(computeWeight(candidate.encoded))
			}
		}
		isValid = isValid[len(request.transactions):]
		request.transactions = verified
		if forgedWeight > 0 {
			s.mutex.Lock()
			s.quotas.clientPenalties.addPenalty(request.clientAddress, forgedWeight*failurePenalty, time.Now())
			s.mutex.Unlock()
		}
	}
}

// recordDecisions answers the batch's requests, and leaves in them the transactions that became pending.
func (s *Submitter) recordDecisions(flushed *batch, decisions map[*transaction]Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, request := range flushed.requests {
		var added []*transaction
		for _, sent := range request.transactions {
			result, isDecided := decisions[sent]
			request.Results[sent.resultIndex] = result
			switch earlier := s.pending[sent.id]; {
			case !isDecided:
				request.Err = connect.NewError(connect.CodeUnavailable, errUnanswered)
			case result.Rejection != nil:
				s.quotas.chargeRefusal(sent, result, now)
			case earlier != nil:
				earlier.lastFailure = nil
			default:
				s.pending[sent.id] = sent
				s.quotas.addPending(sent, computeWeight(sent.encoded))
				added = append(added, sent)
			}
		}
		request.transactions = added
		s.finishRequest(request)
	}
}
