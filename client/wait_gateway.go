package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// streamEndTimeout bounds the wait for the end of a stream after its last state.
const streamEndTimeout = 100 * time.Millisecond

// overdueCountPerQuorum is how many gateways in a row are overdue before a quorum is asked.
const overdueCountPerQuorum = 4

// relayOverdueCountPerQuorum replaces it for an included transfer, and takes about two minutes.
const relayOverdueCountPerQuorum = 6

// recheckDelay is the mean time that the second gateway gets, from its first message, to show an overdue state.
const recheckDelay = time.Second

// recheckPhase keeps a wait from depending on one gateway for a whole further slot. The gateway that missed the
// deadline may only have been slow, and the next one may withhold the state. A third one is asked once per state, so
// that a real delay adds one request.
type recheckPhase int

const (
	recheckUnused recheckPhase = iota
	recheckRunning
	recheckFinished
)

// Reasons for which a stream ends before the wait does.
var (
	errOverdue       = errors.New("the next state is overdue")
	errNoHeartbeat   = errors.New("the heartbeat is overdue")
	errStreamEnded   = errors.New("the stream ended before the awaited state")
	errUnprovenState = errors.New("the state has no transfer proof")
)

var streamStates = map[State]proofrelayv1.TransactionState{
	StateSaved:        proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED,
	StateUndetermined: proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED,
	StateCredited:     proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED,
}

// watchGateway follows one stream of gateway, and reports whether a quorum must be asked next.
func (w *waiter) watchGateway(ctx context.Context, gateway *Endpoint) (needsQuorum bool) {
	if w.signed != nil && !w.isIncluded() {
		w.startBackupSubmission(ctx, gateway)
	}
	switch err := w.followStream(ctx, gateway); {
	case err == nil || ctx.Err() != nil:
		return false
	case errors.Is(err, errUnprovenState):
		w.ledger.pool.Demote(gateway)
		return true
	case errors.Is(err, errOverdue):
		// A quorum's answers have whole batches, so a late block must not make every waiting wallet ask for them.
		w.ledger.pool.Demote(gateway)
		if w.recheck == recheckRunning {
			w.recheck = recheckFinished
			return false
		}
		if w.recheck == recheckUnused && len(w.ledger.gateways) > 1 {
			w.recheck = recheckRunning
		}
		w.overdueCount++
		if w.isIncluded() {
			// All wallets get here when relaying stops, and a quorum cannot advance a saved transfer.
			return w.overdueCount%relayOverdueCountPerQuorum == 0
		}
		return w.overdueCount%overdueCountPerQuorum == 0
	default:
		w.ledger.pool.Suspend(gateway, err)
		_ = sleepFor(ctx, w.recordStreamFailure(err))
		if w.failureCount%len(w.ledger.gateways) != 0 {
			return false
		}
		// Every gateway has failed. A quorum also reveals a cause that no retry can fix.
		_ = sleepFor(ctx, rand.N(applyBackoff(retryInterval, w.failureCount/len(w.ledger.gateways))))
		return true
	}
}

// followStream records each proven state until the wait is done, or returns why the stream ended earlier.
func (w *waiter) followStream(ctx context.Context, gateway *Endpoint) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	heartbeatTimer := time.AfterFunc(computeSilenceTimeout(0, w.failureCount), func() { cancel(errNoHeartbeat) })
	defer heartbeatTimer.Stop()
	overdueTimer := time.AfterFunc(time.Until(w.overdueTime), func() { cancel(errOverdue) })
	defer overdueTimer.Stop()

	stream, err := watchMethod.newClient(gateway).CallServerStream(ctx, connect.NewRequest(w.buildWatchRequest()))
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer func() {
		cancel(nil) // Close would otherwise read until the gateway ends the stream.
		_ = stream.Close()
	}()
	for messageCount := 1; stream.Receive(); messageCount++ {
		heartbeatTimer.Reset(requestTimeout)
		overdueTimer.Reset(max(time.Until(w.overdueTime), overdueDelay))
		if err := w.applyUpdate(ctx, gateway, stream.Msg()); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if w.isDone() {
			// HTTP/1.1 keeps the connection only if the response is read to its end.
			heartbeatTimer.Reset(streamEndTimeout)
			stream.Receive()
			_ = stream.Close()
			w.ledger.watchedGateway.Store(gateway)
			w.ledger.counterparty.watchedGateway.Store(gateway.sibling)
			return nil
		}
		// The connection of an abandoned stream becomes idle only a moment after the next one has opened.
		if messageCount <= 2 && (w.signed == nil || w.overdueCount+w.failureCount > 0) {
			w.closeSpareConnections(gateway)
		}
		if !time.Now().Before(w.overdueTime) {
			return errOverdue
		}
		if messageCount > 1 {
			w.overloadCount = 0
		} else if delay := applyJitter(recheckDelay); w.recheck == recheckRunning && delay < time.Until(w.overdueTime) {
			w.overdueTime = time.Now().Add(delay)
		}
		heartbeatTimer.Reset(computeSilenceTimeout(stream.Msg().GetHeartbeatIntervalMs(), w.failureCount))
		overdueTimer.Reset(time.Until(w.overdueTime))
	}
	return cmp.Or(context.Cause(ctx), stream.Err(), errStreamEnded)
}

func (w *waiter) buildWatchRequest() *proofrelayv1.WatchTransactionRequest {
	request := &proofrelayv1.WatchTransactionRequest{
		LedgerId:   w.ledger.ID(),
		KnownState: streamStates[w.status.State],
		Until:      streamStates[w.options.Until],

		MaxHeartbeatIntervalMs: uint32(maxHeartbeatInterval.Milliseconds()),
	}
	if w.signed != nil && !w.isIncluded() {
		request.Transaction = w.signed
		return request
	}
	query := newAbsenceTally(w.ledger, w.reference).buildQuery()
	request.Id = query.GetId()
	request.FirstValidHeight = query.GetFirstValidHeight()
	request.ValidUntilHeight = query.GetValidUntilHeight()
	return request
}

func (w *waiter) applyUpdate(
	ctx context.Context, gateway *Endpoint, update *proofrelayv1.WatchTransactionResponse,
) error {
	if isSaved(w.status) && !w.status.Refundable && !w.hasCheckedTimeout && len(update.GetProof()) == 0 &&
		update.GetDestinationHeight() >= w.status.Packet.TimeoutHeight {
		w.hasCheckedTimeout = true
		return errUnprovenState
	}
	switch update.GetState() {
	case proofrelayv1.TransactionState_TRANSACTION_STATE_UNSPECIFIED, proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN:
		return nil
	case proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		if w.status.State == StateUnknown {
			w.recordStatus(&Status{ID: w.reference.ID, State: StatePending, LastFailure: convertRejection(update.GetRejection())})
		}
		return nil
	}
	// A rejection, a non-inclusion and the result of a version 1 block have no transfer proof.
	if len(update.GetProof()) == 0 {
		return errUnprovenState
	}
	proven, err := w.ledger.verifyTransferProof(ctx, gateway, w.reference.ID, update.GetProof())
	if err != nil {
		return err
	}
	if status := newProvenStatus(proven.ProvenTransfer); !w.status.State.HasReached(status.State) {
		if status.State == StateAcknowledged {
			status.Credited = w.status.Credited
			w.ledger.counterparty.addCreditBlock(ctx, batchStatuses{status})
		}
		w.recordStatus(status)
	}
	return nil
}
