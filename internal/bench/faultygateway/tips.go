package faultygateway

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// getTips forwards request. A challenge would make every request a first one, so behaviorStale asks twice: it answers
// with its first tips, and with the fresh receipt.
func (p *proxy) getTips(ctx context.Context, request *proofrelayv1.GetTipsRequest) (*proofrelayv1.GetTipsResponse, error) {
	tips, err := p.gateway.GetTips(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	if p.behavior != behaviorStale || len(request.GetChallenge()) == 0 {
		return tips.Msg, nil
	}
	withoutChallenge := proto.CloneOf(request)
	withoutChallenge.Challenge = nil
	first, err := p.getTips(ctx, withoutChallenge)
	if err == nil {
		first.Receipt = tips.Msg.GetReceipt()
	}
	return first, err
}
