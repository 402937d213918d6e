package faultygateway

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

type (
	watchRequest = proofrelayv1.WatchTransactionRequest
	watchUpdate  = proofrelayv1.WatchTransactionResponse
)

// replayInterval separates the updates of a watch whose result the proxy withholds.
const replayInterval = time.Second

func (p *proxy) watchTransaction(ctx context.Context, request *connect.Request[watchRequest], stream *connect.ServerStream[watchUpdate]) error {
	return p.forwardWatch(ctx, request.Msg, stream.Send)
}

func (p *proxy) forwardWatch(ctx context.Context, request *watchRequest, sendUpdate func(*watchUpdate) error) error {
	p.countAttempt()
	if p.behavior == behaviorLie && rand.IntN(2) == 0 {
		return sendUpdate(p.inventResult())
	}
	if p.behavior == behaviorDrop {
		if err := p.dropTransaction(ctx, request, sendUpdate); err != nil {
			return err
		}
	}
	updates, err := p.gateway.WatchTransaction(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer updates.Close()
	var evidence *proofrelayv1.WaitEvidence
	for updates.Receive() {
		update := p.alterUpdate(request, updates.Msg())
		if update.GetEvidence() != nil {
			evidence = update.GetEvidence()
		}
		if err := sendUpdate(update); err != nil {
			return err
		}
	}
	// A gateway that has not reached the final state would not end the stream, and would keep explaining the wait.
	for (p.behavior == behaviorStale || p.behavior == behaviorWithhold) && updates.Err() == nil && poll.Sleep(ctx, replayInterval) == nil {
		if err := sendUpdate(p.alterUpdate(request, &watchUpdate{Evidence: evidence})); err != nil {
			return err
		}
	}
	return updates.Err()
}

// dropTransaction removes the transaction from request. Watching its ID alone gives real heartbeats and evidence, with
// advancing heights. No honest operator signs for a transaction that it has not received, so the wallet gets their
// signatures of its bare challenge instead.
func (p *proxy) dropTransaction(ctx context.Context, request *watchRequest, sendUpdate func(*watchUpdate) error) error {
	if transaction, err := protocol.DecodeTransaction(request.GetTransaction()); err == nil {
		request.Id = protocol.SignedTransaction(request.GetTransaction()).ID().String()
		request.ValidUntilHeight = transaction.ValidUntilHeight
		request.Transaction = nil
	}
	challenge := request.GetChallenge()
	if request.Challenge = nil; len(challenge) == 0 {
		return nil
	}
	tips, err := p.gateway.GetTips(ctx, connect.NewRequest(&proofrelayv1.GetTipsRequest{OmitProofs: true, Challenge: challenge}))
	if err != nil || tips.Msg.GetReceipt() == nil {
		return err
	}
	return sendUpdate(&watchUpdate{Receipt: tips.Msg.GetReceipt()})
}

// inventResult returns a final answer for a transaction that the proxy has not submitted.
func (p *proxy) inventResult() *watchUpdate {
	results := []*watchUpdate{
		{State: proofrelayv1.TransactionState_TRANSACTION_STATE_NOT_INCLUDED},
		{
			State:     proofrelayv1.TransactionState_TRANSACTION_STATE_REJECTED,
			Rejection: &proofrelayv1.Rejection{Code: string(protocol.CodeInsufficientFunds), Reason: "invented by a lying gateway"},
		},
	}
	if proof := p.latestProof.Load(); proof != nil {
		results = append(results, &watchUpdate{State: proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED, Proof: *proof})
	}
	return results[rand.IntN(len(results))]
}

// alterUpdate keeps every receipt, because a wallet that has one relies on this gateway for longer.
func (p *proxy) alterUpdate(request *watchRequest, update *watchUpdate) *watchUpdate {
	switch proof := update.GetProof(); {
	case p.behavior == behaviorStale:
		return p.revertUpdate(update)
	case p.behavior == behaviorWithhold && isLastUpdate(request, update):
		return &watchUpdate{SourceHeight: update.GetSourceHeight(), DestinationHeight: update.GetDestinationHeight()}
	case p.behavior == behaviorDrop && update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN:
		update.State = proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING
	case p.behavior == behaviorLie && update.GetEvidence() != nil:
		update.Evidence = p.falsifyEvidence(update.GetEvidence())
	case p.behavior == behaviorLie && len(proof) > 0:
		p.latestProof.Store(&proof)
		if rand.IntN(2) == 0 {
			update.Proof = misbehavior.FlipRandomBit(proof)
		} else {
			update.State = proofrelayv1.TransactionState_TRANSACTION_STATE_REFUNDED
		}
	}
	return update
}

// revertUpdate returns update with the first heights and the first evidence that the proxy has seen.
func (p *proxy) revertUpdate(update *watchUpdate) *watchUpdate {
	if update.GetSourceHeight() > 0 {
		p.firstUpdate.CompareAndSwap(nil, update)
	}
	first := p.firstUpdate.Load()
	reverted := &watchUpdate{
		State: min(update.GetState(), proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING), Receipt: update.GetReceipt(),
		SourceHeight: first.GetSourceHeight(), DestinationHeight: first.GetDestinationHeight(),
	}
	if evidence := update.GetEvidence(); evidence != nil {
		firstEvidence, _ := p.firstEvidence.LoadOrStore(evidence.GetLedgerId(), evidence)
		// Fresh confirmations beside an old header are the closest that the gateway can get to evidence of a stall.
		reverted.Evidence = proto.CloneOf(firstEvidence.(*proofrelayv1.WaitEvidence))
		if rand.IntN(2) == 0 {
			reverted.Evidence.Confirmations = evidence.GetConfirmations()
		}
	}
	return reverted
}

// falsifyEvidence returns the previous evidence, which usually belongs to another batch or block, or corrupts the header.
func (p *proxy) falsifyEvidence(evidence *proofrelayv1.WaitEvidence) *proofrelayv1.WaitEvidence {
	if previous := p.latestEvidence.Swap(evidence); previous != nil && rand.IntN(2) == 0 {
		return previous
	}
	corrupted := proto.CloneOf(evidence)
	corrupted.Header = misbehavior.FlipRandomBit(evidence.GetHeader())
	return corrupted
}
