package submit

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// broadcastDelay exceeds the time in which a validator broadcasts what it accepted. A second validator then
	// normally has the transactions already, and only looks them up. If the first one stopped, was cut off or lied,
	// the second takes them, and they are merely as late as those submitted at that moment.
	broadcastDelay = 300 * time.Millisecond
	// copyWindow is how long copies are collected for one request, which costs more than a hundred lookups.
	copyWindow = 150 * time.Millisecond
	// copyDelay is the longest time from an acceptance to its copy.
	copyDelay = copyWindow + broadcastDelay
	// maxResendLead is the time that validators with empty pools get to verify the transactions of a whole slot.
	maxResendLead = 2 * time.Second
	// resendShardCount is the number of concurrent requests of a round for light senders, and again for heavy ones.
	resendShardCount = 4
	// maxRejectedWeight bounds what a round sends of one client's rejected transactions. Each goes to a third of the
	// validators, pays no fee, and is ahead of the newer transactions of its shard.
	maxRejectedWeight = 1024
)

// copyGroup is the transactions of one request to a second endpoint.
type copyGroup struct {
	transactions []*transaction
	weight       int
	closeTime    time.Time
}

// copyTransactions sends accepted to a second endpoint, between broadcastDelay and copyDelay from now. Light batches
// share that request, unless an upstream gateway would then take it for a heavy one.
func (s *Submitter) copyTransactions(accepted []*transaction, isHeavy bool) {
	if len(accepted) == 0 {
		return
	}
	weight := 0
	for _, copied := range accepted {
		weight += computeWeight(copied.encoded)
	}
	isShared := !isHeavy && !s.hasGatewayUpstream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.openCopy
	if now := time.Now(); !isShared || group == nil || now.After(group.closeTime) || group.weight+weight > maxBatchWeight {
		group = &copyGroup{closeTime: now.Add(copyWindow)}
		time.AfterFunc(copyDelay, func() { s.sendCopies(group) })
	}
	if isShared {
		s.openCopy = group
	}
	group.transactions = append(group.transactions, accepted...)
	group.weight += weight
}

func (s *Submitter) sendCopies(group *copyGroup) {
	s.mutex.Lock()
	transactions := group.transactions
	group.transactions = nil
	s.mutex.Unlock()
	s.resendTransactions(transactions, 1)
}

// resendBeforeSlots sends every pending transaction again before each slot, until s.lifetime ends. That restores the
// pools after all validators have restarted, and otherwise costs a validator one lookup per transaction.
func (s *Submitter) resendBeforeSlots() {
	schedule := s.options.Schedule
	lead := min(schedule.BlockInterval/2, maxResendLead)
	getNextRoundTime := func() time.Time {
		earliestSlot := time.Now().Add(lead)
		// The bound matters for a clock that is before the genesis time, and is corrected later.
		return time.Now().Add(min(schedule.GetNextSlotTime(earliestSlot).Sub(earliestSlot), schedule.BlockInterval))
	}
	roundTime := getNextRoundTime()
	for round := 0; poll.Sleep(s.lifetime, time.Until(roundTime)) == nil; round++ {
		roundTime = getNextRoundTime()
		// The first two endpoints have accepted the transactions before, and both may have lied.
		firstIndex := 2 + round%max(len(s.options.Endpoints)-2, 1)
		var shards sync.WaitGroup
		for _, shard := range shardBySender(s.listDue()) {
			shards.Go(func() { s.resendUntil(roundTime, shard, firstIndex) })
		}
		shards.Wait()
	}
}

// listDue returns the pending transactions whose copy has been sent, in order of acceptance. It first removes those
// that have expired, or were executed before they became pending.
func (s *Submitter) listDue() []*transaction {
	height, _ := s.options.Chain.WatchHeight()
	s.mutex.Lock()
	s.accepted = slices.DeleteFunc(s.accepted, (*transaction).isFinished)
	now := time.Now()
	due := s.limitRejected(s.removeLosers(slices.Clone(s.accepted), now), now)
	s.mutex.Unlock()
	due = slices.DeleteFunc(due, func(candidate *transaction) bool {
		if candidate.validUntilHeight > height && (candidate.checkedHeight == height || !s.options.Chain.HasTransaction(candidate.id)) {
			return now.Sub(candidate.acceptTime) <= copyDelay
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removePending(candidate)
		return true
	})
	s.resentCount.Add(float64(len(due)))
	return due
}

// limitRejected removes from due what exceeds maxRejectedWeight. It requires s.mutex.
func (s *Submitter) limitRejected(due []*transaction, now time.Time) []*transaction {
	rejectedWeights := make(map[clientKey]int)
	return slices.DeleteFunc(due, func(candidate *transaction) bool {
		if candidate.lastFailure == nil {
			return false
		}
		rejectedWeights[candidate.client] += computeWeight(candidate.encoded)
		isExcess := rejectedWeights[candidate.client] > maxRejectedWeight
		if isExcess && !s.canKeepRejected(candidate, now) {
			s.removePending(candidate)
		}
		return isExcess
	})
}

// shardBySender keeps each sender's transactions in order, as account sequences require. Validators refuse heavy
// senders first, so those get shards of their own, in which they delay no wallet.
func shardBySender(transactions []*transaction) (shards [2 * resendShardCount][]*transaction) {
	counts := make(map[protocol.Address]int)
	for _, pending := range transactions {
		counts[pending.sender]++
	}
	for _, pending := range transactions {
		index := int(pending.sender[0]) % resendShardCount
		if counts[pending.sender] > maxLightWeight {
			index += resendShardCount
		}
		shards[index] = append(shards[index], pending)
	}
	return shards
}

// resendUntil repeats resendShard until each of remaining is accepted or rejected, or until deadline.
func (s *Submitter) resendUntil(deadline time.Time, remaining []*transaction, firstIndex int) {
	ctx, cancel := context.WithDeadline(s.lifetime, deadline)
	defer cancel()
	remaining = s.resendShard(ctx, remaining, firstIndex, maxBatchWeight)
	// The delay must not grow: validators decide an overdue block as soon as they return. A light first request keeps
	// the retries cheap instead, although each goes to every endpoint during an outage.
	var backoff endpoints.Backoff
	for len(remaining) > 0 && poll.Sleep(ctx, backoff.RecordFailure(endpoints.MinBackoff)) == nil {
		remaining = s.resendShard(ctx, remaining, firstIndex, maxLightWeight)
	}
}

// resendShard sends remaining in order, one request at a time, of which the first has about maxWeight. It returns
// what needs a retry, in order. A retryable result defers the later transactions of that sender and of no other.
func (s *Submitter) resendShard(ctx context.Context, remaining []*transaction, firstIndex, maxWeight int) []*transaction {
	isDecided := make(map[*transaction]bool)
	isDeferred := make(map[protocol.Address]bool)
	for unsent := remaining; len(unsent) > 0 && ctx.Err() == nil; maxWeight = maxBatchWeight {
		var selected []*transaction
		for weight := 0; len(unsent) > 0 && weight < maxWeight; unsent = unsent[1:] {
			if !isDeferred[unsent[0].sender] {
				selected = append(selected, unsent[0])
				isDecided[unsent[0]] = true
				weight += computeWeight(unsent[0].encoded)
			}
		}
		retryable, isOutage := s.resendTransactions(selected, firstIndex)
		for _, refused := range retryable {
			isDecided[refused] = false
			isDeferred[refused.sender] = true
		}
		if isOutage {
			break
		}
	}
	return slices.DeleteFunc(remaining, func(sent *transaction) bool { return isDecided[sent] })
}

// resendTransactions sends those of transactions that are still pending, and returns those that were neither
// accepted nor rejected. isOutage means that no endpoint answered. Each rejection is charged to its client.
func (s *Submitter) resendTransactions(transactions []*transaction, firstIndex int) (retryable []*transaction, isOutage bool) {
	s.mutex.Lock()
	transactions = slices.DeleteFunc(slices.Clone(transactions), (*transaction).isFinished)
	s.mutex.Unlock()
	decisions := s.sendTransactions(transactions, firstIndex)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for index, sent := range transactions {
		decided := decisions[index]
		if !decided.isFinal || decided.retryDelay > 0 {
			retryable = append(retryable, sent)
			isOutage = decided.rejection == nil
			continue
		}
		if !sent.lossTime.IsZero() {
			continue
		}
		sent.lastFailure = decided.rejection
		if protocol.GetRejectionCode(decided.rejection) == protocol.CodePaymentIDUsed {
			sent.lossTime = now
		}
		// The client submitted once, so it does not pay for a race that the gateway's own resubmission loses.
		if decided.rejection == nil || !sent.lossTime.IsZero() {
			continue
		}
		s.quotas.chargeRefusal(sent, decided, now)
		if !s.canKeepRejected(sent, now) {
			s.removePending(sent)
		}
	}
	return retryable, isOutage
}

// canKeepRejected reports whether rejected stays pending, in case its funds return. One fee can invalidate any number
// of accepted transactions, so they get neither the days of a sequenced transaction's validity nor the capacity that
// new ones need. It requires s.mutex.
func (s *Submitter) canKeepRejected(rejected *transaction, now time.Time) bool {
	return now.Sub(rejected.acceptTime) <= protocol.MaxValidity && s.quotas.pending.freeWeight >= reservedPendingCapacity
}
