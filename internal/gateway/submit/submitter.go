// Package submit takes clients' transactions to the validators.
//
// A transaction passes four stages:
//
//  1. Submit checks what needs no state, and applies the quotas.
//  2. Its queue is flushed as a batch, whose signatures are verified together. Light senders share one queue,
//     and each heavy client has its own, so a flood never shares a request with a wallet.
//  3. The batch goes to one endpoint after another, until each transaction is accepted or several refuse it.
//     The client gets that answer.
//  4. The accepted transactions go to a second endpoint shortly afterwards, and to another after each block
//     that lacks them and after each outage, until they are executed or expired.
package submit

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/batchverify"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// Chain is what a Submitter knows of finalized blocks.
type Chain interface {
	// WatchHeight returns the latest height, and a channel that the next one closes.
	WatchHeight() (uint64, <-chan struct{})
	// HasTransaction reports whether a block is known to have executed the transaction id.
	HasTransaction(id protocol.Hash) bool
}

// Options configures a Submitter.
type Options struct {
	Identity   protocol.LedgerIdentity
	Schedule   protocol.Schedule
	Endpoints  []*client.Endpoint
	Chain      Chain
	Verifier   *batchverify.Verifier
	Registerer prometheus.Registerer
}

// Submitter is safe for concurrent use.
type Submitter struct {
	options         Options
	lifetime        context.Context
	pool            *endpoints.Pool[*client.Endpoint]
	resultCounts    *prometheus.CounterVec
	resentCount     prometheus.Counter
	outage          atomic.Pointer[outage]
	restoreRequests *semaphore.Weighted

	mutex sync.Mutex
	// openBatches holds the batches that are not yet flushed. The zero address is the queue of light senders.
	openBatches map[netip.Addr]*batch
	// pending holds the transactions that an endpoint accepted, until stage 4 ends.
	pending map[protocol.Hash]*transaction
	quotas  *quotas
}

// New returns a Submitter that works until lifetime ends.
func New(lifetime context.Context, options Options) *Submitter {
	factory := promauto.With(options.Registerer)
	s := &Submitter{
		options:  options,
		lifetime: lifetime,
		// Staying with one validator gives the ledger few, large bundles.
		pool:            endpoints.NewPool(options.Endpoints, endpoints.Options[*client.Endpoint]{StableOrder: true}),
		openBatches:     map[netip.Addr]*batch{},
		pending:         map[protocol.Hash]*transaction{},
		quotas:          newQuotas(),
		restoreRequests: semaphore.NewWeighted(maxRestoreRequests),
		resultCounts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "proofrelay_gateway_submissions_total",
			Help: "Submitted transactions, by result: accepted, unavailable, overloaded or rejected.",
		}, []string{"result"}),
		resentCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "proofrelay_gateway_resubmissions_total",
			Help: "Transactions that were sent again because a block lacked them, or after an outage.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "proofrelay_gateway_pending_transactions",
		Help: "Accepted transactions that wait for a block.",
	}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return float64(len(s.pending))
	})
	s.outage.Store(newOutage())
	go s.watchOutages()
	return s
}

// Result is the answer for one transaction.
type Result struct {
	// ID is zero if the transaction cannot be decoded.
	ID protocol.Hash
	// Rejection is nil if a validator has the transaction or a block has executed it.
	Rejection error
	// RetryDelay goes with protocol.CodeOverloaded.
	RetryDelay time.Duration
}

// Submission is one client's request. Its other fields are valid once Done is closed.
type Submission struct {
	Done    chan struct{}
	Results []Result
	// Err is set if too few endpoints answered. Some transactions may have been accepted nevertheless.
	Err error
}

// Wait returns Err once Done is closed, or the cause of the end of ctx.
func (s *Submission) Wait(ctx context.Context) error {
	select {
	case <-s.Done:
		return s.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Submit starts the submission of encoded, which must fit one bundle and executes in order.
func (s *Submitter) Submit(clientAddress netip.Addr, encoded [][]byte) *Submission {
	submission := &Submission{Done: make(chan struct{}), Results: make([]Result, len(encoded))}
	if submission.Err = s.reserveRequest(clientAddress, encoded); submission.Err != nil {
		s.resultCounts.WithLabelValues("overloaded").Add(float64(len(encoded)))
		close(submission.Done)
		return submission
	}
	request := &request{Submission: submission, clientAddress: clientAddress, weight: sumWeights(encoded)}
	for index := range encoded {
		checked, err := s.checkTransaction(encoded[index])
		submission.Results[index] = Result{ID: checked.id, Rejection: err}
		if err == nil && !checked.isExecuted {
			checked.clientAddress = clientAddress
			checked.resultIndex = index
			checked.group = orderGroup{submission: submission, sender: checked.sender}
			request.transactions = append(request.transactions, checked)
		}
	}
	s.enqueueRequest(request)
	return submission
}

// reserveRequest comes before any decoding, so that a refused flood costs almost nothing.
func (s *Submitter) reserveRequest(clientAddress netip.Addr, encoded [][]byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.quotas.reserveRequest(clientAddress, sumWeights(encoded), time.Now())
}

// GetStatus reports whether the transaction id is pending, and why validators last refused it, if they did.
func (s *Submitter) GetStatus(id protocol.Hash) (isPending bool, lastFailure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if pending := s.pending[id]; pending != nil {
		return true, pending.lastFailure
	}
	return false, nil
}

// RemoveExecuted ends the resubmission of the transactions of a finalized event.
func (s *Submitter) RemoveExecuted(included *protocol.TransactionsIncluded) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range included.Transactions {
		if executed := s.pending[included.Transactions[index].ID]; executed != nil {
			executed.isExecuted = true
			s.removePending(executed)
		}
	}
}

// removePending may be repeated. The caller holds s.mutex.
func (s *Submitter) removePending(removed *transaction) {
	if s.pending[removed.id] == removed {
		delete(s.pending, removed.id)
		s.quotas.addPending(removed, -computeWeight(removed.encoded))
	}
}
