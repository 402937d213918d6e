package faultygateway

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/bench/misbehavior"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

type (
	watchRequest = proofrelayv1.WatchTransactionRequest
	watchUpdate  = proofrelayv1.WatchTransactionResponse
)

func (p *proxy) watchTransaction(ctx context.Context, request *connect.Request[watchRequest], stream *connect.ServerStream[watchUpdate]) error {
	return p.forwardWatch(ctx, request.Msg, stream.Send)
}

func (p *proxy) forwardWatch(ctx context.Context, request *watchRequest, sendUpdate func(*watchUpdate) error) error {
	p.countAttempt()
	if p.behavior == behaviorLie && rand.IntN(2) == 0 {
		return sendUpdate(p.inventResult())
	}
	if transaction, err := protocol.DecodeTransaction(request.GetTransaction()); err == nil && p.behavior == behaviorDrop {
		// Watching the ID alone gives real heartbeats, with advancing heights.
		request.Id = protocol.SignedTransaction(request.GetTransaction()).ID().String()
		request.ValidUntilHeight = transaction.ValidUntilHeight
		request.Transaction = nil
	}
	updates, err := p.gateway.WatchTransaction(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer updates.Close()
	for updates.Receive() {
		if err := sendUpdate(p.alterUpdate(updates.Msg())); err != nil {
			return err
		}
	}
	// A gateway that has not reached the final state would not end the stream.
	for p.behavior == behaviorStale && updates.Err() == nil && poll.Sleep(ctx, time.Second) == nil {
		if err := sendUpdate(p.alterUpdate(new(watchUpdate))); err != nil {
			return err
		}
	}
	return updates.Err()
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

func (p *proxy) alterUpdate(update *watchUpdate) *watchUpdate {
	switch proof := update.GetProof(); {
	case p.behavior == behaviorStale:
		p.firstUpdate.CompareAndSwap(nil, update)
		first := p.firstUpdate.Load()
		state := min(update.GetState(), proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING)
		return &watchUpdate{State: state, SourceHeight: first.GetSourceHeight(), DestinationHeight: first.GetDestinationHeight()}
	case p.behavior == behaviorDrop && update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN:
		update.State = proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING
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
