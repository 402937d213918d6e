package mempool

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrNotReady means that the validator has not caught up with its ledger.
var ErrNotReady = errors.New("the validator has not caught up with its ledger")

// Result is the outcome of one submitted transaction.
type Result struct {
	// ID is zero if the transaction could not be decoded.
	ID protocol.Hash
	// Rejection is a *protocol.Rejection, or nil if the transaction is pooled or already executed.
	Rejection error
}

// submission is one call of Submit. transactions, checks and resultIndexes are parallel, and hold
// the transactions that passed the checks before signature verification.
type submission struct {
	clientAddress netip.Addr
	byteCount     int
	results       []Result
	transactions  []ledger.Transaction
	checks        []stateCheck
	resultIndexes []int
}

func (s *submission) getWeight() int { return computeWeight(len(s.results), s.byteCount) }

// Submit admits signed transactions, which the caller must not modify afterwards, and returns one
// result for each. Submitting a transaction again is safe. An error refuses the whole request: it is
// an *OverloadError, ErrNotReady, or a *protocol.Rejection if the request does not fit one bundle.
func (p *Pool) Submit(clientAddress netip.Addr, encodedTransactions [][]byte) ([]Result, error) {
	startTime := time.Now()
	request, err := newSubmission(clientAddress, encodedTransactions)
	if err != nil {
		return nil, err
	}
	state, err := p.beginSubmission(request)
	if err != nil {
		return nil, err
	}
	request.prepareTransactions(state, encodedTransactions)
	hasValidSignature := p.options.Bodies.Verifier().Enqueue(request.transactions).Wait()
	p.storeBundles(p.finishSubmission(request, hasValidSignature))
	p.metrics.countResults(request.results)
	p.metrics.admission.ObserveSince(startTime)
	return request.results, nil
}

func newSubmission(clientAddress netip.Addr, encodedTransactions [][]byte) (*submission, error) {
	byteCount := 0
	for _, encoded := range encodedTransactions {
		byteCount += getBundledSize(encoded)
	}
	if !fitsBundle(len(encodedTransactions), byteCount) {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "transactions", len(encodedTransactions),
			"the request has %d bytes; the limits are %d transactions and %d bytes", byteCount, protocol.MaxBundleTransactions, protocol.MaxBundleSize)
	}
	return &submission{clientAddress: clientAddress, byteCount: byteCount, results: make([]Result, len(encodedTransactions))}, nil
}

// getBundledSize returns the size of a transaction with its length prefix.
func getBundledSize(encoded []byte) int {
	var prefix [binary.MaxVarintLen64]byte
	return binary.PutUvarint(prefix[:], uint64(len(encoded))) + len(encoded)
}

func fitsBundle(transactionCount, byteCount int) bool {
	return transactionCount <= protocol.MaxBundleTransactions && byteCount <= protocol.MaxBundleSize
}

// beginSubmission counts request toward the limits, and returns the state to check it against.
func (p *Pool) beginSubmission(request *submission) (*ledger.State, error) {
	if !p.options.Tip.IsReady() {
		return nil, ErrNotReady
	}
	p.lockAtTip()
	defer p.mutex.Unlock()
	if overload := p.checkOverload(request.clientAddress); overload != nil {
		p.metrics.refusedTransactions.WithLabelValues(overload.Limit).Add(float64(len(request.results)))
		return nil, overload
	}
	p.local.unverifiedWeight += request.getWeight()
	p.limits.clients.addWeight(request.clientAddress, request.getWeight())
	return p.reservations.state, nil
}

// prepareTransactions runs the checks that are much cheaper than that of a signature.
func (s *submission) prepareTransactions(state *ledger.State, encodedTransactions [][]byte) {
	s.transactions = make([]ledger.Transaction, 0, len(encodedTransactions))
	s.checks = make([]stateCheck, 0, len(encodedTransactions))
	for index, encoded := range encodedTransactions {
		transaction, err := state.Parameters().PrepareTransaction(encoded)
		if err != nil {
			s.results[index] = Result{ID: findID(encoded), Rejection: err}
			continue
		}
		s.results[index].ID = transaction.ID
		check := checkState(state, &transaction, false)
		if err = check.rejection; err == nil {
			err = state.CheckFunds(&transaction, check.balance)
		}
		if err == nil {
			s.transactions, s.checks = append(s.transactions, transaction), append(s.checks, check)
			s.resultIndexes = append(s.resultIndexes, index)
		} else if !isDuplicate(err) {
			s.results[index].Rejection = err
		}
	}
}

// findID returns the ID of an invalid transaction, or zero if it cannot be decoded.
func findID(encoded protocol.SignedTransaction) protocol.Hash {
	if _, err := protocol.DecodeTransaction(encoded); err != nil {
		return protocol.Hash{}
	}
	return encoded.ID()
}

// finishSubmission adds the valid transactions of request to one bundle. It returns the bundles that
// it sealed.
func (p *Pool) finishSubmission(request *submission, hasValidSignature []bool) (sealed []*ledger.Bundle) {
	p.lockAtTip()
	defer p.mutex.Unlock()
	p.local.unverifiedWeight -= request.getWeight()
	p.limits.clients.addWeight(request.clientAddress, -request.getWeight())
	if slices.Contains(hasValidSignature, false) {
		p.limits.clients.lowerQuota(p.limits.now(), request.clientAddress, request.getWeight())
		p.fallbackWork.Add(uint64(fallbackWorkPerRequest + fallbackWorkPerTransaction*len(hasValidSignature)))
	}
	if !fitsBundle(len(p.open.transactions)+len(request.transactions), p.open.byteCount+request.byteCount) {
		sealed = p.sealOpenBundle(sealed)
	}
	initialWeight, firstIndex := p.open.getWeight(), len(p.open.transactions)
	for index, resultIndex := range request.resultIndexes {
		transaction, result := &request.transactions[index], &request.results[resultIndex]
		if hasValidSignature[index] {
			result.Rejection = p.addTransaction(transaction, request.checks[index])
		} else {
			result.Rejection = rejectSignature(transaction.Encoded)
		}
	}
	p.open.recordRequest(firstIndex)
	p.limits.chargeTokens(p.open.getWeight()-initialWeight, true)
	if p.open.getWeight() >= targetBundleWeight {
		sealed = p.sealOpenBundle(sealed)
	}
	return sealed
}

func rejectSignature(encoded protocol.SignedTransaction) error {
	signature := encoded.Signature()
	return protocol.Rejectf(protocol.CodeInvalidSignature, "signature", hex.EncodeToString(signature[:]), "does not match the signed bytes and the sender's key")
}

// addTransaction appends a verified transaction to the open bundle, unless it is rejected or is a
// duplicate. It requires p.mutex.
func (p *Pool) addTransaction(transaction *ledger.Transaction, check stateCheck) error {
	switch err := p.reservations.reserveTransaction(p.open, transaction, check); {
	case err == nil:
		p.open.transactions = append(p.open.transactions, *transaction)
		p.open.byteCount += getBundledSize(transaction.Encoded)
	case errors.Is(err, errAlreadyPooled):
		// The bundle's origin may have failed before it reached the other validators.
		p.reservations.findHolder(transaction.ID).resendAfterBlocks = resubmittedResendBlocks
	case !isDuplicate(err):
		return err
	}
	return nil
}
