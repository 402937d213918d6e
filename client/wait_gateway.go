package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// idleChecksPerStream is 2 because the connection of a canceled stream becomes idle only a moment later.
const idleChecksPerStream = 2

// overdueCountPerQuorum is how many gateways in a row are overdue before a quorum is asked.
const overdueCountPerQuorum = 4

// relayOverdueCountPerQuorum replaces it for an included transfer, and takes about two minutes.
const relayOverdueCountPerQuorum = 6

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
	if w.signed == nil || w.overdueCount+w.failureCount > 0 {
		w.idleCheckCount = idleChecksPerStream
	}
	stream, err := w.followStream(ctx, openStream(ctx, gateway, w.buildWatchRequest()))
	// A relayer outage or an overload makes all wallets miss their deadlines, and standbys would double the watches.
	if (errors.Is(err, errOverdue) || errors.Is(err, errNoHeartbeat)) && !w.isIncluded() && w.overloadCount == 0 {
		w.keepAsStandby(stream)
	} else {
		stream.cancel()
	}
	return w.recordStreamEnd(ctx, stream.gateway, err)
}

// recordStreamEnd moves the wait away from gateway unless err is nil.
func (w *waiter) recordStreamEnd(ctx context.Context, gateway *Endpoint, err error) (needsQuorum bool) {
	switch {
	case err == nil || ctx.Err() != nil:
		return false
	case errors.Is(err, errUnprovenState):
		w.ledger.pool.Demote(gateway)
		return true
	case errors.Is(err, errOverdue):
		// A quorum's answers have whole batches, so a late block must not make every waiting wallet ask for them.
		w.ledger.pool.Demote(gateway)
		w.overdueCount++
		if w.isIncluded() {
			// All wallets get here when relaying stops, and a quorum cannot advance a saved transfer.
			return w.overdueCount%relayOverdueCountPerQuorum == 0
		}
		return w.overdueCount%overdueCountPerQuorum == 0
	default:
		w.ledger.pool.Suspend(gateway, err)
		_ = sleepFor(ctx, w.recordStreamFailure(err))
		// All wallets of a failed gateway move at once, so the next one needs time to answer.
		if remaining := time.Until(w.overdueTime); remaining > 0 && remaining < overdueDelay {
			w.overdueTime = time.Now().Add(overdueDelay)
		}
		if w.failureCount%len(w.ledger.gateways) != 0 {
			return false
		}
		if w.isIncluded() && len(w.ledger.validators) == 0 && hasOverloadRefusal(err) {
			// A quorum would be the same overloaded gateways, and its answers have whole batches.
			return false
		}
		// Every gateway has failed. A quorum also reveals a cause that no retry can fix.
		_ = sleepFor(ctx, rand.N(applyBackoff(retryInterval, w.failureCount/len(w.ledger.gateways))))
		return true
	}
}

// followStream records each proven state until the wait is done, or returns why the stream ended earlier. The standby
// replaces stream if it proves the next state first. The result is the stream that was followed last.
func (w *waiter) followStream(ctx context.Context, stream *gatewayStream) (*gatewayStream, error) {
	heartbeatTimer := time.NewTimer(computeSilenceTimeout(0, w.failureCount))
	overdueTimer := time.NewTimer(time.Until(w.overdueTime))
	for {
		var standbyUpdates <-chan *proofrelayv1.WatchTransactionResponse
		if w.standby != nil {
			standbyUpdates = w.standby.updates
		}
		var update *proofrelayv1.WatchTransactionResponse
		select {
		case <-ctx.Done():
			return stream, ctx.Err()
		case <-heartbeatTimer.C:
			return stream, errNoHeartbeat
		case <-overdueTimer.C:
			return stream, errOverdue
		case update = <-standbyUpdates:
			if !w.applyStandbyUpdate(ctx, update) {
				continue
			}
			stream.cancel()
			stream = w.standby
			stream.standbyTimer.Stop()
			w.standby = nil
			w.idleCheckCount = idleChecksPerStream
		case update = <-stream.updates:
			if update == nil {
				return stream, stream.err
			}
			previous := w.status
			if err := w.applyUpdate(ctx, stream.gateway, update); err != nil {
				return stream, err
			}
			if len(update.GetProof()) > 0 && w.status != previous {
				w.closeStandby()
			}
		}
		if w.isDone() {
			stream.waitForEnd()
			w.ledger.watchedGateway.Store(stream.gateway)
			w.ledger.counterparty.watchedGateway.Store(stream.gateway.sibling)
			return stream, nil
		}
		w.recordMessage(stream)
		heartbeatTimer.Reset(computeSilenceTimeout(update.GetHeartbeatIntervalMs(), w.failureCount))
		overdueTimer.Reset(time.Until(w.overdueTime))
	}
}

// applyStandbyUpdate reports whether update, which is nil at the end of the stream, proved a new state.
func (w *waiter) applyStandbyUpdate(ctx context.Context, update *proofrelayv1.WatchTransactionResponse) bool {
	if update != nil && len(update.GetProof()) == 0 {
		return false
	}
	previous := w.status
	if update != nil && w.applyUpdate(ctx, w.standby.gateway, update) == nil && w.status != previous {
		return true
	}
	w.closeStandby()
	return false
}

func (w *waiter) recordMessage(stream *gatewayStream) {
	if stream.messageCount++; stream.messageCount > 1 {
		w.overloadCount = 0
	}
	if w.idleCheckCount > 0 {
		w.idleCheckCount--
		w.closeSpareConnections(stream.gateway)
	}
}

func (w *waiter) buildWatchRequest() *proofrelayv1.WatchTransactionRequest {
	request := &proofrelayv1.WatchTransactionRequest{
		LedgerId:   w.ledger.ID(),
		KnownState: streamStates[w.status.State],
		Until:      streamStates[w.options.Until],

		MaxHeartbeatIntervalMs: uint32(maxHeartbeatInterval.Milliseconds()),
		WaitedMs:               uint64(time.Since(w.startTime).Milliseconds()),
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
	// The gateway must not hold the wait by serving set changes slowly.
	timeout, cause := max(time.Until(w.overdueTime), overdueDelay), errOverdue
	if timeout > requestTimeout {
		// Unlike errOverdue, this cause counts as an overload and delays the next stream.
		timeout, cause = requestTimeout, errNoHeartbeat
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, cause)
	defer cancel()
	if w.isIncluded() {
		ctx = markRelayWait(ctx)
	}
	proven, err := w.ledger.verifyTransferProof(ctx, gateway, w.reference.ID, update.GetProof())
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if status := newProvenStatus(proven.ProvenTransfer); !w.status.State.HasReached(status.State) {
		if status.State == StateAcknowledged {
			status.Credited = w.status.Credited
			w.addSkippedCredit(ctx, status)
		}
		w.recordStatus(status)
	}
	return nil
}

// addSkippedCredit looks for the optional block of a credit that the stream skipped. The answers have whole batches,
// so a wait that has seen a delay or a failure asks only once.
func (w *waiter) addSkippedCredit(ctx context.Context, status *Status) {
	if w.overdueCount+w.failureCount == 0 {
		w.ledger.counterparty.addCreditBlock(ctx, batchStatuses{status})
	} else if status.Credited.Height == 0 {
		_ = w.ledger.counterparty.searchCredits(ctx, batchStatuses{status}, awaitQuorum)
	}
}
