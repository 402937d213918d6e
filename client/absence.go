package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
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
	ledger *Ledger
	id     protocol.Hash
	// Only a block from firstHeight to lastHeight can execute the transaction. Unless isWindowKnown, they
	// span every height.
	firstHeight   uint64
	lastHeight    uint64
	isWindowKnown bool

	answers map[*Endpoint]*proofrelayv1.GetTransactionResponse
	// signers holds each current validator that signed a statement for the whole validity window.
	signers     map[protocol.PublicKey]bool
	signedPower uint64
	// tip names the set whose statements count. It is fetched when the first one arrives.
	tip    *lightclient.Header
	tipErr error
	// validators is kept here because the Ledger can evict it, and any power exceeds a third of an empty set.
	validators protocol.ValidatorSet
}

func newAbsenceTally(ledger *Ledger, reference Reference) *absenceTally {
	tally := &absenceTally{
		ledger:      ledger,
		id:          reference.ID,
		firstHeight: 1,
		lastHeight:  math.MaxUint64,
		answers:     make(map[*Endpoint]*proofrelayv1.GetTransactionResponse),
		signers:     make(map[protocol.PublicKey]bool),
	}
	if transaction := reference.decodeTransaction(); transaction != nil {
		tally.firstHeight = transaction.GetFirstValidHeight(ledger.schedule.BlockInterval)
		tally.lastHeight = transaction.ValidUntilHeight
		tally.isWindowKnown = true
	}
	return tally
}

func (t *absenceTally) buildQuery() *proofrelayv1.GetTransactionRequest {
	query := &proofrelayv1.GetTransactionRequest{Id: t.id.String()}
	if t.isWindowKnown {
		query.FirstValidHeight = t.firstHeight
		query.ValidUntilHeight = t.lastHeight
	}
	return query
}

// listStatements returns the unverified statements of an endpoint that gave answer to query. A gateway
// forwards those of several validators.
func (l *Ledger) listStatements(
	ctx context.Context, query *proofrelayv1.GetTransactionRequest, answer transactionAnswer,
) ([]*proofrelayv1.NonInclusionStatement, error) {
	message := answer.message
	if answer.endpoint.IsGateway() && query.GetValidUntilHeight() != 0 &&
		message.GetLastHeight() >= query.GetValidUntilHeight() {
		forwarded, err := getTransferProofMethod.callAt(ctx, answer.endpoint, &proofrelayv1.GetTransferProofRequest{
			LedgerId:         l.ID(),
			Id:               query.GetId(),
			FirstValidHeight: query.GetFirstValidHeight(),
			ValidUntilHeight: query.GetValidUntilHeight(),
		})
		statements := forwarded.GetStatus().GetStatements()
		return statements[:min(len(statements), protocol.MaxValidators)], err
	}
	if message.GetNonInclusion() == nil {
		return nil, nil
	}
	return []*proofrelayv1.NonInclusionStatement{
		{FirstHeight: message.GetFirstHeight(), LastHeight: message.GetLastHeight(), Signature: message.GetNonInclusion()},
	}, nil
}

// addAnswer asks for every endpoint's answer if a slow one could decide the result, by its voting
// power or by its longer history.
func (t *absenceTally) addAnswer(ctx context.Context, answer transactionAnswer) quorumAction {
	t.answers[answer.endpoint] = answer.message
	if len(answer.statements) > 0 && t.tip == nil && t.tipErr == nil {
		tip, err := t.ledger.getRecentTip(ctx)
		t.tip = tip.header
		t.tipErr = err
		if err == nil {
			t.validators = t.ledger.GetValidators(tip.header)
		}
	}
	for _, statement := range answer.statements {
		t.addStatement(statement)
	}
	switch _, pruned := t.countHistories(); {
	case t.isFinal():
		return stopWaiting
	case len(t.signers) > 0 || pruned.countAll() > 0:
		return awaitAll
	default:
		return awaitTwoThirds
	}
}

// addStatement counts the signer of message if it is a current validator and covers the whole validity window.
func (t *absenceTally) addStatement(message *proofrelayv1.NonInclusionStatement) {
	signature := message.GetSignature().GetSignature()
	signer, err := protocol.ParsePublicKey("public_key", message.GetSignature().GetPublicKey())
	coversWindow := t.isWindowKnown && message.GetFirstHeight() <= t.firstHeight &&
		message.GetLastHeight() >= t.lastHeight
	if err != nil || t.tip == nil || t.signers[signer] || !coversWindow || len(signature) != protocol.SignatureSize {
		return
	}
	statement := protocol.NonInclusion{
		NetworkID:     t.tip.Trailer.NetworkID,
		LedgerID:      t.ledger.ID(),
		TransactionID: t.id,
		FirstHeight:   message.GetFirstHeight(),
		LastHeight:    message.GetLastHeight(),
	}
	power := t.validators.GetPower(signer)
	if power > 0 && signer.Verify(statement.GetSignedBytes(), protocol.Signature(signature)) {
		t.signers[signer] = true
		t.signedPower += power
	}
}

// isFinal reports whether the signers hold more than a third of the current voting power.
func (t *absenceTally) isFinal() bool {
	return t.signedPower > 0 && t.validators.ExceedsOneThird(t.signedPower)
}

// countHistories divides the endpoints by whether they claim to have all blocks of the validity window.
func (t *absenceTally) countHistories() (complete, pruned endpointTally) {
	for endpoint, message := range t.answers {
		if hasSearched(message, t.firstHeight, t.lastHeight) {
			complete = complete.addEndpoint(endpoint)
		} else {
			pruned = pruned.addEndpoint(endpoint)
		}
	}
	return complete, pruned
}

func (t *absenceTally) buildStatus() (*Status, error) {
	if t.tipErr != nil {
		return nil, t.tipErr
	}
	status := &Status{ID: t.id, State: StateUnknown}
	for _, message := range t.answers {
		if message.GetPooled() {
			status.State = StatePending
		}
		if failure := convertRejection(message.GetLastFailure()); failure != nil {
			status.LastFailure = failure
		}
	}
	if t.isFinal() {
		status.State = StateNotIncluded
	} else if complete, pruned := t.countHistories(); t.ledger.isQuorum(pruned) && !t.ledger.isQuorum(complete) {
		status.HistoryIncomplete = true
		status.Cause = fmt.Errorf("%w: the endpoints of %s lack blocks from height %d on",
			ErrHistoryPruned, t.ledger.ID(), t.firstHeight)
	}
	return status, nil
}
