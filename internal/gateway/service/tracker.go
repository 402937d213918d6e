package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The states of a transaction, in the order in which it can pass them.
const (
	stateUnknown      = proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN
	statePending      = proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING
	stateRejected     = proofrelayv1.TransactionState_TRANSACTION_STATE_REJECTED
	stateNotIncluded  = proofrelayv1.TransactionState_TRANSACTION_STATE_NOT_INCLUDED
	stateExecuted     = proofrelayv1.TransactionState_TRANSACTION_STATE_EXECUTED
	stateSaved        = proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED
	stateCredited     = proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED
	stateAcknowledged = proofrelayv1.TransactionState_TRANSACTION_STATE_ACKNOWLEDGED
	stateRefunded     = proofrelayv1.TransactionState_TRANSACTION_STATE_REFUNDED
)

var transferStates = [...]proofrelayv1.TransactionState{
	lightclient.OutcomeIncluded:     stateSaved,
	lightclient.OutcomeCredited:     stateCredited,
	lightclient.OutcomeAcknowledged: stateAcknowledged,
	lightclient.OutcomeRefunded:     stateRefunded,
}

// Update is a state of a transaction, or a heartbeat.
type Update struct {
	*proofrelayv1.WatchTransactionResponse
	// Ledger is nil if the transaction's ledger is not known, and Transaction unless a block executed it.
	Ledger      *mirror.Ledger
	Transaction *index.Transaction
	// Decline is nil unless the destination declined the transfer.
	Decline *protocol.Decline
	// ProofParts stands for Proof until EncodeProof, so that a transport can replace its headers first.
	ProofParts *lightclient.TransferProof
}

// EncodeProof sets Proof from ProofParts, if there are any, and returns u.
func (u Update) EncodeProof() Update {
	if u.ProofParts != nil {
		u.Proof = u.ProofParts.Encode()
	}
	return u
}

// tracker holds what is known of one transaction.
type tracker struct {
	ledger    *mirror.Ledger
	reference upstream.Reference
	// firstSignedHeight is the first height at which the signed bytes are valid, or 0 without them.
	firstSignedHeight uint64

	state proofrelayv1.TransactionState
	// transaction is set from stateExecuted on.
	transaction *index.Transaction
	// From firstIndexedHeight on, the search for the transaction's outcome had no gap.
	firstIndexedHeight uint64
	// declined is set from the index, and decline once its cause is looked up.
	declined *index.DeclinedPacket
	decline  *mirror.Decline
	// rejection goes with stateRejected or statePending.
	rejection error
	// attestations and signingHeader go with stateNotIncluded.
	attestations  []*proofrelayv1.NonInclusionStatement
	signingHeader []byte
}

func (t *tracker) isFinal() bool {
	return t.state == stateRejected || t.state == stateNotIncluded || (t.transaction != nil && t.transaction.IsFinal())
}

// refreshState reads the gateway's own data.
func (t *tracker) refreshState() (err error) {
	if t.transaction == nil {
		// The pool is read first, so that a transaction that moves to a block meanwhile is seen in one of them.
		t.refreshPoolState()
		if t.transaction, err = t.ledger.Index.GetInclusionSince(t.reference.ID, max(t.firstSignedHeight, 1)); t.transaction == nil {
			return err
		}
	}
	t.firstIndexedHeight = t.ledger.Index.GetLatestRange().First
	err = t.transaction.RefreshOutcome()
	t.rejection = nil
	t.state = stateExecuted
	if t.transaction.Kind == protocol.OperationTransfer {
		t.state = transferStates[t.transaction.Outcome]
	}
	if err == nil && t.declined == nil {
		t.declined, err = t.transaction.FindDecline()
	}
	return err
}

func (t *tracker) refreshPoolState() {
	t.state = max(t.state, stateUnknown)
	if isPending, lastFailure := t.ledger.Submitter.GetStatus(t.reference.ID); isPending && t.state <= statePending {
		t.state = statePending
		t.rejection = lastFailure
		if protocol.GetRejectionCode(lastFailure) == protocol.CodePaymentIDUsed {
			t.state = stateRejected
		}
	}
}

// checkSettlementVisible fails if the settlement of an unsettled transfer may be in a block that the index lacks.
func (t *tracker) checkSettlementVisible() error {
	gap := eventlog.HeightRange{First: t.transaction.Height() + 1, Last: t.firstIndexedHeight - 1}
	if t.isFinal() || t.firstIndexedHeight <= gap.First {
		return nil
	}
	return cmp.Or(t.ledger.CheckCopied(gap), t.describeGap(gap))
}

func (t *tracker) describeGap(gap eventlog.HeightRange) error {
	code := connect.CodeOutOfRange
	if t.ledger.Index.GetLatestRange().First <= gap.First {
		code = connect.CodeUnavailable // It has just been copied.
	}
	return connect.NewError(code, fmt.Errorf("the transfer was saved at height %d of ledger %s, but its outcome may be in a block up to "+
		"height %d that the gateway lacks", t.transaction.Height(), t.ledger.ID(), gap.Last))
}

// checkStillSaved fails if stateSaved may only reflect a gap in an index.
func (t *tracker) checkStillSaved() error {
	if t.state != stateSaved {
		return nil
	}
	destination := t.ledger.Counterparty
	err := t.checkSettlementVisible()
	if err == nil && t.declined == nil && t.transaction.Height() < destination.GetFirstDeliverableHeight() {
		// This ends with the settlement, which the gateway will see.
		return connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("the transfer is saved, but its credit may be in a block of ledger %s that the gateway lacks", destination.ID()))
	}
	return err
}

// awaitsRefund reports whether the source's next block can refund a transfer in stateSaved.
func (t *tracker) awaitsRefund() bool {
	packet, isOrdered, err := t.transaction.ReadPacket()
	return err != nil || isOrdered || t.declined != nil || t.ledger.Counterparty.Follower.GetTip().Height >= packet.TimeoutHeight
}

// proveNonInclusion asks the validators about a transaction that has expired and is not in the index.
func (t *tracker) proveNonInclusion(ctx context.Context) (err error) {
	tip := t.ledger.Follower.GetTip()
	if t.transaction != nil || !t.reference.HasExpired(tip.Height) {
		return nil
	}
	if t.attestations, err = t.ledger.Source.CollectNonInclusion(ctx, t.reference, tip.Header.Header); len(t.attestations) > 0 {
		t.state = stateNotIncluded
		t.signingHeader = tip.Header.Encoded
	}
	if executed, isExecuted := errors.AsType[*upstream.ExecutedError](err); isExecuted && !t.lacksBlock(executed.Height) {
		return nil // A later refreshState finds the transaction.
	}
	if connect.CodeOf(err) == connect.CodeOutOfRange {
		// An archive may still supply the block.
		return cmp.Or(t.ledger.CheckCopied(eventlog.HeightRange{First: t.reference.FirstValidHeight, Last: t.reference.ValidUntilHeight}), err)
	}
	return err
}

// lacksBlock reports whether height is below the latest indexed one, and not indexed.
func (t *tracker) lacksBlock(height uint64) bool {
	return height < t.ledger.Index.GetLatestRange().First && !t.ledger.Index.GetRanges().Contains(height)
}

func (t *tracker) describeHeartbeat() Update {
	return Update{Ledger: t.ledger, WatchTransactionResponse: &proofrelayv1.WatchTransactionResponse{
		SourceHeight:      t.ledger.Follower.GetTip().Height,
		DestinationHeight: t.ledger.Counterparty.Follower.GetTip().Height,
	}}
}

func (t *tracker) describeState() Update {
	update := t.describeHeartbeat()
	update.State = t.state
	update.Rejection = apiserver.ConvertRejection(t.rejection)
	update.Statements = t.attestations
	update.Header = t.signingHeader
	if update.Transaction = t.transaction; t.transaction != nil {
		update.ProofParts = t.transaction.BuildProof()
	}
	if t.decline != nil {
		update.Decline = t.decline.Decline
		update.DeclineProof = t.decline.Proof
	}
	return update
}
