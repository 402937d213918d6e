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
	if len(accepted.listTransactions()) == 0 || s.waitForConfirmationTime(accepted) != nil {
		return
	}
	knownHeight, _ := s.options.Chain.WatchHeight()
	confirmer, _ := s.resendTransactions(s.listPending(accepted), holder, knownHeight)
	// No block of an earlier slot can be expected to have the transactions.
	dueTime := s.options.Schedule.GetNextSlotTime(time.Now())
	// proposalTime is the first slot after sendTime whose block the gateway lacks.
	proposalTime := s.options.Schedule.GetNextSlotTime(accepted.sendTime)
	for watched := accepted.heightChanged; ; {
		_, changed := s.options.Chain.WatchHeight()
		if len(s.listPending(accepted)) == 0 {
			return
		}
		if changed != watched {
			watched = changed
			proposalTime = s.options.Schedule.GetNextSlotTime(time.Now())
		}
		select {
		case <-changed:
		case <-accepted.outage.ended:
			mayBeProposed := proposalTime.Before(accepted.outage.startTime)
			accepted.outage = s.outage.Load()
			s.restoreBatch(accepted, mayBeProposed, changed)
			if _, latest := s.options.Chain.WatchHeight(); latest == changed {
				continue
			}
		case <-s.lifetime.Done():
			return
		}
		if time.Now().Before(dueTime) {
			continue
		}
		s.removeFinished(s.listPending(accepted))
		knownHeight, _ = s.options.Chain.WatchHeight()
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
		confirmer, _ = s.resendTransactions(missed, nil, knownHeight)
	}
}

// waitForConfirmationTime waits for confirmationDelay. A batch with ordered transactions also waits for the block
// of a slot that starts around that time, because validators refuse the batch while the gateway lacks one of their
// blocks (selectMaxHeight).
func (s *Submitter) waitForConfirmationTime(accepted *batch) error {
	slotTime := s.options.Schedule.GetNextSlotTime(accepted.sendTime)
	delay := confirmationDelay
	mayHaveOrder := slices.ContainsFunc(accepted.requests, func(r *request) bool { return len(r.transactions) > 1 })
	if mayHaveOrder && time.Until(slotTime) < confirmationDelay+hedgeDelay {
		select {
		case <-accepted.heightChanged:
		case <-s.lifetime.Done():
		}
		delay = max(delay, time.Until(slotTime)+confirmationDelay)
	}
	return poll.Sleep(s.lifetime, delay)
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

// removeOvertaken removes each transaction after which its orderGroup has an executed one.
func (s *Submitter) removeOvertaken(request *request) {
	if len(request.transactions) < 2 {
		return
	}
	hasExecuted := make(map[protocol.Address]bool)
	for _, candidate := range slices.Backward(request.transactions) {
		if candidate.isExecuted {
			hasExecuted[candidate.sender] = true
		} else if hasExecuted[candidate.sender] {
			s.removePending(candidate)
		}
	}
}

// resendTransactions returns the endpoint that accepted them, or nil, and those that may be sent again because they
// were neither accepted nor rejected. A transaction that validators now reject stays pending, because its funds may
// return, unless its sender has too many failures. knownHeight must be read before transactions are listed.
func (s *Submitter) resendTransactions(
	transactions []*transaction, avoided *client.Endpoint, knownHeight uint64,
) (holder *client.Endpoint, retryable []*transaction) {
	transactions = s.omitSeparated(transactions)
	decisions, holder := s.sendTransactions(transactions, avoided, selectMaxHeight(transactions, knownHeight))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	markSeparated(transactions, decisions)
	now := time.Now()
	hasAcceptedSuccessor := make(map[orderGroup]bool)
	for _, sent := range slices.Backward(transactions) {
		result, isDecided := decisions[sent]
		if isDecided && result.Rejection == nil {
			hasAcceptedSuccessor[sent.group] = true
		} else if hasAcceptedSuccessor[sent.group] {
			s.removePending(sent)
		}
		if !isDecided || result.RetryDelay > 0 {
			if s.pending[sent.id] == sent {
				retryable = append(retryable, sent)
			}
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
	slices.Reverse(retryable)
	// The rest of a partly accepted orderGroup would get its own bundle, and bundles have no order.
	return holder, slices.DeleteFunc(retryable, func(sent *transaction) bool { return hasAcceptedSuccessor[sent.group] })
}
