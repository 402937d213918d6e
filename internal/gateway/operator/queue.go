package operator

import (
	"context"
	"net/netip"
	"sync"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/trust"
)

// At most one batch starts per batchDelay, and each ends within batchTimeout, so batches hold at most 100 MiB.
const (
	// batchDelay gathers the transactions that one answer of a validator accepts.
	batchDelay = 10 * time.Millisecond
	// MaxBatchLength is the most submissions in one ConfirmSubmissions request.
	MaxBatchLength       = 256
	maxClientSubmissions = 16
	maxTransactionBytes  = 1024
	// MaxRequestBytes fits a full batch with its ledger IDs and challenges.
	MaxRequestBytes = MaxBatchLength * (maxTransactionBytes + 128)
)

// ReceiptFunc passes a receipt to its wallet.
type ReceiptFunc func(*proofrelayv1.SubmissionReceipt)

// batch has one callback for each submission.
type batch struct {
	submissions  []*proofrelayv1.ForwardedSubmission
	callbacks    []ReceiptFunc
	clientCounts map[netip.Addr]int
}

// queue gathers submissions into batches, for one consumer.
type queue struct {
	// opened gets a value when open becomes non-nil. The consumer takes it before it resets open.
	opened chan struct{}

	mutex sync.Mutex
	open  *batch
}

func newQueue() queue { return queue{opened: make(chan struct{}, 1)} }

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
	if q.open == nil {
		q.open = &batch{clientCounts: make(map[netip.Addr]int)}
		q.opened <- struct{}{}
	}
	if len(q.open.submissions) == MaxBatchLength || q.open.clientCounts[clientAddress] == maxClientSubmissions {
		return false
	}
	q.open.clientCounts[clientAddress]++
	q.open.submissions = append(q.open.submissions, submission)
	q.open.callbacks = append(q.open.callbacks, deliver)
	return true
}

// waitForBatch returns a batch batchDelay after its first submission, or nil once ctx ends.
func (q *queue) waitForBatch(ctx context.Context) *batch {
	select {
	case <-q.opened:
	case <-ctx.Done():
	}
	if poll.Sleep(ctx, batchDelay) != nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	closed := q.open
	q.open = nil
	return closed
}
