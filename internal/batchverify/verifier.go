// Package batchverify verifies transaction signatures in batches that concurrent callers share, so
// that small requests cost as little per signature as large ones.
//
// Verification follows ZIP-215, under which the result for a signature does not depend on the
// other members of its batch. Batches run in FIFO order on a bounded number of cores.
package batchverify

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// fullBatchSize is where the cost per signature stops falling noticeably.
	fullBatchSize = 1024
	// One call of Enqueue may extend a batch to maxBatchSize. A bundle under load is slightly larger than
	// fullBatchSize, and its remainder would otherwise form a small, expensive batch.
	maxBatchSize = 2 * fullBatchSize
	// coalescingDelay is the longest time that a signature waits for others to share its batch.
	coalescingDelay = 4 * time.Millisecond
)

// Verifier is safe for concurrent use. It has goroutines only while it has work.
type Verifier struct {
	maxWorkers    int
	backlog       atomic.Int64
	verifiedCount atomic.Uint64

	mutex sync.Mutex
	// queue holds the batches that have not started. The last one grows until it is full or starts.
	queue       []*batch
	workerCount int
}

type batch struct {
	transactions []protocol.SignedTransaction
	// isDue is set once the batch is full or coalescingDelay old.
	isDue bool
	// isValid has one result per transaction once done is closed.
	isValid []bool
	done    chan struct{}
}

// VerificationFuture is the result of one call of Enqueue. The zero value has no transactions.
type VerificationFuture struct{ spans []span }

// span is the index range [start, end) of a batch.
type span struct {
	batch      *batch
	start, end int
}

// New returns a Verifier that leaves a quarter of the cores to consensus and execution.
func New() *Verifier {
	return &Verifier{maxWorkers: max(1, runtime.GOMAXPROCS(0)*3/4)}
}

// Enqueue starts the verification of transactions and does not block. The caller bounds the backlog.
func (v *Verifier) Enqueue(transactions []ledger.Transaction) (future VerificationFuture) {
	v.backlog.Add(int64(len(transactions)))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for len(transactions) > 0 {
		open := v.getOpenBatch()
		start := len(open.transactions)
		count := len(transactions)
		if start+count > maxBatchSize {
			count = fullBatchSize - start
		}
		open.transactions = slices.Grow(open.transactions, count)
		for index := range count {
			open.transactions = append(open.transactions, transactions[index].Encoded)
		}
		transactions = transactions[count:]
		future.spans = append(future.spans, span{batch: open, start: start, end: start + count})
		if start+count >= fullBatchSize {
			v.markDue(open)
		}
	}
	return future
}

// Backlog returns the number of signatures that are queued or being verified.
func (v *Verifier) Backlog() int { return int(v.backlog.Load()) }

// VerifiedCount returns the number of signatures checked so far, valid or not.
func (v *Verifier) VerifiedCount() uint64 { return v.verifiedCount.Load() }

// Wait returns, for each enqueued transaction in order, whether its signature is valid.
func (f VerificationFuture) Wait() (isValid []bool) {
	for _, part := range f.spans {
		<-part.batch.done
		isValid = append(isValid, part.batch.isValid[part.start:part.end]...)
	}
	return isValid
}

// getOpenBatch returns a queued batch that is not full. The caller holds v.mutex.
func (v *Verifier) getOpenBatch() *batch {
	if count := len(v.queue); count > 0 && len(v.queue[count-1].transactions) < fullBatchSize {
		return v.queue[count-1]
	}
	open := &batch{done: make(chan struct{})}
	v.queue = append(v.queue, open)
	time.AfterFunc(coalescingDelay, func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.markDue(open)
	})
	return open
}

// markDue lets due start. The caller holds v.mutex.
func (v *Verifier) markDue(due *batch) {
	if !due.isDue && v.workerCount < v.maxWorkers {
		v.workerCount++
		go v.runWorker()
	}
	due.isDue = true
}

func (v *Verifier) runWorker() {
	for next := v.takeDueBatch(); next != nil; next = v.takeDueBatch() {
		next.isValid = verifySignatures(next.transactions)
		next.transactions = nil // A retained VerificationFuture must not retain other callers' bytes.
		v.backlog.Add(-int64(len(next.isValid)))
		v.verifiedCount.Add(uint64(len(next.isValid)))
		close(next.done)
	}
}

// takeDueBatch dequeues the oldest batch if it is due. Otherwise it returns nil, and the calling
// worker must exit.
func (v *Verifier) takeDueBatch() *batch {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.queue) == 0 || !v.queue[0].isDue {
		v.workerCount--
		return nil
	}
	next := v.queue[0]
	v.queue = v.queue[1:]
	return next
}
