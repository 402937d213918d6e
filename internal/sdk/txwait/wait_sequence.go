package txwait

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// minSequenceResubmitInterval is the time between two requests with the sequenced transactions of one sender.
const minSequenceResubmitInterval = 500 * time.Millisecond

// sequencedWaits holds the running SubmitAndWait calls of a ledger whose transactions have account sequences. Their
// requests overtake each other, and a pool rejects a gap, so only one request with all of them gets them accepted.
type sequencedWaits struct {
	mutex   sync.Mutex
	senders map[protocol.Address]*senderWaits
}

type senderWaits struct {
	numbers map[*waiter]uint64
	// nextSubmitTime is the earliest start of the next request.
	nextSubmitTime time.Time
}

// addWait registers w if it submits a sequenced transaction. removeWait takes the result of the wait.
func (s *sequencedWaits) addWait(w *waiter) (removeWait func(err error)) {
	transaction := txstatus.DecodeTransaction(w.reference)
	if w.signed == nil || transaction == nil || transaction.Sequence == nil {
		return func(error) {}
	}
	sender, number := transaction.Sender(), transaction.Sequence.Number
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.senders == nil {
		s.senders = make(map[protocol.Address]*senderWaits)
	}
	if s.senders[sender] == nil {
		s.senders[sender] = &senderWaits{numbers: make(map[*waiter]uint64)}
	}
	waits := s.senders[sender]
	waits.numbers[w] = number
	w.senderWaits = waits
	return func(err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(waits.numbers, w)
		if protocol.GetRejectionCode(err) != "" {
			// The higher numbers are behind a gap, and get their own rejections at once.
			for other, otherNumber := range waits.numbers {
				if otherNumber > number {
					delete(waits.numbers, other)
				}
			}
		}
		if len(waits.numbers) == 0 && s.senders[sender] == waits {
			delete(s.senders, sender)
		}
	}
}

// planSubmission reports whether another wait still submits the sequence before that of w. If so, and if a request is
// due, it returns the sender's transactions that are not included, in order.
func (s *sequencedWaits) planSubmission(w *waiter) (transactions []protocol.SignedTransaction, hasPredecessor bool) {
	waits := w.senderWaits
	if waits == nil {
		return nil, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	number, isRegistered := waits.numbers[w]
	var pending []*waiter
	for other, otherNumber := range waits.numbers {
		if other.status.Load().Included.Height == 0 {
			pending = append(pending, other)
			hasPredecessor = hasPredecessor || (isRegistered && number > 0 && otherNumber == number-1)
		}
	}
	if !hasPredecessor || time.Now().Before(waits.nextSubmitTime) {
		return nil, hasPredecessor
	}
	waits.nextSubmitTime = time.Now().Add(minSequenceResubmitInterval)
	slices.SortFunc(pending, func(left, right *waiter) int { return cmp.Compare(waits.numbers[left], waits.numbers[right]) })
	for _, other := range pending {
		transactions = append(transactions, other.signed)
	}
	return transactions, true
}

// submitWithPredecessors reports whether a rejection of the transaction may only be due to the order of requests.
func (w *waiter) submitWithPredecessors(ctx context.Context) (hasPredecessor bool) {
	transactions, hasPredecessor := w.sequencedWaits.planSubmission(w)
	if len(transactions) > 0 {
		_, _ = w.ledger.Submit(ctx, transactions...) // Each wait checks its own rejection once it has no predecessor.
	}
	return hasPredecessor
}
