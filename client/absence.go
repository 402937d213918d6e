package client

import (
	"context"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// absenceTally collects the answers of validators that did not find a transaction in a block.
type absenceTally struct {
	ledger    *Ledger
	reference Reference
	// windowStart is the lowest height that could have executed the transaction.
	windowStart uint64
	answers     map[*Endpoint]*proofrelayv1.GetTransactionResponse
	// signers holds each key that signed a statement for the whole validity window.
	signers map[protocol.PublicKey]bool
	// tip names the set whose statements count. It is fetched when the first one arrives.
	tip    *lightclient.Header
	tipErr error
}

func newAbsenceTally(ledger *Ledger, reference Reference) *absenceTally {
	windowLength := protocol.GetMaxValidityBlocks(ledger.schedule.BlockInterval)
	return &absenceTally{
		ledger: ledger, reference: reference, windowStart: max(reference.ValidUntilHeight, windowLength+1) - windowLength,
		answers: make(map[*Endpoint]*proofrelayv1.GetTransactionResponse), signers: make(map[protocol.PublicKey]bool),
	}
}

// addAnswer asks for every validator's answer if a slow one could decide the result, by its voting
// power or by its longer history.
func (t *absenceTally) addAnswer(ctx context.Context, answer transactionAnswer) quorumAction {
	t.answers[answer.endpoint] = answer.message
	if signer, ok := t.verifyStatement(answer.message); ok {
		if len(t.signers) == 0 {
			t.tip, t.tipErr = t.ledger.getRecentTip(ctx)
		}
		t.signers[signer] = true
	}
	switch {
	case t.isFinal():
		return stopWaiting
	case len(t.signers) > 0 || t.countPruned() > 0:
		return awaitAll
	default:
		return awaitTwoThirds
	}
}

// verifyStatement returns the signer of message's statement, if it covers the whole validity window.
func (t *absenceTally) verifyStatement(message *proofrelayv1.GetTransactionResponse) (signer protocol.PublicKey, ok bool) {
	statement := protocol.NonInclusion{LedgerID: t.ledger.ID(), TransactionID: t.reference.ID, FirstHeight: message.GetFirstHeight(), LastHeight: message.GetLastHeight()}
	coversWindow := t.reference.ValidUntilHeight != 0 && statement.FirstHeight <= t.windowStart && statement.LastHeight >= t.reference.ValidUntilHeight
	signature := message.GetNonInclusion().GetSignature()
	if !coversWindow || len(signature) != protocol.SignatureSize {
		return signer, false
	}
	signer, err := protocol.ParsePublicKey("public_key", message.GetNonInclusion().GetPublicKey())
	return signer, err == nil && (t.signers[signer] || signer.Verify(statement.GetSignedBytes(), protocol.Signature(signature)))
}

// isFinal reports whether the signers hold more than a third of the current voting power.
func (t *absenceTally) isFinal() bool {
	if t.tip == nil {
		return false
	}
	validators := t.ledger.GetValidators(t.tip)
	var signedPower uint64
	for signer := range t.signers {
		signedPower += validators.GetPower(signer)
	}
	return validators.ExceedsOneThird(signedPower)
}

// countPruned returns how many validators claim to lack the start of the validity window.
func (t *absenceTally) countPruned() (prunedCount int) {
	for _, message := range t.answers {
		if message.GetFirstHeight() > t.windowStart {
			prunedCount++
		}
	}
	return prunedCount
}

func (t *absenceTally) buildStatus() (*Status, error) {
	if t.tipErr != nil {
		return nil, t.tipErr
	}
	status := &Status{ID: t.reference.ID, State: StateUnknown}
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
		return status, nil
	}
	prunedCount := t.countPruned()
	status.HistoryIncomplete = t.ledger.exceedsOneThird(prunedCount) && !t.ledger.exceedsOneThird(len(t.answers)-prunedCount)
	return status, nil
}
