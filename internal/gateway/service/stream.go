package service

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/gateway/submit"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/gateway/watch"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// nonInclusionTimeout bounds the delay of a heartbeat. The validators' answers are kept for the next one.
const nonInclusionTimeout = 300 * time.Millisecond

// maxWaitedMs keeps a claimed wait from overflowing a time.Duration.
const maxWaitedMs = 3_600_000

// updateStream is one client's watch of one transaction.
type updateStream struct {
	tracker
	gateway *Gateway
	send    func(Update) error
	signal  watch.Signal
	// submission is nil unless the stream submitted the transaction and has not yet read the result.
	submission *submit.Submission
	// sentState is the latest state that the client has, and sentRejection the reason that came with it.
	sentState     proofrelayv1.TransactionState
	sentRejection protocol.Code
	untilState    proofrelayv1.TransactionState
	// heartbeatInterval is what the latest message announced, and acceptedInterval the client's bound for it.
	heartbeatInterval time.Duration
	acceptedInterval  time.Duration
}

// StreamUpdates is WatchTransaction for any transport.
func (g *Gateway) StreamUpdates(
	ctx context.Context,
	query *proofrelayv1.WatchTransactionRequest,
	send func(Update) error,
) error {
	ledger, err := g.ledgers.GetLedger(query.GetLedgerId())
	if err != nil {
		return err
	}
	if err := g.admitWatch(); err != nil {
		return err
	}
	s := &updateStream{
		tracker:    tracker{ledger: ledger},
		gateway:    g,
		send:       send,
		signal:     watch.NewSignal(),
		sentState:  query.GetKnownState(),
		untilState: cmp.Or(query.GetUntil(), stateRefunded),

		heartbeatInterval: minHeartbeatInterval,
		acceptedInterval:  time.Duration(query.GetMaxHeartbeatIntervalMs()) * time.Millisecond,
	}
	if s.reference, err = identifyTransaction(query, ledger.Source.Schedule()); err != nil {
		return err
	}
	waitStart := time.Now().Add(-time.Duration(min(query.GetWaitedMs(), maxWaitedMs)) * time.Millisecond)
	g.watchCount.Add(1)
	defer g.watchCount.Add(-1)
	if err := s.streamUntilExecuted(ctx, query.GetTransaction()); err != nil || s.isComplete() {
		return err
	}
	// The transaction is a transfer in flight. Its outcome may have arrived before these subscriptions.
	batchID := s.transaction.BatchID()
	times := watch.WaitTimes{Start: waitStart, Saved: s.estimateSavedTime()}
	defer ledger.Counterparty.Hub.Deliveries.SubscribeSince(batchID, s.signal, times)()
	defer ledger.Hub.Settlements.SubscribeSince(batchID, s.signal, times)()
	if err := s.refreshState(); err != nil {
		return err
	}
	return s.streamUntil(ctx, false, s.isComplete)
}

func identifyTransaction(
	query *proofrelayv1.WatchTransactionRequest,
	schedule protocol.Schedule,
) (upstream.Reference, error) {
	signed := protocol.SignedTransaction(query.GetTransaction())
	if len(signed) == 0 {
		return parseReference(query)
	}
	decoded, err := protocol.DecodeTransaction(signed)
	if err != nil {
		return upstream.Reference{}, err
	}
	reference := upstream.Reference{ID: signed.ID(), ValidUntilHeight: decoded.ValidUntilHeight}
	if decoded.Sequence != nil {
		reference.FirstValidHeight = decoded.GetFirstValidHeight(schedule.BlockInterval)
	}
	return reference, nil
}

func (s *updateStream) isComplete() bool { return s.isFinal() || s.state >= s.untilState }

// streamUntilExecuted first submits signed, unless that is empty or executed.
func (s *updateStream) streamUntilExecuted(ctx context.Context, signed []byte) error {
	defer s.ledger.Hub.Executions.Subscribe(s.reference.ID, s.signal)()
	if err := s.refreshState(); err != nil {
		return err
	}
	if s.transaction == nil {
		if err := s.checkProgress(ctx); err != nil {
			return err
		}
	}
	if s.sentState == stateSaved && s.state > stateSaved {
		if err := s.waitForPacer(ctx); err != nil {
			return err
		}
	}
	if len(signed) > 0 && s.state <= statePending {
		s.submission = s.ledger.Submitter.Submit(caller.FromContext(ctx).Address, [][]byte{signed})
		s.sentState = max(s.sentState, stateUnknown)
	}
	// The result of a submission follows within moments, and so replaces the first heartbeat.
	return s.streamUntil(ctx, s.submission == nil, func() bool { return s.transaction != nil || s.isComplete() })
}

// streamUntil sends each new state, and heartbeats in between, until isDone.
func (s *updateStream) streamUntil(ctx context.Context, isHeartbeatDue bool, isDone func() bool) error {
	heartbeat := time.NewTimer(s.heartbeatInterval)
	defer heartbeat.Stop()
	for {
		hasSent, err := s.sendChanges()
		if err == nil && !hasSent && isHeartbeatDue {
			err = s.sendUpdate(s.describeHeartbeat())
		}
		if err != nil || isDone() {
			return err
		}
		if hasSent || isHeartbeatDue {
			heartbeat.Reset(s.heartbeatInterval)
		}
		var submitted <-chan struct{}
		if s.submission != nil {
			submitted = s.submission.Done
		}
		isHeartbeatDue = false
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-s.signal:
			err = s.refreshState()
		case <-submitted:
			err = s.readSubmission()
		case <-heartbeat.C:
			isHeartbeatDue = true
			err = s.checkProgress(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// sendUpdate announces with update when the next message is due.
func (s *updateStream) sendUpdate(update Update) error {
	s.heartbeatInterval = computeHeartbeatInterval(s.gateway.watchCount.Load(), s.acceptedInterval)
	if s.heartbeatInterval > minHeartbeatInterval {
		// A block wakes its streams together. Jitter keeps their heartbeats from repeating that burst.
		s.heartbeatInterval -= rand.N((s.heartbeatInterval-minHeartbeatInterval)/2 + 1)
		update.HeartbeatIntervalMs = uint32(s.heartbeatInterval.Milliseconds())
	}
	return s.send(update)
}

// checkProgress fails if the ledger that decides the next state is lost, so that the client moves to
// another gateway instead of trusting heartbeats. A gateway that lags because it is saturated keeps its streams,
// since they would saturate the next one.
func (s *updateStream) checkProgress(ctx context.Context) error {
	deciding := s.ledger
	if s.state == stateSaved {
		deciding = s.ledger.Counterparty
	}
	if err := deciding.Follower.CheckCurrent(); err != nil && !s.gateway.saturation.IsSaturated() {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	if s.transaction != nil {
		return nil
	}
	s.refreshPoolState()
	if s.reference.HasExpired(s.ledger.Follower.GetTip().Height) {
		ctx, cancel := context.WithTimeout(ctx, nonInclusionTimeout)
		defer cancel()
		_ = s.proveNonInclusion(ctx) // The next heartbeat tries again.
	}
	return nil
}

func (s *updateStream) readSubmission() error {
	submission := s.submission
	s.submission = nil
	result := submission.Results[0]
	if submission.Err == nil && result.Rejection == nil {
		s.state = max(s.state, statePending)
		return nil
	}
	// Validators refuse some transactions because they have just executed them.
	if err := s.refreshState(); err != nil || s.transaction != nil {
		return err
	}
	switch {
	case submission.Err != nil:
		return submission.Err
	case result.RetryDelay > 0:
		return admission.NewRetryError(result.Rejection, result.RetryDelay)
	}
	s.state = stateRejected
	s.rejection = result.Rejection
	return nil
}

// sendChanges sends the state if the client lacks it.
func (s *updateStream) sendChanges() (hasSent bool, err error) {
	rejection := protocol.GetRejectionCode(s.rejection)
	if s.state <= s.sentState && rejection == s.sentRejection {
		return false, nil
	}
	if s.state == stateAcknowledged && s.sentState < stateCredited {
		if err := s.sendSkippedCredit(); err != nil {
			return false, err
		}
	}
	s.sentState = s.state
	s.sentRejection = rejection
	update := s.describeState()
	update.isLast = s.isComplete()
	return true, s.sendUpdate(update)
}

// sendSkippedCredit gives the client the destination's block, which an acknowledgement does not name.
func (s *updateStream) sendSkippedCredit() error {
	credit := tracker{ledger: s.ledger, state: stateCredited, transaction: new(*s.transaction)}
	if err := credit.transaction.SelectCredit(); err != nil || credit.transaction.Outcome != lightclient.OutcomeCredited {
		return err
	}
	return s.sendUpdate(credit.describeState())
}
