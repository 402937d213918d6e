package txquery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// searchResponse is a response that says in which heights its endpoint looked.
type searchResponse interface {
	GetFirstHeight() uint64
	GetSearchedRanges() []*proofrelayv1.HeightRange
}

// hasSearched reports whether response searched each height from firstHeight up to lastHeight or, if that is
// lower, up to its endpoint's latest block.
func hasSearched(response searchResponse, firstHeight, lastHeight uint64) bool {
	return response.GetFirstHeight() <= firstHeight ||
		slices.ContainsFunc(response.GetSearchedRanges(), func(searched *proofrelayv1.HeightRange) bool {
			return searched.GetFirstHeight() <= firstHeight && searched.GetLastHeight() >= lastHeight
		})
}

// absenceTally collects the answers of endpoints that did not find a transaction in a block.
type absenceTally struct {
	ledger *chain.Ledger
	// attestations.Required has the only heights that can execute the transaction. Unless isWindowKnown, that is
	// every height.
	attestations  trust.AttestationTally
	isWindowKnown bool
	// includedHeight is that of the reference.
	includedHeight uint64
	// waitDuration lets an endpoint reach the end of the window, if that is a block which may be only moments old.
	waitDuration time.Duration

	answers map[*remote.Endpoint]TransactionAnswer
	// untrustedEndpoints has a key for each *Endpoint that served a header from before the network file's validator
	// set. Requests write it concurrently.
	untrustedEndpoints sync.Map
	// confirmationErr is why the set whose attestations count could not be confirmed.
	confirmationErr error
}

func newAbsenceTally(ledger *chain.Ledger, reference txstatus.Reference) *absenceTally {
	tally := &absenceTally{ledger: ledger, includedHeight: txstatus.GetIncludedHeight(reference), answers: make(map[*remote.Endpoint]TransactionAnswer)}
	required := protocol.NonInclusion{LedgerID: ledger.ID(), TransactionID: reference.ID, FirstHeight: 1, LastHeight: math.MaxUint64}
	if transaction := txstatus.DecodeTransaction(reference); transaction != nil {
		required.FirstHeight = transaction.GetFirstValidHeight(ledger.Schedule().BlockInterval)
		required.LastHeight = transaction.ValidUntilHeight
		tally.isWindowKnown = true
	}
	tally.attestations.Required = required
	return tally
}

// BuildTransactionQuery returns the query for reference, with its validity window if that is known.
func BuildTransactionQuery(ledger *chain.Ledger, reference txstatus.Reference) *proofrelayv1.GetTransactionRequest {
	return newAbsenceTally(ledger, reference).buildQuery()
}

// endWindowAt records that no block above the finalized height can execute the transaction.
func (t *absenceTally) endWindowAt(height uint64) {
	required := &t.attestations.Required
	required.FirstHeight = min(required.FirstHeight, height)
	required.LastHeight = min(required.LastHeight, height)
	t.waitDuration = remote.QuorumGracePeriod
}

func (t *absenceTally) buildQuery() *proofrelayv1.GetTransactionRequest {
	required := &t.attestations.Required
	query := &proofrelayv1.GetTransactionRequest{Id: required.TransactionID.String(), WaitMs: uint32(t.waitDuration.Milliseconds())}
	if t.isWindowKnown {
		query.FirstValidHeight = required.FirstHeight
		query.ValidUntilHeight = required.LastHeight
	}
	return query
}

// addAttestations completes the answer to query with its endpoint's unverified attestations. A gateway forwards those
// of several validators.
func addAttestations(
	ctx context.Context, l *chain.Ledger, query *proofrelayv1.GetTransactionRequest, answer *TransactionAnswer,
) error {
	validUntilHeight := query.GetValidUntilHeight()
	isExpired := validUntilHeight != 0 && answer.message.GetLastHeight() >= validUntilHeight
	isComplete := answer.message.GetFirstHeight() <= max(query.GetFirstValidHeight(), 1)
	if !answer.endpoint.IsGateway() || (!isExpired && isComplete) {
		answer.attestations = trust.ListAttestations(answer.message)
		return nil
	}
	forwarded, err := remote.GetTransferProofMethod.CallAt(ctx, answer.endpoint, &proofrelayv1.GetTransferProofRequest{
		LedgerId:         l.ID(),
		Id:               query.GetId(),
		FirstValidHeight: query.GetFirstValidHeight(),
		ValidUntilHeight: validUntilHeight,
	})
	if !isComplete {
		answer.mayCopyGaps = slices.ContainsFunc(forwarded.GetCoverage(), (*proofrelayv1.LedgerCoverage).GetMayCopyGaps)
	}
	// After any other failure, the gateway may still have the proof of a transfer in flight.
	if !isExpired && (err == nil || remote.IsOutOfRange(err) || connect.CodeOf(err) == connect.CodeUnimplemented) {
		return nil // The answer to query stands without a proof.
	}
	if answer.hasPrunedValidators = remote.IsOutOfRange(err); answer.hasPrunedValidators {
		return nil
	}
	answer.attestations = forwarded.GetStatus().GetStatements()
	return err
}

// addAnswer asks for every endpoint's answer if a slow one could decide the result, by its voting
// power or by its longer history.
func (t *absenceTally) addAnswer(ctx context.Context, answer TransactionAnswer, cutoff bootclock.Time) remote.QuorumAction {
	t.answers[answer.endpoint] = answer
	if t.isWindowKnown && len(answer.attestations) > 0 && t.attestations.Validators == nil && t.confirmationErr == nil {
		t.confirmationErr = t.confirmValidators(ctx, answer.endpoint, cutoff)
	}
	t.attestations.Add(answer.attestations)
	switch _, pruned := t.countHistories(); {
	case t.attestations.IsComplete():
		return remote.StopWaiting
	case pruned.CountParties() > 0:
		return remote.AwaitAllProcesses
	case len(t.attestations.Counted) > 0:
		return remote.AwaitAll
	default:
		return remote.AwaitTwoThirds
	}
}

// confirmValidators sets the validators whose attestations count, once a confirmed header has reached the end of
// the window. A third of a retired set's keys can sign attestations but no such header, so stale claims about the
// current set do not suffice for a forgery.
func (t *absenceTally) confirmValidators(ctx context.Context, endpoint *remote.Endpoint, cutoff bootclock.Time) error {
	tracker := t.ledger.Tracker
	if lastHeight := t.attestations.Required.LastHeight; tracker.GetVerifiedHeight() < lastHeight {
		if tip, err := t.ledger.GetTip(ctx); err != nil || tip.Height() < lastHeight {
			return err
		}
	}
	current, err := t.ledger.ConfirmSigningState(ctx, cutoff)
	if err != nil {
		return err
	}
	if current.ActivationHeight != 0 {
		t.attestations.Required.NetworkID = t.ledger.Identity().NetworkID
	}
	// If endpoint withholds the set changes, the next one with attestations supplies them.
	t.attestations.Validators, _ = tracker.ResolveSet(current.ValidatorsHash, remote.ListSetChanges(ctx, endpoint))
	return nil
}

// countHistories divides the endpoints by whether they claim to have all blocks of the validity window.
func (t *absenceTally) countHistories() (complete, pruned trust.Tally) {
	for endpoint, answer := range t.answers {
		if !answer.hasPrunedValidators && hasSearched(answer.message, t.attestations.Required.FirstHeight, t.attestations.Required.LastHeight) {
			complete.Add(endpoint.Party)
		} else {
			pruned.Add(endpoint.Party)
		}
	}
	return complete, pruned
}

func (t *absenceTally) buildStatus() (*txstatus.Status, error) {
	if t.confirmationErr != nil {
		return nil, t.confirmationErr
	}
	status := &txstatus.Status{ID: t.attestations.Required.TransactionID, State: txstatus.StateUnknown}
	for _, answer := range t.answers {
		message := answer.message
		if message.GetPooled() {
			status.State = txstatus.StatePending
		}
		if failure := remote.ConvertRejection(message.GetLastFailure()); failure != nil {
			status.LastFailure = failure
		}
	}
	if t.attestations.IsComplete() {
		status.State = txstatus.StateNotIncluded
	} else if complete, pruned := t.countHistories(); t.ledger.HasQuorum(pruned) && !t.ledger.HasQuorum(complete) {
		txstatus.SetCause(status, t.buildPruningError())
	}
	return status, nil
}

// buildPruningError counts an endpoint of untrustedEndpoints as one that has answered, since no retry changes its header.
func (t *absenceTally) buildPruningError() error {
	answered := make(remote.EndpointSet)
	hasUntrustedHeader := false
	for _, endpoint := range t.ledger.ListAllEndpoints() {
		answer, hasAnswer := t.answers[endpoint]
		if answer.mayCopyGaps {
			return fmt.Errorf("%w: the endpoints of ledger %s lack blocks that may have the transaction, and gateway %s may still copy them",
				sdkerr.ErrArchiveUnavailable, t.ledger.ID(), endpoint.URL)
		}
		_, isUntrusted := t.untrustedEndpoints.Load(endpoint)
		answered[endpoint] = hasAnswer || isUntrusted
		hasUntrustedHeader = hasUntrustedHeader || isUntrusted
	}
	err := t.ledger.NewPruningError(answered,
		fmt.Sprintf("the endpoints of %s lack blocks from height %d on", t.ledger.ID(), t.attestations.Required.FirstHeight))
	if hasUntrustedHeader && errors.Is(err, sdkerr.ErrHistoryPruned) {
		return remote.AddUntrustedCause(err)
	}
	return err
}
