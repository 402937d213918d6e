package relayrpc

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/validator/relaypool"
)

// OfferRelay implements RelayService.
func (s *service) OfferRelay(ctx context.Context, request *connect.Request[proofrelayv1.OfferRelayRequest]) (*connect.Response[proofrelayv1.OfferRelayResponse], error) {
	s.pool.RecordIngress(proto.Size(request.Msg))
	sender, offers, err := relayapi.AdmitOffers(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	answers, err := s.pool.AnswerOffers(sender, offers)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	return relayapi.BuildOfferResponse(s.tip.Latest().Height, answers), nil
}

// SubmitRelay implements RelayService.
func (s *service) SubmitRelay(ctx context.Context, request *connect.Request[proofrelayv1.SubmitRelayRequest]) (*connect.Response[proofrelayv1.SubmitRelayResponse], error) {
	upload, err := relayapi.FinishUpload(ctx)
	if err != nil {
		return nil, err
	}
	if err := relayapi.CheckUpload(request.Msg); err != nil {
		return nil, err
	}
	results, err := s.pool.SubmitUpload(ctx, relaypool.Upload{
		Sender: upload.Sender, Priority: upload.Priority, Headers: request.Msg.Headers, Messages: request.Msg.Messages,
	})
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &proofrelayv1.SubmitRelayResponse{Height: s.tip.Latest().Height}
	for _, outcome := range results.Headers {
		response.HeaderResults = append(response.HeaderResults, relayapi.ConvertOutcome(outcome))
	}
	for index, outcome := range results.Messages {
		result := relayapi.ConvertOutcome(outcome)
		result.Progress = results.Progress[index]
		response.MessageResults = append(response.MessageResults, result)
	}
	return connect.NewResponse(response), nil
}
