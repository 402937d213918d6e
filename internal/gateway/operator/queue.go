package operator

import (
	"context"
	"net/netip"
	"sync"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/trust"
)

const (
	// batchDelay gathers the transactions that one answer of a validator accepts.
	batchDelay = 10 * time.Millisecond
	// MaxBatchLength is the most submissions in one ConfirmSubmissions request.
	MaxBatchLength = 256
	// maxPendingSubmissions bounds those that wait for a batch or for its confirmations, and so their memory to 64 MiB.
	maxPendingSubmissions = 1 << 16
	// maxClientSubmissions is one client's share of them.
	maxClientSubmissions = 1 << 10
	maxTransactionBytes  = 1024
	// MaxRequestBytes fits a full batch with its ledger IDs and challenges.
	MaxRequestBytes = MaxBatchLength * (maxTransactionBytes + 128)
)

// ReceiptFunc passes a receipt to its wallet.
type ReceiptFunc func(*proofrelayv1.SubmissionReceipt)

// batch has one callback and one client for each submission.
type batch struct {
	submissions []*proofrelayv1.ForwardedSubmission
	callbacks   []ReceiptFunc
	clients     []netip.Addr
}

// queue gathers submissions into batches, for one consumer. A burst fills several batches, which leave together.
type queue struct {
	// opened gets a value when open becomes non-empty. The consumer takes it before it resets open.
	opened chan struct{}

	mutex sync.Mutex
	// Only the last batch of open has room.
	open []*batch
	// pendingCount and clientCounts count submissions from addSubmission until releaseBatch.
	pendingCount int
	clientCounts map[netip.Addr]int
}

func newQueue() queue {
	return queue{opened: make(chan struct{}, 1), clientCounts: make(map[netip.Addr]int)}
}

// IsForwardable reports whether the sizes of submission are valid.
func IsForwardable(submission *proofrelayv1.ForwardedSubmission) bool {
	return len(submission.GetChallenge()) == trust.ChallengeSize && len(submission.GetTransaction()) <= maxTransactionBytes
}

// addSubmission reports false if submission exceeds a limit.
func (q *queue) addSubmission(clientAddress netip.Addr, submission *proofrelayv1.ForwardedSubmission, deliver ReceiptFunc) bool {
	if !IsForwardable(submission) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.pendingCount == maxPendingSubmissions || q.clientCounts[clientAddress] == maxClientSubmissions {
		return false
	}
	q.pendingCount++
	q.clientCounts[clientAddress]++
	if len(q.open) == 0 {
		q.opened <- struct{}{}
	}
	if len(q.open) == 0 || len(q.open[len(q.open)-1].submissions) == MaxBatchLength {
		q.open = append(q.open, new(batch))
	}
	last := q.open[len(q.open)-1]
	last.submissions = append(last.submissions, submission)
	last.callbacks = append(last.callbacks, deliver)
	last.clients = append(last.clients, clientAddress)
	return true
}

// waitForBatches returns the open batches batchDelay after their first submission, or nil once ctx ends.
func (q *queue) waitForBatches(ctx context.Context) []*batch {
	if !waitForFirstEntry(ctx, q.opened, batchDelay) {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	closed := q.open
	q.open = nil
	return closed
}

// releaseBatch frees the capacity that finished occupies.
func (q *queue) releaseBatch(finished *batch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pendingCount -= len(finished.clients)
	for _, address := range finished.clients {
		if q.clientCounts[address]--; q.clientCounts[address] == 0 {
			delete(q.clientCounts, address)
		}
	}
}
