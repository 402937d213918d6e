package submit

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// confirmationDelay exceeds the time in which a validator broadcasts what it accepted. The second validator
// then normally has the transactions already, and only looks them up. If the first one stopped, was cut off
// or lied, the second takes them, and they are merely as late as those submitted at that moment.
const confirmationDelay = 400 * time.Millisecond

// resubmitBatch is stage 4. holder is the endpoint that accepted the batch.
func (s *Submitter) resubmitBatch(accepted *batch, holder *client.Endpoint) {
	if len(accepted.listTransactions()) == 0 || poll.Sleep(s.lifetime, confirmationDelay) != nil {
		return
	}
	s.removeExpired(s.listPending(accepted))
	confirmer := s.resendTransactions(s.listPending(accepted), holder)
	// No block of an earlier slot can be expected to have the transactions.
	dueTime := s.options.Schedule.GetNextSlotTime(time.Now())
	for {
		_, changed := s.options.Chain.WatchHeight()
		if len(s.listPending(accepted)) == 0 {
			return
		}
		select {
		case <-changed:
		case <-s.lifetime.Done():
			return
		}
		if time.Now().Before(dueTime) {
			continue
		}
		s.removeFinished(s.listPending(accepted))
		missed := s.listPending(accepted)
		s.resentCount.Add(float64(len(missed)))
		if len(missed) == 0 {
			return
		}
		// Both may be lying. Demotion also moves each round, and all new batches, to other endpoints.
		for _, suspect := range []*client.Endpoint{holder, confirmer} {
			if suspect != nil {
				s.pool.Demote(suspect)
			}
		}
		holder = nil
		confirmer = s.resendTransactions(missed, nil)
	}
}

func (s *Submitter) removeExpired(transactions []*transaction) {
	height, _ := s.options.Chain.WatchHeight()
	s.removeFinished(slices.DeleteFunc(transactions, func(candidate *transaction) bool { return candidate.validUntilHeight > height }))
}

// removeFinished removes the expired transactions, and those that were executed before they became pending.
func (s *Submitter) removeFinished(transactions []*transaction) {
	height, _ := s.options.Chain.WatchHeight()
	for _, candidate := range transactions {
		if isExecuted := s.options.Chain.HasTransaction(candidate.id); isExecuted || candidate.validUntilHeight <= height {
			s.mutex.Lock()
			candidate.isExecuted = isExecuted
			s.removePending(candidate)
			s.mutex.Unlock()
		}
	}
}

// listPending returns the batch's pending transactions, in order.
func (s *Submitter) listPending(accepted *batch) []*transaction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range accepted.requests {
		s.removeOvertaken(request)
	}
	return slices.DeleteFunc(
		accepted.listTransactions(),
		func(candidate *transaction) bool { return s.pending[candidate.id] != candidate },
	)
}

// removeOvertaken keeps the promise that a request executes in order. A validator drops a transaction once a
// later one of its request is executed or expired, but keeps those after that one. If these include one of the
// same sender, sending the dropped transaction again would execute it second.
func (s *Submitter) removeOvertaken(request *request) {
	if len(request.transactions) < 2 {
		return
	}
	// lastIndexes has each sender's last transaction that is executed or may still be.
	lastIndexes := make(map[protocol.Address]int)
	nextFinishedIndex := len(request.transactions)
	for index, candidate := range slices.Backward(request.transactions) {
		isPending := s.pending[candidate.id] == candidate
		if isPending || candidate.isExecuted {
			lastIndexes[candidate.sender] = max(lastIndexes[candidate.sender], index)
		}
		if !isPending {
			nextFinishedIndex = index
		} else if lastIndexes[candidate.sender] >= nextFinishedIndex {
			s.removePending(candidate)
		}
	}
}

// resendTransactions returns the endpoint that accepted them, or nil. A transaction that validators now
// reject stays pending, because its funds may return, unless its sender has too many failures.
func (s *Submitter) resendTransactions(transactions []*transaction, avoided *client.Endpoint) *client.Endpoint {
	decisions, holder := s.sendTransactions(transactions, avoided)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for sent, result := range decisions {
		if result.RetryDelay > 0 {
			continue
		}
		if sent.lastFailure = result.Rejection; result.Rejection == nil {
			continue
		}
		s.quotas.senderPenalties.addPenalty(sent.sender, failurePenalty, now)
		if s.quotas.senderPenalties.getRetryDelay(sent.sender, now) > 0 {
			s.removePending(sent)
		}
	}
	return holder
}
